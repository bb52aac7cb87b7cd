// An owner that grows while the borrower of its pages is paused.
#include <gtest/gtest.h>

#include <chrono>

#include "tests/market/test_fleet.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

class PausedBorrowerTest : public testing::Test {
 protected:
  PausedBorrowerTest() {
    fleet_.run_for(2s);
    carts_.start_writes(kTestTenantPages + 30, 4s);
    fleet_.run_for(6s);
  }
  void add_idle_tenant(size_t server) {
    fleet_.add_empty_tenant(server);
    fleet_.run_for(3s);
  }
  // The borrower pauses for 3 s, starting `pause_delay` after the owner's first write.
  void fill_owner(uint32_t page_count, Duration pause_delay) {
    owner_.start_writes(page_count, 2s);
    fleet_.run_for(pause_delay);
    fleet_.set_paused(0, true);
    fleet_.run_for(3s);
    fleet_.set_paused(0, false);
    fleet_.run_for(3s);
  }
  void expect_no_loss() const {
    EXPECT_EQ(carts_.get_dropped_page_count(), 0);
    EXPECT_EQ(carts_.get_evicted_pages(), 0);
    EXPECT_EQ(owner_.get_evicted_pages(), 0);
  }

  TestFleet fleet_{TradingMode::kFleet, 1h};
  TestTenant& carts_ = fleet_.add_empty_tenant(0);
  TestTenant& owner_ = fleet_.add_empty_tenant(1);
};

class PauseDelayTest : public PausedBorrowerTest, public testing::WithParamInterface<int> {};

TEST_P(PauseDelayTest, OwnerBorrowsIdlePages) {
  add_idle_tenant(2);
  fill_owner(kTestTenantPages - 15, std::chrono::milliseconds(GetParam()));
  expect_no_loss();
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, PauseDelayTest, testing::Range(0, 2000, 250));

TEST_P(PauseDelayTest, DrainCoversThePagesOfACanceledNotice) {
  add_idle_tenant(2);
  add_idle_tenant(3);
  fleet_.set_paused(0, true);
  fleet_.run_step(1, [](Tracker& tracker, TimePoint now) { tracker.start_drain(20s, now); });
  fill_owner(kTestTenantPages - 15, std::chrono::milliseconds(GetParam() / 4));
  EXPECT_EQ(fleet_.get_status(1).lent_pages, 0);
  fleet_.run_for(20s);
  expect_no_loss();
}

TEST_F(PausedBorrowerTest, StopCoversThePagesOfACanceledNotice) {
  add_idle_tenant(2);
  add_idle_tenant(3);
  fleet_.set_paused(0, true);
  fleet_.run_step(1, [](Tracker& tracker, TimePoint now) { tracker.prepare_shutdown(20s, now); });
  fill_owner(kTestTenantPages - 15, 0s);
  EXPECT_EQ(fleet_.get_status(1).lent_pages, 0);
  EXPECT_EQ(carts_.get_dropped_page_count(), 0);
}

TEST_F(PausedBorrowerTest, OwnerTakesItsPagesFromADrainIfTheIdleServerIsPausedToo) {
  add_idle_tenant(2);
  fleet_.set_paused(0, true);
  fleet_.set_paused(2, true);
  fleet_.run_step(1, [](Tracker& tracker, TimePoint now) { tracker.start_drain(20s, now); });
  fill_owner(kTestTenantPages - 15, 0s);
  EXPECT_EQ(owner_.get_evicted_pages(), 0);
}

TEST_F(PausedBorrowerTest, OwnerWithoutAnAlternativeTakesItsPages) {
  fill_owner(kTestTenantPages - 15, 0s);
  EXPECT_GT(carts_.get_dropped_page_count(), 0);
  EXPECT_EQ(owner_.get_evicted_pages(), 0);
}

TEST_F(PausedBorrowerTest, OwnerThatMayNotBorrowTakesItsPages) {
  fleet_.reload_tenant(owner_, [](TenantSettings& settings) { settings.max_remote_pages = 0; });
  add_idle_tenant(2);
  fill_owner(kTestTenantPages - 15, 0s);
  EXPECT_GT(carts_.get_dropped_page_count(), 0);
  EXPECT_EQ(owner_.get_evicted_pages(), 0);
}

TEST_F(PausedBorrowerTest, OwnerTakesItsPagesIfTheIdleServerIsPausedToo) {
  add_idle_tenant(2);
  fleet_.set_paused(2, true);
  fill_owner(kTestTenantPages - 15, 0s);
  EXPECT_EQ(owner_.get_evicted_pages(), 0);
}

TEST_F(PausedBorrowerTest, OwnerTakesItsPagesIfManyIdleServersArePausedToo) {
  for (size_t server = 2; server < 22; ++server) fleet_.add_empty_tenant(server);
  fleet_.run_for(5s);
  for (size_t server = 2; server < 22; ++server) fleet_.set_paused(server, true);
  fill_owner(kTestTenantPages - 15, 0s);
  EXPECT_EQ(owner_.get_evicted_pages(), 0);
}

TEST_F(PausedBorrowerTest, OwnerWithAReservationTakesItsPagesIfTheIdleServerIsPausedToo) {
  add_idle_tenant(2);
  fleet_.reserve_pages(owner_, kTestFloorPages);
  fleet_.set_paused(2, true);
  fill_owner(kTestTenantPages - 15, 0s);
  EXPECT_EQ(owner_.get_evicted_pages(), 0);
}

TEST_F(PausedBorrowerTest, OwnerWithAnUnmetReservationTakesItsPagesIfTheIdleServersArePausedToo) {
  for (size_t server = 2; server < 22; ++server) fleet_.add_empty_tenant(server);
  fleet_.run_for(5s);
  for (size_t server = 2; server < 22; ++server) fleet_.set_paused(server, true);
  fleet_.reserve_pages(owner_, 2 * kTestTenantPages);
  fill_owner(kTestTenantPages - 15, 0s);
  EXPECT_EQ(owner_.get_evicted_pages(), 0);
}

TEST_F(PausedBorrowerTest, OwnerBorrowsNothingFasterThanItsMaxBandwidth) {
  add_idle_tenant(2);
  fleet_.set_max_bandwidth(1, 5 * kMiB);
  fleet_.set_paused(0, true);
  owner_.start_writes(kTestTenantPages - 15, 2s);
  fleet_.run_for(2s);
  EXPECT_LE(owner_.get_remote_pages(), 2 * 5);
  EXPECT_EQ(owner_.get_evicted_pages(), 0);
}

TEST_F(PausedBorrowerTest, OwnerTakesItsPagesIfItsUploadsAreTooSlow) {
  add_idle_tenant(2);
  owner_.block_uploads();
  fill_owner(kTestTenantPages - 15, 0s);
  EXPECT_EQ(owner_.get_evicted_pages(), 0);
}

TEST_F(PausedBorrowerTest, OwnerBorrowsWithinItsMaxBandwidth) {
  add_idle_tenant(2);
  fleet_.set_max_bandwidth(1, 500 * kMiB);
  fill_owner(kTestTenantPages - 15, 0s);
  expect_no_loss();
}

TEST_F(PausedBorrowerTest, OwnerTakesItsPagesBeyondItsMaxRemote) {
  fleet_.reload_tenant(owner_, [](TenantSettings& settings) { settings.max_remote_pages = 8; });
  add_idle_tenant(2);
  fill_owner(kTestTenantPages - 4, 0s);
  EXPECT_EQ(owner_.get_evicted_pages(), 0);
}

TEST_F(PausedBorrowerTest, OwnerBorrowsNothingIfTheBorrowerAnswers) {
  add_idle_tenant(2);
  owner_.start_writes(kTestTenantPages - 15, 6s);
  for (int step = 0; step < 80; ++step) {
    fleet_.run_for(100ms);
    ASSERT_EQ(owner_.get_remote_pages(), 0);
  }
  expect_no_loss();
}

}  // namespace
}  // namespace memtide
