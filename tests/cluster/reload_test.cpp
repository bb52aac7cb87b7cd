#include <gmock/gmock.h>

#include "cluster/tracker/mechanism.h"
#include "tests/cluster/scripted_fleet.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class ReloadTest : public ScriptedFleetTest {
 protected:
  ReloadTest() {
    sim::ServerOptions options = make_server_options();
    options.max_page_count = 200;
    start_servers(2, options);
    run_for(2s);
  }

  uint32_t transfer_pages(uint32_t page_count) {
    return run_action(0,
                      [&](Market& market) { return market.transfer_pages(kFirst, kSecond, page_count, {}); });
  }
};

// Otherwise a reload whose shortfall appears in several steps can outlast two lease terms.
TEST(ReloadNoticeLengthTest, TheLongNoticeCountsFromTheReload) {
  Mechanism mechanism({.lease_term = 5s}, std::make_unique<sim::InactivePolicy>(), {});
  mechanism.context.reload_time = TimePoint(60s);
  for (const auto& [time, notice] : {std::pair(60s, 9s), std::pair(62s, 7s), std::pair(68s, 5s)}) {
    mechanism.context.now = TimePoint(time);
    EXPECT_EQ(mechanism.choose_reload_notice(0), notice) << "at " << time.count() << " s";
  }
}

TEST_F(ReloadTest, ZeroFloorLeavesTheMinimum) {
  reload_server(0, [](auto& settings) { settings.tenants[0].floor_pages = 0; });
  EXPECT_EQ(transfer_pages(kUnlimitedPages), kSizePages - kMinTenantPages);
  EXPECT_EQ(transfer_pages(1), 0);
}

TEST_F(ReloadTest, RaisedFloorRecallsBeforeItIsPublished) {
  borrow_pages(1, 0, 10);
  transfer_pages(20);
  run_for(10ms);
  reload_server(0, [](auto& settings) { settings.tenants[0].floor_pages = 35; });
  run_for(3s);
  EXPECT_EQ(get_cache(0).get_local_page_count(), 10);
  EXPECT_EQ(get_status(0).tenants[0].settings.floor_pages, kFloorPages);
  EXPECT_TRUE(get_status(0).is_reloading);
  run_for(2010ms);
  EXPECT_EQ(get_cache(0).get_local_page_count(), 35);
  EXPECT_EQ(get_cache(1).get_dropped_page_count(), 0);
  expect_exact_ownership();
}

TEST_F(ReloadTest, FloorRaisedDuringATransferKeepsItsPages) {
  transfer_pages(30);
  reload_server(0, [](auto& settings) { settings.tenants[0].floor_pages = 25; });
  run_for(10ms);
  EXPECT_EQ(get_cache(0).get_local_page_count(), 25);
  expect_exact_ownership();
}

TEST_F(ReloadTest, ShrunkPoolRecallsLentPagesAndRegrows) {
  borrow_pages(1, 0, 30);
  reload_server(0, [](auto& settings) { settings.tenants[0].size_pages = 15; });
  run_for(5s);
  EXPECT_EQ(get_status(0).total_pages, 55);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 5);
  reload_server(0, [](auto& settings) { settings.tenants[0].size_pages = 100; });
  EXPECT_EQ(get_cache(0).get_local_page_count(), 95);
  EXPECT_EQ(get_cache(0, kSecond).get_local_page_count(), kSizePages);
  expect_exact_ownership();
}

TEST_F(ReloadTest, ReplacedTenantReturnsItsLeasesAndPassesOnItsMemory) {
  borrow_pages(0, 1, 20);
  reload_server(0, [](auto& settings) { settings.tenants[0].name = "third"; });
  EXPECT_EQ(get_status(0).total_pages, (2 * kSizePages) + kMinTenantPages);
  run_for(10ms);
  EXPECT_EQ(get_cache(0, 3).get_local_page_count(), kSizePages);
  EXPECT_EQ(get_status(1).lent_pages, 0);
  expect_exact_ownership();
}

TEST_F(ReloadTest, LocalModeEndsLeasesAndOffRestoresSizes) {
  borrow_pages(1, 0, 10);
  borrow_pages(0, 1, 10);
  reload_server(0, [](auto& settings) { settings.mode = TradingMode::kLocal; });
  EXPECT_EQ(borrow_pages(0, 1, 5), 0);
  run_for(5010ms);
  EXPECT_EQ(get_cache(1).get_dropped_page_count(), 0);
  EXPECT_EQ(get_status(0).lent_pages + get_status(1).lent_pages, 0);
  EXPECT_EQ(transfer_pages(5), 5);
  run_for(10ms);
  reload_server(0, [](auto& settings) { settings.mode = TradingMode::kOff; });
  EXPECT_EQ(transfer_pages(5), 0);
  run_for(10ms);
  EXPECT_EQ(get_cache(0).get_local_page_count(), kSizePages);
}

TEST_F(ReloadTest, MaxRemoteLimitsRequestsAndHeldPages) {
  reload_server(1, [](auto& settings) { settings.tenants[0].max_remote_pages = 12; });
  EXPECT_EQ(borrow_pages(1, 0, 20), 12);
  reload_server(1, [](auto& settings) { settings.tenants[0].max_remote_pages = 3; });
  run_for(4900ms);
  EXPECT_EQ(policies[1]->get_market().get_tenants().at(0).pending_recall_pages, 9);
  run_for(110ms);
  EXPECT_EQ(get_status(0).lent_pages, 3);
}

TEST_F(ReloadTest, RevertedReloadCancelsItsNotices) {
  borrow_pages(1, 0, 10);
  borrow_pages(0, 1, 10);
  transfer_pages(20);
  run_for(10ms);
  reload_server(0, [](auto& settings) {
    settings.tenants[0].floor_pages = kSizePages;
    settings.tenants[0].max_remote_pages = 0;
  });
  run_for(1s);
  reload_server(0, [](auto& settings) { settings = make_server_options().settings; });
  run_for(10s);
  EXPECT_EQ(get_cache(0).get_remote_page_count(), 10);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 10);
  EXPECT_EQ(get_cache(0, kSecond).get_local_page_count(), kSizePages + 20);
  expect_exact_ownership();
}

TEST_F(ReloadTest, InvalidSettingsAreRejectedWithoutEffect) {
  const auto get_error = [&](const std::vector<TenantSettings>& tenants) {
    std::string error;
    run_step(0, [&](Tracker& tracker, TimePoint now) {
      error = tracker.apply_settings({.tenants = tenants}, now).error();
      EXPECT_TRUE(tracker.take_effects().empty());
    });
    return error;
  };
  EXPECT_THAT(get_error({{"a", 8, 0}, {"a", 8, 0}}), HasSubstr("two tenants are named 'a'"));
  EXPECT_THAT(get_error({{"a", 8, 9}}), HasSubstr("floor of 9"));
  EXPECT_THAT(get_error({{"a", 201, 0}}), HasSubstr("limited to 200"));
  expect_exact_ownership();
}

TEST_F(ReloadTest, ReservationReachesThePolicyAndEnds) {
  run_step(0, [](Tracker& tracker, TimePoint now) {
    EXPECT_THAT(tracker.reserve_pages("third", 90, 5s, now).error(), HasSubstr("no tenant named 'third'"));
    EXPECT_TRUE(tracker.reserve_pages("second", 90, 5s, now));
  });
  EXPECT_EQ(policies[0]->get_market().get_tenants().at(1).reserved_pages, 90);
  run_for(6s);
  EXPECT_EQ(policies[0]->get_market().get_tenants().at(1).reserved_pages, 0);
}

}  // namespace
}  // namespace memtide
