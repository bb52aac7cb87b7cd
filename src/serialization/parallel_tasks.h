// Saves or restores independent parts of a state on all CPUs, since requests wait meanwhile.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>

namespace memtide {

// Calls `task` for each index below `task_count`, and waits for all. Throws the first exception of a task.
void run_state_tasks(size_t task_count, absl::FunctionRef<void(size_t)> task);

// Limits the threads of all such calls together, nested ones included. A call that gets none runs its tasks
// itself. Requires that no call is in progress.
void limit_state_threads(size_t thread_count);

}  // namespace memtide
