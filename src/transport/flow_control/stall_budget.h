// The time for which one lender may keep reads waiting before it counts as slow: a small share of the time,
// and a reserve for brief faults. Not thread-safe.
#pragma once

#include "base/clock.h"

namespace memtide {

class StallBudget {
 public:
  // Charges the `duration` before `now`, less what earlier calls have covered. Returns true, and refills the
  // `reserve`, if that exhausts it.
  bool charge_stall(TimePoint now, Duration duration, Duration reserve);

  // Whether the reserve is as large as that of a new budget.
  bool is_full(TimePoint now) const;

 private:
  Duration used_reserve_{};
  TimePoint last_stall_time_;
};

}  // namespace memtide
