// Runs blocking code in virtual time. Each task has a thread, but only one runs at a time, in an order that
// depends on nothing but the calls.
#pragma once

#include <algorithm>
#include <functional>
#include <list>
#include <map>
#include <semaphore>
#include <thread>

#include "base/clock.h"

namespace memtide {

class SerialScheduler {
 public:
  // The calling thread is the first task. The others must end before the destructor.
  SerialScheduler() : current_(&tasks_.emplace_back()) {}

  TimePoint get_time() const { return now_; }
  bool has_other_tasks() const { return std::ranges::count(tasks_, false, &Task::has_ended) > 1; }

  void start_task(std::function<void()> function) {
    Task& task = tasks_.emplace_back();
    task.thread = std::jthread([this, &task, function = std::move(function)]() mutable {
      task.turn.acquire();
      std::exchange(function, nullptr)();
      task.has_ended = true;
      select_task().turn.release();
    });
  }

  // `action` does not block.
  void add_timer(Duration delay, std::function<void()> action) {
    timers_.emplace(now_ + delay, std::move(action));
  }

  // Returns whether `condition` holds. Only tasks and timers change its result.
  bool wait_until(TimePoint deadline, const std::function<bool()>& condition) {
    Task& task = *current_;
    task.deadline = deadline;
    task.condition = condition;
    if (Task& next = select_task(); &next != &task) {
      next.turn.release();
      task.turn.acquire();
    }
    return condition();
  }

 private:
  struct Task {
    TimePoint deadline = TimePoint::min();
    std::function<bool()> condition;
    bool has_ended = false;
    std::binary_semaphore turn{0};
    std::jthread thread;
  };

  Task& select_task() {
    while (true) {
      TimePoint next_time = timers_.empty() ? TimePoint::max() : timers_.begin()->first;
      for (Task& task : tasks_) {
        if (task.has_ended) continue;
        if (task.deadline <= now_ || task.condition()) return *(current_ = &task);
        next_time = std::min(next_time, task.deadline);
      }
      now_ = next_time;
      if (!timers_.empty() && timers_.begin()->first <= now_) timers_.extract(timers_.begin()).mapped()();
    }
  }

  TimePoint now_;
  std::multimap<TimePoint, std::function<void()>> timers_;
  std::list<Task> tasks_;
  Task* current_;
};

}  // namespace memtide
