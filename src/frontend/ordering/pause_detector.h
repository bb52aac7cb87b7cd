// Detects intervals in which the front end has not run, as during SIGSTOP, swapping or a VM's migration.
//
// Reads and a timer both prove that it runs. The timer stops while no client sends anything, so an idle
// server never wakes up for it. The idle interval may then hide a pause, which costs the next write one
// round.
//
// Thread-safe.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <mutex>
#include <utility>

#include "base/clock.h"
#include "base/types.h"

namespace memtide {

// An interval in which no request has been served.
struct Pause {
  // How long it has certainly delayed input that has arrived at `arrival_time`. Input ends an idle interval
  // at once, unless the process is stopped.
  Duration get_delay(TimePoint arrival_time) const {
    const TimePoint time = std::max(start_time, arrival_time);
    return time < end_time && (!is_idle || arrival_time >= start_time) ? end_time - time : Duration::zero();
  }

  TimePoint start_time = TimePoint::min();
  TimePoint end_time = TimePoint::min();
  bool is_idle = false;  // The timer was stopped, so the process may have run.
};

class alignas(kCacheLineBytes) PauseDetector {
 public:
  static constexpr Duration kTickInterval = std::chrono::milliseconds(4);
  static constexpr Duration kMinPause = std::chrono::milliseconds(10);
  static constexpr Duration kMinLongPause = std::chrono::milliseconds(50);
  static constexpr Duration kIdleTimeout = std::chrono::seconds(1);

  // `start_timer` must lead to a call of record_tick every kTickInterval. It must not use the detector.
  explicit PauseDetector(std::function<void()> start_timer) : start_timer_(std::move(start_timer)) {}

  // Call with a clock reading that follows a read, or the event that announces input.
  void record_read(TimePoint now) {
    if (now >= next_record_time_.load()) [[unlikely]]
      record_activity(now);
  }
  // Returns false if the timer is to stop.
  bool record_tick(TimePoint now);

  // The end of the latest pause.
  TimePoint get_pause_time() const { return pause_time_; }
  // The latest one of kMinLongPause or more.
  Pause get_long_pause();

 private:
  void record_activity(TimePoint now);
  // Requires the mutex.
  void advance_time(TimePoint now);

  std::atomic<TimePoint> next_record_time_{TimePoint::min()};
  std::atomic<TimePoint> pause_time_{TimePoint::min()};
  const std::function<void()> start_timer_;
  std::mutex mutex_;
  TimePoint running_time_;  // The latest at which the front end is known to have run.
  TimePoint read_time_;
  Pause long_pause_;
  bool is_timer_running_ = false;
};

}  // namespace memtide
