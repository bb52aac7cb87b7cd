// Replicas, with the test as the tracker. The network has no fence, so a wrong slot would be read.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/cache/numbered_items.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

constexpr std::array<std::string_view, 2> kRacks{"r17", "r17"};  // Of lenders 3 and 4.
constexpr uint32_t kPageBytes = 64 * kKiB;
constexpr uint32_t kItemCount = 6000;
constexpr size_t kValueBytes = 960;
constexpr uint32_t kFirstPageCount = 120;
constexpr Incarnation kFirst = 3;
constexpr Incarnation kSecond = 1;

// Most items are in the pages of kFirst, and have no replica yet.
class ReplicationTest : public testing::Test {
 protected:
  ReplicationTest() {
    harness_.lease_pages(kFirst, kFirstPageCount);
    store_range(client_, 0, kItemCount, kValueBytes);
    run_seconds(3);
  }

  void run_seconds(int count) {
    for (int second = 0; second < count; ++second) {
      harness_.advance_time(1s);
      harness_.finish_maintenance();
    }
  }
  // Without the delivery of a transfer.
  void run_steps() {
    while (harness_.run_maintenance_step()) {
    }
  }
  ReplicaReport get_report() const { return cache_.get_replica_report(harness_.get_time()); }
  uint32_t count_missing_pages() const { return get_report().missing_counts[kFirst]; }
  // Returns the number of pages.
  uint32_t replicate_all() {
    const uint32_t page_count = count_missing_pages();
    harness_.lease_replica_pages(kSecond, page_count);
    run_seconds(2);
    EXPECT_EQ(get_report().rack_survival_share, 1);
    return page_count;
  }
  uint32_t count_all_hits() { return count_hits(client_, 0, kItemCount, kValueBytes); }
  Status add_item(uint32_t index) {
    return client_.execute_operation({.opcode = Opcode::kAdd, .key = make_key(index), .value = "lock"})
        .status;
  }
  void overwrite_pages(Incarnation lender) {
    const TransferBuffer buffer = network_.try_reserve_buffer(kPageBytes);
    std::memset(buffer.get(), 'x', kPageBytes);
    for (PageIndex page = 0; page < kFirstPageCount; ++page) {
      network_.start_write({{harness_.get_lender(lender).shared_from_this(), page}, 0, kPageBytes}, buffer,
                           [](bool) {});
      network_.deliver_transfer();
    }
  }

  CacheHarness harness_{{.page_bytes = kPageBytes, .local_pages = 32, .extra_racks = kRacks}};
  Cache& cache_ = harness_.get_cache();
  FakeNetwork& network_ = harness_.get_network();
  TestClient client_{harness_};
};

TEST_F(ReplicationTest, TheLossOfTheFirstCopiesLosesNoItem) {
  EXPECT_EQ(get_report().lender_survival_share, 0);
  const uint32_t page_count = replicate_all();
  EXPECT_EQ(get_report().page_count, page_count);
  EXPECT_EQ(count_missing_pages(), 0);
  EXPECT_EQ(harness_.get_usage().remote_pages, kFirstPageCount);
  harness_.get_lender(kFirst).set_suspect(true);
  EXPECT_EQ(count_all_hits(), kItemCount);
  harness_.get_lender(kFirst).set_crashed();
  EXPECT_EQ(add_item(0), Status::kNotStored);
  harness_.recall_pages(kFirst, kFirstPageCount, Cause::kLenderLost);
  run_seconds(10);
  EXPECT_GT(get_report().orphan_count, page_count * 3 / 4);
  EXPECT_EQ(get_report().lender_survival_share, 0);
  EXPECT_EQ(count_all_hits(), kItemCount);
}

// Expected to fail: see journal/bug-l107-replacements-displace-only-copies.md.
TEST_F(ReplicationTest, TheSurvivalShareFallsAsSoonAsTheReplicasAreRevoked) {
  harness_.recall_pages(kSecond, replicate_all());
  harness_.finish_maintenance();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(get_report().rack_survival_share, 1), "rack_survival_share");
  run_seconds(2);
  EXPECT_EQ(get_report().rack_survival_share, 0);
}

TEST_F(ReplicationTest, ARevokedReplicaLosesNoItemAndBreaksNoLock) {
  const uint32_t page_count = replicate_all();
  harness_.get_lender(kFirst).set_expected_latency(20ms);
  overwrite_pages(kSecond);  // By their next owner, before the notice arrives.
  for (uint32_t index = 0; index < kItemCount; index += 10) {
    ASSERT_EQ(count_hits(client_, index, 1, kValueBytes), 1);
    ASSERT_EQ(add_item(index), Status::kNotStored);
  }
  EXPECT_GT(harness_.get_counter(Counter::kChecksumFailures), 0);
  harness_.recall_pages(kSecond, page_count);
  EXPECT_EQ(count_all_hits(), kItemCount);
  EXPECT_EQ(harness_.get_counter(Counter::kLostRemotePages), 0);
}

TEST_F(ReplicationTest, AFailedReplicaBesideASilentLenderBreaksNoLock) {
  replicate_all();
  overwrite_pages(kSecond);
  harness_.get_lender(kFirst).set_suspect(true);
  EXPECT_EQ(count_hits(client_, 0, 1, kValueBytes), 0);
  EXPECT_EQ(add_item(0), Status::kNotStored);
  harness_.get_lender(kFirst).set_suspect(false);
  EXPECT_EQ(count_all_hits(), kItemCount);
}

TEST_F(ReplicationTest, AnItemIsAbsentOnceBothLendersHaveRevokedItsCopies) {
  const uint32_t page_count = replicate_all();
  harness_.recall_pages(kFirst, kFirstPageCount);
  EXPECT_EQ(add_item(0), Status::kNotStored);
  harness_.recall_pages(kSecond, page_count);
  run_seconds(1);
  const uint32_t hit_count = count_all_hits();
  EXPECT_LT(hit_count, kItemCount / 2);
  EXPECT_EQ(harness_.get_usage().item_count, hit_count);
  EXPECT_EQ(harness_.get_counter(get_removal_counter(Cause::kRecalled)), kItemCount - hit_count);
  EXPECT_EQ(add_item(0), Status::kOk);
}

TEST_F(ReplicationTest, AnAddRefillsAnItemThatIsDamagedInBothCopies) {
  replicate_all();
  overwrite_pages(kFirst);
  overwrite_pages(kSecond);
  EXPECT_EQ(count_hits(client_, 0, 1, kValueBytes), 0);
  run_seconds(2);
  EXPECT_EQ(add_item(0), Status::kOk);
}

TEST_F(ReplicationTest, CompactionReadsTheReplicaOfADamagedCopy) {
  replicate_all();
  overwrite_pages(kFirst);
  for (uint32_t index = 0; index < kItemCount; ++index) {
    if (index % 4 != 0) client_.execute_operation({.opcode = Opcode::kDelete, .key = make_key(index)});
  }
  run_seconds(5);
  ASSERT_GT(harness_.get_counter(Counter::kChecksumFailures), 0);
  EXPECT_EQ(count_all_hits(), kItemCount / 4);
}

TEST_F(ReplicationTest, ReadsGoToTheFasterCopy) {
  replicate_all();
  overwrite_pages(kFirst);
  harness_.get_lender(kFirst).set_expected_latency(20ms);
  EXPECT_EQ(count_all_hits(), kItemCount);
  EXPECT_EQ(harness_.get_counter(Counter::kChecksumFailures), 0);
}

TEST_F(ReplicationTest, ARecallOfReplicatedPagesMovesNoBytes) {
  const uint32_t page_count = replicate_all();
  const uint64_t transferred_bytes = network_.get_transferred_bytes();
  cache_.promote_replica_pages(cache_.list_replica_pages(kFirst, UINT32_MAX));
  cache_.release_remote_pages(kFirst, kFirstPageCount);
  EXPECT_EQ(harness_.count_leased_pages(kFirst), 0);
  EXPECT_EQ(harness_.get_usage().remote_pages, page_count);
  EXPECT_EQ(get_report().page_count, 0);
  EXPECT_EQ(network_.get_transferred_bytes(), transferred_bytes);
  overwrite_pages(kFirst);
  EXPECT_EQ(count_all_hits(), kItemCount);
  EXPECT_EQ(harness_.get_counter(Counter::kChecksumFailures), 0);
}

TEST_F(ReplicationTest, APromotionOfARevokedPageKeepsTheOldCopy) {
  const uint32_t page_count = replicate_all();
  const std::vector<RemotePage> pages = cache_.list_replica_pages(kFirst, UINT32_MAX);
  harness_.recall_pages(kSecond, page_count);
  replicate_all();  // In the same pages, under new leases.
  cache_.promote_replica_pages(pages);
  EXPECT_EQ(harness_.get_usage().remote_pages, kFirstPageCount);
  harness_.recall_pages(kSecond, page_count);
  EXPECT_EQ(count_all_hits(), kItemCount);
}

TEST_F(ReplicationTest, OrphansMoveToFreeSlotsAndGetReplicas) {
  replicate_all();
  harness_.recall_pages(kFirst, kFirstPageCount);
  harness_.lease_pages(2, kFirstPageCount);
  run_seconds(3);
  EXPECT_EQ(get_report().orphan_count, 0);
  EXPECT_GT(get_report().lender_survival_share, 0.9);
  harness_.recall_pages(kSecond, kFirstPageCount);
  EXPECT_EQ(count_all_hits(), kItemCount);
}

TEST_F(ReplicationTest, NoReplicaIsInTheRackOfItsFirstCopy) {
  const uint32_t page_count = count_missing_pages();
  harness_.lease_replica_pages(4, page_count);
  run_seconds(2);
  EXPECT_EQ(get_report().written_bytes, 0);
  EXPECT_EQ(count_missing_pages(), page_count);
  run_seconds(10);
  EXPECT_EQ(harness_.count_leased_pages(4), 0);
}

TEST_F(ReplicationTest, TheMostReadSegmentsAreCopiedFirst) {
  const auto read_some_items = [&] { return count_hits(client_, 1000, 200, kValueBytes); };
  ASSERT_EQ(read_some_items(), 200);
  run_seconds(1);
  harness_.lease_replica_pages(kSecond, 10);
  run_seconds(2);
  EXPECT_GT(get_report().lender_survival_share, 0.99);
  harness_.recall_pages(kFirst, kFirstPageCount);
  EXPECT_EQ(read_some_items(), 200);
}

TEST_F(ReplicationTest, ACopyWhoseWriteHasFailedIsNeverRead) {
  harness_.lease_replica_pages(kSecond, count_missing_pages());
  run_steps();
  ASSERT_TRUE(network_.deliver_transfer());
  run_steps();
  network_.set_faults({.failure_rate = 1});
  harness_.finish_maintenance();
  network_.set_faults({});
  harness_.get_lender(kFirst).set_expected_latency(20ms);
  EXPECT_EQ(count_all_hits(), kItemCount);
  EXPECT_EQ(harness_.get_counter(Counter::kChecksumFailures), 0);
  EXPECT_EQ(get_report().written_bytes, 0);
  run_seconds(2);
  EXPECT_EQ(get_report().lender_survival_share, 1);
}

// The read of the first copy is in flight while its target becomes a slot for first copies.
TEST_F(ReplicationTest, ACopyNeverWritesToAPageThatHasBeenPromoted) {
  harness_.lease_replica_pages(kSecond, 1);
  run_steps();
  cache_.promote_replica_pages(cache_.list_replica_pages(kFirst, 1));
  ASSERT_EQ(get_report().page_count, 0);
  ASSERT_TRUE(network_.has_transfer());
  while (network_.deliver_transfer()) {
  }
  harness_.run_maintenance_step();
  EXPECT_FALSE(network_.has_transfer());
}

TEST_F(ReplicationTest, ACopyThatAMoveHasOvertakenIsDiscarded) {
  network_.set_lender_link(kSecond, {.delay = 1h});
  harness_.lease_replica_pages(kSecond, 1);
  harness_.finish_maintenance();
  ASSERT_TRUE(network_.has_transfer());
  harness_.lease_pages(2, kFirstPageCount);
  cache_.release_remote_pages(kFirst, kFirstPageCount);
  harness_.finish_maintenance();
  ASSERT_EQ(harness_.count_leased_pages(kFirst), 0);
  harness_.advance_time(1h);
  while (network_.deliver_transfer()) {
  }
  harness_.run_maintenance_step();
  EXPECT_EQ(get_report().written_bytes, 0);
  EXPECT_TRUE(cache_.list_replica_pages(kFirst, 1).empty());
}

TEST_F(ReplicationTest, ReusedSlotsReturnOnlyTheLatestValues) {
  replicate_all();
  harness_.lease_replica_pages(kSecond, 40);
  for (uint32_t index = 0; index < kItemCount; ++index)
    client_.set(make_key(index), make_value(index + kItemCount, kValueBytes));
  run_seconds(20);
  harness_.lease_replica_pages(kSecond, count_missing_pages());
  run_seconds(2);
  harness_.recall_pages(kFirst, kFirstPageCount);
  for (uint32_t index = 0; index < kItemCount; ++index)
    ASSERT_EQ(client_.get(make_key(index)), make_value(index + kItemCount, kValueBytes)) << index;
  EXPECT_EQ(harness_.get_counter(Counter::kChecksumFailures), 0);
}

TEST_F(ReplicationTest, AFlushEndsBothCopiesAndReturnsTheReplicaPages) {
  harness_.lease_replica_pages(kSecond, count_missing_pages());
  for (int count = 0; count < 50; ++count) harness_.serve_blocked_client();
  ASSERT_GT(get_report().written_bytes, 0);
  ASSERT_TRUE(network_.has_transfer());
  client_.flush_items();
  harness_.recall_pages(kFirst, kFirstPageCount);
  EXPECT_EQ(count_all_hits(), 0);
  run_seconds(10);
  EXPECT_EQ(harness_.count_leased_pages(kSecond), 0);
  EXPECT_EQ(network_.get_reserved_bytes(), 0);
}

TEST_F(ReplicationTest, AnUploadIsReplicatedFromItsBuffer) {
  replicate_all();
  harness_.lease_replica_pages(kSecond, 20);
  const uint64_t transferred_bytes = network_.get_transferred_bytes();
  const uint64_t replicated_bytes = get_report().written_bytes;
  store_range(client_, kItemCount, 500, kValueBytes);
  const uint64_t added_bytes = get_report().written_bytes - replicated_bytes;
  EXPECT_GT(added_bytes, 0);
  EXPECT_EQ(network_.get_transferred_bytes() - transferred_bytes, 2 * added_bytes);
}

TEST_F(ReplicationTest, TheMaintenanceOfANeighborDoesNotStopReplication) {
  *harness_.get_cache_options().server_busy_count += 1;
  run_seconds(2);
  EXPECT_GT(replicate_all(), 0);
}

TEST_F(ReplicationTest, ABusyLinkGetsNoReplicaTraffic) {
  harness_.get_lender(kFirst).set_link_limited_until(harness_.get_time() + 3s);
  harness_.lease_replica_pages(kSecond, 10);
  run_seconds(2);
  EXPECT_EQ(get_report().written_bytes, 0);
  EXPECT_TRUE(get_report().missing_counts.empty());
  run_seconds(2);
  EXPECT_GT(get_report().written_bytes, 0);
}

TEST_F(ReplicationTest, ALinkThatLagsBehindUploadsGetsNoReplicaTrafficBetweenItsLags) {
  harness_.get_lender(kFirst).set_link_limited_until(harness_.get_time() + 100ms);
  store_range(client_, kItemCount, 500, kValueBytes);
  harness_.finish_maintenance();
  harness_.lease_replica_pages(kSecond, 10);
  run_seconds(3);
  EXPECT_EQ(get_report().written_bytes, 0);
  run_seconds(2);
  EXPECT_GT(get_report().written_bytes, 0);
}

TEST_F(ReplicationTest, ReleasesTakeOrphansLast) {
  const uint32_t page_count = replicate_all();
  harness_.recall_pages(kFirst, 30);
  const uint32_t orphan_count = get_report().orphan_count;
  ASSERT_GT(orphan_count, 20);
  cache_.release_replica_pages(page_count - orphan_count);
  EXPECT_EQ(harness_.count_leased_pages(kSecond), orphan_count);
  EXPECT_EQ(count_all_hits(), kItemCount);
}

TEST(ReplicationBudgetTest, ReadBacksLeaveHalfOfTheBuffersToUploads) {
  ReplicationBudget budget;
  ReplicationBudget::Reservation first = budget.try_reserve_bytes(kMiB, /*is_read_back=*/true);
  EXPECT_TRUE(first);
  EXPECT_FALSE(budget.try_reserve_bytes(kMiB, /*is_read_back=*/true));
  const ReplicationBudget::Reservation second = budget.try_reserve_bytes(kMiB, /*is_read_back=*/false);
  EXPECT_TRUE(second);
  EXPECT_FALSE(budget.try_reserve_bytes(kMiB, /*is_read_back=*/false));
  first.reset();
  EXPECT_TRUE(budget.try_reserve_bytes(kMiB, /*is_read_back=*/false));
}

// The budget divides the process's real CPU time by the time that its caller reports.
TEST(ReplicationBudgetTest, ABusyProcessHasNoSpareCpu) {
  ReplicationBudget budget(/*cpu_count=*/1);
  const TimePoint start_time(100h);
  EXPECT_TRUE(budget.has_spare_cpu(start_time));
  for (const std::clock_t start = std::clock(); std::clock() - start < CLOCKS_PER_SEC / 10;) {
  }
  EXPECT_FALSE(budget.has_spare_cpu(start_time + 100ms));
  EXPECT_TRUE(budget.has_spare_cpu(start_time + 1h));
}

}  // namespace
}  // namespace memtide
