// The orders in which segments are cleaned: by deadline for eviction, and by age for demotion. It holds every
// live segment that the maintenance thread knows of, open ones too. Only that thread uses it.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <optional>
#include <ranges>
#include <tuple>

#include "cache/log/segment.h"

namespace memtide {

class SegmentOrder {
 public:
  // The first three are the local segments of each SegmentKind.
  enum class Group : uint8_t { kClient, kSurvivor, kOverflow, kRemote };
  using Predicate = absl::FunctionRef<bool(const Segment&)>;

  void add_segment(Segment& segment);
  void move_to_remote(Segment& segment);
  // Makes a segment the newest for demotion.
  void requeue_segment(Segment& segment);
  // Replaces the deadline of every segment.
  void change_deadlines(absl::FunctionRef<EvictionEpoch(EvictionEpoch)> get_new_deadline);
  // For a flushed segment that stays: it is neither cleaned nor uploaded, but remains listed.
  void withdraw_segment(const Segment& segment);
  // Does nothing if the segment is not listed.
  void remove_segment(Segment& segment);

  size_t get_count(Group group) const { return by_deadline_[static_cast<size_t>(group)].size(); }
  auto get_segments(Group group) const {
    return std::views::values(by_deadline_[static_cast<size_t>(group)]);
  }
  // Each returns the first segment that `is_eligible` accepts, or null.
  Segment* find_earliest(Group group, Predicate is_eligible) const;
  // Like find_earliest for Group::kRemote, but first skips any number of leading segments that `is_draining`
  // accepts. Later calls resume behind a long run of those, until reset_remote_cursor.
  Segment* find_earliest_retained(Predicate is_draining, Predicate is_eligible);
  void reset_remote_cursor() { remote_cursor_.reset(); }
  // Of the local segments.
  Segment* find_oldest(Predicate is_eligible) const;
  // Likewise: the last one whose queue_position is below `end_position`.
  Segment* find_newest(uint64_t end_position) const;

  // True if fewer than `count` segments of both tiers come before `segment` by deadline.
  bool is_among_earliest(const Segment& segment, int64_t count) const;

  // Returns whichever comes first by deadline. Either can be null.
  static Segment* choose_earlier(Segment* first, Segment* second);

 private:
  // Client segments are the last of their deadline. An epoch has a bounded amount of new items, but all the
  // others can be read in it, and the cleaner copies those after the new ones have been written.
  using Key = std::tuple<EvictionEpoch, bool, uint64_t>;
  static Key get_key(const Segment& segment) {
    return {segment.deadline.load(), segment.kind == SegmentKind::kClient, segment.sequence.load()};
  }

  std::array<absl::btree_map<Key, Segment*>, 4> by_deadline_;
  absl::btree_map<uint64_t, Segment*> by_age_;
  std::optional<Key> remote_cursor_;  // The remote segments before it were draining when last visited.
  uint64_t last_position_ = 0;
};

}  // namespace memtide
