// The latest location of each shard of the fleet that has ever moved. Two servers that exchange their
// directories both keep the newer location of each shard. A server thus learns of a move that its own records
// lack. The directory is only in memory, since the records of the shards' homes restore it.
//
// Thread-safe.
#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "server/placement/peer_exchange.h"
#include "server/placement/placement_records.h"

namespace memtide {

class ShardDirectory {
 public:
  void merge_location(const ShardLocation& location);
  // One with a `move_count` of 0 if there is none.
  ShardLocation find_location(const ShardId& id) const;
  std::vector<ShardLocation> list_locations() const;
  // Of the locations. It is 0 without any.
  uint64_t get_digest() const;
  // True once an exchange has succeeded.
  bool has_exchanged() const { return has_exchanged_; }

  // The two sides of an exchange on Channel::kPlacement. The arguments and the directory outlive them.
  asio::awaitable<void> exchange_with(const PeerConnector& connector, std::string address);
  asio::awaitable<void> answer_exchange(TcpSocket socket, PeerSession session);
  // For a server that does not run yet. It waits 2 s at most, and briefly once one server has answered.
  void fetch_locations(const NodeConfig& node, const std::vector<std::string>& addresses);

 private:
  struct Summary;
  Summary make_summary(uint64_t peer_digest) const;
  void merge_summary(const Summary& summary);

  mutable std::mutex mutex_;
  std::map<ShardId, ShardLocation> locations_;
  uint64_t digest_ = 0;
  std::atomic<bool> has_exchanged_{false};
};

}  // namespace memtide
