// Which pages under notice a borrower returns before it has others, and how long it has to find those.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "market/valuation/tenant_account.h"
#include "tests/market/test_fleet.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

TEST(PendingRecallPagesTest, AReservationKeepsThoseWithColdItemsAndReturnsEmptyOnes) {
  CurveEstimator estimator(64 * kMiB);
  const CacheUsage usage{.local_pages = 64,
                         .remote_pages = 100,
                         .free_remote_pages = 64,
                         .max_remote_pages = 1000,
                         .item_count = 100,
                         .live_bytes = 100 * kMiB};
  TenantAccount account;
  account.apply_report(make_tenant_report(estimator, {}, usage, 2000, std::chrono::seconds(1), {}), {});
  account.apply_state(
      {.settings = {.size_pages = 64}, .local_pages = 64, .pending_recall_pages = 100, .reserved_pages = 164},
      kMiB, {}, {});
  EXPECT_LE(account.get_returnable_pages(), 64);
  EXPECT_GT(account.get_returnable_pages(), 50);
}

TEST(PendingRecallPagesTest, ALargeRemoteTierKeepsAMarginOfItsOverhead) {
  const auto count_returnable_pages = [](float remote_overhead_pages) {
    CurveEstimator estimator(4096 * kMiB);
    const CacheUsage usage{.local_pages = 4096,
                           .remote_pages = 2000,
                           .free_remote_pages = 1000,
                           .max_remote_pages = 10'000,
                           .remote_overhead_pages = remote_overhead_pages,
                           .item_count = 5000,
                           .live_bytes = 5096 * kMiB};
    TenantAccount account;
    account.apply_report(make_tenant_report(estimator, {}, usage, 20'000, 1s, {}), {});
    account.apply_state({.settings = {.size_pages = 4096},
                         .local_pages = 4096,
                         .pending_recall_pages = 2000,
                         .reserved_pages = 6096},
                        kMiB, {}, {});
    return account.get_returnable_pages();
  };
  EXPECT_EQ(count_returnable_pages(0), 997);
  EXPECT_EQ(count_returnable_pages(20), 977);
}

TEST(PendingRecallPagesTest, EvictionsUnderNoticeMakeNoFurtherPagesReturnable) {
  CurveEstimator estimator(64 * kMiB);
  TenantAccount account;
  TimePoint now;
  CacheCounters counters;
  TenantState state{.settings = {.size_pages = 64}, .local_pages = 64, .pending_recall_pages = 100};
  // Reports `item_pages` of unread items, and returns the count of returnable pages.
  const auto report_usage = [&](uint32_t item_pages) {
    now += 10ms;
    const uint32_t remote_pages = state.remote_pages + state.pending_recall_pages;
    const CacheUsage usage{.local_pages = 64,
                           .remote_pages = remote_pages,
                           .free_remote_pages = 64 + remote_pages - item_pages,
                           .max_remote_pages = 1000,
                           .item_count = item_pages * 256,
                           .live_bytes = item_pages * kMiB};
    account.apply_report(make_tenant_report(estimator, counters, usage, 1000, 1h, now), now);
    account.apply_state(state, kMiB, {}, now);
    return account.get_returnable_pages();
  };
  const uint32_t free_pages = report_usage(140);
  ASSERT_GT(free_pages, 0);
  ASSERT_LT(free_pages, 24);
  state.pending_recall_pages -= free_pages;
  ASSERT_EQ(report_usage(140), 0);
  // Deletions free pages.
  ASSERT_EQ(report_usage(135), 5);
  state.pending_recall_pages -= 5;

  counters[Counter::kEvictedBytes] += 5 * kMiB;
  EXPECT_EQ(report_usage(130), 0);
  EXPECT_EQ(report_usage(130), 0);
  // A new notice takes free pages at once.
  state.pending_recall_pages += 10;
  EXPECT_EQ(report_usage(130), 15);
  counters[Counter::kEvictedBytes] += 5 * kMiB;
  EXPECT_EQ(report_usage(125), 0);
  // The replacement has arrived.
  state.remote_pages = state.pending_recall_pages - 20;
  state.pending_recall_pages = 20;
  EXPECT_EQ(report_usage(125), 20);
}

// The carts exceed their size by about 30 pages of the owner. The parameter is the owner's server: the carts'
// own, or another.
class ReloadNoticeTest : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    fleet_.run_for(2s);
    carts_.start_writes(kTestTenantPages + 27, 4s);
    fleet_.run_for(6s);
    ASSERT_LE(owner_.get_local_pages(), kTestTenantPages - 30);
  }
  void add_spare_server(uint32_t floor_pages) {
    fleet_.reload_tenant(fleet_.add_empty_tenant(spare_server_),
                         [&](TenantSettings& settings) { settings.floor_pages = floor_pages; });
    fleet_.run_for(3s);
  }
  void shrink_owner() {
    fleet_.reload_tenant(owner_, [](TenantSettings& settings) { settings.size_pages = kTestFloorPages; });
  }
  // Resumes the spare server just within the lease term.
  void expect_no_loss_after_pause() {
    fleet_.run_for(4800ms);
    fleet_.set_paused(spare_server_, false);
    fleet_.run_for(10s);
    EXPECT_FALSE(fleet_.get_status(GetParam()).is_reloading);
    EXPECT_EQ(fleet_.get_status(GetParam()).lent_pages, 0);
    EXPECT_EQ(carts_.get_evicted_pages(), 0);
    EXPECT_EQ(carts_.get_dropped_page_count(), 0);
  }

  TestFleet fleet_{TradingMode::kFleet, 1h};
  TestTenant& carts_ = fleet_.add_empty_tenant(0);
  TestTenant& owner_ = fleet_.add_empty_tenant(GetParam());
  const size_t spare_server_ = GetParam() + 1;
};

TEST_P(ReloadNoticeTest, OutlastsAPauseOfTheOnlyIdleServer) {
  add_spare_server(kTestFloorPages);
  fleet_.set_paused(spare_server_, true);
  shrink_owner();
  expect_no_loss_after_pause();
}

// Expected to fail: N160.
TEST_P(ReloadNoticeTest, OutlastsThatPauseAfterARaisedFloor) {
  add_spare_server(kTestFloorPages);
  fleet_.set_paused(spare_server_, true);
  fleet_.reload_tenant(owner_, [](TenantSettings& settings) { settings.floor_pages = kTestTenantPages; });
  EXPECT_NONFATAL_FAILURE(expect_no_loss_after_pause(), "get_evicted_pages");
}

class ModeChangeNoticeTest : public ReloadNoticeTest {};

TEST_P(ModeChangeNoticeTest, OutlastsAPauseOfTheOnlyIdleServer) {
  add_spare_server(kTestFloorPages);
  fleet_.set_paused(spare_server_, true);
  fleet_.reload_mode(1, TradingMode::kLocal);
  expect_no_loss_after_pause();
}

TEST_P(ReloadNoticeTest, LastsOneTermIfFewPagesAreIdle) {
  add_spare_server(kTestTenantPages - 4);
  shrink_owner();
  fleet_.run_for(5500ms);
  EXPECT_FALSE(fleet_.get_status(GetParam()).is_reloading);
}

TEST_P(ReloadNoticeTest, EndsWithinTwoTermsIfTheIdleServerStaysPaused) {
  add_spare_server(kTestFloorPages);
  fleet_.set_paused(spare_server_, true);
  shrink_owner();
  fleet_.run_for(9500ms);
  EXPECT_FALSE(fleet_.get_status(GetParam()).is_reloading);
}

// A reload takes kMovedPages from a lender's tenant, and a new tenant with that floor fills. The only idle
// server is paused. Returns the count of pages whose items the borrower loses.
double measure_loss_for_added_tenant(bool uses_two_reloads) {
  constexpr uint32_t kMovedPages = 24;
  TestFleet fleet(TradingMode::kFleet, 1h);
  TestTenant& borrower = fleet.add_empty_tenant(0);
  const TestTenant& owner = fleet.add_empty_tenant(1);
  fleet.run_for(2s);
  borrower.start_writes(kTestTenantPages + 44, 4s);
  fleet.run_for(6s);
  fleet.add_empty_tenant(2);
  fleet.run_for(3s);
  fleet.set_paused(2, true);
  const auto shrink_owner = [&] {
    fleet.reload_tenant(owner, [](TenantSettings& settings) { settings.size_pages -= kMovedPages; });
  };
  if (uses_two_reloads) {
    shrink_owner();
    fleet.run_for(500ms);
  }
  TestTenant& added = fleet.add_empty_tenant(1);
  fleet.reload_tenant(
      added, [](TenantSettings& settings) { settings.size_pages = settings.floor_pages = kMovedPages; });
  if (!uses_two_reloads) shrink_owner();
  added.start_writes(kMovedPages - 4, 6s);
  fleet.run_for(12s);
  return borrower.get_evicted_pages();
}

// Expected to fail: N189.
TEST(SecondReloadTest, AddedTenantCostsTheBorrowerNoMoreThanInOneReload) {
  const double single_reload_loss = measure_loss_for_added_tenant(false);
  const double two_reload_loss = measure_loss_for_added_tenant(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(two_reload_loss, single_reload_loss + 3), "two_reload_loss");
}

// A reload shrinks a tenant that holds its local neighbor's pages, and the neighbor fills. Another server has
// too few idle pages. Returns the count of remote pages that the shrunk tenant ends with.
uint32_t count_replacement_pages(bool raises_floor) {
  TestFleet fleet(TradingMode::kFleet, 1h);
  TestTenant& holder = fleet.add_empty_tenant(0);
  TestTenant& neighbor = fleet.add_empty_tenant(0);
  fleet.run_for(2s);
  holder.start_writes(kTestTenantPages + 44, 4s);
  fleet.run_for(6s);
  fleet.add_empty_tenant(1);
  fleet.run_for(3s);
  fleet.reload_tenant(holder, [](TenantSettings& settings) { settings.size_pages = 24; });
  fleet.run_for(300ms);
  if (raises_floor)
    fleet.reload_tenant(neighbor, [](TenantSettings& settings) { settings.floor_pages = kTestTenantPages; });
  neighbor.start_writes(kTestTenantPages - 10, 4s);
  fleet.run_for(12s);
  return holder.get_remote_pages();
}

// Expected to fail: N192.
TEST(SecondReloadTest, RaisedFloorLeavesTheNeighborsReplacementPages) {
  const uint32_t control_pages = count_replacement_pages(false);
  const uint32_t raised_floor_pages = count_replacement_pages(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(raised_floor_pages + 3, control_pages), "raised_floor_pages");
}

INSTANTIATE_TEST_SUITE_P(OwnerServers, ReloadNoticeTest, testing::Values(0, 1));
INSTANTIATE_TEST_SUITE_P(OwnerServers, ModeChangeNoticeTest, testing::Values(1));

}  // namespace
}  // namespace memtide
