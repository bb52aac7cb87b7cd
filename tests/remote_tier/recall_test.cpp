// What a recall moves, loses and counts.
#include <gtest/gtest.h>

#include "tests/cache/numbered_items.h"

namespace memtide {
namespace {

constexpr HarnessOptions kOptions{.page_bytes = 64 * kKiB, .local_pages = 32};
constexpr uint32_t kItemCount = 6000;
constexpr size_t kValueBytes = 960;

// Lender 1 holds most items in 120 pages, and lender 2 has 120 empty ones.
class RecallTest : public testing::Test {
 protected:
  RecallTest() {
    harness_.lease_pages(1, 120);
    store_range(client_, 0, kItemCount, kValueBytes);
    harness_.finish_maintenance();
    harness_.lease_pages(2, 120);
  }

  uint64_t drop_pages(std::span<const RemotePage> pages) {
    uint64_t item_count = 0;
    for (const RemotePage& page : pages) {
      item_count += harness_.get_cache().drop_remote_pages(page.lender->get_incarnation(), {&page.page, 1},
                                                           Cause::kRecalled);
    }
    return item_count;
  }

  CacheHarness harness_{kOptions};
  TestClient client_{harness_};
};

TEST_F(RecallTest, AReleaseMovesEachByteOnceAndRewritesNone) {
  const CacheCounters before = harness_.get_cache().get_counters();
  const uint64_t uploaded_bytes = harness_.get_network().get_transferred_bytes();
  harness_.get_cache().release_remote_pages(1, 120);
  harness_.finish_maintenance();
  EXPECT_EQ(harness_.get_usage().remote_pages, 120);
  for (const Counter counter : {Counter::kRelocatedBytes, Counter::kEvictedItems})
    EXPECT_EQ(harness_.get_counter(counter), before[counter]);
  EXPECT_LE(harness_.get_network().get_transferred_bytes() - uploaded_bytes, 2 * uploaded_bytes);
  harness_.get_lender(1).set_suspect(true);
  EXPECT_EQ(count_hits(client_, 0, kItemCount, kValueBytes), kItemCount);
}

TEST_F(RecallTest, AnInterruptedReleaseHasSavedTheNewestItems) {
  harness_.get_cache().release_remote_pages(1, 120);
  while (harness_.get_usage().remote_pages > 120 + 30) harness_.serve_blocked_client();
  harness_.recall_pages(1, 120);
  EXPECT_LT(count_hits(client_, 0, 1000, kValueBytes), 500);
  EXPECT_EQ(count_hits(client_, 3000, kItemCount - 3000, kValueBytes), kItemCount - 3000);
}

// The read is sent before the move, and arrives after other segments have taken the old slot.
TEST_F(RecallTest, AReadThatAMoveHasOvertakenIsRepeated) {
  const std::string key = make_key(0);
  Operation operation{.opcode = Opcode::kAppend, .key = key, .value = "tail"};
  TestClient appender(harness_);
  appender.start_batch({&operation, 1});
  ASSERT_FALSE(appender.resume_batch());
  harness_.get_cache().release_remote_pages(1, 120);
  harness_.finish_maintenance();
  harness_.lease_pages(1, 120);
  store_range(client_, kItemCount, 2000, kValueBytes);
  for (int round = 0; !appender.resume_batch(); ++round) ASSERT_LT(round, 100);
  EXPECT_EQ(client_.get(key), make_value(0, kValueBytes) + "tail");
  EXPECT_EQ(harness_.get_counter(Counter::kChecksumFailures), 0);
}

TEST_F(RecallTest, TheColdestPagesHoldTheOldestItems) {
  const std::vector<RemotePage> pages = harness_.get_cache().list_cold_remote_pages(20);
  ASSERT_EQ(pages.size(), 20);
  const uint64_t lost_count = drop_pages(pages);
  EXPECT_GT(lost_count, 0);
  EXPECT_EQ(count_hits(client_, 0, kItemCount, kValueBytes), kItemCount - lost_count);
  EXPECT_EQ(count_hits(client_, 3000, kItemCount - 3000, kValueBytes), kItemCount - 3000);
}

// Some items are dead, and some are chains whose chunks are lost in several calls.
TEST_F(RecallTest, ADropReturnsTheExactCountAndRemovesTheEntries) {
  store_range(client_, 10'000, 40, 100'000);
  store_range(client_, 20'000, 2000, kValueBytes);
  for (uint32_t index = 0; index < 22'000; index += 7)
    client_.execute_operation({.opcode = Opcode::kDelete, .key = make_key(index)});
  harness_.finish_maintenance();
  const uint64_t item_count = harness_.get_usage().item_count;
  const uint64_t lost_count = drop_pages(harness_.get_cache().list_cold_remote_pages(120));
  EXPECT_GT(lost_count, 4000);
  harness_.finish_maintenance();
  EXPECT_EQ(harness_.get_counter(get_removal_counter(Cause::kRecalled)), lost_count);
  EXPECT_EQ(harness_.get_usage().item_count, item_count - lost_count);
  EXPECT_EQ(count_hits(client_, 0, kItemCount, kValueBytes) + count_hits(client_, 10'000, 40, 100'000) +
                count_hits(client_, 20'000, 2000, kValueBytes),
            item_count - lost_count);
}

// The new segments reuse the lost ones' ids and offsets, so an entry that had stayed would find another key.
TEST_F(RecallTest, ARewrittenKeySurvivesTheRemovalOfItsLostRecord) {
  for (int round = 0; round < 3; ++round) {
    drop_pages(harness_.get_cache().list_cold_remote_pages(40));
    harness_.lease_pages(2, 80);
    for (uint32_t index = 0; index < kItemCount; ++index) {
      client_.execute_operation(
          {.opcode = Opcode::kSet, .key = make_key(index), .value = make_value(index, kValueBytes - round)});
    }
    harness_.finish_maintenance();
    EXPECT_EQ(harness_.get_usage().item_count, kItemCount);
    EXPECT_EQ(count_hits(client_, 0, kItemCount, kValueBytes - round), kItemCount);
  }
}

// The entries and the directories of these items need 70% of the local pages.
TEST(DirectoryLimitTest, TheIndexDoesNotGrowForLeasedPagesThatDirectoriesCannotCover) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 256, .remote_pages = 3000});
  TestClient client(harness);
  store_range(client, 0, 400'000, 200);
  EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), 0);
}

TEST(DirectoryLimitTest, SmallItemsFillAtMostThreeQuartersOfTheLocalPagesWithMetadata) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = 400});
  TestClient client(harness);
  store_range(client, 0, 150'000, 8);
  const CacheUsage usage = harness.get_usage();
  EXPECT_LE(usage.index_pages, 25);  // With one for the uploads in flight.
  EXPECT_GT(usage.item_count, 45'000);
  EXPECT_LT(usage.max_remote_pages, 64);
  EXPECT_EQ(count_hits(client, 120'000, 30'000, 8), 30'000);
}

// Each transfer ends at once, so no further job starts beside it.
bool try_finish_maintenance(CacheHarness& harness) {
  for (int step = 0; step < 20'000; ++step) {
    const bool has_work = harness.run_maintenance_step();
    if (!harness.get_network().deliver_transfer() && !has_work) return true;
  }
  return false;
}

// A compaction cannot empty a segment with a damaged record, so its output stays as empty as its first
// source.
TEST(DamagedSegmentTest, CompactionEnds) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    CacheHarness harness({.local_pages = 32, .seed = seed});
    TestClient client(harness);
    harness.lease_pages(1, 30);
    store_range(client, 0, 955, 900);
    harness.lease_pages(2, 30);
    harness.get_network().set_faults({.corruption_rate = 0.5});
    harness.get_cache().release_remote_pages(1, 30);
    ASSERT_TRUE(try_finish_maintenance(harness)) << "seed " << seed;
    harness.get_network().set_faults({});
    for (uint32_t index = 0; index < 955; ++index) {
      if (hash_integer(index, seed) % 4 == 0)
        client.execute_operation({.opcode = Opcode::kDelete, .key = make_key(index)});
    }
    harness.advance_time(std::chrono::seconds(1));
    ASSERT_TRUE(try_finish_maintenance(harness)) << "seed " << seed;
  }
}

// The garbage makes remote compaction due, which has neither a leased slot nor a local one.
TEST(LocalReleaseTest, EvictsRemoteSegmentsWhoseDirectoriesFillTheLocalPages) {
  for (const bool releases_remote_pages : {false, true}) {
    CacheHarness harness({.local_pages = 32, .remote_pages = 192});
    TestClient client(harness);
    store_range(client, 0, 12'000, 100);
    for (uint32_t index = 0; index < 12'000; index += 2)
      client.execute_operation({.opcode = Opcode::kDelete, .key = make_key(index)});
    harness.release_local_pages(26);
    for (const Incarnation lender : {1, 2})
      harness.get_cache().release_remote_pages(lender, releases_remote_pages ? 96 : 0);
    harness.finish_maintenance();
    EXPECT_EQ(harness.get_released_local_count(), 26);
    EXPECT_EQ(harness.get_usage().remote_pages, releases_remote_pages ? 0 : 192);
  }
}

}  // namespace
}  // namespace memtide
