// A worker's budget for connection buffers, and its recently used large buffers, which it keeps within that
// budget. malloc returns such memory to the kernel, and faulting it in again costs several times as much as
// copying a value into it. Not thread-safe.
#pragma once

#include <cstddef>
#include <vector>

#include "protocol/byte_buffer.h"

namespace memtide {

class BufferPool {
 public:
  // Returns an empty buffer with space for `byte_count` bytes, and at most half as much again.
  ByteBuffer take_buffer(size_t byte_count);
  // Leaves `buffer` without storage.
  void recycle_buffer(ByteBuffer& buffer);
  void release_buffers();

  // Each replaces one contribution to a sum.
  void update_budget(size_t previous_bytes, size_t byte_count) {
    budget_bytes_ += byte_count - previous_bytes;
  }
  void update_usage(size_t previous_bytes, size_t byte_count);
  bool is_over_budget() const { return used_bytes_ > budget_bytes_; }

 private:
  void trim_buffers();

  std::vector<ByteBuffer> buffers_;  // Oldest first.
  size_t total_bytes_ = 0;           // Of buffers_.
  size_t used_bytes_ = 0;            // By connections.
  size_t budget_bytes_ = 0;
};

}  // namespace memtide
