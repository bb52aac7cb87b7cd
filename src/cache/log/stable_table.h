// An array that grows in blocks, so that its elements never move. One thread at a time adds elements, and any
// thread may access those that have been added.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/system/mapped_region.h"
#include "serialization/state_error.h"

namespace memtide {

template <typename Element>
class StableTable {
 public:
  static constexpr uint32_t kBlockSize = 256;

  explicit StableTable(uint32_t max_size)
      : max_size_(max_size), directory_(((max_size / kBlockSize) + 1) * sizeof(Block*)) {}
  ~StableTable() {
    for (uint32_t index = 0; index < size_; index += kBlockSize) delete get_block(index);
  }
  StableTable(const StableTable&) = delete;
  StableTable& operator=(const StableTable&) = delete;

  uint32_t size() const { return size_; }
  Element& operator[](uint32_t index) const { return (*get_block(index))[index % kBlockSize]; }

  // Returns a default-constructed element at index size(), or null if the table is full.
  Element* add_element() {
    if (size_ == max_size_) return nullptr;
    if (size_ % kBlockSize == 0) get_block(size_) = new Block;
    return &(*this)[size_++];
  }

  // These two save and restore the table in ranges, one thread each. A range starts at a multiple of
  // kBlockSize. After restore_size, each element exists once its range has been read.
  void restore_size(uint32_t size) {
    require_state(size <= max_size_, "a table has {} elements instead of at most {}", size, max_size_);
    size_ = size;
  }
  void visit_range(auto& visit, uint32_t first, uint32_t end) {
    visit.run_if_reading([&] {
      for (uint32_t index = first; index < end; index += kBlockSize) get_block(index) = new Block;
    });
    uint32_t visited_count = 0;
    visit(visit.index_elements(end - first, [&](size_t index) -> Element& {
      ++visited_count;
      return (*this)[first + index];
    }));
    require_state(visited_count == end - first, "the elements from {} on are missing", first);
  }

 private:
  using Block = std::array<Element, kBlockSize>;

  Block*& get_block(uint32_t index) const {
    return reinterpret_cast<Block**>(directory_.data())[index / kBlockSize];
  }

  const uint32_t max_size_;
  MappedRegion directory_;
  std::atomic<uint32_t> size_{0};
};

}  // namespace memtide
