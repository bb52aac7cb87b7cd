// Tells a path that has become longer from a queue. A borrower that takes a queue for the path fills the link
// for all others, so that conclusion needs much evidence. Not thread-safe.
#pragma once

#include "transport/flow_control/delay_statistics.h"

namespace memtide {

class LongerPathDetector {
 public:
  struct Change {
    Duration added_delay{};
    Duration detection_time{};
  };

  // Takes consecutive late samples. The path is longer if they have outlasted ineffective or heavy shedding
  // for long.
  std::optional<Change> record_sample(const DelaySample& sample, bool is_shedding_heavily);
  // The gate has closed for long enough to drain this borrower's part of a queue.
  void record_drain() { drained_delay_ = previous_min_delay_; }
  // Ends an interval of samples. Returns true if a drain has not shortened the delay, and it is not growing.
  // Jitter only adds to a delay, so this compares minimums.
  bool check_shedding_ineffective(const DelaySample& sample);

 private:
  // The latest samples in a row under ineffective or heavy shedding, since the delay has stopped falling.
  struct Evidence {
    DelaySample first;
    Duration min_delay{};
    size_t sample_count = 0;
  };

  RecentExtremum<std::less<>> recent_min_delay_;
  Duration interval_min_delay_ = Duration::max();
  Duration previous_min_delay_{};          // Of the latest complete interval.
  std::optional<Duration> drained_delay_;  // The minimum of the interval before the latest drain.
  bool is_shedding_ineffective_ = false;
  std::optional<Evidence> evidence_;
};

}  // namespace memtide
