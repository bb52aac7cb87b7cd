// Decides the index's size, and sweeps out the entries of dropped segments, a few shards per step.
// One thread at a time calls it, except where noted.
#pragma once

#include <atomic>
#include <vector>

#include "cache/maintainer/maintenance_conditions.h"
#include "cache/store/item_store.h"

namespace memtide {

class IndexMaintainer {
 public:
  // The index gets at most this share of the local slots.
  static constexpr uint32_t kSlotsPerIndexBlock = 2;

  explicit IndexMaintainer(ItemStore& store)
      : store_(store), block_count_(store.get_index().get_block_count()) {}

  // The segment's id is freed after the next sweep.
  void add_dropped_segment(Segment& segment);
  MaintenanceStatus run_step(const MaintenanceConditions& conditions, ThreadState& state);
  // The most slots that its work in progress will free.
  uint32_t count_pending_blocks() const;

  // Thread-safe. Reports a failed insertion. Returns false if the writer should evict an entry.
  bool request_growth();

 private:
  // The index at the latest failed insertion.
  struct FailedInsertion {
    uint32_t block_count = 0;
    double entry_count = 0;
  };

  uint32_t choose_block_count(const MaintenanceConditions& conditions);
  uint32_t choose_smaller_count(const MaintenanceConditions& conditions, double entry_count,
                                double growth) const;
  // The next larger size.
  uint32_t increment_block_count(uint32_t block_count) const;
  MaintenanceStatus run_resize_step(const MaintenanceConditions& conditions, ThreadState& state);
  void run_sweep_step(ThreadState& state);

  ItemStore& store_;
  uint32_t block_count_;  // As chosen, so without the enlarged shards.
  uint32_t max_block_count_ = 0;
  double base_entry_count_ = 0;       // The fewest entries since the index last had enough space ahead.
  bool is_idle_ = true;               // It has nothing to do, or waits for a slot.
  bool has_flushed_entries_ = false;  // From a flush until the next choice of a size.
  std::atomic<bool> is_growth_requested_{false};
  std::atomic<bool> can_grow_{true};
  TimePoint request_time_;  // Of the last step without a request or without evictions.
  FailedInsertion failed_insertion_;
  EvictionEpoch growth_epoch_ = 0;  // Of the latest resize that made it larger.
  double headroom_ = 0;             // Of that resize.
  uint64_t grace_period_ = 0;       // Follows the last resize, or precedes the current sweep.
  std::vector<Segment*> dropped_segments_;
  std::vector<Segment*> swept_segments_;
  uint32_t next_swept_shard_ = 0;
};

}  // namespace memtide
