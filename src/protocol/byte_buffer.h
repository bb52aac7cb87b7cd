// A byte queue for socket input and output. Unlike std::string it never initializes its storage, and
// an empty one allocates nothing. Not thread-safe.
#pragma once

#include <cstddef>
#include <memory>
#include <string_view>

namespace memtide {

// Copies `bytes` to `cursor` and returns their end. GCC 12 compiles std::ranges::copy to a byte loop.
inline char* write_bytes(char* cursor, std::string_view bytes) {
  return cursor + bytes.copy(cursor, bytes.size());
}

class ByteBuffer {
 public:
  std::string_view get_bytes() const { return {storage_.get() + begin_, size()}; }
  size_t size() const { return end_ - begin_; }
  bool empty() const { return begin_ == end_; }
  size_t capacity() const { return capacity_; }

  // Returns the end of the contents, with at least `byte_count` writable bytes after it. Invalidates views.
  char* reserve_tail(size_t byte_count) {
    if (capacity_ - end_ < byte_count) [[unlikely]] {
      ensure_capacity(byte_count);
    }
    return storage_.get() + end_;
  }
  // Extends the contents to `end`, which lies within the reserved tail.
  void commit_tail(const char* end) { end_ = static_cast<size_t>(end - storage_.get()); }

  void append(std::string_view bytes) { commit_tail(write_bytes(reserve_tail(bytes.size()), bytes)); }

  // Removes the first `byte_count` bytes.
  void consume(size_t byte_count) {
    begin_ += byte_count;
    if (empty()) {
      clear();
    }
  }
  // Removes `byte_count` bytes at `offset`, by moving those before them.
  void erase(size_t offset, size_t byte_count);
  void clear() { begin_ = end_ = 0; }
  // Clears the buffer and frees its storage.
  void release() { *this = ByteBuffer(); }

 private:
  struct StorageDeleter {
    void operator()(char* storage) const;

    size_t byte_count;  // Value-initialized by an empty unique_ptr.
  };
  using Storage = std::unique_ptr<char[], StorageDeleter>;

  static Storage allocate_storage(size_t byte_count);
  void ensure_capacity(size_t byte_count);

  Storage storage_;
  size_t capacity_ = 0;
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace memtide
