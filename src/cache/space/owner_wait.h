// Decides how long an owner defers eviction for pages that it has lent and that return as it fills, or that
// it has bought.
//
// set_enabled is thread-safe. Only the maintenance thread calls the other methods.
#pragma once

#include <algorithm>
#include <atomic>
#include <utility>

#include "cache/space/space_status.h"

namespace memtide {

class OwnerWait {
 public:
  void set_enabled(bool is_enabled) { is_enabled_ = is_enabled; }

  // Only a further page resets the timeout, so pages that never arrive delay the writers once.
  void record_page_count(uint32_t page_count) {
    if (page_count > std::exchange(page_count_, page_count)) wait_ = {};
  }

  // Call instead of starting an eviction. Returns false if that must start now.
  bool try_defer_eviction(const SpaceStatus& status) {
    if (!is_enabled_ || status.release_count > 0 ||
        std::max(wait_, status.longest_write_wait) >= kMaxWriterWait)
      return false;
    wait_ += std::min(status.now - std::exchange(deferral_time_, status.now), kMaxCountedStepGap);
    return true;
  }

 private:
  std::atomic<bool> is_enabled_{false};
  uint32_t page_count_ = 0;
  Duration wait_{};  // Since page_count_ last rose.
  TimePoint deferral_time_;
};

}  // namespace memtide
