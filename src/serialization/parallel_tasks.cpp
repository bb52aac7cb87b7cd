#include "serialization/parallel_tasks.h"

#include <absl/cleanup/cleanup.h>

#include <array>
#include <exception>
#include <mutex>
#include <new>

#include "base/system/parallel.h"

namespace memtide {
namespace {

// glibc extends a thread's heap only as far as each allocation needs, with an mprotect that excludes the
// other threads'. These allocations, which are below its threshold for mmap, extend it in a few steps.
void extend_thread_heap() {
  constexpr size_t kStepBytes = 120'000;
  std::array<void* volatile, 12> allocations{};
  for (auto& allocation : allocations) allocation = operator new(kStepBytes, std::nothrow);
  for (void* allocation : allocations) operator delete(allocation);
}

class ThreadBudget {
 public:
  void set_thread_count(size_t thread_count) { free_count_ = thread_count; }
  // Returns how many it has reserved.
  size_t reserve_threads(size_t max_count) {
    const std::scoped_lock lock(mutex_);
    const size_t count = std::min(max_count, free_count_);
    free_count_ -= count;
    return count;
  }
  void release_threads(size_t count) {
    const std::scoped_lock lock(mutex_);
    free_count_ += count;
  }

 private:
  std::mutex mutex_;
  size_t free_count_ = SIZE_MAX;
};

ThreadBudget& get_thread_budget() {
  static ThreadBudget budget;
  return budget;
}

}  // namespace

void limit_state_threads(size_t thread_count) { get_thread_budget().set_thread_count(thread_count); }

void run_state_tasks(size_t task_count, absl::FunctionRef<void(size_t)> task) {
  if (task_count == 1) return task(0);
  const size_t thread_count =
      get_thread_budget().reserve_threads(std::min<size_t>(task_count, std::thread::hardware_concurrency()));
  const absl::Cleanup release = [&] { get_thread_budget().release_threads(thread_count); };
  if (thread_count == 0) {
    for (size_t index = 0; index < task_count; ++index) task(index);
    return;
  }
  std::vector<std::exception_ptr> errors(task_count);
  run_in_parallel(task_count, thread_count, [&](size_t index) {
    extend_thread_heap();
    try {
      task(index);
    } catch (...) {
      errors[index] = std::current_exception();
    }
  });
  for (const std::exception_ptr& error : errors) {
    if (error) std::rethrow_exception(error);
  }
}

}  // namespace memtide
