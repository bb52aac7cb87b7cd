// The orders in which segments are cleaned: by deadline for eviction, and by age for demotion. It holds every
// live segment that maintenance knows of, open ones too. Not thread-safe, except for get_count.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <numeric>
#include <optional>
#include <ranges>
#include <tuple>

#include "cache/log/log.h"

namespace memtide {

class SegmentOrder {
 public:
  // The first three are the segments of each SegmentKind that have only a local copy.
  enum class Group : uint8_t { kClient, kSurvivor, kOverflow, kUploading, kClean, kRemote, kNone };
  using Predicate = absl::FunctionRef<bool(const Segment&)>;
  // Client segments are the last of their deadline. An epoch has a bounded amount of new items, but all the
  // others can be read in it, and the cleaner copies those after the new ones have been written.
  using Key = std::tuple<EvictionEpoch, bool, uint64_t>;
  using Cursor = std::optional<Key>;

  void add_segment(Segment& segment);
  // Adds the segments of a restored log, except those that Log::take_changes will report.
  void restore_segments(const Log& log);
  // After its copies have changed.
  void update_group(Segment& segment);
  // kNone is for a flushed segment that stays: it is neither cleaned nor uploaded, but remains listed.
  void set_group(Segment& segment, Group group);
  // Makes a segment the newest for demotion.
  void requeue_segment(Segment& segment);
  void set_deadline(Segment& segment, EvictionEpoch deadline);
  // Replaces the deadline of every segment.
  void change_deadlines(absl::FunctionRef<EvictionEpoch(EvictionEpoch)> get_new_deadline);
  // Does nothing if the segment is not listed.
  void remove_segment(Segment& segment);

  static Group get_group(const Segment& segment) {
    return segment.maintenance.is_listed ? static_cast<Group>(segment.maintenance.group) : Group::kNone;
  }
  uint32_t get_count(Group group) const { return counts_[static_cast<size_t>(group)]; }
  uint32_t get_total_count() const { return std::accumulate(counts_.begin(), counts_.end(), 0U); }
  auto get_segments(Group group) const {
    return std::views::values(by_deadline_[static_cast<size_t>(group)]);
  }
  // Each returns the first segment that `is_eligible` accepts, or null.
  Segment* find_earliest(Group group, Predicate is_eligible) const;
  // Skips any number of segments. After many, the next call continues at its result, and returns to the
  // earlier segments only if it finds no other.
  Segment* find_earliest(Group group, Predicate is_eligible, Cursor& cursor) const;
  // Of those that have never been uploaded.
  Segment* find_oldest(Predicate is_eligible) const;

  // Returns whichever comes first by deadline. Either can be null.
  static Segment* choose_earlier(Segment* first, Segment* second);

 private:
  static constexpr size_t kGroupCount = static_cast<size_t>(Group::kNone);

  static Group choose_group(const Segment& segment);

  static Key get_key(const Segment& segment) {
    return {segment.deadline.load(), segment.kind == SegmentKind::kClient, segment.sequence.load()};
  }

  std::array<absl::btree_map<Key, Segment*>, kGroupCount> by_deadline_;
  std::array<std::atomic<uint32_t>, kGroupCount> counts_{};
  absl::btree_map<uint64_t, Segment*> by_age_;
  uint64_t last_position_ = 0;
};

}  // namespace memtide
