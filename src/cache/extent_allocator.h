// The free part of a tenant's local pages. An extent is a whole page, or one of its equal blocks. A page is
// split when no free block is left, and is whole again once all its blocks are free. Not thread-safe.
#pragma once

#include <algorithm>
#include <bitset>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/arithmetic.h"
#include "base/types.h"
#include "memory/page_arena.h"

namespace memtide {

inline constexpr uint32_t kBlocksPerPage = 8;

enum class ExtentSize : uint8_t { kBlock = 1, kPage = kBlocksPerPage };

inline uint32_t count_blocks(ExtentSize size) { return static_cast<uint32_t>(size); }

struct Extent {
  PageIndex page = 0;
  uint8_t first_block = 0;
  ExtentSize size = ExtentSize::kPage;
};

inline char* get_extent_address(const PageArena& arena, Extent extent) {
  return arena.get_page(extent.page) + (size_t{arena.get_page_bytes()} / kBlocksPerPage * extent.first_block);
}

// An amount of memory, some of which is in whole pages.
struct Space {
  bool operator==(const Space&) const = default;
  Space operator+(Space other) const {
    return {page_count + other.page_count, block_count + other.block_count};
  }
  Space operator-(Space other) const {
    return {page_count - other.page_count, block_count - other.block_count};
  }
  bool is_at_least(Space other) const {
    return page_count >= other.page_count && block_count >= other.block_count;
  }

  // The whole pages that can be taken away so that the rest is still at least `other`.
  uint32_t count_pages_beyond(Space other) const {
    return std::min(subtract_saturating(page_count, other.page_count),
                    subtract_saturating(block_count, other.block_count) / kBlocksPerPage);
  }

  uint32_t page_count = 0;
  uint32_t block_count = 0;  // Includes the blocks of the whole pages.
};

inline Space make_space(ExtentSize size, uint32_t extent_count = 1) {
  return {size == ExtentSize::kPage ? extent_count : 0, count_blocks(size) * extent_count};
}

class ExtentAllocator {
 public:
  // Allocation starts at the first of `pages`.
  explicit ExtentAllocator(std::span<const PageIndex> pages) : pages_(pages.rbegin(), pages.rend()) {}

  Space get_free_space() const {
    return make_space(ExtentSize::kPage, pages_.size()) + make_space(ExtentSize::kBlock, split_block_count_);
  }
  // Free blocks of pages that are partly in use: in all of them, and in `page`.
  uint32_t get_split_block_count() const { return split_block_count_; }
  uint32_t get_split_block_count(PageIndex page) const;

  std::optional<Extent> allocate_extent(ExtentSize size);
  void free_extent(Extent extent);

  // Allocates the `count` pages that have been free the longest. They are still contiguous in a tenant that
  // never filled.
  std::vector<PageIndex> allocate_oldest_pages(uint32_t count);
  // Allocates all free blocks of a page that is partly in use.
  void allocate_split_blocks(PageIndex page);

 private:
  std::deque<PageIndex> pages_;                                   // Oldest first.
  std::map<PageIndex, std::bitset<kBlocksPerPage>> split_pages_;  // Some bits are set, and never all.
  uint32_t split_block_count_ = 0;
};

}  // namespace memtide
