// Items that no database refills survive reloads, recalls and other tenants' demand while memory is idle.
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

TEST_P(LentPagesTest, ShrinkingTheHolderMovesItsItemsToIdlePages) {
  fill_carts(30);
  add_idle_server();
  fleet_.reload_tenant(carts_, [](TenantSettings& settings) { settings.size_pages -= 30; });
  fleet_.run_for(1s);
  EXPECT_FALSE(fleet_.get_status(0).is_reloading);
  expect_all_carts();
}

INSTANTIATE_TEST_SUITE_P(OwnerServers, LentPagesTest, testing::Values(0, 1));

}  // namespace
}  // namespace memtide
