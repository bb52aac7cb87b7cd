// Chooses between segments of a page and of a block. Open segments and the cleaner's spare hold no items,
// so blocks give a small tenant about 2 more pages of items. They cost the unused end of each block, and
// more segment ids. See journal/segment-size.md. Not thread-safe.
#pragma once

#include <algorithm>
#include <cstdint>

#include "cache/extent_allocator.h"

namespace memtide {

class SegmentSizer {
 public:
  SegmentSizer(uint32_t block_bytes, uint32_t segment_id_count)
      : block_bytes_(block_bytes),
        max_page_count_(std::min(kMaxPageCount, segment_id_count / 2 / kBlocksPerPage)) {}

  // Reports the record that starts a segment. Half of such a record is the mean unused end of a segment.
  void record_first_record(uint32_t bytes) {
    mean_record_bytes_ += (bytes - mean_record_bytes_) * kMeanWeight;
  }

  bool prefers_blocks(uint32_t page_count) const {
    const double unused_pages = page_count * mean_record_bytes_ / 2 / block_bytes_;
    return page_count <= max_page_count_ && unused_pages < kSavedPages;
  }

 private:
  static constexpr double kSavedPages = 2;
  static constexpr double kMeanWeight = 1.0 / 16;
  static constexpr uint32_t kMaxPageCount = 128;

  const uint32_t block_bytes_;
  const uint32_t max_page_count_;
  double mean_record_bytes_ = 0;
};

}  // namespace memtide
