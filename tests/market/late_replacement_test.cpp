// Memory that becomes available while a borrower is vacating pages without a replacement.
#include <gtest/gtest.h>

#include "tests/market/test_fleet.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

// The parameter is the borrower's max_remote in pages. A cache vacates one remote page every 200 ms.
class LateReplacementTest : public testing::TestWithParam<uint32_t> {
 protected:
  // The borrower holds about 30 pages of server 1, and has started to vacate them for a drain.
  void SetUp() override {
    fleet_.reload_tenant(borrower_, [](TenantSettings& settings) { settings.max_remote_pages = GetParam(); });
    set_spare_floor(kTestTenantPages);
    fleet_.run_for(2s);
    borrower_.start_writes(kTestTenantPages + 24, 20s);
    fleet_.run_for(30s);
    ASSERT_EQ(borrower_.get_evicted_pages(), 0);
    // At this max_bandwidth, the release starts in the middle of the notice.
    fleet_.set_max_bandwidth(0, kMiB);
    fleet_.run_step(1, [](Tracker& tracker, TimePoint now) { tracker.start_drain(30s, now); });
    fleet_.run_for(15500ms);
    ASSERT_GT(fleet_.get_status(0).counters.unreplaced_pages, 24);
  }

  void set_spare_floor(uint32_t floor_pages) {
    fleet_.reload_tenant(spare_, [=](TenantSettings& settings) { settings.floor_pages = floor_pages; });
  }

  TestFleet fleet_{
      TradingMode::kFleet, 1h, {.min_delay = 200ms, .max_delay = 200ms, .max_remote_batch_pages = 1}};
  TestTenant& borrower_ = fleet_.add_empty_tenant(0);
  TestTenant& lender_ = fleet_.add_empty_tenant(1);
  TestTenant& spare_ = fleet_.add_empty_tenant(2);
};

TEST_P(LateReplacementTest, IdlePagesOfAnotherServerTakeTheRemainingItems) {
  set_spare_floor(kTestFloorPages);
  fleet_.run_for(20s);
  EXPECT_EQ(fleet_.get_status(1).lent_pages, 0);
  EXPECT_LT(borrower_.get_evicted_pages(), 6);
  EXPECT_LE(borrower_.get_remote_pages(), GetParam());
}

INSTANTIATE_TEST_SUITE_P(MaxRemotePages, LateReplacementTest, testing::Values(kUnlimitedPages, 32));

// The parameter is true if the server with the replacements ends the session, and false if it recalls them.
class LostReplacementTest : public testing::TestWithParam<bool> {};

TEST_P(LostReplacementTest, IdlePagesOfAnotherServerTakeTheRemainingItems) {
  TestFleet fleet{
      TradingMode::kFleet, 1h, {.min_delay = 400ms, .max_delay = 400ms, .max_remote_batch_pages = 1}};
  TestTenant& borrower = fleet.add_empty_tenant(0);
  fleet.add_empty_tenant(1);
  fleet.run_for(2s);
  borrower.start_writes(kTestTenantPages + 24, 80s);
  fleet.run_for(90s);
  fleet.add_empty_tenant(2);
  fleet.run_for(5s);
  fleet.run_step(1, [](Tracker& tracker, TimePoint now) { tracker.start_drain(60s, now); });
  fleet.run_for(1500ms);
  ASSERT_GT(fleet.get_status(2).lent_pages, 20);
  fleet.add_empty_tenant(3);
  fleet.run_for(1s);
  ASSERT_GT(fleet.get_status(1).lent_pages, 18);
  ASSERT_EQ(borrower.get_evicted_pages(), 0);
  fleet.run_step(2, [](Tracker& tracker, TimePoint now) {
    GetParam() ? tracker.shut_down(now) : tracker.start_drain(0s, now);
  });
  fleet.run_for(20s);
  EXPECT_EQ(fleet.get_status(1).lent_pages, 0);
  EXPECT_LT(borrower.get_evicted_pages(), 10);
  EXPECT_GT(fleet.get_status(0).counters.unreplaced_pages, 0);
}

INSTANTIATE_TEST_SUITE_P(EndsSession, LostReplacementTest, testing::Bool());

}  // namespace
}  // namespace memtide
