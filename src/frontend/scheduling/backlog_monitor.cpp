#include "frontend/scheduling/backlog_monitor.h"

#include <algorithm>
#include <utility>

namespace memtide {
namespace {

// A sample counts if it exceeds the previous peak by this part, which a bounded backlog soon stops doing.
constexpr size_t kGrowthDivisor = 8;
constexpr int kSamplesPerTimeout = 2;
// More would miss clients that limit their unanswered requests, and fewer would shed a pipeline that takes a
// while to send.
constexpr int kOverloadGrowthCount = 6;
// Just after an overload. The first sample only sets the peak.
constexpr int kRenewalGrowthCount = 2;
// In read timeouts, how long an overload lasts, and how long after that it is renewed sooner.
constexpr int kOverloadTimeouts = 20;
// In read timeouts, how long a sign of overload lasts before the next step against it. One wait counts as one
// at most, so that a pause sheds nothing.
constexpr int kMaxLateTimeouts = 4;
// A request that has waited for this part of the read timeout has met a queue.
constexpr int kQueueDivisor = 4;

Duration get_max_late_time(const BacklogMonitor::QueueState& queue) {
  return kMaxLateTimeouts * queue.read_timeout;
}

Duration get_min_queue_time(const BacklogMonitor::QueueState& queue) {
  return queue.read_timeout / kQueueDivisor;
}

bool has_queued(const BacklogMonitor::QueueState& queue) {
  return queue.now - queue.arrival_time >= get_min_queue_time(queue);
}

// A client's limit can hold the latency below the read timeout. A saturated worker is a weaker sign, and so
// does not count in a tenant that keeps all of its items: a miss there may be a lost session.
bool shows_overload(const BacklogMonitor::QueueState& queue) {
  return queue.is_late() || (queue.is_tenant_overflowing && has_queued(queue) &&
                             queue.worker_backlog_time >= get_max_late_time(queue));
}

}  // namespace

void BacklogMonitor::record_backlog(const QueueState& queue, size_t get_count) {
  next_sample_time_ = queue.now + (queue.read_timeout / kSamplesPerTimeout);
  if (get_count <= peak_get_count_ + (peak_get_count_ / kGrowthDivisor)) return;
  peak_get_count_ = get_count;
  ++growth_count_;
  const bool follows_overload = queue.now >= overload_end_time_ &&
                                queue.now - (kOverloadTimeouts * queue.read_timeout) < overload_end_time_;
  if (growth_count_ >= kRenewalGrowthCount && follows_overload) growth_count_ = kOverloadGrowthCount;
}

bool BacklogMonitor::is_overloaded(TimePoint now) const {
  return is_draining_ || growth_count_ >= kOverloadGrowthCount || now < overload_end_time_;
}

bool BacklogMonitor::update_late_time(const QueueState& queue) {
  const Duration elapsed = queue.now - std::exchange(check_time_, queue.now);
  if (!queue.is_remote_bound || !shows_overload(queue)) {
    late_time_ -= std::min(elapsed, late_time_);
    return false;
  }
  const Duration max_late_time = get_max_late_time(queue);
  if (late_time_ == Duration()) late_start_time_ = queue.now;
  late_time_ = std::min(late_time_ + std::min(elapsed, queue.read_timeout), max_late_time);
  // One batch is no overload, however long it takes. A request that has followed it must be late too.
  return late_time_ == max_late_time && queue.arrival_time >= late_start_time_;
}

bool BacklogMonitor::check_drain(const QueueState& queue, DrainEndTime& drain_end_time) {
  const bool starts_drain = update_late_time(queue);
  const bool is_queued = starts_drain || (has_queued(queue) && queue.arrival_time >= client_wait_time_);
  if (is_queued) queued_time_ = queue.now;
  if (!starts_drain && queue.arrival_time >= drain_end_time.load(std::memory_order_relaxed)) return false;
  // A client can be timely beside an overloaded one.
  if (queued_time_ <= queue.now - get_max_late_time(queue)) return false;
  if (fill_time_ <= queue.now - (kOverloadTimeouts * queue.read_timeout)) return false;
  // A client with a queue of its own sends further requests as soon as it has the replies.
  if (is_queued) drain_end_time.store(queue.now + get_min_queue_time(queue), std::memory_order_relaxed);
  return true;
}

std::optional<TimePoint> BacklogMonitor::get_suspension_end_time(const QueueState& queue) const {
  if (!is_draining_ || queue.is_remote_bound || !shows_overload(queue)) return std::nullopt;
  return queue.now + get_max_late_time(queue);
}

bool BacklogMonitor::check_shedding(const QueueState& queue, bool has_started_reads,
                                    DrainEndTime& drain_end_time) {
  is_draining_ = check_drain(queue, drain_end_time);
  if (is_draining_) return !has_started_reads;
  if (!queue.is_late()) {
    peak_get_count_ = 0;
    growth_count_ = 0;
    return false;
  }
  if (has_started_reads || !is_overloaded(queue.now)) return false;
  if (growth_count_ >= kOverloadGrowthCount) {
    overload_end_time_ = queue.now + (kOverloadTimeouts * queue.read_timeout);
    growth_count_ = 0;
  }
  return true;
}

}  // namespace memtide
