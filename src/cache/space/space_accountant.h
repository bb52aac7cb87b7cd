// Sizes a tenant's reserves, follows the load that sets its CleaningBudget, and reports its use of memory.
// Thread-safe, except that calls of record_load must not overlap.
#pragma once

#include <atomic>
#include <mutex>

#include "base/statistics/cache_statistics.h"
#include "cache/maintainer/dictionary_maintainer.h"
#include "cache/space/page_releaser.h"
#include "cache/space/segment_order.h"
#include "cache/space/space_snapshot.h"

namespace memtide {

class SpaceAccountant {
 public:
  SpaceAccountant(ItemStore& store, const RemoteTier& remote_tier, const SegmentOrder& order,
                  const PageReleaser& releaser, const DictionaryMaintainer& dictionary_maintainer)
      : store_(store),
        remote_tier_(remote_tier),
        order_(order),
        releaser_(releaser),
        dictionary_maintainer_(dictionary_maintainer) {}

  ~SpaceAccountant() { *store_.get_options().server_busy_count -= busy_count_; }
  SpaceAccountant(const SpaceAccountant&) = delete;
  SpaceAccountant& operator=(const SpaceAccountant&) = delete;

  void set_floor_page_count(uint32_t page_count) { floor_page_count_ = page_count; }
  // Fills the members up to fits_floor.
  SpaceSnapshot take_snapshot(TimePoint now, UnixSeconds unix_now) const;
  // `busy_count` threads have run jobs since the previous call.
  void record_load(const SpaceSnapshot& snapshot, uint32_t busy_count);
  // The recent mean of that count.
  double get_busy_count() const { return busy_count_; }

  // All but what compression and the writers' waits add.
  CacheUsage get_usage(const SpaceSnapshot& snapshot) const;
  // Half of the ids are kept for segments that wait for a grace period or a sweep.
  uint32_t get_page_limit() const {
    return (1U << (kSegmentIdBits - 1)) / store_.get_geometry().slots_per_page;
  }

  // The load is measured anew.
  void visit_state(auto& visit) { visit(evicted_bytes_); }

 private:
  uint32_t limit_pipeline(double slot_count) const;
  uint32_t get_reserve(uint32_t slot_count, double max_share, double pressure) const;
  uint32_t count_unused_slots(const SpaceSnapshot& snapshot) const;

  ItemStore& store_;
  const RemoteTier& remote_tier_;
  const SegmentOrder& order_;
  const PageReleaser& releaser_;
  const DictionaryMaintainer& dictionary_maintainer_;

  std::atomic<uint32_t> floor_page_count_{0};

  mutable std::mutex mutex_;
  CleaningBudget budget_;  // Written under the mutex.

  double busy_count_ = 0;
  TimePoint load_time_;
  bool has_writer_waited_ = false;     // Since the last client segment.
  uint64_t client_segment_count_ = 0;  // At the last update of write_pressure.
  uint64_t evicted_bytes_ = 0;         // Likewise.
  double garbage_count_ = 0;           // Likewise.
  TimePoint rate_time_;
  uint64_t rate_segment_count_ = 0;  // At that time.
  TimePoint growth_time_;
  uint32_t min_live_count_ = 0;  // Since then.
  uint64_t reported_segment_count_ = 0;
};

}  // namespace memtide
