// The one owner of a tenant's space. It keeps free slots ahead of the writers, and decides what is compacted,
// evicted, demoted, uploaded and released. Garbage goes first. Then items are demoted, oldest first, as long
// as leased slots are free, and otherwise evicted in the order of their deadlines across both tiers.
//
// It works in short steps, on the maintenance thread: one thread at a time calls run_step. The other methods
// are thread-safe. Workers never run a step; one that finds no space waits in `waiters`.
#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "base/statistics/cache_statistics.h"
#include "base/waiter_list.h"
#include "cache/maintainer/compression_maintainer.h"
#include "cache/maintainer/dictionary_maintainer.h"
#include "cache/maintainer/directory_scan.h"
#include "cache/maintainer/index_maintainer.h"
#include "cache/remote/remote_tier.h"
#include "cache/space/flushed_segments.h"
#include "cache/space/page_releaser.h"
#include "cache/space/recency_maintainer.h"
#include "cache/space/segment_cleaner.h"
#include "cache/space/segment_order.h"
#include "cache/space/segment_search.h"
#include "cache/space/slot_wait_queue.h"
#include "cache/space/unindexed_chains.h"
#include "cache/store/item_store.h"

namespace memtide {

class SpaceManager {
 public:
  SpaceManager(ItemStore& store, PageTransfer& transfer, WaiterList& waiters);

  MaintenanceStatus run_step(TimePoint now, UnixSeconds unix_now);

  RemoteTier& get_remote_tier() { return remote_tier_; }
  PageReleaser& get_releaser() { return releaser_; }
  SlotWaitQueue& get_wait_queue() { return wait_queue_; }
  // For a writer whose shard is full. Returns false if it should evict an entry.
  bool request_index_growth() { return index_maintainer_.request_growth(); }

  CacheUsage get_usage(TimePoint now) const;
  uint32_t get_page_limit() const;

 private:
  using Group = SegmentOrder::Group;

  // How little the cleaning of a tier has freed. See record_reclaimed_bytes.
  struct Stall {
    double count = 0;
    double eviction_count = 0;  // Likewise, but a write counts as waiting only after kMaxCopyWait.
    EvictionEpoch earliest_deadline = INT64_MAX;  // Of the items that were kept meanwhile.
    double copy_debt = 0;  // In segments: what evictions have copied beyond get_min_yield.
  };

  static constexpr SegmentId kNoInspection = 0;
  // Under overload, the cleaner copies no more bytes than it frees.
  static constexpr double kMaxRequiredYield = 1.0 / 2;

  // space_manager.cpp: the state of the space.
  SpaceStatus get_status(TimePoint now, UnixSeconds unix_now) const;
  bool is_release_overdue(const SpaceStatus& status, Duration wait) const;
  bool is_full(const SpaceStatus& status) const;
  uint32_t count_unused_slots(const SpaceStatus& status) const;
  void apply_changes(TimePoint now);
  bool try_start_upload(Segment& segment, TimePoint now);
  bool update_clock(const SpaceStatus& status);
  void advance_epoch(const SpaceStatus& status);
  bool has_overflow_ended(const SpaceStatus& status) const;
  void update_pressure(const SpaceStatus& status);
  double get_local_pressure(const SpaceStatus& status) const;
  double get_cpu_pressure() const { return utilization_ * utilization_; }
  double get_min_yield(bool is_remote) const;
  void drop_segment(Segment& segment);

  // space_manager_cleaning.cpp: what is cleaned next.
  MaintenanceStatus run_cleaning(const SpaceStatus& status);
  MaintenanceStatus run_cleaner(const SpaceStatus& status);
  void record_reclaimed_bytes(const SpaceStatus& status, const Segment& segment);
  MaintenanceStatus inspect_segments(const SpaceStatus& status);
  // Returns nothing if the segment needs no further work.
  std::optional<MaintenanceStatus> inspect_segment(const SpaceStatus& status, Segment& segment);
  bool start_idle_read_back(const SpaceStatus& status);
  MaintenanceStatus free_local_slot(const SpaceStatus& status);
  MaintenanceStatus start_cleaning(Segment& segment, CleaningPlan plan);
  static bool can_read_back(const SpaceStatus& status);
  bool free_remote_slot(const SpaceStatus& status);
  static bool defers_eviction(const SpaceStatus& status);
  // Returns true if it has made garbage, which is then cleaned instead of an eviction.
  bool discard_unindexed_chains(const SpaceStatus& status);
  bool start_evacuation(const SpaceStatus& status);
  static CleaningPlan plan_eviction(const SpaceStatus& status, const Segment& segment, const Stall& stall);
  double get_garbage_share(const Segment& segment) const;
  Segment* find_local_garbage(const SpaceStatus& status);
  Segment* find_remote_garbage(const SpaceStatus& status);
  Segment* find_local_victim(const Stall& stall) const;
  Segment* find_demotion_victim();
  Segment* find_remote_victim(const SpaceStatus& status);
  bool is_cleanable(const Segment& segment) const;
  bool frees_slot(const Segment& segment) const;
  bool is_readable(const Segment& segment, TimePoint now) const;

  ItemStore& store_;
  SlotWaitQueue wait_queue_;
  WaitDecision wait_decision_;  // Of the latest step.
  RemoteTier remote_tier_;
  ReadBackQueue read_backs_{store_.get_log(), remote_tier_, store_.get_maintenance_state().sealer};
  LostSegments lost_segments_{store_};
  PageReleaser releaser_;
  IndexMaintainer index_maintainer_;
  SegmentOrder order_;
  SegmentSearch local_search_{order_, {Group::kClient, Group::kSurvivor, Group::kOverflow}};
  SegmentSearch remote_search_{order_, {Group::kRemote}};
  RecencyMaintainer recency_maintainer_{store_, order_};
  DictionaryMaintainer dictionary_maintainer_;
  CompressionMaintainer compression_maintainer_{store_};
  PinnedChains pinned_chains_;
  UnindexedChains unindexed_chains_{store_, pinned_chains_};
  FlushedSegments flushed_segments_{store_};
  std::optional<SegmentCleaner> cleaner_;

  std::atomic<uint32_t> staged_count_{0};
  // From 0 to 1: the recent share of client segments for which a writer had to wait. It trades memory for
  // throughput, through a larger reserve and less compaction.
  std::atomic<double> write_pressure_{0};
  // From 0 to 1: the recent share of the time in which the cleaner had work.
  std::atomic<double> utilization_{0};
  bool was_busy_ = false;  // In the previous step.
  TimePoint step_time_;
  TimePoint upload_progress_time_;  // When an upload last ended, or none was in flight.
  // From 0 to 1: the recently evicted bytes for each byte of client segments.
  std::atomic<double> eviction_share_{0};
  uint64_t evicted_bytes_ = 0;                        // At the last update of eviction_share_.
  bool has_writer_waited_ = false;                    // Since the last client segment.
  uint64_t client_segment_count_ = 0;                 // At the last update of write_pressure_.
  TimePoint client_segment_time_ = TimePoint::min();  // When that count last rose.
  uint64_t reported_segment_count_ = 0;
  uint64_t evacuation_client_segment_count_ = 0;  // At the last read-back of an evacuation.

  Stall local_stall_;
  Stall remote_stall_;

  // When the cleaner last started to evict.
  TimePoint eviction_time_ = TimePoint::min();
  TimePoint remote_eviction_time_ = TimePoint::min();
  uint64_t eviction_run_count_ = 0;           // Local evictions since the last demotion.
  EvictionEpoch evicted_local_deadline_ = 0;  // Of the last segment that it evicted without the remote tier.

  // Every segment is inspected once a second, and after a flush.
  SegmentId next_inspected_id_ = kFirstSegmentId;
  double inspected_saved_bytes_ = 0;
  double inspected_live_bytes_ = 0;
  std::atomic<double> saved_bytes_per_live_byte_{0};  // By compression, as of the last inspection.
  UnixSeconds inspection_time_ = 0;
  UnixSeconds search_time_ = 0;
  bool has_idle_garbage_ = false;  // The inspection has found a remote segment that is half garbage.
  uint64_t first_live_sequence_ = 0;
  bool has_flushed_segments_ = false;  // From a flush until an inspection has retained none.
};

}  // namespace memtide
