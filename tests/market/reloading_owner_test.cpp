// An owner that grows within its size during a reload, while a sale holds all spare pages.
#include <gtest/gtest.h>

#include <chrono>

#include "tests/market/test_fleet.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

// The parameter is the sale's server: the owner's, or another.
class ReloadingOwnerTest : public testing::TestWithParam<size_t> {
 protected:
  ReloadingOwnerTest() {
    fleet_.add_empty_tenant(GetParam() + 1);  // A lone server gives its tenants no notice.
    sale_.set_traffic(10'000, make_uniform_keys(300));
    fleet_.run_for(15s);
  }
  void expect_lossless_fill() {
    ASSERT_EQ(owner_.get_local_pages(), kTestFloorPages);
    owner_.start_writes(kTestTenantPages - 25, 2s);
    fleet_.run_for(15s);
    EXPECT_EQ(owner_.get_evicted_pages(), 0);
    EXPECT_FALSE(fleet_.get_status(0).is_reloading);
  }

  TestFleet fleet_{TradingMode::kFleet, 1h};
  TestTenant& neighbor_ = fleet_.add_empty_tenant(0);
  TestTenant& owner_ = fleet_.add_empty_tenant(0);
  TestTenant& sale_ = fleet_.add_empty_tenant(GetParam());
};

TEST_P(ReloadingOwnerTest, KeepsItsWritesWhileANeighborShrinks) {
  fleet_.reload_tenant(neighbor_, [](TenantSettings& settings) { settings.size_pages = kTestFloorPages; });
  expect_lossless_fill();
}

TEST_P(ReloadingOwnerTest, KeepsItsWritesWhileANeighborsFloorRises) {
  fleet_.reload_tenant(neighbor_, [](TenantSettings& settings) { settings.floor_pages = kTestTenantPages; });
  expect_lossless_fill();
  EXPECT_EQ(neighbor_.get_local_pages(), kTestTenantPages);
}

TEST_P(ReloadingOwnerTest, KeepsItsWritesWhileItShrinks) {
  fleet_.reload_tenant(owner_, [](TenantSettings& settings) { settings.size_pages -= 15; });
  expect_lossless_fill();
}

TEST_P(ReloadingOwnerTest, KeepsItsWritesWhileTradingEnds) {
  fleet_.reload_mode(0, TradingMode::kOff);
  expect_lossless_fill();
}

INSTANTIATE_TEST_SUITE_P(SaleServers, ReloadingOwnerTest, testing::Values(0, 1));

}  // namespace
}  // namespace memtide
