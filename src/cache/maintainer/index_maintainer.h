// Resizes the index, and otherwise sweeps out the entries of dropped segments, a few shards per step.
// One thread at a time calls it, except where noted.
#pragma once

#include <atomic>
#include <vector>

#include "cache/maintainer/index_sizer.h"
#include "cache/store/item_store.h"

namespace memtide {

class IndexMaintainer {
 public:
  // The index gets at most this share of the local slots.
  static constexpr uint32_t kSlotsPerIndexBlock = 2;

  explicit IndexMaintainer(ItemStore& store);

  // The segment's id is freed after the next sweep.
  void add_dropped_segment(Segment& segment);
  MaintenanceStatus run_step(const MaintenanceConditions& conditions, ThreadState& state);
  // The most slots that its work in progress will free.
  uint32_t count_pending_blocks() const;

  // Thread-safe. Reports a failed insertion. Returns false if the writer should evict an entry.
  bool request_growth();

  // A sweep starts again.
  void visit_state(auto& visit) { visit(sizer_); }

 private:
  MaintenanceStatus start_due_resize(const MaintenanceConditions& conditions);
  MaintenanceStatus run_resize_step(const MaintenanceConditions& conditions, ThreadState& state);
  MaintenanceStatus run_sweep_step(ThreadState& state);

  ItemStore& store_;
  IndexSizer sizer_;
  uint32_t max_block_count_ = 0;
  bool is_idle_ = true;               // No resize is to come, or it waits for a slot.
  bool has_flushed_entries_ = false;  // From a flush until the end of its sweep.
  std::atomic<bool> is_growth_requested_{false};
  std::atomic<bool> can_grow_{true};
  TimePoint request_time_;            // Of the last step without a request or without evictions.
  uint64_t resize_grace_period_ = 0;  // Follows the last resize.
  uint64_t sweep_grace_period_ = 0;   // Precedes the current sweep.
  std::vector<Segment*> dropped_segments_;
  std::vector<Segment*> swept_segments_;
  uint32_t next_swept_shard_ = 0;
};

}  // namespace memtide
