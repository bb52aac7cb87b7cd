// Lets one connection at a time copy a chain for an append or a prepend. Only one of several concurrent
// copies could be stored, and the others would evict items for their space.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <mutex>

#include "base/clock.h"

namespace memtide {

struct Chain;

// Thread-safe.
class CopyLeases {
 public:
  struct Lease {
    TimePoint end_time;  // Guarded by the mutex.
  };

  // Acquires or extends `lease` for `chain`. Returns false if another holder has extended its own recently. A
  // lease ends when its holder destroys it, and when the holder stalls.
  bool try_extend_lease(const Chain& chain, const std::shared_ptr<Lease>& lease, TimePoint now) {
    const std::scoped_lock lock(mutex_);
    if (!leases_.contains(&chain))
      absl::erase_if(leases_, [](const auto& entry) { return entry.second.expired(); });
    std::weak_ptr<Lease>& current = leases_[&chain];
    const std::shared_ptr<Lease> other = current.lock();
    if (other != nullptr && other != lease && now < other->end_time) return false;
    lease->end_time = now + kDuration;
    current = lease;
    return true;
  }

 private:
  // Longer than a wait for space or for a lender.
  static constexpr Duration kDuration = std::chrono::milliseconds(250);

  std::mutex mutex_;
  absl::flat_hash_map<const Chain*, std::weak_ptr<Lease>> leases_;
};

}  // namespace memtide
