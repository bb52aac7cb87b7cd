#include "cache/space/segment_inspector.h"

#include <algorithm>
#include <utility>

#include "base/arithmetic.h"
#include "cache/cleaner/expiry_scanner.h"
#include "cache/space/job_planner.h"

namespace memtide {
namespace {

constexpr uint32_t kSegmentsPerStep = 1024;
// Unless items are known to expire sooner, a larger tenant is inspected less than once a second.
constexpr uint32_t kSegmentsPerSecond = 16'384;

}  // namespace

void SegmentInspector::check_flush() {
  const uint64_t sequence = store_.get_log().get_first_live_sequence();
  if (sequence == std::exchange(first_live_sequence_, sequence)) return;
  has_flushed_segments_ = true;
  next_id_ = kFirstSegmentId;
}

MaintenanceStatus SegmentInspector::run_step(const SpaceSnapshot& snapshot) {
  if (next_id_ == kNoInspection && (flushed_segments_.check_space(snapshot) || is_due(snapshot.unix_now)))
    next_id_ = kFirstSegmentId;
  if (next_id_ == kNoInspection) return MaintenanceStatus::kIdle;
  if (next_id_ == kFirstSegmentId) {
    inspection_time_ = snapshot.unix_now;
    due_time_ = inspection_time_ + ((store_.get_log().get_end_id() - kFirstSegmentId) / kSegmentsPerSecond);
    flushed_segments_.start_inspection();
    selector_.discard_candidates();
  }
  const SegmentId end_id = store_.get_log().get_end_id();
  for (uint32_t count = 0; count < kSegmentsPerStep && next_id_ < end_id; ++count, ++next_id_) {
    if (!inspect_segment(snapshot, store_.get_log().get_segment(next_id_)))
      return MaintenanceStatus::kPolling;
  }
  if (next_id_ == end_id) {
    next_id_ = kNoInspection;
    has_flushed_segments_ = flushed_segments_.finish_inspection();
    saved_ratio_ = std::exchange(saved_bytes_, 0) / std::max(1.0, std::exchange(live_bytes_, 0));
  }
  return MaintenanceStatus::kWorking;
}

// The clock can step back.
bool SegmentInspector::is_due(UnixSeconds now) const {
  return now < inspection_time_ || (now > inspection_time_ && (now >= due_time_ || has_flushed_segments_));
}

bool SegmentInspector::inspect_segment(const SpaceSnapshot& snapshot, Segment& segment) {
  if (!segment.maintenance.is_listed) return true;
  if (!store_.get_log().is_live(segment)) {
    // A reply that began before the flush can finish.
    const bool may_have_readers = segment.state != SegmentState::kDropped && segment.has_chunk;
    if (may_have_readers && !store_.get_log().is_complete(segment)) return false;
    if (may_have_readers && flushed_segments_.try_retain_segment(snapshot, segment)) {
      order_.set_group(segment, SegmentOrder::Group::kNone);
      remote_tier_.try_drop_remote_copies(segment);
    } else {
      order_.remove_segment(segment);
      remote_tier_.drop_segment(segment, Cause::kFlushed);
    }
    return true;
  }
  if (!segment.maintenance.is_claimed) {
    if (segment.state == SegmentState::kLocal)
      remove_listed_records(store_, segment, snapshot.unix_now, store_.get_maintenance_state());
    if (segment.expiry_scan_time <= snapshot.unix_now &&
        !std::exchange(segment.maintenance.awaits_scan, true))
      expired_segments_.push_back(make_handle(segment));
    check_segment(segment);
  }
  if (const uint32_t used_bytes = segment.get_used_bytes(); used_bytes > 0) {
    const double live_bytes = subtract_saturating(used_bytes, segment.dead_bytes.load());
    live_bytes_ += live_bytes;
    saved_bytes_ += live_bytes * segment.saved_bytes / used_bytes;
  }
  return true;
}

void SegmentInspector::check_segment(const Segment& segment) {
  due_time_ = std::min(due_time_, segment.get_restored_scan_time());
  if (segment.is_sealed() && selector_.get_garbage_share(segment) >= kIdleGarbageShare &&
      !std::exchange(has_idle_garbage_, true))
    selector_.discard_candidates();
}

void SegmentInspector::describe_findings(Findings& findings) const {
  findings.has_expired_items = !expired_segments_.empty();
  findings.has_flushed_segments = has_flushed_segments_;
  findings.is_inspecting = next_id_ != kNoInspection;
}

Segment* SegmentInspector::take_expired_segment(UnixSeconds now) {
  while (!expired_segments_.empty()) {
    Segment* segment = store_.get_log().find_live_segment(expired_segments_.back());
    expired_segments_.pop_back();
    if (segment == nullptr) continue;
    Segment::MaintenanceState& state = segment->maintenance;
    state.awaits_scan = false;
    if (state.is_listed && !state.is_claimed && segment->expiry_scan_time <= now) return segment;
  }
  return nullptr;
}

}  // namespace memtide
