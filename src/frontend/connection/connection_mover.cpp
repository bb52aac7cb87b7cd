#include "frontend/connection/connection_mover.h"

namespace memtide {

ConnectionMover::Pause ConnectionMover::pause_moves() {
  Pause pause(nullptr, [this](void*) {
    const std::scoped_lock lock(mutex_);
    --pause_count_;
  });
  const std::scoped_lock lock(mutex_);
  ++pause_count_;
  return pause;
}

bool ConnectionMover::try_move(uint32_t worker_index, LoadBalancer::Client& client, TimePoint now,
                               const std::function<void(ConnectionGroup&)>& send_connection) {
  const std::scoped_lock lock(mutex_);
  if (pause_count_ > 0) return false;
  const std::optional<uint32_t> target_index = balancer_.select_target(worker_index, client, now);
  if (target_index) send_connection(*groups_[*target_index]);
  return target_index.has_value();
}

}  // namespace memtide
