// Exchanges of the shard directory on Channel::kPlacement, with one server or with a majority.
//
// A majority saves a move before it can commit, and a server merges the directories of a majority before it
// serves. The two have a server in common, so no server misses a move, whatever its own disk has lost.
#pragma once

#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "server/placement/secret_recovery.h"
#include "server/placement/shard_directory.h"
#include "transport/peer/peer_connection.h"

namespace memtide {

enum class ExchangeGoal : uint8_t {
  kMerge,  // This directory has the peer's entries.
  kSave,   // The peer has also saved this directory's.
};

// The two sides of an exchange. `own_address` is this server's peer address. The result is true if the goal
// is reached.
asio::awaitable<bool> exchange_directory_with(std::shared_ptr<ShardDirectory> directory,
                                              const PeerConnector& connector, std::string own_address,
                                              std::string peer_address, ExchangeGoal goal);
asio::awaitable<void> answer_directory_exchange(std::shared_ptr<ShardDirectory> directory,
                                                std::shared_ptr<SecretRecovery> recovery, TcpSocket socket,
                                                PeerSession session);
// An exchange that passes on the secrets of `offer`.
asio::awaitable<void> offer_secrets(std::shared_ptr<ShardDirectory> directory,
                                    std::shared_ptr<SecretRecovery> recovery, const PeerConnector& connector,
                                    SecretRecovery::Offer offer);

// For an AddressResolver.
asio::ip::udp get_peer_protocol(const NodeConfig& node);

// The servers with which a DirectoryQuorum exchanges.
struct QuorumPeers {
  NodeConfig node;  // This server, with its seeds.
  // The peer addresses of the other members, which stand in for the seeds. Unset if they are unknown.
  std::optional<std::vector<std::string>> members;
  std::vector<std::string> informed_peers;  // Are asked too, and do not count.
};

// Reaches a goal with a majority of the seeds, or else of the members. This server counts as one. Its methods
// block, and use a loop of their own.
class DirectoryQuorum {
 public:
  DirectoryQuorum(std::shared_ptr<ShardDirectory> directory, QuorumPeers peers, ExchangeGoal goal)
      : directory_(std::move(directory)), peers_(std::move(peers)), goal_(goal) {}

  // Tries each server that is needed once, for a few seconds at most. Returns has_majority().
  bool run_round(const PeerConnector& connector, const std::stop_token& stop = {});
  // For kMerge, exchanges that the peers have started count too.
  bool has_majority() const;
  // For a message, without a majority.
  std::string describe_missing_peers() const;

 private:
  class Round;

  bool is_own_address(const std::string& address) const;
  bool has_answered(const std::string& address) const;
  std::set<std::string> list_seeds() const;

  const std::shared_ptr<ShardDirectory> directory_;
  const QuorumPeers peers_;
  const ExchangeGoal goal_;
  std::set<std::string> answered_addresses_;
};

}  // namespace memtide
