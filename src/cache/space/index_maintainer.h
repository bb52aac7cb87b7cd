// Decides the index's size, and sweeps out the entries of dropped segments, a few shards per step.
// Only the maintenance thread calls it, except where noted.
#pragma once

#include <atomic>
#include <vector>

#include "cache/space/space_status.h"
#include "cache/store/item_store.h"

namespace memtide {

class IndexMaintainer {
 public:
  // The index gets at most this share of the local slots.
  static constexpr uint32_t kSlotsPerIndexBlock = 2;

  explicit IndexMaintainer(ItemStore& store) : store_(store) {}

  // The segment's id is freed after the next sweep.
  void add_dropped_segment(Segment& segment) { dropped_segments_.push_back(&segment); }
  MaintenanceStatus run_step(const SpaceStatus& status);

  // Thread-safe. Reports a failed insertion. Returns false if the index cannot grow.
  bool request_growth();

 private:
  // The index at the latest failed insertion.
  struct FailedInsertion {
    uint32_t block_count = 0;
    double entry_count = 0;
  };

  uint32_t choose_block_count(const SpaceStatus& status);
  MaintenanceStatus run_resize_step();
  void run_sweep_step();
  uint32_t get_shards_per_step() const;

  ItemStore& store_;
  std::atomic<bool> is_growth_requested_{false};
  std::atomic<bool> can_grow_{true};
  FailedInsertion failed_insertion_;
  EvictionEpoch growth_epoch_ = 0;  // Of the latest resize that made it larger.
  double headroom_ = 0;             // Of that resize.
  uint64_t grace_period_ = 0;       // Follows the last resize, or precedes the current sweep.
  std::vector<Segment*> dropped_segments_;
  std::vector<Segment*> swept_segments_;
  uint32_t next_swept_shard_ = 0;
};

}  // namespace memtide
