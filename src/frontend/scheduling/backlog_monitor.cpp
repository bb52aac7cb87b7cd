#include "frontend/scheduling/backlog_monitor.h"

#include <algorithm>

namespace memtide {
namespace {

// A sample counts if it exceeds the previous peak by this part, which a bounded backlog soon stops doing.
constexpr size_t kGrowthDivisor = 8;
constexpr int kSamplesPerTimeout = 2;
// In read timeouts, how long an overload lasts without shedding.
constexpr int kOverloadTimeouts = 20;
// Shedding extends the overload by this multiple of the time that the shed input has queued. So it ends if
// less than an eighth of the time is spent like that, as in occasional pauses.
constexpr int kExtensionFactor = 8;

}  // namespace

void BacklogMonitor::record_backlog(const QueueState& queue, size_t get_count) {
  next_sample_time_ = queue.now + (queue.read_timeout / kSamplesPerTimeout);
  if (get_count <= peak_get_count_ + (peak_get_count_ / kGrowthDivisor)) return;
  peak_get_count_ = get_count;
  ++growth_count_;
}

bool BacklogMonitor::check_shedding(const QueueState& queue, bool has_started_reads) {
  if (!queue.is_late()) {
    peak_get_count_ = 0;
    growth_count_ = 0;
    return false;
  }
  if (has_started_reads || !is_overloaded(queue.now)) return false;
  const TimePoint max_end_time = queue.now + (kOverloadTimeouts * queue.read_timeout);
  if (growth_count_ >= kOverloadGrowthCount) overload_end_time_ = max_end_time;
  const Duration queue_time = queue.now - std::max(queue.arrival_time, shedding_time_);
  shedding_time_ = queue.now;
  overload_end_time_ = std::min(overload_end_time_ + (kExtensionFactor * queue_time), max_end_time);
  return true;
}

}  // namespace memtide
