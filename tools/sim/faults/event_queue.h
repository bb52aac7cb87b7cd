// Simulated time: runs actions in the order of their times, and of their scheduling at equal times.
// Not thread-safe.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <tuple>
#include <utility>
#include <vector>

#include "base/clock.h"

namespace memtide::sim {

class EventQueue {
 public:
  TimePoint get_time() const { return now_; }

  void schedule_after(Duration delay, std::function<void()> action) {
    events_.push_back({now_ + std::max(delay, Duration::zero()), ++last_sequence_, std::move(action)});
    std::ranges::push_heap(events_, is_later);
  }

  void run_for(Duration duration) {
    const TimePoint end = now_ + duration;
    while (!events_.empty() && events_.front().time <= end) {
      std::ranges::pop_heap(events_, is_later);
      const Event event = std::move(events_.back());
      events_.pop_back();
      now_ = event.time;
      event.action();
    }
    now_ = end;
  }

 private:
  struct Event {
    TimePoint time;
    uint64_t sequence;
    std::function<void()> action;
  };

  static bool is_later(const Event& left, const Event& right) {
    return std::tie(left.time, left.sequence) > std::tie(right.time, right.sequence);
  }

  TimePoint now_;
  uint64_t last_sequence_ = 0;
  std::vector<Event> events_;
};

}  // namespace memtide::sim
