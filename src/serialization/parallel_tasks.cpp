#include "serialization/parallel_tasks.h"

#include <array>
#include <exception>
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

}  // namespace

void run_state_tasks(size_t task_count, absl::FunctionRef<void(size_t)> task) {
  if (task_count == 1) return task(0);
  std::vector<std::exception_ptr> errors(task_count);
  run_in_parallel(task_count, std::max(1U, std::thread::hardware_concurrency()), [&](size_t index) {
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
