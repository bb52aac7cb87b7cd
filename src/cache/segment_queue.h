// The sealed local segments of one Queue, oldest first, and their total size. Not thread-safe.
#pragma once

#include <cstdint>

#include "cache/segment.h"

namespace memtide {

class SegmentQueue {
 public:
  uint32_t get_block_count() const { return block_count_; }
  bool empty() const { return segments_.empty(); }
  SegmentList::iterator begin() { return segments_.begin(); }
  SegmentList::iterator end() { return segments_.end(); }

  void append_segment(Segment& segment) {
    segments_.push_back(segment);
    segment.is_linked = true;
    block_count_ += count_blocks(segment.extent.size);
  }

  void remove_segment(Segment& segment) {
    segments_.erase(segments_.iterator_to(segment));
    segment.is_linked = false;
    block_count_ -= count_blocks(segment.extent.size);
  }

 private:
  SegmentList segments_;
  uint32_t block_count_ = 0;
};

}  // namespace memtide
