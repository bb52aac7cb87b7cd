// Decides the index's size, and sweeps out the entries of dropped segments, a few shards per step.
// One thread at a time calls it, except where noted.
#pragma once

#include <algorithm>
#include <atomic>
#include <optional>
#include <vector>

#include "cache/storage.h"

namespace memtide {

class IndexMaintainer {
 public:
  explicit IndexMaintainer(Storage& storage) : storage_(storage) {}

  // The index gets at most half of the local pages that are not needed as spare or open pages.
  static uint32_t get_max_index_pages(uint32_t local_pages) { return std::max(4U, local_pages) / 2 - 1; }
  static uint32_t get_min_local_pages(uint32_t index_pages) { return 2 * (index_pages + 1); }

  // Returns true if more work is ready.
  bool run_step(const LogStatus& log, const RemoteStatus& remote, TimePoint now);

  // What a resize is waiting for the cleaner to free.
  Space get_needed_space() const {
    const std::optional<ExtentSize> size = storage_.index.get_needed_extent();
    return size ? make_space(*size) : Space{};
  }

  // The local pages that a release must leave for now, so that a resize can always finish.
  uint32_t get_retained_page_count() const;

  // Thread-safe. Reports a failed insertion.
  void request_growth() { is_growth_requested_ = true; }
  // True while the index is being made larger or swept, or is about to be.
  bool is_freeing_slots() const {
    return is_growth_requested_ || storage_.index.is_resizing() || is_sweeping();
  }

 private:
  // The index at the latest failed insertion.
  struct FailedInsertion {
    uint32_t block_count = 0;
    double entry_count = 0;
  };

  // The current or latest resize.
  struct Resize {
    TimePoint start_time;
    TimePoint end_time;
    uint64_t entry_count = 0;   // At its start.
    double entry_capacity = 0;  // The entries that would then have filled the tenant's pages.
    uint32_t migrated_shard_count = 0;
    double headroom = 0;  // The least multiple of those entries that it makes space for. 0 if it shrinks.

    // True until `factor` times its duration has passed since it ended.
    bool is_recent(TimePoint now, int factor) const {
      return now - end_time < (end_time - start_time) * factor;
    }
  };

  bool is_sweeping() const { return !swept_segments_.empty(); }
  bool try_start_sweep(const LogStatus& log, const RemoteStatus& remote);
  bool try_start_resize(const LogStatus& log, const RemoteStatus& remote, TimePoint now);
  // `growth` is how many times `entry_count` the tenant's pages hold once they are full.
  uint32_t choose_block_count(const LogStatus& log, double entry_count, double growth, double min_headroom,
                              TimePoint now);
  bool run_resize_step(const LogStatus& log, TimePoint now);
  bool migrate_shard(const LogStatus& log);
  void run_sweep_step();

  Storage& storage_;
  std::atomic<bool> is_growth_requested_{false};
  FailedInsertion failed_insertion_;
  Resize resize_;
  uint64_t grace_period_ = 0;  // Follows the last resize, or precedes the current sweep.
  std::vector<Segment*> swept_segments_;
  uint32_t next_swept_shard_ = 0;
};

}  // namespace memtide
