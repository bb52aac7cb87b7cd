#include "cache/space/segment_order.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace memtide {
namespace {

// Bounds a step while many segments are at an unavailable lender.
constexpr size_t kMaxSkippedCount = 4096;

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
  segment.maintenance = {.is_listed = true, .group = static_cast<uint8_t>(Group::kNone)};
  requeue_segment(segment);
  set_group(segment, static_cast<Group>(segment.kind));
  update_group(segment);
}

void SegmentOrder::restore_segments(const Log& log) {
  std::vector<std::pair<uint64_t, Segment*>> segments;
  for (SegmentId id = kFirstSegmentId; id < log.get_end_id(); ++id) {
    Segment& segment = log.get_segment(id);
    if (segment.maintenance.is_listed || segment.state == SegmentState::kRemote)
      segments.emplace_back(segment.maintenance.queue_position, &segment);
  }
  std::ranges::stable_sort(segments, {}, &std::pair<uint64_t, Segment*>::first);
  for (const auto& [position, segment] : segments) add_segment(*segment);
}

void SegmentOrder::update_group(Segment& segment) {
  if (get_group(segment) == Group::kNone) return;
  auto group = segment.is_being_written ? Group::kUploading : static_cast<Group>(segment.kind);
  if (segment.is_clean()) group = Group::kClean;
  set_group(segment, segment.state == SegmentState::kRemote ? Group::kRemote : group);
}

void SegmentOrder::set_group(Segment& segment, Group group) {
  const auto index = static_cast<size_t>(group);
  if (const size_t old_index = std::exchange(segment.maintenance.group, index); old_index < kGroupCount)
    counts_[old_index] -= by_deadline_[old_index].erase(get_key(segment));
  if (group > Group::kOverflow) by_age_.erase(segment.maintenance.queue_position);
  if (group == Group::kNone) return;
  by_deadline_[index].emplace(get_key(segment), &segment);
  ++counts_[index];
}

void SegmentOrder::requeue_segment(Segment& segment) {
  by_age_.erase(std::exchange(segment.maintenance.queue_position, ++last_position_));
  by_age_.emplace(last_position_, &segment);
}

void SegmentOrder::set_deadline(Segment& segment, EvictionEpoch deadline) {
  const Group group = get_group(segment);
  set_group(segment, Group::kNone);
  segment.deadline = deadline;
  set_group(segment, group);
}

void SegmentOrder::change_deadlines(absl::FunctionRef<EvictionEpoch(EvictionEpoch)> get_new_deadline) {
  for (auto& segments : by_deadline_) {
    for (const auto& [key, segment] : std::exchange(segments, {})) {
      segment->deadline = get_new_deadline(segment->deadline);
      segments.emplace(get_key(*segment), segment);
    }
  }
}

void SegmentOrder::remove_segment(Segment& segment) {
  if (std::exchange(segment.maintenance.is_listed, false)) set_group(segment, Group::kNone);
}

Segment* SegmentOrder::find_earliest(Group group, Predicate is_eligible) const {
  return find_first(by_deadline_[static_cast<size_t>(group)], is_eligible);
}

Segment* SegmentOrder::find_oldest(Predicate is_eligible) const { return find_first(by_age_, is_eligible); }

Segment* SegmentOrder::choose_earlier(Segment* first, Segment* second) {
  return second == nullptr || (first != nullptr && get_key(*first) < get_key(*second)) ? first : second;
}

}  // namespace memtide
