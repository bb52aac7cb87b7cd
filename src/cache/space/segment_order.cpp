#include "cache/space/segment_order.h"

#include <algorithm>
#include <utility>

namespace memtide {
namespace {

// Bounds a step while many segments are at an unusable lender.
constexpr size_t kMaxSkippedCount = 4096;
// A shorter run of draining segments is visited again by each search, since its pages can stop draining.
constexpr size_t kMinCursorAdvanceCount = 256;

Segment* find_first(const auto& segments, SegmentOrder::Predicate is_eligible) {
  size_t skipped_count = 0;
  for (const auto& [key, segment] : segments) {
    if (is_eligible(*segment)) return segment;
    if (++skipped_count == kMaxSkippedCount) break;
  }
  return nullptr;
}

}  // namespace

void SegmentOrder::add_segment(Segment& segment) {
  segment.maintenance.is_listed = true;
  by_deadline_[static_cast<size_t>(segment.kind)].emplace(get_key(segment), &segment);
  requeue_segment(segment);
}

void SegmentOrder::requeue_segment(Segment& segment) {
  by_age_.erase(std::exchange(segment.maintenance.queue_position, ++last_position_));
  by_age_.emplace(last_position_, &segment);
}

void SegmentOrder::move_to_remote(Segment& segment) {
  if (remote_cursor_) remote_cursor_ = std::min(*remote_cursor_, get_key(segment));
  by_age_.erase(segment.maintenance.queue_position);
  by_deadline_[static_cast<size_t>(Group::kRemote)].insert(
      by_deadline_[static_cast<size_t>(Group::kOverflow)].extract(get_key(segment)));
}

void SegmentOrder::change_deadlines(absl::FunctionRef<EvictionEpoch(EvictionEpoch)> get_new_deadline) {
  reset_remote_cursor();
  for (auto& segments : by_deadline_) {
    for (const auto& [key, segment] : std::exchange(segments, {})) {
      segment->deadline = get_new_deadline(segment->deadline);
      segments.emplace(get_key(*segment), segment);
    }
  }
}

void SegmentOrder::remove_segment(Segment& segment) {
  if (std::exchange(segment.maintenance.is_listed, false)) withdraw_segment(segment);
}

void SegmentOrder::withdraw_segment(const Segment& segment) {
  if (by_deadline_[static_cast<size_t>(segment.kind)].erase(get_key(segment)) == 0) {
    by_deadline_[static_cast<size_t>(Group::kRemote)].erase(get_key(segment));
  }
  by_age_.erase(segment.maintenance.queue_position);
}

Segment* SegmentOrder::find_earliest(Group group, Predicate is_eligible) const {
  return find_first(by_deadline_[static_cast<size_t>(group)], is_eligible);
}

Segment* SegmentOrder::find_earliest_retained(Predicate is_draining, Predicate is_eligible) {
  const auto& segments = by_deadline_[static_cast<size_t>(Group::kRemote)];
  auto entry = remote_cursor_ ? segments.lower_bound(*remote_cursor_) : segments.begin();
  for (size_t skipped_count = 1; entry != segments.end() && is_draining(*entry->second); ++entry) {
    if (skipped_count++ >= kMinCursorAdvanceCount) remote_cursor_ = entry->first;
  }
  return find_first(std::ranges::subrange(entry, segments.end()),
                    [&](const Segment& segment) { return is_eligible(segment) && !is_draining(segment); });
}

Segment* SegmentOrder::find_oldest(Predicate is_eligible) const { return find_first(by_age_, is_eligible); }

Segment* SegmentOrder::find_newest(uint64_t end_position) const {
  const auto end = by_age_.lower_bound(end_position);
  return end != by_age_.begin() ? std::prev(end)->second : nullptr;
}

bool SegmentOrder::is_among_earliest(const Segment& segment, int64_t count) const {
  for (const auto& segments : by_deadline_) {
    for (auto entry = segments.begin();
         count > 0 && entry != segments.end() && entry->first < get_key(segment); ++entry) {
      --count;
    }
  }
  return count > 0;
}

Segment* SegmentOrder::choose_earlier(Segment* first, Segment* second) {
  return second == nullptr || (first != nullptr && get_key(*first) < get_key(*second)) ? first : second;
}

}  // namespace memtide
