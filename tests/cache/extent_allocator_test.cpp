#include "cache/extent_allocator.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace memtide {
namespace {

const std::vector<PageIndex> kPages = {4, 5, 6, 7};

TEST(ExtentAllocatorTest, SplitsAPageOnlyWhenNoBlockIsFree) {
  ExtentAllocator allocator(kPages);
  for (uint32_t index = 0; index < 2 * kBlocksPerPage; ++index) {
    EXPECT_EQ(allocator.allocate_extent(ExtentSize::kBlock).value().page, 4 + (index / kBlocksPerPage));
  }
  EXPECT_EQ(allocator.get_free_space().page_count, 2);
}

TEST(ExtentAllocatorTest, NeverAllocatesABlockTwiceAndMergesFreedOnes) {
  ExtentAllocator allocator(kPages);
  std::mt19937 random(1);
  std::vector<Extent> extents;
  std::set<uint32_t> used_blocks;
  const auto get_first_block = [](Extent extent) {
    return (extent.page * kBlocksPerPage) + extent.first_block;
  };
  for (int step = 0; step < 10'000 || !extents.empty(); ++step) {
    if (step < 10'000 && random() % 2 == 0) {
      const auto extent =
          allocator.allocate_extent(random() % 8 == 0 ? ExtentSize::kPage : ExtentSize::kBlock);
      if (!extent) continue;
      extents.push_back(*extent);
      for (uint32_t index = 0; index < count_blocks(extent->size); ++index) {
        ASSERT_TRUE(used_blocks.insert(get_first_block(*extent) + index).second);
      }
    } else if (!extents.empty()) {
      std::swap(extents[random() % extents.size()], extents.back());
      for (uint32_t index = 0; index < count_blocks(extents.back().size); ++index) {
        used_blocks.erase(get_first_block(extents.back()) + index);
      }
      allocator.free_extent(extents.back());
      extents.pop_back();
    }
    ASSERT_EQ(allocator.get_free_space().block_count + used_blocks.size(), kPages.size() * kBlocksPerPage);
  }
  EXPECT_EQ(allocator.get_free_space().page_count, kPages.size());
}

}  // namespace
}  // namespace memtide
