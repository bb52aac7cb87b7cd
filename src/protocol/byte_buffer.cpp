#include "protocol/byte_buffer.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <new>
#include <utility>

#include "base/types.h"

namespace memtide {
namespace {

// Once malloc has freed a large block, each thread keeps up to twice that size. So these bypass it.
constexpr size_t kMinMappedBytes = 2 * kMiB;

}  // namespace

ByteBuffer::Storage ByteBuffer::allocate_storage(size_t byte_count) {
  if (byte_count < kMinMappedBytes) return {new char[byte_count], {byte_count}};
  void* storage = mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (storage == MAP_FAILED) throw std::bad_alloc();
  return {static_cast<char*>(storage), {byte_count}};
}

void ByteBuffer::StorageDeleter::operator()(char* storage) const {
  if (byte_count < kMinMappedBytes) {
    delete[] storage;
  } else {
    munmap(storage, byte_count);
  }
}

void ByteBuffer::erase(size_t offset, size_t byte_count) {
  char* prefix = storage_.get() + begin_;
  std::memmove(prefix + byte_count, prefix, offset);
  begin_ += byte_count;
}

void ByteBuffer::ensure_capacity(size_t byte_count) {
  const std::string_view contents = get_bytes();
  if (contents.size() + byte_count <= capacity_) {
    std::memmove(storage_.get(), contents.data(), contents.size());
  } else {
    capacity_ = contents.size() + std::max(byte_count, contents.size() / 2);
    Storage storage = allocate_storage(capacity_);
    write_bytes(storage.get(), contents);
    storage_ = std::move(storage);
  }
  begin_ = 0;
  end_ = contents.size();
}

}  // namespace memtide
