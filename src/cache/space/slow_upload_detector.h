// Detects that leased pages take items too slowly for the writers, while those can still wait for local
// pages.
//
// has_slow_uploads is thread-safe. Only the maintenance thread calls record_write_wait.
#pragma once

#include <algorithm>
#include <atomic>

#include "cache/space/space_status.h"

namespace memtide {

class SlowUploadDetector {
 public:
  // `lag_wait` is the writers' recent wait for a lagging, throttled or suspect lender. Returns true if a
  // waiting write is close to kMaxWriterWait, after which the cache evicts.
  bool record_write_wait(const SpaceStatus& status, Duration lag_wait) {
    const Duration wait = std::max(std::min(status.longest_write_wait, lag_wait), status.writer_wait);
    if (wait < kMinWait || status.remote.page_count == 0) return false;
    end_time_ = status.now + kSlowDuration;
    return true;
  }

  bool has_slow_uploads(TimePoint now) const { return now < end_time_.load(); }

 private:
  // A lower one would cost the holder of those pages its items where the link only slows the writers.
  static constexpr Duration kMinWait = kMaxWriterWait * 3 / 4;
  // Further local pages end the waits, although the link is as slow as before.
  static constexpr Duration kSlowDuration = std::chrono::seconds(1);

  std::atomic<TimePoint> end_time_{TimePoint::min()};
};

}  // namespace memtide
