#include "cache/extent_allocator.h"

#include <algorithm>
#include <bit>

namespace memtide {

uint32_t ExtentAllocator::get_split_block_count(PageIndex page) const {
  const auto found = split_pages_.find(page);
  return found == split_pages_.end() ? 0 : found->second.count();
}

std::optional<Extent> ExtentAllocator::allocate_extent(ExtentSize size) {
  if (size == ExtentSize::kPage || split_pages_.empty()) {
    if (pages_.empty()) return std::nullopt;
    const PageIndex page = pages_.back();
    pages_.pop_back();
    if (size == ExtentSize::kPage) return Extent{.page = page};
    split_pages_[page].set();
    split_block_count_ += kBlocksPerPage;
  }
  // The fullest page, so that the others can become whole.
  const auto fullest =
      std::ranges::min_element(split_pages_, {}, [](const auto& entry) { return entry.second.count(); });
  auto& [page, free_blocks] = *fullest;
  const Extent extent{page, static_cast<uint8_t>(std::countr_zero(free_blocks.to_ulong())), size};
  --split_block_count_;
  if (free_blocks.reset(extent.first_block).none()) split_pages_.erase(fullest);
  return extent;
}

void ExtentAllocator::free_extent(Extent extent) {
  if (extent.size == ExtentSize::kBlock) {
    ++split_block_count_;
    if (!split_pages_[extent.page].set(extent.first_block).all()) return;
    allocate_split_blocks(extent.page);
  }
  pages_.push_back(extent.page);
}

std::vector<PageIndex> ExtentAllocator::allocate_oldest_pages(uint32_t count) {
  std::vector<PageIndex> pages(pages_.begin(), pages_.begin() + count);
  pages_.erase(pages_.begin(), pages_.begin() + count);
  return pages;
}

void ExtentAllocator::allocate_split_blocks(PageIndex page) {
  split_block_count_ -= get_split_block_count(page);
  split_pages_.erase(page);
}

}  // namespace memtide
