#include "frontend/buffer_pool.h"

#include <utility>

#include "base/types.h"

namespace memtide {
namespace {

constexpr size_t kMinPooledBytes = 64 * kKiB;

}  // namespace

ByteBuffer BufferPool::take_buffer(size_t byte_count) {
  for (size_t index = byte_count >= kMinPooledBytes ? buffers_.size() : 0; index-- > 0;) {
    const size_t capacity = buffers_[index].capacity();
    if (capacity >= byte_count && capacity <= byte_count + byte_count / 2) {
      ByteBuffer buffer = std::move(buffers_[index]);
      buffers_.erase(buffers_.begin() + index);
      total_bytes_ -= capacity;
      return buffer;
    }
  }
  ByteBuffer buffer;
  buffer.reserve_tail(byte_count);
  return buffer;
}

void BufferPool::recycle_buffer(ByteBuffer& buffer) {
  if (buffer.capacity() < kMinPooledBytes) {
    buffer.release();
    return;
  }
  buffer.clear();
  total_bytes_ += buffer.capacity();
  buffers_.push_back(std::exchange(buffer, {}));
  trim_buffers();
}

void BufferPool::update_usage(size_t previous_bytes, size_t byte_count) {
  used_bytes_ += byte_count - previous_bytes;
  trim_buffers();
}

// Keeps the newest buffer, which a worker above its budget needs next.
void BufferPool::trim_buffers() {
  while (buffers_.size() > 1 && total_bytes_ + used_bytes_ > budget_bytes_) {
    total_bytes_ -= buffers_.front().capacity();
    buffers_.erase(buffers_.begin());
  }
}

void BufferPool::release_buffers() {
  buffers_.clear();
  total_bytes_ = 0;
}

}  // namespace memtide
