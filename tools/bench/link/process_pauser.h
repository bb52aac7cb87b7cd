// Stops and continues a process according to a PauseSchedule, from a background thread.
#pragma once

#include <sys/types.h>

#include <thread>

#include "tools/bench/link/pause_schedule.h"

namespace memtide::bench {

// Destroying the returned thread leaves the process running. Do not reap the process before that.
[[nodiscard]] std::jthread start_process_pauser(pid_t pid, const PauseSchedule& schedule);

}  // namespace memtide::bench
