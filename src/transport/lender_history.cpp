#include "transport/lender_history.h"

#include <algorithm>
#include <utility>

namespace memtide {
namespace {

// A lender may stall for 1 / kStallShareDivisor of the time, and for kMaxExcessTimeouts more.
constexpr int kStallShareDivisor = 20;
constexpr int kMaxExcessTimeouts = 10;
// Failures that are further apart than this are unrelated.
constexpr int kFailureWindowTimeouts = 40;
// The items of a suspect lender are database reads, so probation stays short.
constexpr uint32_t kMaxProbationDoublings = 2;

}  // namespace

Duration LenderHistory::record_failure(TimePoint now, Duration read_timeout) {
  if (now - std::exchange(last_failure_time_, now) > kFailureWindowTimeouts * read_timeout)
    failure_count_ = 0;
  if (++failure_count_ == 1) return {};
  return read_timeout / 2 * (1 << std::min(failure_count_ - 2, kMaxProbationDoublings));
}

bool LenderHistory::record_stall(TimePoint now, Duration duration, Duration read_timeout) {
  const Duration elapsed = now - std::exchange(last_stall_time_, now);
  excess_stall_ = std::max(excess_stall_ - (elapsed / kStallShareDivisor), Duration::zero()) +
                  std::min(duration, elapsed);
  if (excess_stall_ <= kMaxExcessTimeouts * read_timeout) return false;
  excess_stall_ = {};
  return true;
}

bool LenderHistory::is_expired(TimePoint now, Duration read_timeout) const {
  return now - last_failure_time_ > kFailureWindowTimeouts * read_timeout &&
         now - last_stall_time_ > kStallShareDivisor * excess_stall_;
}

}  // namespace memtide
