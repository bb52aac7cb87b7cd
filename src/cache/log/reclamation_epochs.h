// Epoch-based reclamation. Workers read the index and the log without locks, so memory that has been
// unlinked is reused only after a grace period: once every worker has left the read section that it was in.
// Thread-safe.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <vector>

#include "base/types.h"

namespace memtide {

class ReclamationEpochs {
 public:
  explicit ReclamationEpochs(uint32_t worker_count) : workers_(worker_count) {}

  void enter_section(uint32_t worker_index) { workers_[worker_index].epoch.store(epoch_.load()); }
  void leave_section(uint32_t worker_index) {
    workers_[worker_index].epoch.store(kOutside, std::memory_order_release);
  }

  // Call after unlinking. Returns the argument for has_elapsed.
  uint64_t start_grace_period() { return epoch_.fetch_add(1); }

  bool has_elapsed(uint64_t grace_period) const {
    return std::ranges::all_of(workers_, [&](const Worker& worker) { return worker.epoch > grace_period; });
  }

 private:
  static constexpr uint64_t kOutside = UINT64_MAX;

  struct alignas(kCacheLineBytes) Worker {
    std::atomic<uint64_t> epoch{kOutside};
  };

  std::vector<Worker> workers_;
  std::atomic<uint64_t> epoch_{1};
};

}  // namespace memtide
