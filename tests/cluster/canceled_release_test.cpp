// Notices that are canceled or replaced while the borrower is vacating their pages.

#include "tests/cluster/scripted_fleet.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

// Server 0 has lent 20 pages to server 1. A cache vacates one page every 40 ms, and reports it 40 ms later.
class CanceledReleaseTest : public ScriptedFleetTest {
 protected:
  CanceledReleaseTest() : ScriptedFleetTest({.min_delay = 40ms, .max_delay = 40ms, .max_batch_pages = 1}) {
    start_servers(3);
    run_for(2s);
    for (int count = 0; count < 20; ++count) {
      borrow_pages(1, 0, 1);
      run_for(200ms);
    }
    EXPECT_EQ(get_cache(1).get_remote_page_count(), 20);
  }

  void run_until_vacated(uint32_t remaining_page_count) {
    for (int step = 0; step < 2000 && get_cache(1).get_remote_page_count() > remaining_page_count; ++step) {
      run_for(10ms);
    }
    ASSERT_EQ(get_cache(1).get_remote_page_count(), remaining_page_count);
  }

  void start_drain(Duration notice) {
    run_step(0, [=](Tracker& tracker, TimePoint now) { tracker.start_drain(notice, now); });
  }
  void stop_drain() {
    run_step(0, [](Tracker& tracker, TimePoint now) { tracker.stop_drain(now); });
  }
  void set_max_remote_pages(uint32_t page_count) {
    reload_server(1, [=](auto& settings) { settings.tenants[0].max_remote_pages = page_count; });
  }

  void expect_final_page_count(uint32_t page_count) {
    run_for(15s);
    EXPECT_EQ(get_cache(1).get_remote_page_count(), page_count);
    EXPECT_EQ(policies[1]->get_market().get_tenants().at(0).remote_pages, page_count);
    EXPECT_EQ(get_cache(1).get_dropped_page_count(), 0);
    expect_exact_ownership();
  }
};

TEST_F(CanceledReleaseTest, UndoneDrainLeavesTheRemainingPages) {
  start_drain(4s);
  run_until_vacated(15);
  stop_drain();
  expect_final_page_count(15);
  start_drain(4s);
  expect_final_page_count(0);
}

TEST_F(CanceledReleaseTest, UndoneDrainDoesNotCancelTheNoticeOfAnOwner) {
  recall_pages(1, 8, 10s);
  start_drain(4s);
  run_until_vacated(18);
  const uint32_t lent_pages = get_status(0).lent_pages;
  stop_drain();
  expect_final_page_count(lent_pages - 8);
}

TEST_F(CanceledReleaseTest, UndoneDrainDoesNotExceedALowerMaxRemote) {
  start_drain(4s);
  run_until_vacated(15);
  set_max_remote_pages(6);
  stop_drain();
  expect_final_page_count(6);
}

TEST_F(CanceledReleaseTest, ShutdownDoesNotInterruptTheReleaseOfADrain) {
  start_drain(4s);
  run_until_vacated(15);
  run_step(0, [](Tracker& tracker, TimePoint now) { tracker.prepare_shutdown(8s, now); });
  run_for(1s);
  EXPECT_EQ(get_status(0).lent_pages, 0);
}

TEST_F(CanceledReleaseTest, RevertedModeOfTheLenderLeavesTheRemainingPages) {
  reload_server(0, [](auto& settings) { settings.mode = TradingMode::kLocal; });
  run_until_vacated(15);
  reload_server(0, [](auto& settings) { settings.mode = TradingMode::kFleet; });
  expect_final_page_count(15);
}

TEST_F(CanceledReleaseTest, RevertedMaxRemoteLeavesTheRemainingPages) {
  set_max_remote_pages(0);
  run_until_vacated(15);
  set_max_remote_pages(kUnlimitedPages);
  expect_final_page_count(15);
}

TEST_F(CanceledReleaseTest, ReloadOfTheBorrowerDoesNotCancelTheReleaseOfADrain) {
  start_drain(4s);
  run_until_vacated(15);
  set_max_remote_pages(30);
  expect_final_page_count(0);
}

// Expected to fail: N165.
TEST_F(CanceledReleaseTest, RevertedFloorLeavesTheRemainingLocalPagesOfANeighbor) {
  run_action(2, [](Market& market) { return market.transfer_pages(kFirst, kSecond, 20, {}); });
  run_for(2s);
  ASSERT_EQ(get_cache(2, kSecond).get_local_page_count(), kSizePages + 20);
  reload_server(2, [](auto& settings) { settings.tenants[0].floor_pages = kSizePages; });
  for (int step = 0; step < 2000 && get_cache(2, kSecond).get_local_page_count() > kSizePages + 15; ++step) {
    run_for(10ms);
  }
  ASSERT_EQ(get_cache(2, kSecond).get_local_page_count(), kSizePages + 15);
  reload_server(2, [](auto& settings) { settings.tenants[0].floor_pages = kFloorPages; });
  run_for(2s);
  EXPECT_EQ(get_cache(2, kSecond).get_local_page_count(), kSizePages + 15);
}

}  // namespace
}  // namespace memtide
