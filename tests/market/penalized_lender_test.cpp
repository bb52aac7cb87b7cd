// No demand stays unmet while a reachable lender offers idle pages, whatever the borrower thinks of its
// speed.
#include <gtest/gtest.h>

#include "tests/market/test_fleet.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

// Server 0 holds about 24 pages at the servers 1 and 2, and has found server 1 slow.
class PenalizedLenderTest : public testing::Test {
 protected:
  PenalizedLenderTest() {
    for (const size_t server : {1, 2}) fleet_.add_empty_tenant(server);
    fleet_.run_for(3s);
    borrower_.start_writes(kTestTenantPages + 20, 6s);
    fleet_.run_for(10s);
    EXPECT_GT(get_lent_pages(1), 0);
    fleet_.report_lender_event(0, 1, LenderEvent::kSlow);
  }

  uint32_t get_lent_pages(size_t server) const { return fleet_.get_status(server).lent_pages; }
  void start_drain(size_t server) {
    fleet_.run_step(server, [](Tracker& tracker, TimePoint now) { tracker.start_drain(4s, now); });
  }

  TestFleet fleet_{TradingMode::kFleet, 1h};
  TestTenant& borrower_ = fleet_.add_empty_tenant(0);
};

TEST_F(PenalizedLenderTest, GetsNoRequestWhileTheOtherLenderCoversTheDemand) {
  borrower_.start_writes(8, 4s);
  fleet_.run_for(6s);
  EXPECT_EQ(get_lent_pages(1), 0);
  EXPECT_GE(get_lent_pages(2), 28);
  EXPECT_EQ(borrower_.get_evicted_pages(), 0);
}

TEST_F(PenalizedLenderTest, TakesThePagesOfADrainingLender) {
  fleet_.run_for(2s);
  ASSERT_EQ(get_lent_pages(1), 0);
  start_drain(2);
  fleet_.run_for(6s);
  EXPECT_EQ(get_lent_pages(2), 0);
  EXPECT_EQ(borrower_.get_evicted_pages(), 0);
}

TEST_F(PenalizedLenderTest, TakesThemAlsoWhileTheBorrowerIsMovingOffIt) {
  start_drain(2);
  fleet_.run_for(6s);
  EXPECT_EQ(get_lent_pages(2), 0);
  EXPECT_EQ(borrower_.get_evicted_pages(), 0);
}

TEST_F(PenalizedLenderTest, TakesTheGrowthThatExceedsTheOtherLender) {
  borrower_.start_writes(50, 8s);
  fleet_.run_for(10s);
  EXPECT_GE(borrower_.get_remote_pages(), 70);
  EXPECT_EQ(borrower_.get_evicted_pages(), 0);
}

}  // namespace
}  // namespace memtide
