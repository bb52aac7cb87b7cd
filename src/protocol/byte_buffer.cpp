#include "protocol/byte_buffer.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace memtide {

void ByteBuffer::erase(size_t offset, size_t byte_count) {
  char* gap = storage_.get() + begin_ + offset;
  std::memmove(gap, gap + byte_count, size() - offset - byte_count);
  end_ -= byte_count;
}

void ByteBuffer::ensure_capacity(size_t byte_count) {
  const std::string_view contents = get_bytes();
  if (contents.size() + byte_count <= capacity_) {
    std::memmove(storage_.get(), contents.data(), contents.size());
  } else {
    capacity_ = contents.size() + std::max(byte_count, contents.size() / 2);
    auto storage = std::make_unique_for_overwrite<char[]>(capacity_);
    write_bytes(storage.get(), contents);
    storage_ = std::move(storage);
  }
  begin_ = 0;
  end_ = contents.size();
}

}  // namespace memtide
