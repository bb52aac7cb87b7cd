// Which items are in leased pages, and what moves them.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>

#include "tests/cache/numbered_items.h"

namespace memtide {
namespace {

TEST(RemoteTierTest, FillsRemotePagesBeforeEvicting) {
  CacheHarness harness({.local_pages = 32, .remote_pages = 128});
  TestClient client(harness);
  store_range(client, 0, 8500, 200);
  EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), 0);
  EXPECT_EQ(count_hits(client, 0, 8500, 200), 8500);
  EXPECT_GT(harness.get_counter(Counter::kRemoteHits), 6500);
}

TEST(RemoteTierTest, ListedEmptyPagesHoldNoItem) {
  CacheHarness harness({.local_pages = 32, .remote_pages = 128});
  TestClient client(harness);
  store_range(client, 0, 4000, 200);
  Cache& cache = harness.get_cache();
  EXPECT_EQ(cache.list_empty_remote_pages(5).size(), 10);  // At two lenders.
  const std::vector<RemotePage> pages = cache.list_empty_remote_pages(128);
  EXPECT_GT(pages.size(), 50);
  for (const RemotePage& page : pages)
    cache.drop_remote_pages(page.lender->get_incarnation(), {&page.page, 1}, Cause::kRecalled);
  EXPECT_EQ(count_hits(client, 0, 4000, 200), 4000);
}

TEST(RemoteTierTest, AFullSmallTenantEvictsAtMostOnePageToStartDemoting) {
  CacheHarness harness({.page_bytes = 256 * kKiB, .local_pages = 32});
  TestClient client(harness);
  store_range(client, 0, 40'000, 360);
  const uint64_t evicted_bytes = harness.get_counter(Counter::kEvictedBytes);
  harness.lease_pages(1, 64);
  store_range(client, 40'000, 30'000, 360);
  EXPECT_LE(harness.get_counter(Counter::kEvictedBytes) - evicted_bytes, 256 * kKiB);
  EXPECT_EQ(count_hits(client, 40'000, 30'000, 360), 30'000);
}

TEST(RemoteTierTest, ReadsNoMoreThanTheRecordOfARemoteItem) {
  CacheHarness harness({.local_pages = 16, .remote_pages = 64});
  TestClient client(harness);
  store_range(client, 0, 600, 900);
  EXPECT_EQ(count_hits(client, 0, 600, 900), 600);
  ASSERT_GT(harness.get_counter(Counter::kRemoteHits), 300);
  // The key has 30 bytes, the header 10 and the tag 16.
  EXPECT_EQ(client.get_remote_read_bytes(), harness.get_counter(Counter::kRemoteHits) * 956);
}

TEST(RemoteTierTest, ReadsWholeRemoteRecordsOfDifferentSizesInOneSizeClass) {
  CacheHarness harness({.local_pages = 16, .remote_pages = 64});
  TestClient client(harness);
  const auto get_value_bytes = [](uint32_t index) { return 750 + (index * 37 % 200); };
  for (uint32_t index = 0; index < 600; ++index) store_range(client, index, 1, get_value_bytes(index));
  for (uint32_t index = 0; index < 600; ++index)
    ASSERT_EQ(count_hits(client, index, 1, get_value_bytes(index)), 1) << "index " << index;
  EXPECT_GT(harness.get_counter(Counter::kRemoteHits), 300);
}

TEST(RemoteTierTest, PromotesOnlyRemoteItemsThatAreReadOften) {
  CacheHarness harness({.local_pages = 32, .remote_pages = 128});
  TestClient client(harness);
  store_range(client, 0, 8000, 200);
  count_hits(client, 0, 8000, 200);
  EXPECT_EQ(harness.get_counter(Counter::kPromotedItems), 0);
  for (int round = 0; round < 10; ++round) count_hits(client, 0, 1, 200);
  EXPECT_EQ(harness.get_counter(Counter::kPromotedItems), 1);
}

TEST(RemoteTierTest, EvacuatesALenderToAnotherWithoutLoss) {
  CacheHarness harness({.local_pages = 32});
  TestClient client(harness);
  harness.lease_pages(1, 100);
  store_range(client, 0, 7000, 200);
  harness.lease_pages(2, 100);
  harness.get_cache().release_remote_pages(1, 100);
  harness.finish_maintenance();
  EXPECT_EQ(harness.get_usage().remote_pages, 100);
  harness.get_lender(1).set_suspect(true);
  EXPECT_EQ(count_hits(client, 0, 7000, 200), 7000);
}

TEST(RemoteTierTest, EvacuationLosesNothingWhileItsReplacementIsSuspect) {
  constexpr uint32_t kItemCount = 3000;
  for (int step_count = 4; step_count < 60; step_count += 4) {
    SCOPED_TRACE(step_count);
    CacheHarness harness({.local_pages = 64});
    TestClient client(harness);
    harness.lease_pages(1, 200);
    store_range(client, 0, kItemCount, 900);
    harness.lease_pages(2, 200);
    harness.get_lender(2).set_suspect(true);
    harness.get_network().set_link({.delay = std::chrono::milliseconds(20)});
    harness.get_cache().release_remote_pages(1, 100);
    for (int step = 0; step < step_count; ++step) harness.serve_blocked_client();
    harness.get_cache().release_remote_pages(1, 100);
    for (int step = 0; step < 300; ++step) harness.serve_blocked_client();
    harness.get_network().set_link({});
    harness.get_lender(2).set_suspect(false);
    harness.advance_time(std::chrono::seconds(1));
    harness.finish_maintenance();
    EXPECT_EQ(harness.get_usage().remote_pages, 200);
    EXPECT_EQ(count_hits(client, 0, kItemCount, 900), kItemCount);
  }
}

TEST(RemoteTierTest, CanceledReleaseKeepsItsPagesAndTheirItems) {
  CacheHarness harness({.local_pages = 32});
  TestClient client(harness);
  harness.lease_pages(1, 100);
  store_range(client, 0, 7000, 200);
  harness.get_cache().release_remote_pages(1, 100);
  const uint32_t page_count = harness.get_usage().remote_pages;  // The empty pages have left.
  ASSERT_GT(page_count, 50);
  harness.get_cache().cancel_remote_release(1, 100);
  harness.finish_maintenance();
  EXPECT_EQ(harness.get_usage().remote_pages, page_count);
  EXPECT_GT(count_hits(client, 0, 7000, 200), 6500);

  harness.get_cache().release_remote_pages(1, 30);
  harness.get_cache().cancel_remote_release(1, 10);
  harness.finish_maintenance();
  EXPECT_EQ(harness.get_usage().remote_pages, page_count - 20);
}

TEST(RemoteTierTest, ALenderWithASlowLinkTakesFewSegments) {
  CacheHarness harness({.local_pages = 32, .remote_pages = 256});
  TestClient client(harness);
  harness.get_network().set_lender_link(1, {.bytes_per_second = 100});
  store_range(client, 0, 7000, 200);
  EXPECT_EQ(harness.get_time(), TimePoint());
  harness.get_lender(1).set_suspect(true);
  EXPECT_EQ(count_hits(client, 0, 7000, 200), 7000);
}

TEST(RemoteTierTest, ALenderWithAFullLinkGetsNoTransfer) {
  CacheHarness harness({.local_pages = 32, .remote_pages = 100});
  TestClient client(harness);
  harness.get_lender(1).set_full_until(TimePoint::max());
  store_range(client, 0, 14'000, 200);
  EXPECT_GT(harness.get_counter(Counter::kDemotedBytes), 50 * 16 * kKiB);
  EXPECT_GE(harness.get_usage().free_remote_pages, 45);
  harness.get_cache().drop_remote_pages(1, std::vector<PageIndex>{0, 1, 2, 3}, Cause::kRecalled);
  EXPECT_EQ(harness.get_counter(Counter::kLostRemotePages), 0);
}

TEST(RemoteTierTest, MovesRemoteItemsHomeWhenLocalPagesAreFree) {
  CacheHarness harness({.local_pages = 160, .remote_pages = 100});
  TestClient client(harness);
  harness.release_local_pages(128);
  harness.finish_maintenance();
  store_range(client, 0, 7000, 200);
  harness.restore_local_pages();
  for (const Incarnation lender : {1, 2}) harness.get_cache().release_remote_pages(lender, 50);
  harness.finish_maintenance();
  EXPECT_EQ(harness.get_usage().remote_pages, 0);
  EXPECT_EQ(count_hits(client, 0, 7000, 200), 7000);
}

TEST(RemoteTierTest, LocalItemsTakeNoSpaceInARoundOfReads) {
  CacheHarness harness({.local_pages = 16, .remote_pages = 64});
  TestClient client(harness);
  store_range(client, 0, 4000, 20);
  store_range(client, 5000, 500, 900);
  const std::array keys{make_key(0), make_key(5499), make_key(1)};
  std::vector<Operation> operations;
  operations.reserve(keys.size());
  for (const std::string& key : keys) operations.push_back({.opcode = Opcode::kGet, .key = key});
  FakeReader reader(harness.get_network());
  AccessState state;
  {
    CacheAccess access(harness.get_cache(), 0, state, harness.get_time(), harness.get_unix_time());
    access.prepare_operations(operations);
    ASSERT_EQ(access.execute_operation(operations.front()).status, Status::kNeedsRemoteRead);
    access.start_remote_reads(operations, /*max_bytes=*/500, reader, [] {});
  }
  reader.deliver_reads();
  CacheAccess access(harness.get_cache(), 0, state, harness.get_time(), harness.get_unix_time());
  access.prepare_operations(operations);
  for (const Operation& operation : operations)
    EXPECT_EQ(access.execute_operation(operation).status, Status::kOk);
  EXPECT_EQ(harness.get_counter(Counter::kRemoteHits), 2);
}

TEST(RemoteTierTest, EvictsInsteadOfBlockingWhenTheNetworkIsSilent) {
  CacheHarness harness({.local_pages = 16, .remote_pages = 64});
  harness.get_network().set_faults({.is_silent = true});
  TestClient client(harness);
  for (uint32_t index = 0; index < 5000; ++index) {
    const std::string value = make_value(index, 200);
    ASSERT_EQ(
        client.execute_operation({.opcode = Opcode::kSet, .key = make_key(index), .value = value}).status,
        Status::kOk);
  }
  EXPECT_EQ(count_hits(client, 4900, 100, 200), 100);
  EXPECT_LE(harness.get_time(), TimePoint(std::chrono::milliseconds(200)));  // Only one write waits.
}

TEST(RemoteTierTest, DemotesAfterAWriterHasWaitedForAReadSection) {
  CacheHarness harness({.local_pages = 16, .worker_count = 2});
  TestClient client(harness);
  // Every segment has garbage, and live items that need a free slot.
  store_range(client, 10'000, 900, 200);
  for (uint32_t index = 10'000; index < 10'900; index += 4)
    client.execute_operation({.opcode = Opcode::kDelete, .key = make_key(index)});
  {
    AccessState reader_state;
    const CacheAccess reader(harness.get_cache(), 1, reader_state, harness.get_time(),
                             harness.get_unix_time());
    const std::string value(200, 'v');
    for (uint32_t index = 0; index < 5000; ++index) {  // The reader keeps the writer blocked.
      const std::string key = make_key(index);
      Operation operation{.opcode = Opcode::kSet, .key = key, .value = value};
      client.start_batch({&operation, 1});
      client.resume_batch();
    }
  }
  harness.advance_time(std::chrono::seconds(1));
  harness.lease_pages(1, 128);
  store_range(client, 5000, 5000, 200);
  EXPECT_EQ(count_hits(client, 5000, 5000, 200), 5000);
}

TEST(RemoteTierTest, ATenantBorrowsSixteenTimesItsSize) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = 512});
  TestClient client(harness);
  store_range(client, 0, 44'000, 688);
  EXPECT_GE(harness.get_usage().max_remote_pages, 512);
  EXPECT_EQ(count_hits(client, 0, 44'000, 688), 44'000);
}

TEST(RemoteTierTest, ItemsThatAreBeingReadStayLocal) {
  // 10 of the local pages hold the directories.
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 42, .remote_pages = 512});
  TestClient client(harness);
  store_range(client, 0, 1000, 500);
  for (uint32_t first = 1000; first < 40'000; first += 1000) {
    ASSERT_EQ(count_hits(client, 0, 1000, 500), 1000);
    store_range(client, first, 1000, 500);
  }
  EXPECT_EQ(harness.get_counter(Counter::kRemoteHits), 0);
}

// Maintenance runs only while the writer is blocked, and the transfer buffers are often full.
TEST(RemoteTierTest, ASaturatingWriterLosesNothingThatFits) {
  for (const uint32_t max_value_bytes : {500, 5000, 300'000}) {
    CacheHarness harness({.page_bytes = 256 * kKiB, .local_pages = 16, .remote_pages = 120});
    harness.get_network().set_faults({.refusal_rate = 0.3});
    TestClient client(harness);
    const auto get_value_bytes = [&](uint32_t index) {
      return max_value_bytes / 2 + (index * 7919 % max_value_bytes / 2);
    };
    const uint32_t item_count = 20 * kMiB / (max_value_bytes + 100);
    std::mt19937 random(1);
    for (uint32_t step = 0; step < 4 * item_count; ++step) {
      const uint32_t index = step < item_count ? step : random() % (step % 2 == 0 ? 3 : item_count);
      client.execute_operation({.opcode = Opcode::kSet,
                                .key = make_key(index),
                                .value = make_value(index, get_value_bytes(index))});
      const uint32_t read_index = random() % std::min(step + 1, item_count);
      ASSERT_EQ(count_hits(client, read_index, 1, get_value_bytes(read_index)), 1)
          << max_value_bytes << " at " << step;
    }
    EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), 0) << max_value_bytes;
  }
}

TEST(RemoteTierTest, AFullTenantReleasesItsOldestPagesWithoutMovingTheirItems) {
  // 3 of the local pages hold the directories.
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 35, .remote_pages = 200});
  TestClient client(harness);
  store_range(client, 0, 14'500, 960);
  const uint64_t demoted_bytes = harness.get_counter(Counter::kDemotedBytes);
  for (const Incarnation lender : {1, 2}) harness.get_cache().release_remote_pages(lender, 50);
  harness.finish_maintenance();
  EXPECT_EQ(harness.get_usage().remote_pages, 100);
  EXPECT_LT(harness.get_counter(Counter::kDemotedBytes) - demoted_bytes, 10 * 64 * kKiB);
  EXPECT_EQ(count_hits(client, 7000, 7500, 960), 7500);
}

// Maintenance runs only while the writer is blocked.
TEST(RemoteTierTest, AnEvacuationAndASaturatingWriterBothMakeProgress) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32});
  TestClient client(harness);
  harness.lease_pages(1, 200);
  store_range(client, 0, 14'000, 960);
  harness.lease_pages(2, 400);
  harness.get_cache().release_remote_pages(1, 200);
  for (uint32_t index = 20'000; index < 20'000 + (50 * 64); ++index) {  // 50 pages.
    client.execute_operation(
        {.opcode = Opcode::kSet, .key = make_key(index), .value = make_value(index, 960)});
  }
  const uint32_t released_count = 600 - harness.get_usage().remote_pages;
  EXPECT_GT(released_count, 20);
  EXPECT_LT(released_count, 120);
}

// The first round trip reads only a part of the value, and the operand is too large for one record.
TEST(RemoteTierTest, AVivifyingConcatenationReplacesAValueThatBecomesUnavailableDuringItsCopy) {
  for (const Opcode opcode : {Opcode::kAppend, Opcode::kPrepend}) {
    CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = 128});
    TestClient client(harness);
    store_range(client, 0, 1, 700'000);
    store_range(client, 1, 8000, 500);
    const std::string key = make_key(0);
    const std::string operand = make_value(1, 20'000);
    const OperationOptions options{.autovivify_expiry = 0};
    Operation operation{.opcode = opcode, .key = key, .value = operand, .options = &options};
    client.start_batch({&operation, 1});
    ASSERT_FALSE(client.resume_batch());
    for (const Incarnation lender : {1, 2}) {
      harness.get_lender(lender).set_suspect(true);
      harness.get_lender(lender).set_silent(true);
    }
    for (int attempt_count = 0; !client.resume_batch(); ++attempt_count) ASSERT_LT(attempt_count, 1000);
    EXPECT_EQ(client.get_replies().front().status, Status::kOk);
    for (const Incarnation lender : {1, 2}) harness.get_lender(lender).set_suspect(false);
    EXPECT_TRUE(client.get(key) == operand);
  }
}

// A move copies the ciphertext unverified, so a flipped bit costs the one record that holds it.
TEST(RemoteTierTest, DamageDuringAMoveLosesOnlyTheDamagedRecords) {
  CacheHarness harness({.local_pages = 32});
  TestClient client(harness);
  harness.lease_pages(1, 100);
  store_range(client, 0, 6000, 200);
  harness.lease_pages(2, 100);
  harness.get_network().set_faults({.corruption_rate = 0.03});
  harness.get_cache().release_remote_pages(1, 100);
  harness.finish_maintenance();
  harness.get_network().set_faults({});
  EXPECT_EQ(harness.get_usage().remote_pages, 100);
  const uint32_t miss_count = 6000 - count_hits(client, 0, 6000, 200);
  EXPECT_EQ(miss_count, harness.get_counter(Counter::kChecksumFailures));
  EXPECT_LE(miss_count, 25);  // Twice the expected number of the 400 reads.
  // Expected to fail: the source still had the intact bytes.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(miss_count, 0), "miss_count");
}

}  // namespace
}  // namespace memtide
