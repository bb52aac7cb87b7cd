// Moves one tenant's connections between workers, as the LoadBalancer decides. A connection in transit is in
// a task of its new worker, and in no ConnectionGroup. So whatever has to reach every connection pauses the
// moves before it posts its own tasks: each connection then arrives ahead of those, and stays.
//
// Thread-safe.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "frontend/scheduling/load_balancer.h"

namespace memtide {

class ConnectionGroup;

class ConnectionMover {
 public:
  // Moves resume when the last copy of each has been destroyed.
  using Pause = std::shared_ptr<void>;

  // `groups` is by worker, and changes only during a pause or before the first connection.
  ConnectionMover(LoadBalancer& balancer, const std::vector<std::shared_ptr<ConnectionGroup>>& groups)
      : balancer_(balancer), groups_(groups) {}

  [[nodiscard]] Pause pause_moves();

  // Returns true after calling `send_connection`, which must post the connection to the group's worker.
  bool try_move(uint32_t worker_index, LoadBalancer::Client& client, TimePoint now,
                const std::function<void(ConnectionGroup&)>& send_connection);

 private:
  LoadBalancer& balancer_;
  const std::vector<std::shared_ptr<ConnectionGroup>>& groups_;
  std::mutex mutex_;
  size_t pause_count_ = 0;
};

}  // namespace memtide
