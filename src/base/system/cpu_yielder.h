// Lets a background thread share its CPU with threads that serve requests. The kernel often wakes such a
// thread on a CPU that is busy, and does not preempt the running thread for several milliseconds.
//
// A lower priority would do the same, but on a saturated machine it would starve a thread that holds locks
// and has deadlines. Here the thread instead runs without yielding for as long as its last yield took. Not
// thread-safe.
#pragma once

#include <algorithm>
#include <chrono>
#include <thread>

#include "base/clock.h"

namespace memtide {

class CpuYielder {
 public:
  // Call after a wait, which has left the CPU to other threads as a yield does.
  void record_wakeup(TimePoint now) { next_yield_time_ = std::max(next_yield_time_, now + kMinInterval); }

  // Call between short steps of work, with no lock held.
  void yield_if_due(TimePoint now) {
    if (now < next_yield_time_) return;
    std::this_thread::yield();
    const TimePoint end = Clock::now();
    next_yield_time_ = end + std::max(kMinInterval, end - now);
  }

 private:
  static constexpr Duration kMinInterval = std::chrono::microseconds(50);

  TimePoint next_yield_time_;
};

}  // namespace memtide
