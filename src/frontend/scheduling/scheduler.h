// Shares one worker between tenants. Each task, a tenant's connections on that worker, has a virtual time:
// the time for which it has run. The runnable task with the lowest one runs for a slice, and the worker then
// polls. A task that wakes up starts at the worker's virtual time, so it runs next but has saved no credit.
//
// Not thread-safe.
#pragma once

#include <boost/intrusive/list.hpp>

#include "base/clock.h"
#include "base/statistics/single_writer_counter.h"
#include "frontend/scheduling/turn_queue.h"

namespace memtide {

class Scheduler {
 public:
  // What a tenant's request waits for a busy neighbor.
  static constexpr Duration kSharedSlice = std::chrono::microseconds(100);
  // Needs fewer polls and sends. For a task that has had the worker to itself for kExclusiveDelay.
  static constexpr Duration kExclusiveSlice = std::chrono::milliseconds(1);
  static constexpr Duration kExclusiveDelay = std::chrono::seconds(1);

  // May be destroyed at any time outside its slice.
  class Task {
   public:
    // See distribute_cpu_time.
    explicit Task(SingleWriterCounter<Duration::rep>& cpu_nanoseconds) : cpu_nanoseconds_(cpu_nanoseconds) {}

   private:
    friend class Scheduler;
    using Hook =
        boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

    SingleWriterCounter<Duration::rep>& cpu_nanoseconds_;
    Duration virtual_time_{};
    Duration recent_run_time_{};  // Since distribute_cpu_time.
    Hook runnable_hook_;
    Hook recent_hook_;
  };

  struct Slice {
    Task& task;
    TimePoint start_time;
    Duration length;
  };

  // Makes `task` runnable, also during its own slice.
  void wake_task(Task& task);
  bool has_runnable_task() const { return !runnable_tasks_.empty(); }

  // Requires a runnable task. The selected one is no longer runnable.
  Slice start_slice(TimePoint now);
  // Charges the time that the slice really took.
  void finish_slice(const Slice& slice, TimePoint now);

  // Adds `cpu_time` to the counters of the tasks that have run since the last call, in proportion to their
  // slices. Reading a thread's CPU time takes a system call, which is too slow for each slice.
  void distribute_cpu_time(Duration cpu_time);

 private:
  template <Task::Hook Task::* Member>
  using TaskList = boost::intrusive::list<Task, boost::intrusive::member_hook<Task, Task::Hook, Member>,
                                          boost::intrusive::constant_time_size<false>>;

  TaskList<&Task::runnable_hook_> runnable_tasks_;
  TaskList<&Task::recent_hook_> recent_tasks_;
  Duration virtual_time_{};          // Of the latest slice's task, at its start.
  const Task* last_task_ = nullptr;  // Only compared.
  TimePoint shared_end_time_;        // Slices are short until then.
};

}  // namespace memtide
