// Waits for a condition that another thread or process establishes.
#pragma once

#include <functional>
#include <thread>

#include "base/clock.h"

namespace memtide {

// Polls `condition`, and returns false if it is still false after 60 s.
inline bool wait_until(const std::function<bool()>& condition) {
  const TimePoint deadline = Clock::now() + std::chrono::seconds(60);
  while (!condition()) {
    if (Clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  return true;
}

}  // namespace memtide
