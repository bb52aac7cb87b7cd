// Limits what one thread compresses while the machine is short of CPU: while the thread waits for a core
// during more than half of the time. Otherwise there is no limit. Not thread-safe.
#pragma once

#include <cstdint>
#include <functional>
#include <utility>

#include "base/clock.h"
#include "base/types.h"

namespace memtide {

// The time that the calling thread has spent runnable and not running. 0 if the kernel does not report it.
Duration read_run_queue_delay();

class CpuBudget {
 public:
  static constexpr Duration kWindow = std::chrono::milliseconds(100);
  static constexpr uint64_t kGuaranteedBytesPerWindow = 2 * kMiB;  // About a quarter of a core.

  explicit CpuBudget(std::function<Duration()> read_delay = read_run_queue_delay)
      : read_delay_(std::move(read_delay)) {}

  // Returns false if `byte_count` bytes should stay uncompressed.
  bool try_spend(uint64_t byte_count, TimePoint now);

 private:
  std::function<Duration()> read_delay_;
  TimePoint window_start_;
  Duration delay_at_window_start_{};
  uint64_t spent_bytes_ = 0;
  bool is_cpu_short_ = false;
};

}  // namespace memtide
