// Chooses the segments for the job that the planner has chosen, and how deep an eviction cuts. It learns from
// the jobs' results when cleaning frees too little. Not thread-safe.
#pragma once

#include <span>
#include <utility>
#include <vector>

#include "cache/cleaner/job.h"
#include "cache/space/segment_order.h"
#include "cache/space/space_snapshot.h"

namespace memtide {

class SegmentSelector {
 public:
  SegmentSelector(const Log& log, const RemoteTier& remote_tier, const Geometry& geometry,
                  SegmentOrder& order)
      : log_(log), remote_tier_(remote_tier), geometry_(geometry), order_(order) {}

  // The tail that the next record did not fit in is no garbage, since a copy would leave one too.
  double get_garbage_share(const Segment& segment) const;

  // Fills in the garbage and the victims of `snapshot.findings`. The garbage is not that of the local
  // `skipped_ids`.
  void find_candidates(SpaceSnapshot& snapshot, std::span<const SegmentId> skipped_ids);
  // Makes the next such call visit all segments.
  void discard_candidates() { local_garbage_.cleaning_count = remote_garbage_.cleaning_count = kStale; }
  // Call it before each choice of a job, which can take several calls of find_candidates.
  void start_planning() { local_garbage_.is_current = remote_garbage_.is_current = false; }
  // Whether all segments have been visited since start_planning.
  bool has_current_candidates() const { return local_garbage_.is_current && remote_garbage_.is_current; }
  // Before an eviction. Discards the candidates and returns true, unless they were searched for this choice
  // or for an earlier eviction. Garbage can have appeared since any other search.
  bool discard_outdated_candidates();
  // As of find_candidates, with the most garbage first.
  std::span<Segment* const> get_local_garbage() const { return local_garbage_.segments; }
  std::span<Segment* const> get_remote_garbage() const { return remote_garbage_.segments; }

  // Each returns an unclaimed segment, or null.
  Segment* find_local_victim() const { return find_local_victim(local_stall_); }
  Segment* find_remote_victim(const SpaceSnapshot& snapshot) const;
  Segment* find_demotion_victim(const SpaceSnapshot& snapshot, bool is_required);
  Segment* find_staged_segment() const;
  Segment* find_clean_segment(const SpaceSnapshot& snapshot) const;

  CleaningPlan plan_demotion() const {
    return {demotion_stall_.count < 1 ? CleaningGoal::kDemote : CleaningGoal::kDemoteAll};
  }
  CleaningPlan plan_eviction(const SpaceSnapshot& snapshot, const Segment& segment) const;
  // For each job that has cleaned segments. Returns false if it has freed almost nothing.
  bool record_result(const SpaceSnapshot& snapshot, CleaningGoal goal, bool is_remote,
                     const JobResult& result);

 private:
  using Group = SegmentOrder::Group;

  static constexpr size_t kStale = SIZE_MAX / 2;

  // How little the latest local evictions, or demotions, have freed.
  struct Stall {
    double count = 0;
    double eviction_count = 0;  // Likewise, but a write counts as waiting only after kMaxCopyWait.
    EvictionEpoch earliest_deadline = INT64_MAX;  // Of the items that were kept meanwhile.
    double copy_debt = 0;  // In segments: what evictions have copied beyond the CleaningBudget.
  };

  // The best segments of a tier. It keeps enough of a search that the mean cost does not grow with the
  // tenant.
  struct GarbageList {
    std::vector<Segment*> segments;    // Each plan ranks these again.
    std::vector<Segment*> runners_up;  // They replace those that have been cleaned. The best is last.
    size_t cleaning_count = kStale;    // Since the search.
    bool is_current = false;           // The search has followed start_planning.
    mutable SegmentOrder::Cursor victim_cursor;  // Past the segments of unavailable or backlogged lenders.
    bool has_eviction = false;                   // One has started while `is_current`.
  };

  struct GarbageQuery {
    std::span<const Group> groups;
    double min_share = 0;
    size_t max_count = 0;
  };
  using GarbagePredicate = absl::FunctionRef<bool(const Segment&, double share)>;

  // Returns the highest shares of eligible segments. Those segments are then the first of `list`.
  std::vector<double> update_garbage(GarbageList& list, const GarbageQuery& query,
                                     const CleaningBudget& budget, GarbagePredicate is_eligible) const;
  Segment* find_local_victim(const Stall& stall) const;
  bool is_cleanable(const Segment& segment) const;
  bool frees_local_slot(const Segment& segment) const;
  bool frees_leased_slot(const SpaceSnapshot& snapshot, const Segment& segment) const;
  bool has_available_lender(const Segment& segment, TimePoint now) const;

  const Log& log_;
  const RemoteTier& remote_tier_;
  const Geometry geometry_;
  SegmentOrder& order_;
  GarbageList local_garbage_;
  GarbageList remote_garbage_;
  // They are separate, so that a demotion cannot undo the progress of evictions.
  Stall local_stall_;
  Stall demotion_stall_;
  uint64_t client_segment_count_ = 0;  // When an open segment was last demoted.
  EvictionTime time_;                  // Of the latest find_candidates.
};

}  // namespace memtide
