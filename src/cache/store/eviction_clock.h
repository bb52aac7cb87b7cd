// The time in which items age, and how it maps deadlines to open segments.
//
// An epoch passes whenever a fixed share of the tenant's capacity has been evicted or newly filled, and
// otherwise as the RecencyMaintainer decides. The cutoff is the earliest deadline of any segment, and the
// horizon is the age at which an item is evicted now. The local tier has a later cutoff of its own while it
// evicts what its link cannot take.
//
// Thread-safe. Only the maintenance thread advances it.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "cache/log/log.h"

namespace memtide {

// The clock at one instant.
struct EvictionTime {
  static constexpr int64_t kMaxAge = (1 << kAccessEpochBits) - 1;

  int64_t get_horizon() const { return epoch - cutoff; }

  uint64_t get_access_epoch() const { return epoch & kMaxAge; }
  // An age above kMaxAge wraps around, which can only keep an item for longer.
  EvictionEpoch get_last_access(IndexEntry entry) const {
    return epoch - ((epoch - entry.access_epoch) & kMaxAge);
  }

  IndexEntry apply_hit(IndexEntry entry) const {
    return entry.with_history(
        /*referenced=*/true,
        eviction::classify_hit(entry.item_class, entry.access_epoch != get_access_epoch()),
        get_access_epoch());
  }

  // Returns `entry` after a conditional update has used its item. Unlike a hit, that is no read.
  IndexEntry apply_update(IndexEntry entry) const {
    if (entry.item_class >= eviction::kReadAtOnce) return apply_hit(entry);
    return entry.with_history(/*referenced=*/true, eviction::kUpdated, get_access_epoch());
  }

  // A write outlives the segments that are being evicted. No deadline is later than `epoch`, so every item is
  // examined at least once in a horizon. Open segments waste space, so a deadline gets its own only if it
  // differs from theirs by half of its remaining time.
  Placement place_write(EvictionEpoch deadline, uint32_t worker_index) const {
    deadline = std::min(std::max(deadline, local_cutoff + 1), epoch);
    return {SegmentKind::kClient, worker_index, deadline, (deadline - local_cutoff) / 2};
  }
  Placement place_survivor(EvictionEpoch deadline, SegmentKind kind) const {
    const EvictionEpoch tier_cutoff = kind == SegmentKind::kOverflow ? cutoff : local_cutoff;
    deadline = std::clamp(deadline, tier_cutoff, epoch);
    return {kind, 0, deadline, 1 + ((deadline - tier_cutoff) / 2)};
  }

  EvictionEpoch epoch = 0;
  EvictionEpoch cutoff = 0;        // At most `epoch`.
  EvictionEpoch local_cutoff = 0;  // Likewise.
};

class EvictionClock {
 public:
  EvictionTime get_time() const {
    const EvictionEpoch cutoff = cutoff_.load(std::memory_order_acquire);
    const EvictionEpoch local_cutoff = local_cutoff_.load(std::memory_order_acquire);
    return {epoch_.load(std::memory_order_relaxed), cutoff, local_cutoff};
  }

  void set_cutoffs(EvictionEpoch cutoff, EvictionEpoch local_cutoff) {
    if (local_cutoff != local_cutoff_) local_cutoff_ = local_cutoff;
    if (cutoff != cutoff_) cutoff_ = cutoff;
  }
  void advance_epoch() { ++epoch_; }

  // Counts the bytes that have been evicted since the last call, and those by which `live_bytes` has grown.
  // Returns true if the next epoch is due.
  bool record_progress(uint64_t evicted_byte_count, uint64_t live_bytes, uint64_t capacity_bytes);

  void visit_state(auto& visit) {
    visit(epoch_, cutoff_, local_cutoff_, evicted_byte_count_, peak_live_bytes_, progress_, total_progress_);
  }

 private:
  // Deadlines of the first items can lie before it.
  static constexpr EvictionEpoch kFirstEpoch = 1 << kAccessEpochBits;

  std::atomic<EvictionEpoch> epoch_{kFirstEpoch};
  std::atomic<EvictionEpoch> cutoff_{kFirstEpoch};
  std::atomic<EvictionEpoch> local_cutoff_{kFirstEpoch};

  alignas(kCacheLineBytes) uint64_t evicted_byte_count_ = 0;  // Cumulative.
  double peak_live_bytes_ = 0;
  double progress_ = 0;        // In epochs.
  double total_progress_ = 0;  // The epochs that have not passed with time.
};

}  // namespace memtide
