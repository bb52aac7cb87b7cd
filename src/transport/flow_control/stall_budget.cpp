#include "transport/flow_control/stall_budget.h"

#include <algorithm>
#include <utility>

namespace memtide {
namespace {

// A lender may stall for 1 / kStallShareDivisor of the time.
constexpr int kStallShareDivisor = 20;

}  // namespace

bool StallBudget::charge_stall(TimePoint now, Duration duration, Duration reserve) {
  const Duration elapsed = now - std::exchange(last_stall_time_, now);
  used_reserve_ = std::max(used_reserve_ - (elapsed / kStallShareDivisor), Duration::zero()) +
                  std::min(duration, elapsed);
  if (used_reserve_ <= reserve) return false;
  used_reserve_ = {};
  return true;
}

bool StallBudget::is_full(TimePoint now) const {
  return now - last_stall_time_ > kStallShareDivisor * used_reserve_;
}

}  // namespace memtide
