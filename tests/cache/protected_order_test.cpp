// The order of eviction while the market protects a tenant's unread items.
#include <gtest/gtest.h>

#include <random>

#include "market/curve/tenant_report.h"
#include "market/valuation/protected_items.h"
#include "tests/cache/numbered_items.h"

namespace memtide {
namespace {

// A catalog that exceeds the tenant shares it with carts, which expire after 4 s. A tenth of them is read.
uint32_t count_lost_carts(bool follows_market) {
  constexpr uint32_t kPageCount = 256;
  constexpr uint32_t kCatalogCount = 9000;
  constexpr uint32_t kCartsPerStep = 10;
  constexpr uint32_t kCheckoutSteps = 25;
  CacheHarness harness({.local_pages = kPageCount});
  TestClient client(harness);
  std::mt19937 random(1);
  uint32_t lost_count = 0;
  for (uint32_t step = 0; step < 1000; ++step) {
    for (int read = 0; read < 50; ++read) {
      const uint32_t index = random() % kCatalogCount;
      if (count_hits(client, index, 1, 400) == 0) store_range(client, index, 1, 400);
    }
    const auto get_first_cart = [](uint32_t cart_step) {
      return kCatalogCount + (cart_step * kCartsPerStep);
    };
    store_range(client, get_first_cart(step), kCartsPerStep, 2000, /*expiry=*/4);
    if (step >= kCheckoutSteps)
      lost_count += 1 - count_hits(client, get_first_cart(step - kCheckoutSteps), 1, 2000);
    harness.advance_time(std::chrono::milliseconds(100));
    const TenantReport report =
        make_tenant_report(harness.get_estimator(), harness.get_cache().get_counters(), harness.get_usage(),
                           kPageCount, kDefaultIdleAge, harness.get_time());
    harness.get_cache().set_keeps_unread_writes(
        follows_market && can_keep_protected_items(*report.curve, kDefaultIdleAge, kPageCount * 16 * kKiB));
  }
  return lost_count;
}

TEST(ProtectedOrderTest, CartsThatLruWouldKeepAreNotEvictedForACatalog) {
  EXPECT_GT(count_lost_carts(/*follows_market=*/false), 0);
  EXPECT_EQ(count_lost_carts(/*follows_market=*/true), 0);
}

// Of the last pass of a loop that exceeds the tenant.
double measure_loop_hit_ratio(bool uses_lru) {
  CacheHarness harness({.local_pages = 128});
  harness.get_cache().set_keeps_unread_writes(true);
  harness.get_cache().set_lru_order(uses_lru);
  TestClient client(harness);
  constexpr uint32_t kLoopCount = 10'000;  // The cache holds 7,500.
  uint32_t hit_count = 0;
  for (uint32_t step = 0; step < 12 * kLoopCount; ++step) {
    if (count_hits(client, step % kLoopCount, 1, 200) == 0) {
      store_range(client, step % kLoopCount, 1, 200);
    } else if (step >= 11 * kLoopCount) {
      ++hit_count;
    }
  }
  return static_cast<double>(hit_count) / kLoopCount;
}

TEST(ProtectedOrderTest, ALoopStillHitsUnlessLruOrderIsRequired) {
  EXPECT_GT(measure_loop_hit_ratio(/*uses_lru=*/false), 0.25);
  EXPECT_LT(measure_loop_hit_ratio(/*uses_lru=*/true), 0.05);
}

// A loop exceeds the tenant, and each step adds two carts. One is read at about 90% of LRU's lifetime.
uint32_t count_lost_carts_beside_loop(uint64_t seed) {
  constexpr uint32_t kLoopCount = 10'000;  // The cache holds 8,000 items, or 78 steps.
  constexpr uint32_t kCheckoutSteps = 71;
  CacheHarness harness({.local_pages = 128, .seed = seed});
  harness.get_cache().set_keeps_unread_writes(true);
  TestClient client(harness);
  uint32_t lost_count = 0;
  for (uint32_t step = 0; step < 600; ++step) {
    for (uint32_t index = step * 100; index < (step + 1) * 100; ++index) {
      if (count_hits(client, index % kLoopCount, 1, 200) == 0)
        store_range(client, index % kLoopCount, 1, 200);
    }
    store_range(client, kLoopCount + (2 * step), 2, 200);
    if (step < kCheckoutSteps) continue;
    const uint32_t first_cart = kLoopCount + (2 * (step - kCheckoutSteps));
    lost_count += 1 - count_hits(client, first_cart, 1, 200);
    for (const uint32_t cart : {first_cart, first_cart + 1})
      client.execute_operation({.opcode = Opcode::kDelete, .key = make_key(cart)});
  }
  return lost_count;
}

TEST(ProtectedOrderTest, CartsBesideALoopLiveAsLongAsUnderLru) {
  for (const uint64_t seed : {1, 2, 3}) EXPECT_EQ(count_lost_carts_beside_loop(seed), 0) << seed;
}

// Until the release ends, LRU seems to have room for all of the unread writes.
TEST(ProtectedOrderTest, KeptWritesDoNotDisplaceNewerReadsInADrain) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 128});
  harness.get_cache().set_keeps_unread_writes(true);
  harness.lease_pages(1, 128);
  TestClient client(harness);
  store_range(client, 0, 7000, 2000);
  ASSERT_EQ(count_hits(client, 1500, 1000, 2000), 1000);
  harness.get_cache().release_remote_pages(1, 128);
  harness.finish_maintenance();
  EXPECT_EQ(count_hits(client, 1500, 1000, 2000), 1000);
}

// The miss ratio curve samples few of these keys, so it relies on the cache to tell a fill from a write.
TEST(ProtectedOrderTest, LargeWritesAmongTinyFillsAreProtectedAndLargeFillsAreNot) {
  constexpr uint32_t kFillCount = 100'000;
  constexpr uint32_t kLargeBytes = 50'000;
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 256});
  TestClient client(harness);
  const auto measure_write_bytes = [&] {
    harness.advance_time(std::chrono::seconds(3));
    return harness.get_estimator().estimate_curve(harness.get_time(), 0)->unread_write_bytes;
  };
  const auto fill_items = [&](uint32_t first, uint32_t count, uint32_t value_bytes) {
    ASSERT_EQ(count_hits(client, first, count, value_bytes), 0);
    store_range(client, first, count, value_bytes);
  };
  measure_write_bytes();
  for (uint32_t first = 0; first < kFillCount; first += 100) fill_items(first, 100, 8);
  fill_items(kFillCount, 20, kLargeBytes);
  EXPECT_EQ(measure_write_bytes(), 0);
  for (uint32_t index = 2 * kFillCount; index < (2 * kFillCount) + 8; ++index) {
    store_range(client, index, 1, kLargeBytes);
    EXPECT_GT(measure_write_bytes(), 0) << index;
    ASSERT_EQ(count_hits(client, index, 1, kLargeBytes), 1);
    EXPECT_EQ(measure_write_bytes(), 0) << index;
  }
}

// The released pages hold the oldest segments, whose recently read items need slots in the other pages.
TEST(ProtectedOrderTest, AReleaseOfTheOldestPagesEvictsNoNewItem) {
  for (const uint32_t slots_per_page : {1, 4}) {
    CacheHarness harness({.page_bytes = slots_per_page * uint32_t{16 * kKiB},
                          .local_pages = 256 / slots_per_page,
                          .remote_pages = 768 / slots_per_page});
    harness.get_cache().set_lru_order(true);
    TestClient client(harness);
    store_range(client, 0, 20'000, 1000);
    const auto read_old_items = [&] {
      uint32_t hit_count = 0;
      for (uint32_t index = 0; index < 10'000; index += 3) hit_count += count_hits(client, index, 1, 1000);
      return hit_count;
    };
    const uint32_t hit_count = read_old_items();
    ASSERT_GT(hit_count, 1500);
    for (const Incarnation lender : {1, 2})
      harness.get_cache().release_remote_pages(lender, 120 / slots_per_page);
    harness.finish_maintenance();
    EXPECT_EQ(harness.get_usage().remote_pages, 528 / slots_per_page);
    EXPECT_EQ(read_old_items(), hit_count) << slots_per_page;
    EXPECT_EQ(count_hits(client, 13'000, 7000, 1000), 7000) << slots_per_page;
  }
}

// Releases all `page_count` pages of lender 1, which hold the oldest segments. Evictions have put recent
// segments into its first pages, and those need slots at lender 2. Counts misses among the 2,000 newest
// items.
uint32_t count_new_items_lost_in_release(uint32_t page_count) {
  constexpr uint32_t kValueBytes = 5000;  // A page has one slot, which holds about three items.
  constexpr uint32_t kSecondBatchCount = 7000;
  const uint32_t first_batch_count = 3 * page_count;
  CacheHarness harness({.local_pages = 256});
  harness.get_cache().set_lru_order(true);
  TestClient client(harness);
  harness.lease_pages(1, page_count);
  store_range(client, 0, first_batch_count, kValueBytes);
  harness.lease_pages(2, 1400);
  store_range(client, first_batch_count, kSecondBatchCount, kValueBytes);
  harness.get_cache().release_remote_pages(1, page_count);
  harness.finish_maintenance();
  EXPECT_EQ(harness.get_usage().remote_pages, 1400);
  return 2000 - count_hits(client, first_batch_count + kSecondBatchCount - 2000, 2000, kValueBytes);
}

// More segments drain than SegmentOrder::find_earliest skips.
TEST(ProtectedOrderTest, AReleaseOfThousandsOfOldSegmentsKeepsTheLocalTier) {
  EXPECT_EQ(count_new_items_lost_in_release(6000), 0);
}

TEST(ProtectedOrderTest, AReleaseThatMovesRecentSegmentsEvictsNoNewItem) {
  EXPECT_EQ(count_new_items_lost_in_release(1000), 0);
}

}  // namespace
}  // namespace memtide
