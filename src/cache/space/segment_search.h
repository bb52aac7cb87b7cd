// Finds the best segments of one tier by a score that can change at any time. It visits all segments, and
// keeps enough of the result that its mean cost does not grow with the tenant. Only the maintenance thread
// uses it.
#pragma once

#include <absl/functional/function_ref.h>

#include <utility>
#include <vector>

#include "cache/space/segment_order.h"

namespace memtide {

class SegmentSearch {
 public:
  SegmentSearch(const SegmentOrder& order, std::vector<SegmentOrder::Group> groups)
      : order_(order), groups_(std::move(groups)) {}

  // Returns a segment with a positive score, or null. `get_score` is also called for segments that have left
  // the groups since the last call.
  Segment* find_segment(absl::FunctionRef<double(const Segment&)> get_score);
  // Makes the next call visit all segments.
  void record_cleaning() { skipped_cleaning_count_ -= skipped_cleaning_count_ > 0 ? 1 : 0; }
  void discard_result();

 private:
  const SegmentOrder& order_;
  const std::vector<SegmentOrder::Group> groups_;
  std::vector<std::pair<double, Segment*>> candidates_;  // The best is last.
  size_t skipped_cleaning_count_ = 0;                    // The calls for which an empty result still stands.
};

}  // namespace memtide
