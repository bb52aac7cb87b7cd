// The heap memory for borrowed pages and chains, under a memory limit.
#include <gtest/gtest.h>

#include "tests/cache/numbered_items.h"

namespace memtide {
namespace {

constexpr uint32_t kChainedValueBytes = 1100;

HarnessOptions make_options(uint32_t remote_pages) {
  return {.page_bytes = 64 * kKiB, .local_pages = 64, .remote_pages = remote_pages};
}

std::shared_ptr<MetadataBudget> make_budget(uint64_t max_bytes) {
  auto budget = std::make_shared<MetadataBudget>();
  budget->max_bytes = max_bytes;
  return budget;
}

TEST(BorrowedMetadataTest, TenantsShareTheBudgetAndKeepTheirAllowances) {
  const auto budget = make_budget(256 * kKiB);
  CacheHarness second(make_options(0), budget);
  const uint32_t page_count = second.get_usage().max_remote_pages;
  EXPECT_GT(page_count, 0);
  EXPECT_LT(uint64_t{page_count} * 8 * sizeof(Segment), 256 * kKiB);
  {
    const CacheHarness first(make_options(page_count), budget);
    EXPECT_EQ(first.get_usage().max_remote_pages, page_count);
    EXPECT_LT(second.get_usage().max_remote_pages, page_count);
    second.get_cache().set_metadata_allowance_bytes(256 * kKiB);
    EXPECT_GT(second.get_usage().max_remote_pages, page_count);
  }
  EXPECT_EQ(budget->used_bytes, 0);
}

TEST(BorrowedMetadataTest, ChainsBeyondTheBudgetAreEvictedOldestFirst) {
  const auto budget = make_budget(3 * kMiB);
  CacheHarness harness(make_options(512), budget);
  TestClient client(harness);
  store_range(client, 0, 6000, kChainedValueBytes);
  harness.finish_maintenance();
  EXPECT_EQ(count_hits(client, 0, 6000, kChainedValueBytes), 6000);
  store_range(client, 6000, 40'000, kChainedValueBytes);
  harness.finish_maintenance();
  const uint64_t local_count = 4 * kMiB / kChainedValueBytes;
  EXPECT_LT((harness.get_usage().item_count - local_count) * sizeof(Chain), budget->max_bytes);
  EXPECT_LE(budget->used_bytes, budget->max_bytes);
  EXPECT_GT(count_hits(client, 44'000, 2000, kChainedValueBytes), 1980);
}

TEST(BorrowedMetadataTest, ChainsThatFitTheTenantsOwnSizeNeedNoBudget) {
  CacheHarness harness(make_options(0), make_budget(0));
  TestClient client(harness);
  store_range(client, 0, 3200, kChainedValueBytes);
  harness.finish_maintenance();
  EXPECT_EQ(count_hits(client, 0, 3200, kChainedValueBytes), 3200);
}

TEST(BorrowedMetadataTest, LocalChainsInSmallPagesAreBoundedToo) {
  CacheHarness harness({.page_bytes = 16 * kKiB, .local_pages = 6000}, make_budget(kMiB));
  TestClient client(harness);
  store_range(client, 0, 70'000, kChainedValueBytes);
  harness.finish_maintenance();
  EXPECT_LT(harness.get_usage().item_count * sizeof(Chain), 9 * kMiB);
  EXPECT_GT(harness.get_usage().item_count, 35'000);
}

}  // namespace
}  // namespace memtide
