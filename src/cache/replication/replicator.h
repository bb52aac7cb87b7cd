// Decides which segments get a replica and when, and how many replica pages the tenant needs. It takes a
// census of the segments with remote copies in bounded steps, once a second unless it is large and little has
// changed. See journal/replicas.md.
//
// With spare CPU and link, an upload sends its buffer on to the replica's slot. The other segments are read
// back from their lender, the most valuable first. Without them, nothing is copied and no page is requested.
//
// Only the maintenance thread calls run_step. get_report is thread-safe.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <mutex>
#include <vector>

#include "cache/replication/replica_census.h"

namespace memtide {

class Replicator {
 public:
  // What the tenant's own maintenance is doing.
  struct Load {
    bool is_short_of_space = false;  // A writer or an owner waits.
    bool is_evicting = false;
    bool has_staged_segments = false;
    bool has_spare_slots = false;  // For first copies, beyond their reserve.
  };

  Replicator(const Geometry& geometry, const CacheOptions& options, const Log& log, RemoteTier& tier)
      : geometry_(geometry), options_(options), log_(log), tier_(tier) {}

  MaintenanceStatus run_step(TimePoint now, const RemoteStatus& remote, const Load& load);
  ReplicaReport get_report(TimePoint now) const;

 private:
  struct Census {
    LenderTable lenders;
    // By the lender of first copies: its pages that have a mirror or need one.
    std::map<Incarnation, uint32_t> target_counts;
    SurvivalShares survival_shares;
  };

  // By lender, after the unused pages have been matched with those that need a mirror.
  struct Balance {
    std::map<Incarnation, uint32_t> missing_counts;
    std::map<Incarnation, uint32_t> surplus_counts;
  };

  static Balance compute_balance(const Census& census, const std::map<Incarnation, ReplicaCounts>& counts,
                                 TimePoint now);
  bool has_spare_capacity(TimePoint now, const RemoteStatus& remote, const Load& load) const;
  bool is_census_due(const RemoteStatus& remote) const;
  void add_target_page(const SegmentCopies& segment);
  // Returns true while the census continues.
  bool continue_census(TimePoint now, const RemoteStatus& remote, bool is_evicting);
  void finish_census(TimePoint now, const RemoteStatus& remote, bool is_evicting);
  void return_surplus_pages(const Census& census, TimePoint now);
  // Returns true if a further step can start more.
  bool start_copies(TimePoint now, const Load& load);

  const Geometry geometry_;
  const CacheOptions& options_;
  const Log& log_;
  RemoteTier& tier_;

  TimePoint interval_time_ = TimePoint::min();  // When a census last began or was skipped.
  uint32_t interval_count_ = 0;                 // Since the latest census.
  SegmentId next_id_ = 0;                       // 0 between censuses.
  std::vector<SegmentCopies> segments_;
  LenderTable lenders_;
  absl::flat_hash_set<std::pair<Incarnation, PageIndex>> target_pages_;  // See Census::target_counts.
  std::map<Incarnation, uint32_t> target_counts_;
  RemoteStatus counted_;             // At the end of the latest census.
  uint64_t counted_bytes_ = 0;       // Likewise, the replicated ones.
  uint64_t failure_count_ = 0;       // RemoteStatus::replica_failure_count at the latest interval.
  double free_rate_ = 0;             // Of segments with remote copies, for each interval.
  bool has_lasting_uploads_ = true;  // They outlive the segments that are about to be freed.
  std::vector<SegmentHandle> candidates_;
  size_t next_candidate_ = 0;
  uint64_t added_page_count_ = 0;      // See RemoteStatus.
  uint32_t surplus_census_count_ = 0;  // Consecutive ones that have found unneeded pages.
  std::atomic<TimePoint> resume_time_{TimePoint::min()};

  mutable std::mutex mutex_;
  Census census_;
};

}  // namespace memtide
