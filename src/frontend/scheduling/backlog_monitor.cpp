#include "frontend/scheduling/backlog_monitor.h"

#include <algorithm>
#include <utility>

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
// In read timeouts. One wait counts as one at most, so that a pause sheds nothing.
constexpr int kMaxLateTimeouts = 4;

}  // namespace

void BacklogMonitor::record_backlog(const QueueState& queue, size_t get_count) {
  next_sample_time_ = queue.now + (queue.read_timeout / kSamplesPerTimeout);
  if (get_count <= peak_get_count_ + (peak_get_count_ / kGrowthDivisor)) return;
  peak_get_count_ = get_count;
  ++growth_count_;
}

void BacklogMonitor::update_late_time(const QueueState& queue) {
  const Duration elapsed = queue.now - std::exchange(check_time_, queue.now);
  if (queue.is_late() && queue.is_remote_bound) {
    const Duration max_late_time = kMaxLateTimeouts * queue.read_timeout;
    if (late_time_ == Duration()) late_start_time_ = queue.now;
    late_time_ = std::min(late_time_ + std::min(elapsed, queue.read_timeout), max_late_time);
    // One batch is no overload, however long it takes. A request that has followed it must be late too.
    is_catching_up_ |= late_time_ == max_late_time && queue.arrival_time >= late_start_time_ &&
                       fill_time_ > queue.now - (kOverloadTimeouts * queue.read_timeout);
    return;
  }
  // Requests that are late without lenders show that the connection has not caught up.
  const Duration late_part = is_catching_up_ && queue.is_late() ? queue.now - queue.arrival_time : Duration();
  late_time_ -= std::clamp(elapsed - late_part, Duration(), late_time_);
  is_catching_up_ &= late_time_ > Duration();
}

bool BacklogMonitor::check_shedding(const QueueState& queue, bool has_started_reads) {
  update_late_time(queue);
  if (is_catching_up_) return !has_started_reads;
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
