#include <gtest/gtest.h>

#include "transport/page/page_fence.h"

namespace memtide {
namespace {

constexpr uint32_t kRangeBytes = 4 * kKiB;

TEST(SavedFenceTest, KeepsLeasesSequencesAndOnlyFinishedWrites) {
  const PageArena arena(4 * kRangeBytes, 4);
  const PageCapability lease{.borrower = 7, .page = 3, .generation = 9};
  PageFence fence(arena);
  fence.grant_page(lease);
  ASSERT_TRUE(fence.begin_write(lease, 1, 0, 3 * kRangeBytes));
  ASSERT_TRUE(fence.finish_write(lease, 1, 0, 3 * kRangeBytes));
  ASSERT_TRUE(fence.begin_write(lease, 5, kRangeBytes, kRangeBytes));

  PageFence restored(arena);
  ASSERT_TRUE(restored.restore_state(fence.save_state()));
  std::string bytes(kRangeBytes, '\0');
  for (const uint32_t index : {0, 1, 2, 3})
    EXPECT_EQ(restored.read_bytes(lease, index * kRangeBytes, bytes), index % 2 == 0) << index;
  EXPECT_FALSE(restored.read_bytes({.borrower = 8, .page = 3, .generation = 9}, 0, bytes));
  EXPECT_FALSE(restored.read_bytes({.borrower = 7, .page = 3, .generation = 8}, 0, bytes));
  EXPECT_FALSE(restored.begin_write(lease, 5, 0, kRangeBytes));
  EXPECT_TRUE(restored.begin_write(lease, 6, 0, kRangeBytes));

  const PageArena smaller_arena(4 * kRangeBytes, 3);
  EXPECT_FALSE(PageFence(smaller_arena).restore_state(fence.save_state()));
}

TEST(TransferredPageTest, KeepsFinishedWritesAndRefusesTheFormerBorrower) {
  const PageArena arena(4 * kRangeBytes, 4);
  const PageCapability former{.borrower = 7, .page = 3, .generation = 9};
  const PageCapability current{.borrower = 8, .page = 3, .generation = 10};
  const std::string written(kRangeBytes, 'a');
  PageFence fence(arena);
  fence.grant_page(former);
  ASSERT_TRUE(fence.begin_write(former, 50, 0, kRangeBytes));
  ASSERT_TRUE(fence.write_bytes(former, 50, 0, written));
  ASSERT_TRUE(fence.finish_write(former, 50, 0, kRangeBytes));
  ASSERT_TRUE(fence.begin_write(former, 51, kRangeBytes, kRangeBytes));

  fence.transfer_page(current);
  std::string bytes(kRangeBytes, '\0');
  EXPECT_TRUE(fence.read_bytes(current, 0, bytes));
  EXPECT_EQ(bytes, written);
  EXPECT_FALSE(fence.read_bytes(former, 0, bytes));
  EXPECT_FALSE(fence.write_bytes(former, 51, kRangeBytes, written));
  EXPECT_FALSE(fence.finish_write(former, 51, kRangeBytes, kRangeBytes));
  EXPECT_FALSE(fence.begin_write(former, 52, 0, kRangeBytes));
  EXPECT_FALSE(fence.read_bytes(current, kRangeBytes, bytes));
  EXPECT_TRUE(fence.begin_write(current, 1, kRangeBytes, kRangeBytes));
}

}  // namespace
}  // namespace memtide
