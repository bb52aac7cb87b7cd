// What the cache retains: memory use, reclamation order, eviction, and pages that come and go.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>

#include "tests/cache/numbered_items.h"

namespace memtide {
namespace {

double get_unused_pages(const CacheHarness& harness, double page_bytes) {
  const CacheUsage usage = harness.get_usage();
  return usage.local_pages - (static_cast<double>(usage.index_bytes + usage.live_bytes) / page_bytes);
}

TEST(CapacityTest, EvictsNothingWhileTheIndexGrowsAndPagesAreFree) {
  CacheHarness harness({.local_pages = 512});
  TestClient client(harness);
  store_range(client, 0, 100'000, 10);
  EXPECT_EQ(count_hits(client, 0, 100'000, 10), 100'000);
  EXPECT_EQ(harness.get_usage().item_count, 100'000);
  EXPECT_EQ(harness.get_usage().live_bytes, 100'000 * 50);
}

TEST(CapacityTest, GrowsTheIndexWhenMaintenanceRunsOnlyForBlockedWriters) {
  CacheHarness harness({.local_pages = 128});
  TestClient client(harness);
  for (uint32_t index = 0; index < 10'000; ++index) {
    client.execute_operation(
        {.opcode = Opcode::kSet, .key = make_key(index), .value = make_value(index, 10)});
  }
  EXPECT_EQ(count_hits(client, 0, 10'000, 10), 10'000);
}

TEST(CapacityTest, AWriterThatIsPausedWhileTheIndexGrowsEvictsNothing) {
  CacheHarness harness({.local_pages = 128});
  TestClient client(harness);
  for (uint32_t index = 0; index < 10'000; ++index) {
    const std::string key = make_key(index);
    const std::string value = make_value(index, 10);
    Operation operation{.opcode = Opcode::kSet, .key = key, .value = value};
    for (client.start_batch({&operation, 1}); !client.resume_batch();)
      harness.advance_time(std::chrono::seconds(1));
  }
  EXPECT_EQ(count_hits(client, 0, 10'000, 10), 10'000);
}

TEST(CapacityTest, KeysAndValuesFillMostOfThePages) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 256});
  TestClient client(harness);
  store_range(client, 0, 400'000, 50);
  EXPECT_GT(count_hits(client, 0, 400'000, 50) * 80.0 / (16 * kMiB), 0.76);
}

TEST(CapacityTest, AFastFillOfFixedPagesLeavesNoSpareIndexCapacity) {
  CacheHarness harness({.page_bytes = 256 * kKiB, .local_pages = 128});
  TestClient client(harness);
  for (uint32_t index = 0; harness.get_counter(Counter::kEvictedItems) == 0; index += 100) {
    for (uint32_t key = index; key < index + 100; ++key) {
      client.execute_operation({.opcode = Opcode::kSet, .key = make_key(key), .value = make_value(key, 50)});
    }
    // Only maintenance takes time, so each resize follows the previous one at once.
    while (harness.run_maintenance_step()) harness.advance_time(std::chrono::milliseconds(1));
  }
  const CacheUsage usage = harness.get_usage();
  EXPECT_LT(usage.index_bytes, 13 * usage.item_count);
}

TEST(CapacityTest, ASmallTenantLeavesLessThanAPageUnused) {
  CacheHarness harness({.page_bytes = 256 * kKiB, .local_pages = 32});
  TestClient client(harness);
  store_range(client, 0, 40'000, 360);
  EXPECT_LT(get_unused_pages(harness, 256 * kKiB), 1);
  // Each released page is assembled from slots all over the log.
  for (uint32_t page_count = 31; page_count >= 8; --page_count) {
    harness.release_local_pages(1);
    harness.finish_maintenance();
    ASSERT_EQ(harness.get_usage().local_pages, page_count);
    store_range(client, page_count * 1000, 1000, 360);
    ASSERT_EQ(count_hits(client, 0, 40'000, 360), harness.get_usage().item_count);
  }
}

TEST(CapacityTest, ASmallIndexTakesSlotsAndLetsEveryPageBeReleased) {
  CacheHarness harness({.page_bytes = 256 * kKiB, .local_pages = 32});
  TestClient client(harness);
  store_range(client, 0, 20'000, 1000);
  EXPECT_LT(harness.get_usage().index_bytes, 256 * kKiB * 3 / 4);
  EXPECT_EQ(count_hits(client, 0, 20'000, 1000), harness.get_usage().item_count);
  harness.release_local_pages(32 - kMinTenantPages);
  harness.finish_maintenance();
  EXPECT_EQ(harness.get_released_local_count(), 32 - kMinTenantPages);
  harness.restore_local_pages();
  store_range(client, 0, 50'000, 10);
  EXPECT_EQ(count_hits(client, 0, 50'000, 10), 50'000);
}

TEST(CapacityTest, ShrinksTheIndexWhenItemsGetLarger) {
  CacheHarness harness({.local_pages = 256});
  TestClient client(harness);
  store_range(client, 0, 100'000, 10);
  const uint32_t index_pages = harness.get_usage().index_pages;
  client.flush_items();
  store_range(client, 0, 10'000, 1000);
  EXPECT_LT(harness.get_usage().index_pages, index_pages / 4);
}

TEST(CapacityTest, DoesNotShrinkTheIndexBackToASizeThatOverflowed) {
  // About 4 items for each shard of 14 slots, so that one insertion in 20,000 fails.
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 1024});
  TestClient client(harness);
  const std::string value(32'000, 'v');
  uint32_t max_index_pages = 0;
  for (uint32_t index = 0; index < 60'000; ++index) {
    client.execute_operation({.opcode = Opcode::kSet, .key = make_key(index), .value = value});
    do {
      ASSERT_GE(harness.get_usage().index_pages, max_index_pages) << index;
      if (index > 5000) max_index_pages = harness.get_usage().index_pages;
    } while (harness.run_maintenance_step());
  }
  EXPECT_EQ(max_index_pages, 2);
}

TEST(CapacityTest, ASetAfterFlushingAFullIndexDoesNotWaitForTheSweep) {
  CacheHarness harness({.local_pages = 16, .remote_pages = 128});
  TestClient client(harness);
  for (uint32_t index = 0; index < 20'000; ++index) client.set(std::to_string(index), "");
  ASSERT_GT(harness.get_counter(Counter::kEvictedItems), 0);
  const uint64_t entry_count = harness.get_usage().item_count;
  client.flush_items();
  for (uint32_t index = 0; index < 90; ++index) {  // They fit one segment.
    client.execute_operation({.opcode = Opcode::kSet, .key = make_key(index), .value = make_value(index, 2)});
  }
  EXPECT_GE(harness.get_usage().item_count, entry_count);  // The flushed entries still count.
  harness.finish_maintenance();
  EXPECT_EQ(harness.get_usage().item_count, 90);
  EXPECT_EQ(count_hits(client, 0, 90, 2), 90);
}

// Maintenance runs only while the writer is blocked.
void store_unpaced(TestClient& client, uint32_t first, uint32_t count, size_t value_bytes) {
  for (uint32_t index = first; index < first + count; ++index) {
    client.execute_operation(
        {.opcode = Opcode::kSet, .key = make_key(index), .value = make_value(index, value_bytes)});
  }
}

TEST(CapacityTest, ARefillDuringAShrinkOfTheIndexLosesNothing) {
  CacheHarness harness({.local_pages = 512});
  TestClient client(harness);
  store_range(client, 0, 100'000, 10);
  const uint64_t index_bytes = harness.get_usage().index_bytes;
  client.flush_items();
  while (harness.get_usage().index_bytes == index_bytes) harness.run_maintenance_step();
  store_unpaced(client, 0, 20'000, 10);
  harness.finish_maintenance();
  EXPECT_EQ(count_hits(client, 0, 20'000, 10), 20'000);
}

TEST(CapacityTest, AFastRefillAfterAFlushGetsTheSlotsOfTheIndex) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 128});
  TestClient client(harness);
  for (uint32_t index = 0; index < 250'000; ++index) client.set(std::to_string(index), "");
  client.flush_items();
  store_unpaced(client, 0, 150, 50'000);
  EXPECT_EQ(count_hits(client, 0, 150, 50'000), 150);
}

TEST(CapacityTest, AnIndexThatGrewForFreePagesShrinksWhenTheyLeave) {
  for (const uint32_t added_count : {0, 2000}) {
    CacheHarness harness({.local_pages = 256, .spare_pages = 512});
    TestClient client(harness);
    store_range(client, 0, 60'000, 10);
    const uint64_t index_bytes = harness.get_usage().index_bytes;
    harness.restore_local_pages();
    harness.finish_maintenance();
    EXPECT_EQ(harness.get_usage().index_bytes, index_bytes);
    store_range(client, 60'000, added_count, 10);
    harness.release_local_pages(512);
    harness.finish_maintenance();
    EXPECT_EQ(harness.get_usage().local_pages, 256);
    EXPECT_EQ(count_hits(client, 0, 60'000 + added_count, 10), 60'000 + added_count);
  }
}

TEST(CapacityTest, AShrinkingTenantOfSmallItemsKeepsItsNewestOnes) {
  CacheHarness harness({.local_pages = 512});
  TestClient client(harness);
  store_range(client, 0, 120'000, 10);
  harness.release_local_pages(512 - 64);
  harness.finish_maintenance();
  EXPECT_EQ(count_hits(client, 118'000, 2000, 10), 2000);
}

TEST(CapacityTest, ATenantThatHasShrunkKeepsNoOpenSegmentForEachWorker) {
  constexpr uint32_t kWorkerCount = 8;
  CacheHarness harness({.local_pages = 2048, .worker_count = kWorkerCount});
  harness.release_local_pages(2048 - 24);
  harness.finish_maintenance();
  TestClient reader(harness);
  for (uint32_t index = 0; index < 280; ++index) {
    TestClient writer(harness, index % kWorkerCount);
    store_range(writer, index, 1, 900);
  }
  EXPECT_EQ(count_hits(reader, 0, 280, 900), 280);
}

// Returns the items that remain in a tenant that has shrunk to 16 pages, and borrows ample memory.
uint64_t count_items_after_shrinking(uint32_t initial_page_count, uint32_t stored_count) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = initial_page_count});
  harness.release_local_pages(initial_page_count - 16);
  harness.finish_maintenance();
  harness.lease_pages(1, stored_count / 60);
  TestClient client(harness);
  store_range(client, 0, stored_count, 600);
  return harness.get_usage().item_count;
}

TEST(CapacityTest, ATenantThatHasShrunkKeepsItsRemoteItemsWhileItsIndexGrows) {
  EXPECT_EQ(count_items_after_shrinking(1024, 6000), 6000);
}

// Expected to fail (n263): 16 large slots leave less for metadata than 256 smaller ones.
TEST(CapacityTest, ATenantThatHasShrunkHoldsAsManyRemoteItemsAsANewOne) {
  constexpr uint32_t kItemCount = 15'000;
  ASSERT_EQ(count_items_after_shrinking(16, kItemCount), kItemCount);
  const uint64_t item_count = count_items_after_shrinking(1024, kItemCount);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(item_count, kItemCount), "item_count");
}

// The first read of all items would otherwise be as recent as every later one.
TEST(CapacityTest, KeepsTheOrderOfReadsWhileNothingIsEvicted) {
  for (const int second_count : {3, 300}) {
    CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 64});
    TestClient client(harness);
    constexpr uint32_t kItemCount = 4000;
    const auto read_items = [&](uint32_t stride) {
      uint32_t miss_count = 0;
      for (uint32_t index = 0; index < kItemCount; index += stride)
        miss_count += 1 - count_hits(client, index, 1, 900);
      harness.advance_time(std::chrono::seconds(1));
      harness.finish_maintenance();
      return miss_count;
    };
    store_range(client, 0, kItemCount, 900);
    for (const uint32_t stride : {1, 1, 4, 4, 4, 4, 4}) read_items(stride);
    for (int second = 0; second < second_count; ++second) read_items(20);
    store_unpaced(client, kItemCount, kItemCount / 2, 900);
    EXPECT_LT(read_items(4), kItemCount / 4 / 20) << second_count;
  }
}

TEST(CapacityTest, ReclaimsOverwrittenBytesBeforeLiveOnes) {
  for (const uint32_t remote_pages : {0, 96}) {
    CacheHarness harness({.local_pages = 128 - remote_pages, .remote_pages = remote_pages});
    TestClient client(harness);
    store_range(client, 0, 4000, 200);
    for (int round = 0; round < 100; ++round) store_range(client, 4000, 500, 200);
    EXPECT_EQ(count_hits(client, 0, 4500, 200), 4500) << remote_pages;
  }
}

TEST(CapacityTest, ReclaimsDeletedRemoteBytesBeforeLiveOnes) {
  CacheHarness harness({.local_pages = 32, .remote_pages = 384});
  TestClient client(harness);
  store_range(client, 0, 1, 200);
  for (int round = 0; round < 5; ++round) {
    store_range(client, 1, 670, 3900);
    EXPECT_EQ(count_hits(client, 1, 670, 3900), 670);
    for (uint32_t index = 1; index <= 670; ++index)
      client.execute_operation({.opcode = Opcode::kDelete, .key = make_key(index)});
  }
  EXPECT_EQ(count_hits(client, 0, 1, 200), 1);
}

void delete_item(TestClient& client, uint32_t index) {
  client.execute_operation({.opcode = Opcode::kDelete, .key = make_key(index)});
}

TEST(CapacityTest, AnEvacuationCompactsGarbageBeforeItEvicts) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 128, .remote_pages = 40});
  TestClient client(harness);
  store_range(client, 0, 10'000, 900);
  for (uint32_t index = 0; index < 10'000; index += 3) delete_item(client, index);
  for (const Incarnation lender : {1, 2}) harness.get_cache().release_remote_pages(lender, 20);
  harness.finish_maintenance();
  EXPECT_EQ(harness.get_usage().remote_pages, 0);
  EXPECT_EQ(count_hits(client, 0, 10'000, 900), 6666);
}

TEST(CapacityTest, CompactsLocalGarbageBeforeItEvictsRemoteItems) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 128, .remote_pages = 40});
  TestClient client(harness);
  uint32_t item_count = 0;
  while (harness.get_counter(Counter::kEvictedItems) == 0) store_range(client, item_count++, 1, 900);
  for (uint32_t index = item_count - 3000; index < item_count; index += 3) delete_item(client, index);
  const uint64_t evicted_count = harness.get_counter(Counter::kEvictedItems);
  harness.get_cache().release_remote_pages(1, 5);
  harness.finish_maintenance();
  store_range(client, item_count, 200, 900);
  EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), evicted_count);
}

TEST(CapacityTest, FindsGarbageAfterManySegmentIdsHaveBeenUsed) {
  CacheHarness harness({.local_pages = 128, .spare_pages = 2000});
  TestClient client(harness);
  harness.restore_local_pages();
  store_range(client, 0, 30'000, 900);
  client.flush_items();
  harness.release_local_pages(2000);
  harness.finish_maintenance();
  store_range(client, 0, 1900, 900);
  for (int round = 0; round < 500; ++round) store_range(client, 1900, 20, 900);
  EXPECT_EQ(count_hits(client, 0, 1920, 900), 1920);
}

// The idle compaction ends with a search that finds no garbage, and no inspection follows.
TEST(CapacityTest, FindsGarbageThatHasAppearedSinceTheLastSearch) {
  constexpr uint32_t kItemCount = 15'000;
  CacheHarness harness({.local_pages = 1024});
  TestClient client(harness);
  const auto delete_item = [&](uint32_t index) {
    client.execute_operation({.opcode = Opcode::kDelete, .key = make_key(index)});
  };
  store_range(client, 0, kItemCount, 900);
  for (uint32_t index = 0; index < 100; ++index) delete_item(index);
  harness.advance_time(std::chrono::seconds(1));
  harness.finish_maintenance();
  for (uint32_t index = 0; index < kItemCount; index += 3) delete_item(index);
  store_range(client, kItemCount, kItemCount / 3, 900);
  EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), 0);
}

constexpr uint32_t kOverwriteValueBytes = 3480;  // 18 of them fill a segment of 64 KiB.

// Stores random keys below `key_count`. Maintenance runs only while the writer is blocked.
void store_under_pressure(TestClient& client, uint32_t key_count, uint32_t write_count, uint64_t seed) {
  for (uint32_t write = 0; write < write_count; ++write) {
    const uint32_t index = hash_integer(write, seed) % key_count;
    client.execute_operation(
        {.opcode = Opcode::kSet, .key = make_key(index), .value = make_value(index, kOverwriteValueBytes)});
  }
}

// One overwritten record is 1/18 of its segment, between the two limits of the threshold for compaction. The
// second count also needs the slots that the pressure adds to the reserve.
TEST(CapacityTest, WritePressureStartsNoEvictionInANearlyFullTenant) {
  for (const uint32_t item_count : {4396, 4450}) {
    CacheHarness harness({.page_bytes = kMiB, .local_pages = 16});
    TestClient client(harness);
    store_range(client, 0, item_count, kOverwriteValueBytes);
    store_under_pressure(client, item_count, /*write_count=*/2 * item_count, /*seed=*/1);
    harness.finish_maintenance();  // Restores the reserve.
    EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), 0) << item_count;
  }
}

TEST(CapacityTest, RefillsAfterAnOverflowDoNotSustainEviction) {
  constexpr uint32_t kItemCount = 4396;
  CacheHarness harness({.page_bytes = kMiB, .local_pages = 16});
  TestClient client(harness);
  store_under_pressure(client, 2 * kItemCount, /*write_count=*/3 * kItemCount, /*seed=*/1);
  ASSERT_GT(harness.get_counter(Counter::kEvictedItems), kItemCount / 2);
  for (uint32_t index = kItemCount; index < 2 * kItemCount; ++index)
    client.execute_operation({.opcode = Opcode::kDelete, .key = make_key(index)});
  store_under_pressure(client, kItemCount, /*write_count=*/3 * kItemCount, /*seed=*/2);
  const uint64_t evicted_count = harness.get_counter(Counter::kEvictedItems);
  store_under_pressure(client, kItemCount, /*write_count=*/2 * kItemCount, /*seed=*/3);
  EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), evicted_count);
}

TEST(CapacityTest, SaturatingOverwritesLoseNothingThatFits) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 128});
  TestClient client(harness);
  constexpr uint32_t kItemCount = 128 * 64 * kKiB / 452 * 92 / 100;
  store_range(client, 0, kItemCount, 400);
  std::mt19937 random(1);
  for (uint32_t step = 0; step < kItemCount; ++step) {
    const uint32_t index = random() % kItemCount;
    client.execute_operation(
        {.opcode = Opcode::kSet, .key = make_key(index), .value = make_value(index, 400)});
  }
  EXPECT_EQ(count_hits(client, 0, kItemCount, 400), kItemCount);
}

TEST(CapacityTest, KeepsItemsThatAScanWouldEvictUnderLru) {
  CacheHarness harness({.local_pages = 128});
  TestClient client(harness);
  uint32_t hit_count = 0;
  // A key is read again after 9,000 others. The cache holds 7,500, so LRU would never hit.
  for (uint32_t step = 0; step < 60'000; ++step) {
    if (count_hits(client, step % 3000, 1, 200) == 0) {
      store_range(client, step % 3000, 1, 200);
    } else if (step >= 57'000) {
      ++hit_count;
    }
    store_range(client, 3000 + (step * 2), 2, 200);
  }
  EXPECT_GT(hit_count, 1500);
}

TEST(CapacityTest, ReleasesLocalPagesDownToTheMinimum) {
  CacheHarness harness({.local_pages = 128});
  TestClient client(harness);
  store_range(client, 0, 50'000, 10);
  harness.release_local_pages(128);
  harness.finish_maintenance();
  EXPECT_EQ(harness.get_released_local_count(), 128 - get_min_tenant_pages(128));
  store_range(client, 0, 10, 10);
  EXPECT_EQ(count_hits(client, 0, 10, 10), 10);
}

TEST(CapacityTest, AHigherTargetCancelsARelease) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 64});
  TestClient client(harness);
  store_range(client, 0, 4000, 900);
  harness.get_cache().set_target_page_count(16);
  while (harness.get_released_local_count() < 8) harness.run_maintenance_step();
  harness.run_maintenance_step();
  const uint32_t page_count = harness.get_usage().local_pages;
  harness.get_cache().set_target_page_count(page_count);
  harness.finish_maintenance();
  EXPECT_EQ(harness.get_usage().local_pages, page_count);
  EXPECT_GT(count_hits(client, 0, 4000, 900), 3400);
}

TEST(CapacityTest, AReleaseAndASaturatingWriterBothMakeProgress) {
  for (const uint32_t page_count : {120, 400}) {  // With 4 slots in a page, and with 1.
    CacheHarness harness({.local_pages = page_count});
    TestClient client(harness);
    store_range(client, 0, 40'000, 216);  // 64 items a page.
    harness.release_local_pages(100);
    // Maintenance runs only while the writer is blocked.
    for (uint32_t index = 0; index < 30 * 64; ++index) {
      const std::string value = make_value(index, 216);
      ASSERT_EQ(
          client.execute_operation({.opcode = Opcode::kSet, .key = make_key(index), .value = value}).status,
          Status::kOk);
    }
    EXPECT_GT(harness.get_released_local_count(), 20) << page_count;
    EXPECT_LT(harness.get_released_local_count(), 60) << page_count;
  }
}

TEST(CapacityTest, AShrinkingTenantEvictsOldUnreadItemsBeforeLargerNewOnes) {
  for (const uint32_t remote_pages : {0, 64}) {
    CacheHarness harness({.local_pages = 400, .remote_pages = remote_pages});
    TestClient client(harness);
    for (uint32_t first = 10'000; first < 20'000; first += 10) {
      store_range(client, first, 5, 20);
      store_range(client, first + 5, 5, 500);
    }
    store_range(client, 0, 3000, 500);  // 100 pages.
    harness.release_local_pages(400 - 120 + remote_pages);
    harness.finish_maintenance();
    EXPECT_GT(count_hits(client, 0, 3000, 500), 2970) << remote_pages;
  }
}

// Old unread items compete with new ones that fit. Returns how many of the new ones are evicted.
uint32_t count_evicted_new_items(uint32_t seed) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 120, .remote_pages = 28});
  TestClient client(harness);
  store_range(client, 100'000, 10'000, 220);  // 40 pages.
  std::mt19937 random(seed);
  std::vector<bool> was_stored(32'000);
  uint32_t evicted_count = 0;
  for (int step = 0; step < 150'000; ++step) {
    const auto index = static_cast<uint32_t>(random() % was_stored.size());
    if (count_hits(client, index, 1, 220) == 1) continue;
    store_range(client, index, 1, 220);
    evicted_count += was_stored[index] ? 1 : 0;
    was_stored[index] = true;
  }
  return evicted_count;
}

// One seed's count varies from 50 to 370.
TEST(CapacityTest, ABorrowerEvictsOldUnreadItemsBeforeNewUnreadOnes) {
  constexpr uint32_t kSeedCount = 8;
  uint32_t evicted_count = 0;
  for (uint32_t seed = 1; seed <= kSeedCount; ++seed) evicted_count += count_evicted_new_items(seed);
  EXPECT_LT(evicted_count / kSeedCount, 250);
}

TEST(CapacityTest, ReleasesLocalPagesAtAnyStepOfAnIndexResize) {
  constexpr uint32_t kLocalPages = 128;
  for (uint32_t step_count = 0; step_count < 40; step_count += 3) {
    CacheHarness harness({.local_pages = kLocalPages});
    TestClient client(harness);
    store_range(client, 0, 15'000, 1);
    const uint32_t index_pages = harness.get_usage().index_pages;
    for (uint32_t index = 15'000; harness.get_usage().index_pages == index_pages; ++index) {
      client.execute_operation({.opcode = Opcode::kSet, .key = make_key(index), .value = "v"});
      harness.run_maintenance_step();
    }
    for (uint32_t step = 0; step < step_count; ++step) harness.run_maintenance_step();
    client.flush_items();
    harness.release_local_pages(kLocalPages - get_min_tenant_pages(kLocalPages));
    harness.finish_maintenance();
    ASSERT_EQ(harness.get_released_local_count(), kLocalPages - get_min_tenant_pages(kLocalPages))
        << step_count;
    store_range(client, 0, 10, 10);
    EXPECT_EQ(count_hits(client, 0, 10, 10), 10);
  }
}

TEST(CapacityTest, ATenantGrowsToAHundredTimesItsFirstSize) {
  CacheHarness harness({.local_pages = 8, .spare_pages = 792});
  TestClient client(harness);
  store_range(client, 0, 1000, 100);
  harness.restore_local_pages();
  store_range(client, 0, 75'000, 100);
  EXPECT_EQ(count_hits(client, 0, 75'000, 100), 75'000);
}

// Each value is read once, after 45% of the cache has been rewritten, and no set follows a miss.
TEST(CapacityTest, KeepsValuesUntilTheirOnlyRead) {
  CacheHarness harness({.page_bytes = kMiB, .local_pages = 128});
  TestClient client(harness);
  constexpr uint32_t kDelayCount = 128 * kMiB * 45 / 100 / 2050;
  store_range(client, 0, kDelayCount, 2000);
  uint32_t hit_count = 0;
  for (uint32_t index = 0; index < 250'000; ++index) {
    store_range(client, index + kDelayCount, 1, 2000);
    hit_count += count_hits(client, index, 1, 2000);
  }
  EXPECT_EQ(hit_count, 250'000);
}

TEST(CapacityTest, OneBurstOfLateReadsRenewsItsItems) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 128});
  TestClient client(harness);
  store_range(client, 0, 17'500, 400);
  ASSERT_EQ(count_hits(client, 0, 4000, 400), 4000);
  store_range(client, 17'500, 6000, 400);
  EXPECT_EQ(count_hits(client, 0, 4000, 400), 4000);
}

TEST(CapacityTest, ATenantThatHasGrownEvictsUnreadItemsBeforeRecentlyReadOnes) {
  for (const auto& [has_evicted, is_drained] : {std::pair{false, false}, {false, true}, {true, true}}) {
    CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 64});
    TestClient client(harness);
    if (has_evicted) store_range(client, 100'000, 30'000, 400);
    for (uint32_t first = 0; first < 17'500; first += 250) {
      if (has_evicted ? first < 9500 : first >= 8000) harness.lease_pages(1, 2);
      store_range(client, first, 250, 400);
    }
    uint32_t hit_count = 0;
    for (int round = 0; round < 2; ++round) {
      hit_count = count_hits(client, 0, 4500, 400);
      ASSERT_GE(hit_count, has_evicted ? 2000 : 4500);
      harness.advance_time(std::chrono::milliseconds(1500));
      harness.finish_maintenance();
    }
    if (is_drained) {
      harness.get_cache().release_remote_pages(1, 76);
      harness.finish_maintenance();
      ASSERT_EQ(harness.get_usage().remote_pages, 0);
    } else {
      store_range(client, 17'500, 11'500, 400);
    }
    EXPECT_EQ(count_hits(client, 0, 4500, 400), hit_count) << has_evicted << is_drained;
  }
}

// A writer that outruns the cleaner meets a long run of segments that free nothing.
TEST(CapacityTest, ABurstOfWritesEvictsNoRecentlyReadItemFromTheOldestSegments) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 128});
  TestClient client(harness);
  store_range(client, 0, 17'000, 400);
  ASSERT_EQ(count_hits(client, 0, 6000, 400), 6000);
  for (uint32_t index = 17'000; index < 22'000; ++index) {
    client.execute_operation(
        {.opcode = Opcode::kSet, .key = make_key(index), .value = make_value(index, 400)});
  }
  EXPECT_EQ(count_hits(client, 0, 6000, 400), 6000);
}

// Such a value fills the earliest segments when it is stored, and renewals make the other items young.
TEST(CapacityTest, TheNewestValueIsEvictedLastAlsoIfItFillsHalfOfTheTenant) {
  for (const uint64_t seed : {3, 18, 39}) {
    CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 64, .seed = seed});
    TestClient client(harness);
    const std::string value = make_value(0, harness.get_cache().get_max_value_bytes());
    std::mt19937 random(seed);
    for (uint32_t round = 0; round < 20; ++round) {
      for (uint32_t count = round == 0 ? 30'000 : random() % 6000; count > 0; --count) {
        const auto index =
            static_cast<uint32_t>(12'000 * std::pow(std::generate_canonical<double, 32>(random), 3));
        if (!client.get(make_key(index))) store_range(client, index, 1, 1000);
      }
      const std::string key = round % 2 == 0 ? "even" : "odd";
      ASSERT_EQ(client.set(key, value), Status::kOk);
      EXPECT_TRUE(client.get(key) == value) << "seed " << seed << ", round " << round;
    }
  }
}

// The reads and the batch that follows them are in one epoch.
TEST(CapacityTest, ANewBatchOutlivesItemsThatWereReadBeforeIt) {
  constexpr uint32_t kItemCount = 2000;
  constexpr uint32_t kBatchSize = 10;
  CacheHarness harness({.local_pages = 128});
  TestClient client(harness);
  store_range(client, 0, kItemCount, 1000);
  uint32_t lost_count = 0;
  for (uint32_t index = kItemCount; index < 10 * kItemCount; index += kBatchSize) {
    if (index % (kItemCount / 8) == 0) count_hits(client, 0, index, 1000);
    store_range(client, index, kBatchSize, 1000);
    lost_count += kBatchSize - count_hits(client, index, kBatchSize, 1000);
  }
  EXPECT_EQ(lost_count, 0);
}

// LRU would keep the values that have been read instead, and miss 60%.
TEST(CapacityTest, KeepsValuesWhoseOnlyReadFollowsMostOfATurnover) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 128});
  TestClient client(harness);
  constexpr uint32_t kDelayCount = 8 * kMiB * 80 / 100 / 452;
  store_range(client, 0, kDelayCount, 400);
  uint32_t hit_count = 0;
  for (uint32_t index = 0; index < 60'000; ++index) {
    store_range(client, index + kDelayCount, 1, 400);
    hit_count += count_hits(client, index, 1, 400);
  }
  EXPECT_EQ(hit_count, 60'000);
}

// The market returns free pages under notice, and buys no replacement for them.
TEST(CapacityTest, ReserveOfALargeRemoteTierIsNotReportedAsFree) {
  CacheHarness harness({.local_pages = 64, .remote_pages = 1100});
  EXPECT_EQ(harness.get_usage().free_remote_pages, 1100);
  TestClient client(harness);
  store_range(client, 0, 20'000, 1000);
  harness.finish_maintenance();
  ASSERT_GT(harness.get_counter(Counter::kEvictedItems), 0);
  EXPECT_EQ(harness.get_usage().free_remote_pages, 0);
}

TEST(CapacityTest, LocalPagesThatStandInForTheRemoteReserveAreNotReportedAsFree) {
  constexpr uint32_t kAddedPageCount = 12;
  CacheHarness harness({.local_pages = 1024, .remote_pages = 6000, .spare_pages = kAddedPageCount});
  TestClient client(harness);
  store_range(client, 0, 110'000, 1000);
  harness.finish_maintenance();
  const uint64_t evicted_count = harness.get_counter(Counter::kEvictedItems);
  ASSERT_GT(evicted_count, 0);
  harness.restore_local_pages();
  harness.get_cache().release_remote_pages(1, kAddedPageCount / 2);
  harness.finish_maintenance();
  ASSERT_EQ(harness.get_counter(Counter::kEvictedItems), evicted_count);
  const CacheUsage usage = harness.get_usage();
  EXPECT_GT(usage.free_local_pages + usage.free_remote_pages, 0);
  harness.get_cache().release_remote_pages(1, usage.free_local_pages + usage.free_remote_pages);
  harness.finish_maintenance();
  EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), evicted_count);
}

TEST(CapacityTest, FreeLocalPagesReplaceReleasedRemoteOnes) {
  CacheHarness harness({.local_pages = 1024, .remote_pages = 1100, .spare_pages = 6});
  TestClient client(harness);
  store_range(client, 0, 40'000, 1000);
  harness.finish_maintenance();
  const uint64_t evicted_count = harness.get_counter(Counter::kEvictedItems);
  harness.restore_local_pages();
  ASSERT_GE(harness.get_usage().free_local_pages, 5);
  harness.get_cache().release_remote_pages(1, 3);
  harness.finish_maintenance();
  EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), evicted_count);
}

}  // namespace
}  // namespace memtide
