// A running server's exchanges of the shard directory: when it starts them, and with whom.
//
// The first three methods are thread-safe. Only one thread at a time may call the others.
#pragma once

#include <functional>

#include "server/control_loop.h"
#include "server/placement/directory_exchange.h"

namespace memtide {

// Also the dead and the stopped ones.
std::vector<MemberSnapshot> list_other_members(ControlLoop& control);

class DirectoryService {
 public:
  // `control` outlives the service.
  DirectoryService(ControlLoop& control, std::shared_ptr<ShardDirectory> directory);

  // Returns true once the directory has the entries of a majority, and false after a `stop`. A reload can
  // change the result of `get_node`. `members` are those of QuorumPeers.
  bool wait_for_majority(const std::function<NodeConfig()>& get_node,
                         const std::optional<std::vector<std::string>>& members,
                         const std::stop_token& stop) const;
  // Returns once a majority has saved the directory, or fails after a few seconds.
  Result<> replicate_directory(const NodeConfig& node) const;
  SecretRecovery& get_secret_recovery() const { return *recovery_; }

  // Call it once the directory has this server's own entries.
  void start_answering();
  // Starts exchanges with the seeds, and with the homes of the shards that this server has had.
  void announce_directory(const NodeConfig& node, const PlacementRecords& records);
  // Call it about once a second.
  void start_due_exchanges(const NodeConfig& node, const PlacementRecords& records, TimePoint now);

 private:
  void exchange_with_random_member(const NodeConfig& node, TimePoint now);
  void start_exchange(const NodeConfig& node, const std::string& address);

  ControlLoop& control_;
  const PeerConnector& connector_;
  const std::shared_ptr<ShardDirectory> directory_;
  const std::shared_ptr<SecretRecovery> recovery_ = std::make_shared<SecretRecovery>();
  uint64_t digest_ = 0;
  TimePoint change_time_;  // Of that digest.
  TimePoint next_exchange_time_;
  Duration retry_interval_ = std::chrono::seconds(1);  // Until the first exchange has succeeded.
};

}  // namespace memtide
