#include "serialization/parallel_tasks.h"

#include <exception>

#include "base/system/parallel.h"

namespace memtide {

void run_state_tasks(size_t task_count, absl::FunctionRef<void(size_t)> task) {
  if (task_count == 1) return task(0);
  std::vector<std::exception_ptr> errors(task_count);
  run_in_parallel(task_count, std::max(1U, std::thread::hardware_concurrency()), [&](size_t index) {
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
