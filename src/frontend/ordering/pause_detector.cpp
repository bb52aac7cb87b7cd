#include "frontend/ordering/pause_detector.h"

#include <algorithm>

namespace memtide {

bool PauseDetector::record_tick(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  advance_time(now);
  is_timer_running_ = now < read_time_ + kIdleTimeout;
  return is_timer_running_;
}

Pause PauseDetector::get_long_pause() {
  const std::scoped_lock lock(mutex_);
  return long_pause_;
}

void PauseDetector::record_activity(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  advance_time(now);
  read_time_ = running_time_;
  next_record_time_ = read_time_ + kTickInterval;  // Last, so that a read that skips the lock sees the pause.
  if (!std::exchange(is_timer_running_, true)) start_timer_();
}

void PauseDetector::advance_time(TimePoint now) {
  if (now >= running_time_ + kMinLongPause)
    long_pause_ = {running_time_, now, /*is_idle=*/!is_timer_running_};
  if (now >= running_time_ + kMinPause) pause_time_ = now;
  running_time_ = std::max(running_time_, now);
}

}  // namespace memtide
