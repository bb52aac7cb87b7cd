// Measures how long each write has waited for slots, and gives free slots to the writes that have waited
// longest. Workers wake in no useful order, so without it the same connections would lose every slot.
//
// It keeps no list of writes, only the earliest start of a wait, so a write that is abandoned needs no call.
// Thread-safe, except that only the maintenance thread calls the methods so marked.
#pragma once

#include <algorithm>
#include <atomic>

#include "base/types.h"

namespace memtide {

class WriterPriority {
 public:
  // A write can overtake one that has waited up to this much longer, so short waits are not serialized.
  static constexpr Duration kMaxOvertakenWait = std::chrono::milliseconds(20);
  // A woken write keeps its priority for this long. Its connection may have closed.
  static constexpr Duration kTurnTimeout = std::chrono::milliseconds(10);

  // Advances only while a writer waits for a slot and this process runs.
  Duration get_clock() const { return clock_; }
  Duration get_longest_wait() const {
    const Duration clock = clock_;
    return clock - std::min(parked_start_.load(), clock);
  }

  // In both, `wait` is the sum of the write's waits so far.
  void add_waiter(Duration wait) {
    const Duration start = get_clock() - wait;
    for (Duration first = parked_start_;
         start < first && !parked_start_.compare_exchange_weak(first, start);) {
    }
  }
  // Returns false if the write must leave the free slots to an older one, and wait.
  bool try_take_turn(Duration wait) {
    const Duration parked_start = parked_start_;  // Read first: see start_turn.
    const Duration woken_start = woken_start_;
    if (get_clock() - wait - kMaxOvertakenWait > std::min(parked_start, woken_start)) return false;
    if (woken_start != kNoWait) woken_start_ = kNoWait;
    return true;
  }

  // Maintenance, as are all further methods.
  void advance_clock(Duration duration) { clock_ = get_clock() + duration; }
  // Call before waking the writers.
  void start_turn(TimePoint now) {
    if (get_longest_wait() > kMaxOvertakenWait) woken_start_ = parked_start_.load();
    parked_start_ = kNoWait;
    turn_end_time_ = now + kTurnTimeout;
  }
  // Returns true while the oldest woken write has not asked for a slot. Waking the others is then futile.
  bool update_turn(TimePoint now) {
    if (now >= turn_end_time_) woken_start_ = kNoWait;
    return woken_start_.load() != kNoWait;
  }

 private:
  static constexpr Duration kNoWait = Duration::max();

  std::atomic<Duration> clock_{};
  // The earliest start of a wait, by that clock.
  std::atomic<Duration> parked_start_{kNoWait};
  std::atomic<Duration> woken_start_{kNoWait};
  TimePoint turn_end_time_;
};

}  // namespace memtide
