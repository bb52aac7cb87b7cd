// One lender's recent failures and stalls. Its intervals scale with the read timeout. Not thread-safe.
#pragma once

#include <cstdint>

#include "base/clock.h"

namespace memtide {

class LenderHistory {
 public:
  // Returns how long the lender must answer probes before it is trusted again: zero after an isolated
  // failure, and longer after each further one.
  Duration record_failure(TimePoint now, Duration read_timeout);
  // Adds the `duration` before `now`, less what earlier calls have covered. Returns true, and starts anew, if
  // the stalls exceed the tolerated share of the time by more than a brief fault explains.
  bool record_stall(TimePoint now, Duration duration, Duration read_timeout);

  // Whether a new history would give the same answers.
  bool is_expired(TimePoint now, Duration read_timeout) const;

 private:
  uint32_t failure_count_ = 0;  // Since the last long interval without one.
  TimePoint last_failure_time_;
  Duration excess_stall_{};  // A leaky bucket.
  TimePoint last_stall_time_;
};

}  // namespace memtide
