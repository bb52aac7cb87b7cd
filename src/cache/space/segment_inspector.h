// Visits every segment periodically, and after a flush. It drops the flushed ones, and finds those with
// expired items or much garbage. Not thread-safe, except for get_saved_ratio.
#pragma once

#include <atomic>
#include <vector>

#include "cache/space/flushed_segments.h"
#include "cache/space/segment_selector.h"

namespace memtide {

class SegmentInspector {
 public:
  SegmentInspector(ItemStore& store, RemoteTier& remote_tier, SegmentOrder& order, SegmentSelector& selector)
      : store_(store), remote_tier_(remote_tier), order_(order), selector_(selector) {}

  // Call it before Log::take_changes, so that the changes include every segment that the flush has reached.
  void check_flush();
  MaintenanceStatus run_step(const SpaceSnapshot& snapshot);
  void describe_findings(Findings& findings) const;

  // Returns an unclaimed segment whose expiry scan is due, or null.
  Segment* take_expired_segment(UnixSeconds now);
  // Notes the garbage and the next expiry of an unclaimed segment.
  void check_segment(const Segment& segment);
  // True from the sight of a segment with kIdleGarbageShare until clear_idle_garbage.
  bool has_idle_garbage() const { return has_idle_garbage_; }
  void clear_idle_garbage() { has_idle_garbage_ = false; }
  // The bytes that compression saves for each live byte, as of the last inspection.
  double get_saved_ratio() const { return saved_ratio_; }

  void visit_state(auto& visit) { visit(saved_ratio_); }

 private:
  static constexpr SegmentId kNoInspection = 0;

  bool is_due(UnixSeconds now) const;
  // Returns false if it has to wait for a grace period.
  bool inspect_segment(const SpaceSnapshot& snapshot, Segment& segment);

  ItemStore& store_;
  RemoteTier& remote_tier_;
  SegmentOrder& order_;
  SegmentSelector& selector_;
  FlushedSegments flushed_segments_{store_};

  SegmentId next_id_ = kFirstSegmentId;
  UnixSeconds inspection_time_ = 0;  // When the latest one began.
  UnixSeconds due_time_ = 0;
  uint64_t first_live_sequence_ = 0;
  bool has_flushed_segments_ = false;  // From a flush until an inspection has retained none.
  bool has_idle_garbage_ = false;
  std::vector<SegmentHandle> expired_segments_;
  double saved_bytes_ = 0;  // So far in this inspection.
  double live_bytes_ = 0;
  std::atomic<double> saved_ratio_{0};
};

}  // namespace memtide
