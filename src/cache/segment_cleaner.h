// Empties one segment: moves each live record that survives to the tail of a queue, and removes the index
// entries of the rest. This one mechanism does eviction, compaction, demotion and evacuation.
//
// A move commits under the shard's lock, and only if the index still refers to the record, so it can never
// undo a newer set or delete. One thread at a time uses it, holding the maintenance mutex.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "cache/eviction_policy.h"
#include "cache/storage.h"

namespace memtide {

// The state of the tiers, which can change between the steps of one cleaning.
struct CleaningConditions {
  UnixSeconds now = 0;
  bool can_demote = false;        // The overflow queue leads to usable remote pages.
  bool has_remote_space = false;  // Demoting evicts nothing.
  bool has_local_space = false;   // Moving a remote item home evicts nothing.
  bool can_wait = false;          // Local space will become free without this cleaning.
  uint32_t penalty = 0;           // Raised while cleanings free no space, because every item is being read.
};

class SegmentCleaner {
 public:
  enum class Progress : uint8_t { kAdvanced, kWaiting, kFinished };

  // Claims a complete local segment.
  SegmentCleaner(Storage& storage, EvictionPolicy& policy, Segment& segment, CleaningGoal goal);
  SegmentCleaner(Storage& storage, EvictionPolicy& policy, SegmentImage image);

  // Handles a bounded number of records. With kFinished the segment has been freed.
  Progress run_step(const CleaningConditions& conditions);

  bool is_remote() const { return image_ != nullptr; }
  CleaningGoal get_goal() const { return goal_; }
  uint32_t get_block_count() const { return block_count_; }
  uint32_t get_cleaned_bytes() const { return offset_; }
  // The bytes that stayed in the segment's tier.
  uint32_t get_retained_bytes() const { return retained_bytes_; }

 private:
  struct Destination {
    Queue queue;
    AccessPattern pattern;
  };

  struct PendingRecord {
    Record record;
    uint32_t offset = 0;
    uint64_t hash = 0;
  };

  uint32_t get_stored_size(const Record& record) const {
    return record.get_size() + (queue_ == Queue::kOverflow ? kSealTagBytes : 0);
  }
  std::optional<Record> read_record(uint32_t offset) const;
  // Returns false if it has to wait for free space.
  bool clean_record(const PendingRecord& pending, const CleaningConditions& conditions);
  std::optional<Destination> choose_destination(const PendingRecord& pending, AccessPattern pattern,
                                                const CleaningConditions& conditions);
  std::optional<IndexEntry> copy_record(const PendingRecord& pending, UnixSeconds expiry,
                                        Destination destination);
  Progress finish_cleaning(bool is_clean);

  Storage& storage_;
  EvictionPolicy& policy_;
  ThreadState& state_;
  const SegmentHandle handle_;
  const CleaningGoal goal_;
  const Queue queue_;
  const uint32_t block_count_;
  const std::shared_ptr<const char[]> image_;
  const std::unique_ptr<char[]> plaintext_;  // Of `image_`.
  const std::span<const char> bytes_;
  size_t verified_bytes_ = SIZE_MAX;
  uint32_t offset_ = 0;
  uint32_t retained_bytes_ = 0;
  bool is_out_of_space_ = false;  // The record at `offset_` has found no space once.
};

}  // namespace memtide
