#include "frontend/scheduling/scheduler.h"

#include <algorithm>
#include <utility>

namespace memtide {

void Scheduler::wake_task(Task& task) {
  if (task.runnable_hook_.is_linked()) return;
  task.virtual_time_ = std::max(task.virtual_time_, virtual_time_);
  runnable_tasks_.push_back(task);
}

Scheduler::Slice Scheduler::start_slice(TimePoint now) {
  Task& task = *std::ranges::min_element(runnable_tasks_, {}, &Task::virtual_time_);
  task.runnable_hook_.unlink();
  virtual_time_ = task.virtual_time_;
  const Task* previous_task = std::exchange(last_task_, &task);
  if (has_runnable_task() || (previous_task != nullptr && previous_task != &task))
    shared_end_time_ = now + kExclusiveDelay;
  return {task, now, now < shared_end_time_ ? kSharedSlice : kExclusiveSlice};
}

void Scheduler::finish_slice(const Slice& slice, TimePoint now) {
  slice.task.virtual_time_ += now - slice.start_time;
  slice.task.recent_run_time_ += now - slice.start_time;
  if (!slice.task.recent_hook_.is_linked()) recent_tasks_.push_back(slice.task);
}

void Scheduler::distribute_cpu_time(Duration cpu_time) {
  Duration total_run_time{1};  // Never zero.
  for (const Task& task : recent_tasks_) total_run_time += task.recent_run_time_;
  for (Task& task : recent_tasks_) {
    const double share = to_seconds(std::exchange(task.recent_run_time_, {})) / to_seconds(total_run_time);
    task.cpu_nanoseconds_.add(to_duration(share * to_seconds(cpu_time)).count());
  }
  recent_tasks_.clear();
}

}  // namespace memtide
