// Chooses between segments of a page and of a block. Open segments and the cleaner's spare hold no items,
// so blocks give a small tenant about 2.5 more pages of items. They cost the unused end of each block, and
// more segment ids. Overflow segments and large records need whole pages, and a whole spare page with them,
// so a tenant that has either gains little from blocks. See journal/segment-size.md. Not thread-safe.
#pragma once

#include <algorithm>
#include <cstdint>

#include "cache/extent_allocator.h"

namespace memtide {

class SegmentSizer {
 public:
  SegmentSizer(uint32_t block_bytes, uint32_t segment_id_count)
      : block_bytes_(block_bytes), max_page_count_(segment_id_count / 2 / kBlocksPerPage) {}

  // Reports the record that starts a segment. Half of such a record is the mean unused end of a segment.
  void record_first_record(uint32_t bytes) {
    mean_record_bytes_ += (bytes - mean_record_bytes_) * kMeanWeight;
  }

  ExtentSize choose_size(uint32_t page_count, bool needs_whole_pages) const {
    const double unused_pages = page_count * mean_record_bytes_ / 2 / block_bytes_;
    const bool prefers_blocks = !needs_whole_pages &&
                                page_count <= std::min(max_page_count_, kMaxPageCount) &&
                                unused_pages < kSavedPages;
    return prefers_blocks ? ExtentSize::kBlock : ExtentSize::kPage;
  }

 private:
  static constexpr double kSavedPages = 2.5;
  static constexpr double kMeanWeight = 1.0 / 16;
  static constexpr uint32_t kMaxPageCount = 192;

  const uint32_t block_bytes_;
  const uint32_t max_page_count_;
  double mean_record_bytes_ = 0;
};

}  // namespace memtide
