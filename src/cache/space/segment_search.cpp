#include "cache/space/segment_search.h"

#include <algorithm>
#include <functional>

namespace memtide {
namespace {

// A result stands for one cleaning for each this many segments. After an empty one, at most that share of the
// tier is therefore evicted before new garbage is seen.
constexpr size_t kSegmentsPerCleaning = 256;

}  // namespace

Segment* SegmentSearch::find_segment(absl::FunctionRef<double(const Segment&)> get_score) {
  for (; !candidates_.empty(); candidates_.pop_back()) {
    if (get_score(*candidates_.back().second) > 0) return candidates_.back().second;
  }
  if (skipped_cleaning_count_ > 0) return nullptr;
  size_t segment_count = 0;
  for (const SegmentOrder::Group group : groups_) {
    segment_count += order_.get_count(group);
    for (Segment* segment : order_.get_segments(group)) {
      if (const double score = get_score(*segment); score > 0) candidates_.emplace_back(score, segment);
    }
  }
  const size_t cleaning_count = segment_count / kSegmentsPerCleaning;
  if (candidates_.empty()) {
    skipped_cleaning_count_ = cleaning_count;
    return nullptr;
  }
  const size_t count = std::min(candidates_.size(), cleaning_count + 1);
  std::ranges::partial_sort(candidates_, candidates_.begin() + static_cast<ptrdiff_t>(count), std::greater(),
                            &std::pair<double, Segment*>::first);
  candidates_.resize(count);
  std::ranges::reverse(candidates_);
  return candidates_.back().second;
}

void SegmentSearch::discard_result() {
  candidates_.clear();
  skipped_cleaning_count_ = 0;
}

}  // namespace memtide
