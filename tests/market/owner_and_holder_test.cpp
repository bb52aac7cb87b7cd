// What an owner lends, and how it gets its pages back from a holder that moves its items slowly.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <array>

#include "tests/market/test_fleet.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

// The parameter is the time in which the holder vacates one page. The owner fills one in 50 ms.
class SlowHolderTest : public testing::TestWithParam<std::chrono::milliseconds> {};

TEST_P(SlowHolderTest, NeitherLosesItemsWhileMemoryIsIdle) {
  TestFleet fleet(TradingMode::kFleet, 1h, {.max_remote_batch_pages = 1, .remote_batch_time = GetParam()});
  TestTenant& holder = fleet.add_empty_tenant(0);
  TestTenant& owner = fleet.add_empty_tenant(1);
  owner.start_writes(kTestFloorPages - 4, 1s);
  fleet.run_for(2s);
  holder.start_writes(kTestTenantPages + 32, 4s);
  fleet.run_for(8s);
  ASSERT_LT(owner.get_local_pages(), kTestTenantPages / 2);
  for (size_t server = 2; server < 5; ++server) fleet.add_empty_tenant(server);
  fleet.run_for(3s);

  owner.start_writes(44, 2200ms);
  fleet.run_for(20s);
  EXPECT_EQ(owner.get_evicted_pages(), 0);
  EXPECT_EQ(holder.get_evicted_pages(), 0);
  EXPECT_EQ(holder.get_dropped_page_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(PageTimes, SlowHolderTest, testing::Values(10ms, 60ms, 150ms, 300ms));

TEST(SlowReplacementTest, HolderEvictsNothingWhileItsRequestIsOpen) {
  TestFleet fleet(TradingMode::kFleet, 1h);
  TestTenant& holder = fleet.add_empty_tenant(0);
  TestTenant& owner = fleet.add_empty_tenant(1);
  owner.start_writes(kTestFloorPages - 4, 1s);
  fleet.run_for(2s);
  holder.start_writes(kTestTenantPages + 32, 4s);
  fleet.run_for(8s);
  fleet.add_empty_tenant(2);
  fleet.run_for(3s);

  fleet.set_paused(2, true);
  owner.start_writes(12, 1s);
  fleet.run_for(900ms);
  fleet.set_paused(2, false);
  fleet.run_for(5s);
  EXPECT_EQ(owner.get_evicted_pages(), 0);
  EXPECT_EQ(fleet.get_status(0).counters.unreplaced_pages, 0);
  EXPECT_EQ(holder.get_evicted_pages(), 0);
}

// Idle servers pause while a drain makes the holder replace its lease. Returns how many times that
// lease's size the fleet has then granted.
double measure_purchases_in_drain(Duration notice, size_t idle_server_count) {
  TestFleet fleet(TradingMode::kFleet, 1h);
  TestTenant& holder = fleet.add_empty_tenant(0);
  fleet.add_empty_tenant(1);
  fleet.run_for(2s);
  holder.start_writes(kTestTenantPages + 20, 4s);
  fleet.run_for(8s);
  const double remote_pages = holder.get_remote_pages();
  for (size_t server = 2; server < 2 + idle_server_count; ++server) fleet.add_empty_tenant(server);
  fleet.run_for(3s);

  const uint64_t moved_pages = fleet.count_moved_pages();
  for (size_t server = 2; server < 2 + idle_server_count; ++server) fleet.set_paused(server, true);
  fleet.run_step(1, [=](Tracker& tracker, TimePoint now) { tracker.start_drain(notice, now); });
  fleet.run_for(500ms);
  for (size_t server = 2; server < 2 + idle_server_count; ++server) fleet.set_paused(server, false);
  fleet.run_for(3s);
  EXPECT_EQ(fleet.get_status(1).lent_pages, 0);
  EXPECT_EQ(holder.get_evicted_pages(), 0);
  return static_cast<double>(fleet.count_moved_pages() - moved_pages) / remote_pages;
}

TEST(SlowReplacementTest, DrainedBorrowerBuysItsReplacementsOnlyOnce) {
  EXPECT_LE(measure_purchases_in_drain(kDrainStallTimeout, 3), 1);
  EXPECT_LE(measure_purchases_in_drain(kDrainStallTimeout, 12), 1);
}

// Expected to fail: under a short notice, a borrower asks a further lender after 50 ms of silence.
TEST(SlowReplacementTest, ShortNoticeBuysTheReplacementsOnlyOnce) {
  EXPECT_LE(measure_purchases_in_drain(4s, 3), 1);  // It spreads its first requests over all three.
  const double purchase_factor = measure_purchases_in_drain(4s, 12);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(purchase_factor, 1), "purchase_factor");
}

// Two evicting tenants borrow all pages of server 2, and then report it as slow every second. At the first
// report, each has 12 free pages. Returns by how many pages the lender's leases have shrunk after 25 s.
uint32_t count_unused_pages_at_slow_lender(uint32_t other_idle_pages) {
  constexpr size_t kLender = 2;
  constexpr uint32_t kLendablePages = kTestTenantPages - kTestFloorPages;
  TestFleet fleet;
  const std::array borrowers{&fleet.add_tenant(0, 1, kLendablePages / 2),
                             &fleet.add_tenant(1, 1, kLendablePages / 2)};
  for (TestTenant* borrower : borrowers) borrower->set_traffic(1000, make_uniform_keys(128));
  fleet.add_empty_tenant(kLender);
  fleet.run_for(15s);
  fleet.reload_tenant(fleet.add_empty_tenant(3), [&](TenantSettings& settings) {
    settings.floor_pages = kTestTenantPages - other_idle_pages;
  });
  fleet.run_for(3s);
  EXPECT_EQ(fleet.get_status(kLender).lent_pages, kLendablePages);

  for (TestTenant* borrower : borrowers) borrower->evict_pages(12);
  fleet.run_for(20ms);
  const Incarnation lender = fleet.get_status(kLender).node.incarnation;
  for (int second = 0; second < 25; ++second) {
    for (TestTenant* borrower : borrowers) {
      borrower->reset_statistics();
      fleet.run_step(borrower->get_server_index(), [&](Tracker& tracker, TimePoint now) {
        tracker.on_lender_event(lender, LenderEvent::kSlow, now);
      });
    }
    fleet.run_for(1s);
  }
  for (const TestTenant* borrower : borrowers) EXPECT_GT(borrower->get_evicted_pages(), 0);
  return kLendablePages - fleet.get_status(kLender).lent_pages;
}

// One idle page elsewhere lets both borrowers start to leave.
TEST(SlowLenderMarketTest, EvictingBorrowersKeepThePagesThatTheyCannotReplace) {
  EXPECT_EQ(count_unused_pages_at_slow_lender(0), 0);
  EXPECT_LE(count_unused_pages_at_slow_lender(1), 1);
}

TEST(TenantIdleAgeTest, CartsLendTheirEmptyPagesAndKeepTheirIdleItems) {
  TestFleet fleet(TradingMode::kFleet, 2s);
  TestTenant& carts = fleet.add_empty_tenant(0);
  TestTenant& neighbor = fleet.add_empty_tenant(0);
  TestTenant& sale = fleet.add_tenant(1);
  fleet.reload_tenant(carts, [](TenantSettings& settings) { settings.idle_age = 24h; });
  for (TestTenant* tenant : {&carts, &neighbor}) tenant->start_writes(32, 2s);
  fleet.run_for(10s);
  sale.set_traffic(5000, make_uniform_keys(300));
  fleet.run_for(20s);
  EXPECT_EQ(carts.get_evicted_pages(), 0);
  EXPECT_LT(carts.get_local_pages(), 48);
  EXPECT_EQ(neighbor.get_local_pages(), kTestFloorPages);
}

TEST(ReturnedPagesTest, LargeLeaseReturnsWithinSecondsOnceItIsIdle) {
  TestFleet fleet;
  TestTenant& borrower = fleet.add_empty_tenant(0);
  TestTenant& lender = fleet.add_empty_tenant(1);
  fleet.reload_tenant(lender, [](TenantSettings& settings) { settings.size_pages = 2000; });
  fleet.run_for(2s);
  fleet.reserve_pages(borrower, 1000);
  fleet.run_for(2s);
  ASSERT_EQ(borrower.get_pages(), 1000);
  fleet.reserve_pages(borrower, 0);
  fleet.run_for(2s);
  EXPECT_EQ(borrower.get_remote_pages(), 0);
}

}  // namespace
}  // namespace memtide
