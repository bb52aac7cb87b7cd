// Expired items become empty memory without being read, and before live items are evicted.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/cache/numbered_items.h"

namespace memtide {
namespace {

void pass_seconds(CacheHarness& harness, int second_count) {
  for (int second = 0; second < second_count; ++second) {
    harness.advance_time(std::chrono::seconds(1));
    harness.finish_maintenance();
  }
}

TEST(ExpiryTest, ReclaimsExpiredBytesBeforeLiveOnes) {
  CacheHarness harness({.local_pages = 128});
  TestClient client(harness);
  store_range(client, 0, 4000, 200);
  for (uint32_t round = 0; round < 50; ++round) {
    store_range(client, 4000 + (round * 1000), 1000, 200, 1);
    harness.advance_time(std::chrono::seconds(1));
  }
  EXPECT_EQ(count_hits(client, 0, 4000, 200), 4000);
}

// Maintenance runs only while the writer is blocked.
TEST(ExpiryTest, AWaitingWriterGetsExpiredBytesBeforeLiveOnes) {
  CacheHarness harness({.local_pages = 128});
  TestClient client(harness);
  store_range(client, 0, 3500, 200);
  store_range(client, 10'000, 3500, 200, 1);
  harness.advance_time(std::chrono::seconds(1));
  for (uint32_t index = 3500; index < 7000; ++index)
    client.execute_operation(
        {.opcode = Opcode::kSet, .key = make_key(index), .value = make_value(index, 200)});
  EXPECT_EQ(count_hits(client, 0, 7000, 200), 7000);
}

TEST(ExpiryTest, UnreadItemsAreGoneWithinASecond) {
  for (const uint32_t remote_pages : {0, 200}) {
    for (const uint32_t value_bytes : {200, 30'000}) {
      SCOPED_TRACE(testing::Message() << remote_pages << " remote pages, " << value_bytes << " bytes");
      CacheHarness harness(
          {.page_bytes = 64 * kKiB, .local_pages = 240 - remote_pages, .remote_pages = remote_pages});
      TestClient client(harness);
      const uint32_t item_count = 8'000'000 / value_bytes;
      store_range(client, 0, item_count, value_bytes, 5);
      pass_seconds(harness, 4);
      EXPECT_EQ(harness.get_usage().item_count, item_count);
      pass_seconds(harness, 1);
      const CacheUsage usage = harness.get_usage();
      EXPECT_EQ(usage.item_count, 0);
      EXPECT_EQ(usage.live_bytes, 0);
      EXPECT_GE(usage.free_local_pages + usage.free_remote_pages, 230);
      EXPECT_EQ(harness.get_counter(Counter::kExpiredItems), item_count);
    }
  }
}

TEST(ExpiryTest, ItemsExpireAmongOthersThatStay) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 256});
  TestClient client(harness);
  for (uint32_t index = 0; index < 30'000; ++index) store_range(client, index, 1, 200, 10 * (index % 3));
  pass_seconds(harness, 10);
  EXPECT_EQ(harness.get_usage().item_count, 20'000);
  pass_seconds(harness, 10);
  EXPECT_EQ(harness.get_usage().item_count, 10'000);
  EXPECT_EQ(harness.get_usage().live_bytes, 10'000 * 240);
  EXPECT_EQ(count_hits(client, 0, 30'000, 200), 10'000);
}

TEST(ExpiryTest, RareItemsExpireOnTimeAmongLongLivedOnes) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 256});
  TestClient client(harness);
  for (uint32_t index = 0; index < 30'000; ++index)
    store_range(client, index, 1, 200, index % 100 == 0 ? 1 + (index / 100 % 5) : 3600);
  for (uint32_t second = 1; second <= 5; ++second) {
    pass_seconds(harness, 1);
    EXPECT_EQ(harness.get_usage().item_count, 30'000 - (60 * second));
  }
}

TEST(ExpiryTest, LocalItemsExpireWhileRemoteGarbageWaitsForTheNetwork) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = 128});
  TestClient client(harness);
  store_range(client, 0, 8000, 900);
  store_range(client, 8000, 1000, 900, 2);
  harness.get_network().set_faults({.is_silent = true});
  for (uint32_t index = 0; index < 6000; ++index)
    client.execute_operation({.opcode = Opcode::kDelete, .key = make_key(index)});
  pass_seconds(harness, 2);
  EXPECT_EQ(harness.get_usage().item_count, 2000);
}

TEST(ExpiryTest, ARemoteLargeValueExpiresAtTheTimeOfItsTouch) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = 128});
  TestClient client(harness);
  store_range(client, 0, 200, 30'000);
  const OperationOptions options{.new_expiry = 2, .record_use = RecordUse::kNone, .is_touch_only = true};
  for (uint32_t index = 0; index < 100; ++index)
    client.execute_operation({.opcode = Opcode::kTouch, .key = make_key(index), .options = &options});
  pass_seconds(harness, 2);
  EXPECT_EQ(harness.get_usage().item_count, 100);
  store_range(client, 200, 200, 30'000);
  EXPECT_EQ(count_hits(client, 100, 300, 30'000), 300);
}

TEST(ExpiryTest, ATouchMovesTheExpiryOfALargeValue) {
  CacheHarness harness({.local_pages = 64});
  TestClient client(harness);
  store_range(client, 0, 1, 100'000, 2);
  const OperationOptions options{.new_expiry = 5, .record_use = RecordUse::kNone, .is_touch_only = true};
  client.execute_operation({.opcode = Opcode::kTouch, .key = make_key(0), .options = &options});
  pass_seconds(harness, 4);
  EXPECT_EQ(count_hits(client, 0, 1, 100'000), 1);
  pass_seconds(harness, 1);
  EXPECT_EQ(harness.get_usage().live_bytes, 0);
}

TEST(ExpiryTest, ItemsThatATouchHasExpiredLeaveAScannedSegment) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 256});
  TestClient client(harness);
  for (uint32_t index = 0; index < 10'000; ++index)
    store_range(client, index, 1, 200, index % 10 == 0 ? 1 : 3600);
  pass_seconds(harness, 2);
  ASSERT_EQ(harness.get_usage().item_count, 9000);
  const OperationOptions options{.new_expiry = -1, .record_use = RecordUse::kNone, .is_touch_only = true};
  for (uint32_t index = 1; index < 10'000; index += 10)
    client.execute_operation({.opcode = Opcode::kTouch, .key = make_key(index), .options = &options});
  pass_seconds(harness, 1);
  EXPECT_EQ(harness.get_usage().item_count, 8000);
}

TEST(ExpiryTest, FewLargeRemoteItemsExpireOnTimeAmongSmallOnes) {
  CacheHarness harness({.page_bytes = kMiB, .local_pages = 16, .remote_pages = 32});
  TestClient client(harness);
  constexpr uint32_t kLargeCount = 4000;
  constexpr uint32_t kSmallPerLarge = 40;
  for (uint32_t index = 0; index < kLargeCount; ++index) {
    store_range(client, index, 1, 4000, 1 + (index % 4));
    store_range(client, kLargeCount + (index * kSmallPerLarge), kSmallPerLarge, 10, 3600);
  }
  ASSERT_GT(harness.get_counter(Counter::kDemotedBytes), 4 * kMiB);
  for (uint32_t second = 1; second <= 4; ++second) {
    pass_seconds(harness, 1);
    EXPECT_EQ(harness.get_usage().item_count,
              (kLargeCount * (kSmallPerLarge + 1)) - (second * kLargeCount / 4));
  }
}

// Expected to fail (L117): a remote segment is scanned only once 1/64 of it has expired.
TEST(ExpiryTest, RareSmallRemoteItemsExpireOnTime) {
  CacheHarness harness({.page_bytes = kMiB, .local_pages = 16, .remote_pages = 32});
  TestClient client(harness);
  constexpr uint32_t kItemCount = 100'000;
  for (uint32_t index = 0; index < kItemCount; ++index)
    store_range(client, index, 1, 200, index % 100 == 0 ? 1 + (index / 100 % 2) : 3600);
  ASSERT_EQ(harness.get_usage().item_count, kItemCount);
  pass_seconds(harness, 3);
  const uint64_t item_count = harness.get_usage().item_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(item_count, kItemCount * 99 / 100), "item_count");
}

}  // namespace
}  // namespace memtide
