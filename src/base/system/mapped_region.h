// An anonymous memory mapping. It reads as zeros and becomes resident only where it is written, so a
// table can be sized for its limit and never move. Callers synchronize access to its bytes.
#pragma once

#include <cstddef>

namespace memtide {

class MappedRegion {
 public:
  // Throws std::system_error if the address space cannot be reserved.
  explicit MappedRegion(size_t size_bytes);
  ~MappedRegion();
  MappedRegion(const MappedRegion&) = delete;
  MappedRegion& operator=(const MappedRegion&) = delete;

  char* data() const { return data_; }
  size_t size() const { return size_; }

 private:
  char* data_;
  size_t size_;
};

}  // namespace memtide
