// Items that no database refills survive reloads, recalls and other tenants' demand while memory is idle.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <chrono>

#include "tests/market/test_fleet.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

// The parameter is the owner's server: the carts' own, or another.
class LentPagesTest : public testing::TestWithParam<size_t> {
 protected:
  // The carts exceed their size by `page_count` pages, which the owner provides.
  void fill_carts(uint32_t page_count) {
    fleet_.run_for(2s);
    carts_.start_writes(kTestTenantPages - 3 + page_count, 4s);
    fleet_.run_for(6s);
    ASSERT_LE(owner_.get_local_pages(), kTestTenantPages - page_count);
  }
  void add_idle_server() {
    fleet_.add_empty_tenant(GetParam() + 1);
    fleet_.run_for(3s);
  }
  void expect_all_carts() const {
    EXPECT_EQ(carts_.get_evicted_pages(), 0);
    EXPECT_EQ(carts_.get_dropped_page_count(), 0);
  }

  TestFleet fleet_{TradingMode::kFleet, 1h};
  TestTenant& carts_ = fleet_.add_empty_tenant(0);
  TestTenant& owner_ = fleet_.add_empty_tenant(GetParam());
};

TEST_P(LentPagesTest, ShrinkingTheOwnerTakesItsEmptyPages) {
  fill_carts(15);
  fleet_.reload_tenant(owner_, [](TenantSettings& settings) { settings.size_pages -= 15; });
  fleet_.run_for(100ms);
  EXPECT_FALSE(fleet_.get_status(GetParam()).is_reloading);
  fleet_.run_for(10s);
  expect_all_carts();
}

TEST_P(LentPagesTest, RaisingTheOwnersFloorMovesTheItemsToIdlePages) {
  fill_carts(30);
  add_idle_server();
  fleet_.reload_tenant(owner_, [](TenantSettings& settings) { settings.floor_pages = kTestTenantPages; });
  fleet_.run_for(1s);
  EXPECT_EQ(owner_.get_local_pages(), kTestTenantPages);
  expect_all_carts();
}

TEST_P(LentPagesTest, RaisingTheOwnersFloorTakesEmptyPagesWithoutNotice) {
  fleet_.run_for(2s);
  fleet_.reserve_pages(carts_, kTestTenantPages + 30);
  fleet_.run_for(2s);
  ASSERT_LE(owner_.get_local_pages(), kTestTenantPages - 30);
  fleet_.reload_tenant(owner_, [](TenantSettings& settings) { settings.floor_pages = kTestTenantPages; });
  fleet_.run_for(100ms);
  EXPECT_EQ(owner_.get_local_pages(), kTestTenantPages);
  EXPECT_FALSE(fleet_.get_status(GetParam()).is_reloading);
}

TEST_P(LentPagesTest, ShrinkingTheHolderMovesItsItemsToIdlePages) {
  fill_carts(30);
  add_idle_server();
  fleet_.reload_tenant(carts_, [](TenantSettings& settings) { settings.size_pages -= 30; });
  fleet_.run_for(1s);
  EXPECT_FALSE(fleet_.get_status(0).is_reloading);
  expect_all_carts();
}

TEST_P(LentPagesTest, ForbiddingRemotePagesMovesTheItemsToIdleLocalOnes) {
  TestTenant& neighbor = GetParam() == 0 ? owner_ : fleet_.add_empty_tenant(0);
  fleet_.reload_tenant(neighbor, [](TenantSettings& settings) { settings.floor_pages = kTestTenantPages; });
  add_idle_server();
  carts_.start_writes(kTestTenantPages + 20, 4s);
  fleet_.run_for(6s);
  ASSERT_GT(carts_.get_remote_pages(), 20);
  fleet_.reload_tenant(neighbor, [](TenantSettings& settings) { settings.floor_pages = kTestFloorPages; });
  fleet_.reload_tenant(carts_, [](TenantSettings& settings) { settings.max_remote_pages = 0; });
  fleet_.run_for(1s);
  EXPECT_EQ(carts_.get_remote_pages(), 0);
  expect_all_carts();
}

TEST_P(LentPagesTest, FillingOwnerLetsTheHolderMoveToIdlePages) {
  fill_carts(30);
  add_idle_server();
  owner_.start_writes(kTestTenantPages - 4, 6s);
  fleet_.run_for(8s);
  EXPECT_EQ(owner_.get_evicted_pages(), 0);
  expect_all_carts();
}

TEST_P(LentPagesTest, OwnerKeepsWritesThatFitItsSizeAgainstASale) {
  carts_.set_traffic(5000, make_uniform_keys(200));
  fleet_.run_for(10s);
  ASSERT_EQ(owner_.get_local_pages(), kTestFloorPages);
  owner_.start_writes(kTestTenantPages - 4, 3s);
  fleet_.run_for(20s);
  EXPECT_EQ(owner_.get_evicted_pages(), 0);
}

TEST_P(LentPagesTest, OwnerTakesItsPagesFromAHolderWhoseIndexNeedsThem) {
  fill_carts(30);
  carts_.set_min_local_pages(carts_.get_local_pages());
  owner_.start_writes(kTestTenantPages - 4, 3s);
  fleet_.run_for(10s);
  EXPECT_EQ(owner_.get_evicted_pages(), 0);
}

TEST_P(LentPagesTest, UnreadWritesAreNotSoldToASale) {
  owner_.start_writes(kTestTenantPages - 4, 1s);
  fleet_.run_for(5s);
  carts_.set_traffic(10'000, make_uniform_keys(200));
  fleet_.run_for(30s);
  EXPECT_EQ(owner_.get_evicted_pages(), 0);
}

TEST_P(LentPagesTest, PinnedTenantHoldsNoPageBeyondItsSize) {
  fleet_.reload_tenant(carts_, [](TenantSettings& settings) {
    settings.floor_pages = settings.size_pages;
    settings.max_remote_pages = 0;
  });
  carts_.start_writes(kTestTenantPages + 20, 4s);
  fleet_.run_for(6s);
  EXPECT_EQ(carts_.get_pages(), kTestTenantPages);
}

INSTANTIATE_TEST_SUITE_P(OwnerServers, LentPagesTest, testing::Values(0, 1));

TEST(ItemRetentionTest, OwnerBorrowsIdlePagesInsteadOfThoseOfANeighborsIndex) {
  TestFleet fleet(TradingMode::kFleet, 1h);
  TestTenant& counters = fleet.add_empty_tenant(0);
  TestTenant& owner = fleet.add_empty_tenant(0);
  fleet.run_for(2s);
  counters.start_writes(kTestTenantPages + 20, 4s);
  fleet.run_for(6s);
  const uint32_t index_pages = counters.get_local_pages();
  counters.set_min_local_pages(index_pages);
  fleet.add_empty_tenant(1);
  fleet.run_for(3s);
  owner.start_writes(kTestTenantPages - 10, 6s);
  fleet.run_for(10s);
  EXPECT_EQ(counters.get_local_pages(), index_pages);
  EXPECT_EQ(owner.get_evicted_pages(), 0);
}

// Another tenant holds all spare pages on credit. Returns the pages that a fast fill then evicts.
double measure_fast_fill_evictions(uint32_t initial_pages) {
  TestFleet fleet(TradingMode::kFleet, 1h);
  TestTenant& holder = fleet.add_empty_tenant(0);
  TestTenant& carts = fleet.add_empty_tenant(1);
  fleet.reload_tenant(carts, [](TenantSettings& settings) { settings.floor_pages = kTestTenantPages; });
  for (int count = 0; count < 8; ++count) fleet.add_empty_tenant(2);
  fleet.run_for(2s);
  carts.start_writes(initial_pages, 5s);
  holder.start_writes(kTestTenantPages + 400, 10s);
  fleet.run_for(15s);
  carts.set_write_timeout(200ms);
  carts.start_writes(100, 1s);
  fleet.run_for(5s);
  EXPECT_GT(carts.get_pages(), initial_pages + 80);
  return carts.get_evicted_pages();
}

TEST(ItemRetentionTest, FastFillGetsItsShareOfCreditInTime) {
  EXPECT_EQ(measure_fast_fill_evictions(kTestTenantPages - 14), 0);
}

// Expected to fail: N152.
TEST(ItemRetentionTest, FastFillOfANearlyFullTenantGetsItsShareOfCreditInTime) {
  double evicted_pages = 0;
  for (uint32_t empty_pages = 9; empty_pages <= 12; ++empty_pages)
    evicted_pages += measure_fast_fill_evictions(kTestTenantPages - empty_pages);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(evicted_pages, 0), "evicted_pages");
}

TEST(ItemRetentionTest, WriterThatEvictsInAnyCaseDoesNotWaitForItsPurchases) {
  TestFleet fleet(TradingMode::kFleet, 1h);
  TestTenant& writer = fleet.add_empty_tenant(0);
  fleet.run_for(2s);
  writer.start_writes(600, 30s);
  fleet.run_for(10s);
  writer.set_write_timeout(200ms);
  for (size_t server = 1; server < 4; ++server) {
    fleet.add_empty_tenant(server);
    fleet.run_for(2s);
  }
  EXPECT_GT(writer.get_remote_pages(), 0);
  EXPECT_EQ(writer.get_total_write_wait(), 0s);
}

TEST(ItemRetentionTest, ShortBurstTakesNoItemsForItsLead) {
  TestFleet fleet(TradingMode::kFleet, 1h);
  TestTenant& carts = fleet.add_empty_tenant(0);
  TestTenant& writer = fleet.add_empty_tenant(1);
  for (const TestTenant* tenant : {&carts, &writer})
    fleet.reload_tenant(*tenant, [](TenantSettings& settings) { settings.floor_pages = kTestTenantPages; });
  for (int count = 0; count < 4; ++count) fleet.add_empty_tenant(2);
  fleet.run_for(2s);
  writer.start_writes(kTestTenantPages - 14, 5s);
  carts.start_writes(kTestTenantPages + 140, 10s);
  fleet.run_for(15s);
  writer.start_writes(15, 30ms);
  fleet.run_for(5s);
  EXPECT_EQ(carts.get_evicted_pages(), 0);
  EXPECT_EQ(carts.get_dropped_page_count(), 0);
}

TEST(ItemRetentionTest, LaterTenantGetsItsShareOfCreditAndNoPageMovesBack) {
  TestFleet fleet(TradingMode::kFleet, 1h);
  TestTenant& writer = fleet.add_empty_tenant(0);
  TestTenant& carts = fleet.add_empty_tenant(1);
  for (const size_t server : {2, 3}) fleet.add_empty_tenant(server);
  fleet.run_for(2s);
  writer.start_writes(900, 45s);
  fleet.run_for(15s);
  ASSERT_EQ(carts.get_pages(), kTestFloorPages);
  carts.start_writes(kTestTenantPages + 25, 10s);
  fleet.run_for(15s);
  EXPECT_EQ(carts.get_evicted_pages(), 0);
  const uint64_t earlier_moves = fleet.count_moved_pages();
  fleet.run_for(10s);
  EXPECT_EQ(fleet.count_moved_pages(), earlier_moves);
}

TEST(ItemRetentionTest, SlowWriterTriesAgainSoonAfterAFailedPurchase) {
  TestFleet fleet(TradingMode::kFleet, 1h);
  TestTenant& carts = fleet.add_empty_tenant(0);
  fleet.add_empty_tenant(1);
  fleet.run_for(1s);
  fleet.run_step(1, [](Tracker& tracker, TimePoint now) { tracker.start_drain(0s, now); });
  fleet.run_for(3s);
  carts.start_writes(kTestTenantPages - 4, 2s);
  fleet.run_for(3s);
  carts.start_writes(1, 40s);
  fleet.run_for(2s);
  fleet.run_step(1, [](Tracker& tracker, TimePoint now) { tracker.stop_drain(now); });
  fleet.run_for(3s);
  EXPECT_GT(carts.get_remote_pages(), 0);
}

TEST(ItemRetentionTest, OwnerDoesNotWaitForTheNoticeOfADrain) {
  TestFleet fleet(TradingMode::kFleet, 1h);
  TestTenant& carts = fleet.add_empty_tenant(0);
  TestTenant& owner = fleet.add_empty_tenant(1);
  owner.set_traffic(1000, make_uniform_keys(8));
  fleet.run_for(3s);
  carts.start_writes(kTestTenantPages + 30, 4s);
  fleet.run_for(6s);
  ASSERT_LT(owner.get_pages(), 35);
  fleet.run_step(1, [](Tracker& tracker, TimePoint now) { tracker.start_drain(1h, now); });
  owner.set_traffic(2000, make_uniform_keys(50));
  fleet.run_for(15s);
  EXPECT_GE(owner.get_pages(), 53);
}

TEST(ItemRetentionTest, OutageOfALenderTakesNoItemsOfAThirdTenant) {
  TestFleet fleet(TradingMode::kFleet, 1h);
  TestTenant& shop = fleet.add_empty_tenant(0);
  fleet.add_empty_tenant(1);
  TestTenant& third = fleet.add_tenant(2);
  third.set_traffic(500, make_uniform_keys(60));
  shop.set_traffic(10'000, make_uniform_keys(95));
  fleet.run_for(40s);
  ASSERT_GE(fleet.get_status(1).lent_pages, 30);
  const uint32_t third_pages = third.get_pages();
  ASSERT_GE(third_pages, 60);
  fleet.run_step(0, [&](Tracker& tracker, TimePoint now) {
    tracker.on_lender_event(fleet.get_status(1).node.incarnation, LenderEvent::kUnreachable, now);
  });
  fleet.run_for(2s);
  EXPECT_EQ(third.get_pages(), third_pages);
}

}  // namespace
}  // namespace memtide
