// Goes through one segment: removes the index entries of the items that have expired or are due for eviction,
// and copies the others to open segments. This one mechanism does eviction, compaction, demotion and
// evacuation.
//
// A move commits under the shard's lock, and only if the index or the chain still refers to the record, so it
// can never undo a newer set or delete. Only the maintenance thread uses it.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "cache/space/pinned_chains.h"
#include "cache/space/read_back_queue.h"
#include "cache/store/item_store.h"

namespace memtide {

enum class CleaningGoal : uint8_t {
  kExpire,   // Only removes expired items. The segment stays.
  kCompact,  // Live items stay in their tier.
  kEvict,    // Likewise, unless they are due.
  kDemote,   // Items that have not been read since their last demotion pass go to the remote tier.
  kDemoteAll,
};

struct CleaningPlan {
  CleaningGoal goal = CleaningGoal::kCompact;
  EvictionEpoch max_evicted_deadline = 0;  // With kEvict.
};

// The state of the tiers, which can change between the steps of one cleaning.
struct CleaningConditions {
  UnixSeconds now = 0;
  bool can_demote = false;       // Overflow segments can be uploaded.
  bool has_local_space = false;  // Moving a remote item home evicts nothing.
  bool can_wait = false;         // A local slot will become free without this cleaning.
  bool is_writer_waiting = false;
};

class SegmentCleaner {
 public:
  // An item is evicted, not copied, if the time until its deadline is at most its age divided by this.
  static constexpr int64_t kEarlyEvictionDivisor = 8;

  enum class Progress : uint8_t {
    kAdvanced,
    kWaiting,    // For a free slot.
    kFinished,   // Except with kExpire, no entry refers to the segment.
    kAbandoned,  // The segment has been dropped or flushed, or the rest of its image is damaged.
  };

  // `segment` is complete. `image` has its records if it is remote. Of a segment that has been flushed, only
  // the chunks that clients still use are copied, and entries can remain.
  SegmentCleaner(ItemStore& store, PinnedChains& pinned_chains, Segment& segment, CleaningPlan plan,
                 std::optional<SegmentImage> image = std::nullopt);

  // Handles a bounded number of records.
  Progress run_step(const CleaningConditions& conditions);

  SegmentHandle get_handle() const { return handle_; }
  bool is_remote() const { return image_.has_value(); }
  // True if the flush preceded the cleaning.
  bool is_flushed() const { return is_flushed_; }
  CleaningGoal get_goal() const { return plan_.goal; }
  // The bytes that stayed in the segment's tier.
  uint32_t get_retained_bytes() const { return retained_bytes_; }
  // Of the items that it has kept.
  EvictionEpoch get_earliest_deadline() const { return earliest_deadline_; }

 private:
  struct PendingRecord {
    Record record;
    uint32_t offset = 0;
    uint64_t hash = 0;  // Unless it is a chunk.
  };

  // Where a surviving record goes.
  struct Destination {
    Placement placement;
    UnixSeconds expiry = 0;
  };

  // False if the segment has been dropped, or flushed during the cleaning.
  bool has_segment() const;
  bool needs_lookup(const Record& record) const;
  // These return false if they have to wait for a free slot.
  bool clean_record(const PendingRecord& pending);
  bool clean_chunk(const PendingRecord& pending);

  // Each takes the key's lock, and returns nothing if the record needs no copy.
  std::optional<Destination> examine_record(const PendingRecord& pending);
  std::optional<Destination> examine_chunk(const PendingRecord& pending, Chain& chain);
  // These require the key's lock.
  bool holds_chunk(Chain& chain, const PendingRecord& pending) const;
  // Returns the item's deadline.
  EvictionEpoch review_entry(IndexSlot& slot, size_t record_bytes, uint64_t hash) const;
  void evict_chain(Chain& chain);

  bool is_due(EvictionEpoch deadline) const;
  bool try_pin_chain(Chain& chain, bool is_indexed);
  Placement choose_placement(EvictionEpoch deadline, bool is_referenced);
  // The sizes are without the tag, as is the result's byte_count. Counts the bytes as live.
  Reservation reserve_space(const Destination& destination, uint32_t min_bytes, uint32_t max_bytes);
  void discard_space(const Reservation& space);
  bool should_wait() const;
  void schedule_next_scan();

  ItemStore& store_;
  ThreadState& state_;
  PinnedChains& pinned_chains_;
  Segment& segment_;
  const SegmentHandle handle_;
  const bool is_flushed_;
  const CleaningPlan plan_;
  const std::optional<SegmentImage> image_;
  const std::span<const char> bytes_;
  CleaningConditions conditions_;  // Of the current step.
  EvictionTime time_;              // Likewise.
  UnixSeconds start_time_ = 0;
  uint32_t offset_ = 0;
  uint32_t retained_bytes_ = 0;
  EvictionEpoch earliest_deadline_ = INT64_MAX;
  bool is_out_of_space_ = false;                  // The record at `offset_` has found no space once.
  std::vector<ExpiringRecord> expiring_records_;  // With kExpire: those that expire later.
};

}  // namespace memtide
