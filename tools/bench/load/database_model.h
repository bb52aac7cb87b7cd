// A database that serves a limited number of reads at once, each in constant time, in order of arrival.
// Not thread-safe.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "base/clock.h"
#include "tools/workload/workload.h"

namespace memtide::bench {

class DatabaseModel {
 public:
  explicit DatabaseModel(const Database& database) : database_(database) {}

  // Returns when the read completes, or nullopt if that would be after `deadline`: such a read takes no
  // capacity. Neither `now` nor the result ever decreases.
  std::optional<TimePoint> start_read(TimePoint now, TimePoint deadline) {
    const bool is_saturated = completion_times_.size() == database_.concurrency;
    const TimePoint completion_time =
        std::max(now, is_saturated ? completion_times_.front() : now) + database_.latency;
    if (completion_time > deadline) return std::nullopt;
    if (is_saturated) completion_times_.pop_front();
    completion_times_.push_back(completion_time);
    return completion_time;
  }

 private:
  Database database_;
  std::deque<TimePoint> completion_times_;  // Of the last `concurrency` reads.
};

}  // namespace memtide::bench
