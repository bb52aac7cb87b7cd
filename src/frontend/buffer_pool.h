// Keeps a worker's recently used large buffers. malloc returns such memory to the kernel, and faulting it
// in again costs several times as much as receiving a value into it. Not thread-safe.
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

 private:
  std::vector<ByteBuffer> buffers_;  // Oldest first.
  size_t total_bytes_ = 0;
};

}  // namespace memtide
