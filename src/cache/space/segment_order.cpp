#include "cache/space/segment_order.h"

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <utility>
#include <vector>

namespace memtide {
namespace {

// Bounds a step while many segments are at an unavailable lender.
constexpr size_t kMaxSkippedCount = 4096;
// Fewer skipped segments are visited again by the next search.
constexpr size_t kMinCursorCount = 256;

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

// Sorted insertions take a third of the time of add_segment.
void SegmentOrder::restore_segments(const Log& log) {
  std::array<std::vector<std::pair<Key, Segment*>>, kGroupCount> groups;
  std::vector<std::pair<uint64_t, Segment*>> queue;
  for (SegmentId id = kFirstSegmentId; id < log.get_end_id(); ++id) {
    Segment& segment = log.get_segment(id);
    if (!segment.maintenance.is_listed && segment.state != SegmentState::kRemote) continue;
    const Group group = choose_group(segment);
    segment.maintenance.is_listed = true;
    segment.maintenance.group = static_cast<uint8_t>(group);
    groups[segment.maintenance.group].emplace_back(get_key(segment), &segment);
    const uint64_t position = std::exchange(segment.maintenance.queue_position, 0);
    if (group <= Group::kOverflow) queue.emplace_back(position, &segment);
  }
  for (size_t index = 0; index < kGroupCount; ++index) {
    boost::sort::pdqsort(groups[index].begin(), groups[index].end());
    by_deadline_[index].insert(groups[index].begin(), groups[index].end());
    counts_[index] = by_deadline_[index].size();
  }
  boost::sort::pdqsort(queue.begin(), queue.end());
  for (const auto& [position, segment] : queue) {
    segment->maintenance.queue_position = ++last_position_;
    by_age_.emplace_hint(by_age_.end(), last_position_, segment);
  }
}

SegmentOrder::Group SegmentOrder::choose_group(const Segment& segment) {
  if (segment.state == SegmentState::kRemote) return Group::kRemote;
  if (segment.is_clean()) return Group::kClean;
  return segment.is_being_written ? Group::kUploading : static_cast<Group>(segment.kind);
}

void SegmentOrder::update_group(Segment& segment) {
  if (get_group(segment) != Group::kNone) set_group(segment, choose_group(segment));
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

Segment* SegmentOrder::find_earliest(Group group, Predicate is_eligible, Cursor& cursor) const {
  const auto& segments = by_deadline_[static_cast<size_t>(group)];
  size_t skipped_count = 0;
  for (auto entry = cursor ? segments.lower_bound(*cursor) : segments.begin(); entry != segments.end();
       ++entry, ++skipped_count) {
    if (!is_eligible(*entry->second)) continue;
    if (skipped_count >= kMinCursorCount) cursor = entry->first;
    return entry->second;
  }
  return std::exchange(cursor, std::nullopt) ? find_earliest(group, is_eligible, cursor) : nullptr;
}

Segment* SegmentOrder::find_oldest(Predicate is_eligible) const { return find_first(by_age_, is_eligible); }

Segment* SegmentOrder::choose_earlier(Segment* first, Segment* second) {
  return second == nullptr || (first != nullptr && get_key(*first) < get_key(*second)) ? first : second;
}

}  // namespace memtide
