// The CPU time that the kernel has accounted. Each reading takes a system call.
#pragma once

#include <ctime>

#include "base/clock.h"

namespace memtide {

// `clock` is CLOCK_THREAD_CPUTIME_ID or CLOCK_PROCESS_CPUTIME_ID.
inline Duration get_cpu_time(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return to_duration(time);
}

}  // namespace memtide
