// Keeps the order of accesses while a tenant neither fills nor evicts, and so no epoch would pass. Epochs
// then pass with time. An entry cannot represent many of them, so the ages are renumbered whenever the
// horizon is long: each becomes the share of the items that were used later, and epochs with few items merge.
//
// Only the maintenance thread uses it.
#pragma once

#include <array>
#include <cstdint>

#include "cache/space/segment_order.h"
#include "cache/space/space_snapshot.h"
#include "cache/store/item_store.h"

namespace memtide {

class RecencyMaintainer {
 public:
  RecencyMaintainer(ItemStore& store, SegmentOrder& order) : store_(store), order_(order) {}

  // `eviction_time` is when the tenant last evicted.
  MaintenanceStatus run_step(const SpaceSnapshot& snapshot, TimePoint eviction_time);

  void visit_state(auto& visit) {
    visit(epoch_, epoch_start_time_, use_count_, phase_, next_shard_, groups_);
  }

 private:
  enum class Phase : uint8_t { kIdle, kCounting, kRenumbering };

  struct AgeGroup {
    void visit_state(auto& visit) { visit(entry_count, byte_count, new_age); }

    double entry_count = 0;
    double byte_count = 0;
    int64_t new_age = 0;
  };

  bool is_epoch_due(const SpaceSnapshot& snapshot, TimePoint eviction_time);
  void visit_entry(IndexSlot& slot, EvictionTime time);
  void assign_ages();
  // Never earlier than `epoch`, and in the same order.
  EvictionEpoch renumber_epoch(EvictionEpoch epoch) const;

  ItemStore& store_;
  SegmentOrder& order_;

  EvictionEpoch epoch_ = 0;  // The latest that it has seen.
  TimePoint epoch_start_time_;
  uint64_t use_count_ = 0;  // At that time.

  Phase phase_ = Phase::kIdle;
  uint32_t next_shard_ = 0;
  std::array<AgeGroup, EvictionTime::kMaxAge + 1> groups_;  // By age at `epoch_`.
};

}  // namespace memtide
