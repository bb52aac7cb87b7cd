// Each stored item is counted once when it leaves, and each miss has one cause.
#include <gtest/gtest.h>

#include "tests/cache/numbered_items.h"

namespace memtide {
namespace {

// The parameter is the size of a value: a record, or a chain.
class CauseTest : public testing::TestWithParam<uint32_t> {
 protected:
  void TearDown() override { expect_balance(); }

  uint64_t count_removals(Cause cause) const { return harness_.get_counter(get_removal_counter(cause)); }
  uint64_t count_misses(Cause cause) const { return harness_.get_counter(get_miss_counter(cause)); }
  uint32_t count_absent_items() { return item_count_ - count_hits(client_, 0, item_count_, GetParam()); }
  void store_items(ClientExpiry expiry = 0) { store_range(client_, 0, item_count_, GetParam(), expiry); }

  void expect_balance() {
    uint64_t removal_count = 0;
    uint64_t miss_count = 0;
    for (const Cause cause : kRemovalCauses) removal_count += count_removals(cause);
    for (const Cause cause : kMissCauses) miss_count += count_misses(cause);
    EXPECT_EQ(harness_.get_counter(Counter::kStoredItems) - removal_count, harness_.get_usage().item_count);
    EXPECT_EQ(miss_count, harness_.get_cache().get_counters().count_misses());
  }

  // Expects that the items which `remove_items` makes absent are counted under `cause`, as are their misses.
  void expect_cause(Cause cause, const std::function<void()>& remove_items) {
    SCOPED_TRACE(to_string(cause));
    ASSERT_EQ(count_absent_items(), 0);
    remove_items();
    harness_.advance_time(std::chrono::seconds(1));
    harness_.finish_maintenance();
    const uint32_t absent_count = count_absent_items();
    EXPECT_GT(absent_count, item_count_ / 10);
    EXPECT_EQ(count_removals(cause), absent_count);
    EXPECT_GT(count_misses(cause), 0.75 * absent_count);  // The RemovalSample loses keys to collisions.
    EXPECT_LE(count_misses(cause), absent_count);
    expect_balance();
  }

  CacheHarness harness_{{.local_pages = 32, .remote_pages = 256}};
  TestClient client_{harness_};
  const uint32_t item_count_ = 1'500'000 / (GetParam() + 50);
};

TEST_P(CauseTest, CountsARecallALenderLossAndAFlush) {
  store_items();
  expect_cause(Cause::kRecalled, [&] { harness_.recall_pages(1, 128); });
  harness_.lease_pages(1, 256);
  store_items();
  expect_cause(Cause::kLenderLost, [&] { harness_.recall_pages(2, 128, Cause::kLenderLost); });
  store_items();
  expect_cause(Cause::kFlushed, [&] { client_.flush_items(); });
  EXPECT_EQ(harness_.get_usage().item_count, 0);
  EXPECT_EQ(count_removals(Cause::kEvicted), 0);
}

TEST_P(CauseTest, CountsExpirations) {
  store_items(/*expiry=*/10);
  expect_cause(Cause::kExpired, [&] { harness_.advance_time(std::chrono::seconds(11)); });
}

TEST_P(CauseTest, CountsTheItemsThatLeaveUnread) {
  store_items(/*expiry=*/10);
  ASSERT_EQ(count_hits(client_, 0, 100, GetParam()), 100);
  harness_.advance_time(std::chrono::seconds(11));
  harness_.finish_maintenance();
  EXPECT_EQ(harness_.get_counter(Counter::kExpiredUnreadItems), item_count_ - 100);
  store_range(client_, 0, 5 * item_count_, GetParam());
  EXPECT_GT(count_removals(Cause::kEvicted), 0);
  EXPECT_EQ(harness_.get_counter(Counter::kEvictedUnreadItems), count_removals(Cause::kEvicted));
}

TEST_P(CauseTest, CountsEvictions) {
  store_items();
  expect_cause(Cause::kEvicted, [&] {
    for (const Incarnation lender : {1, 2}) harness_.get_cache().release_remote_pages(lender, 128);
  });
}

TEST_P(CauseTest, CountsReplacementsAndDeletes) {
  store_items();
  store_items();
  EXPECT_EQ(count_removals(Cause::kReplaced), item_count_);
  expect_cause(Cause::kDeleted, [&] {
    for (uint32_t index = 0; index < item_count_; ++index)
      client_.execute_operation({.opcode = Opcode::kDelete, .key = make_key(index)});
  });
}

TEST_P(CauseTest, KnowsTheCauseBeforeTheSweep) {
  store_items();
  client_.flush_items();
  harness_.recall_pages(1, 128);
  EXPECT_EQ(count_absent_items(), item_count_);
  EXPECT_EQ(count_misses(Cause::kFlushed), item_count_);
  harness_.finish_maintenance();
  EXPECT_EQ(count_removals(Cause::kFlushed), item_count_);
}

TEST_P(CauseTest, ASuspectLenderCausesMissesButNoRemovals) {
  store_items();
  harness_.get_lender(1).set_suspect(true);
  const uint32_t absent_count = count_absent_items();
  EXPECT_GT(absent_count, 0);
  EXPECT_EQ(count_misses(Cause::kUnavailable), absent_count);
  EXPECT_EQ(harness_.get_usage().item_count, item_count_);
}

TEST_P(CauseTest, KeysThatWereNeverStoredHaveNoCause) {
  EXPECT_EQ(count_absent_items(), item_count_);
  EXPECT_EQ(count_misses(Cause::kUnknown), item_count_);
}

INSTANTIATE_TEST_SUITE_P(ValueBytes, CauseTest, testing::Values(250, 5000));

TEST(SampledCauseTest, EstimatesTheSharesInALargeTenant) {
  constexpr uint32_t kItemCount = 20'000;
  CacheHarness harness({.page_bytes = kMiB, .local_pages = 32});
  TestClient client(harness);
  store_range(client, 0, kItemCount, 100);
  client.flush_items();
  harness.finish_maintenance();
  for (uint32_t index = 0; index < kItemCount; ++index) {
    ASSERT_FALSE(client.get(make_key(index)) || client.get(make_key(kItemCount + index)));
  }
  for (const Cause cause : {Cause::kFlushed, Cause::kUnknown})
    EXPECT_NEAR(harness.get_counter(get_miss_counter(cause)), kItemCount, 0.15 * kItemCount);
}

}  // namespace
}  // namespace memtide
