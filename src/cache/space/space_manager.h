// Coordinates a tenant's maintenance. Each step brings the bookkeeping up to date, and then continues a job
// or starts the one that plan_next_job chooses.
//
// Thread-safe. "The maintenance thread" of other headers is whichever holds this mutex. A job runs without
// it, so several threads can be in run_step. Workers never run a step; one that finds no space waits in
// `waiters`.
#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <vector>

#include "base/waiter_list.h"
#include "cache/maintainer/compression_maintainer.h"
#include "cache/maintainer/directory_scan.h"
#include "cache/maintainer/index_maintainer.h"
#include "cache/replication/replicator.h"
#include "cache/space/job_planner.h"
#include "cache/space/recency_maintainer.h"
#include "cache/space/segment_inspector.h"
#include "cache/space/slot_wait_queue.h"
#include "cache/space/space_accountant.h"
#include "cache/space/unindexed_chains.h"

namespace memtide {

class SpaceManager {
 public:
  SpaceManager(ItemStore& store, PageTransfer& transfer, WaiterList& waiters);

  // Calls `run_owner_step` as the maintenance thread.
  MaintenanceStatus run_step(TimePoint now, UnixSeconds unix_now,
                             absl::FunctionRef<MaintenanceStatus()> run_owner_step);
  // How many threads in run_step would have work.
  uint32_t get_thread_demand() const { return thread_demand_; }
  // See the methods of Cache with these names.
  bool is_overflowing() const { return is_overflowing_; }
  void suspend_demotion(TimePoint end_time) { suspension_end_time_ = end_time; }

  RemoteTier& get_remote_tier() { return remote_tier_; }
  const Replicator& get_replicator() const { return replicator_; }
  PageReleaser& get_releaser() { return releaser_; }
  SlotWaitQueue& get_wait_queue() { return wait_queue_; }
  // For a writer whose shard is full. Returns false if it should evict an entry.
  bool request_index_growth() { return index_maintainer_.request_growth(); }

  CacheUsage get_usage(TimePoint now) const;
  void set_floor_page_count(uint32_t page_count) { accountant_.set_floor_page_count(page_count); }
  uint32_t get_page_limit() const { return accountant_.get_page_limit(); }

  // Jobs are abandoned. Each of their steps leaves the store consistent, and the planner starts them again.
  void visit_state(auto& visit) {
    visit(remote_tier_, releaser_, wait_queue_, index_maintainer_, dictionary_maintainer_,
          compression_maintainer_, recency_maintainer_, accountant_, inspector_, eviction_time_,
          remote_eviction_time_, evicted_local_deadline_);
  }
  void finish_restore() { order_.restore_segments(store_.get_log()); }

 private:
  using Group = SegmentOrder::Group;

  struct ActiveJob {
    JobKind kind = JobKind::kNone;
    std::unique_ptr<Job> job;
    CleaningGoal goal = CleaningGoal::kCompact;
    // See JobTotals.
    double local_gain = 0;
    double remote_gain = 0;
    bool is_running = false;
    bool has_transfers = true;  // It waits for none.
    uint64_t step_number = 0;   // Of the latest step that has run it.
  };

  SpaceSnapshot take_snapshot() const;
  MaintenanceStatus run_bookkeeping();
  CompressionStatus plan_compression(const SpaceSnapshot& snapshot);
  void apply_changes();
  void drop_released_copies(const SpaceSnapshot& snapshot);
  bool update_clock(const SpaceSnapshot& snapshot);
  void advance_epoch(const SpaceSnapshot& snapshot);
  void update_thread_demand(const SpaceSnapshot& snapshot, bool has_job);

  MaintenanceStatus start_next_job(std::unique_lock<std::mutex>& lock);
  // Adds a job, or does at once what takes no time. Returns false if a segment or a resource is missing.
  bool try_start_job(const SpaceSnapshot& snapshot, const JobPlan& plan);
  bool try_start_cleaner(JobKind kind, Segment* segment, const CleaningPlan& plan = {});
  bool try_start_eviction(const SpaceSnapshot& snapshot, JobKind kind);
  bool try_start_compactor(const SpaceSnapshot& snapshot, const JobPlan& plan);
  void add_job(ActiveJob job);
  void drop_clean_copy(Segment& segment);
  JobContext make_context(const SpaceSnapshot& snapshot, const ActiveJob& job, ThreadState& state);
  // Releases the lock meanwhile.
  Job::Progress run_job(std::unique_lock<std::mutex>& lock, std::list<ActiveJob>::iterator job);
  void finish_job(const SpaceSnapshot& snapshot, const ActiveJob& job);

  ItemStore& store_;
  SlotWaitQueue wait_queue_;
  RemoteTier remote_tier_;
  Replicator replicator_{store_.get_geometry(), store_.get_options(), store_.get_log(), remote_tier_};
  PageReleaser releaser_{store_};
  IndexMaintainer index_maintainer_{store_};
  DictionaryMaintainer dictionary_maintainer_{store_};
  CompressionMaintainer compression_maintainer_{store_};
  LostSegments lost_segments_{store_};
  PinnedChains pinned_chains_;
  std::atomic<uint32_t> thread_demand_{1};
  std::atomic<bool> is_overflowing_{false};
  std::atomic<TimePoint> suspension_end_time_{TimePoint::min()};

  std::mutex mutex_;
  SegmentOrder order_;
  SpaceAccountant accountant_{store_, remote_tier_, order_, releaser_, dictionary_maintainer_};
  SegmentSelector selector_{store_.get_log(), remote_tier_, store_.get_geometry(), order_};
  SegmentInspector inspector_{store_, remote_tier_, order_, selector_};
  RecencyMaintainer recency_maintainer_{store_, order_};
  UnindexedChains unindexed_chains_{store_, pinned_chains_};

  TimePoint now_;
  UnixSeconds unix_now_ = 0;
  WaitDecision wait_decision_;
  CompressionStatus compression_;
  struct {
    uint32_t free_slot_count = 0;
    uint64_t client_segment_count = 0;
    UnixSeconds time = 0;
  } compression_refusal_;
  std::list<ActiveJob> jobs_;
  FinishedTransfers transfers_;                // Those that a running job may be waiting for.
  std::vector<uint32_t> free_thread_indexes_;  // In the ItemStore.
  uint64_t step_number_ = 0;
  bool was_busy_ = false;            // The latest step has advanced a job.
  uint32_t releasing_count_ = 0;     // RemoteStatus::releasing_slot_count in that step.
  uint32_t eviction_run_count_ = 0;  // See SpaceSnapshot.
  // When an eviction last started.
  TimePoint eviction_time_ = TimePoint::min();
  TimePoint remote_eviction_time_ = TimePoint::min();
  EvictionEpoch evicted_local_deadline_ = 0;  // Of the last segment that was evicted without the remote tier.
  struct {
    TimePoint time = TimePoint::min();
    uint32_t page_count = 0;  // Leased.
  } bypass_;                  // At that eviction.
};

}  // namespace memtide
