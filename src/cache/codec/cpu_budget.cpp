#include "cache/codec/cpu_budget.h"

#include <fstream>

namespace memtide {

Duration read_run_queue_delay() {
  int64_t running_ns = 0;
  int64_t waiting_ns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> running_ns >> waiting_ns;
  return std::chrono::nanoseconds(waiting_ns);
}

bool CpuBudget::try_spend(uint64_t byte_count, TimePoint now) {
  if (now - window_start_ >= kWindow) {
    const Duration delay = read_delay_();
    is_cpu_short_ = 2 * (delay - delay_at_window_start_) > now - window_start_;
    window_start_ = now;
    delay_at_window_start_ = delay;
    spent_bytes_ = 0;
  }
  spent_bytes_ += byte_count;
  return !is_cpu_short_ || spent_bytes_ <= kGuaranteedBytesPerWindow;
}

}  // namespace memtide
