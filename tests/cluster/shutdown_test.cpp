// The drain that precedes a server's exit.
#include "tests/cluster/scripted_fleet.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

// Server 0 has lent 20 pages to server 1.
class ShutdownTest : public ScriptedFleetTest {
 protected:
  ShutdownTest() {
    start_servers(3);
    run_for(2s);
    borrow_pages(1, 0, 20);
  }

  void prepare_shutdown(size_t server) {
    run_step(server, [](Tracker& tracker, TimePoint now) { tracker.prepare_shutdown(8s, now); });
  }
  // Polls for up to `duration`, and returns whether the server may exit.
  bool poll_shutdown(size_t server, Duration duration) {
    bool is_due = false;
    for (; duration > 0s && !is_due; duration -= 20ms) {
      run_for(20ms);
      run_step(server, [&](Tracker& tracker, TimePoint now) { is_due = tracker.poll_shutdown(now); });
    }
    return is_due;
  }
};

TEST_F(ShutdownTest, AnUpgradeIsAnnouncedToEachBorrower) {
  std::vector<Effect> effects;
  run_step(0, [&](Tracker& tracker, TimePoint) {
    tracker.announce_upgrade();
    effects = tracker.take_effects();
  });
  ASSERT_EQ(effects.size(), 1);
  const auto notice = std::get<effect::SendControl>(effects.front());
  EXPECT_EQ(notice.address, sim::get_server_address(1));
  run_step(1, [&](Tracker& tracker, TimePoint now) {
    EXPECT_TRUE(tracker.on_control_message(notice.bytes, now));
    effects = tracker.take_effects();
  });
  ASSERT_EQ(effects.size(), 1);
  EXPECT_EQ(std::get<effect::ExpectLenderUpgrade>(effects.front()).lender, get_incarnation(0));
}

TEST_F(ShutdownTest, WaitsUntilTheBorrowerHasMovedAndCannotBeUndone) {
  prepare_shutdown(0);
  run_step(0, [](Tracker& tracker, TimePoint now) { tracker.stop_drain(now); });
  EXPECT_FALSE(poll_shutdown(0, 5s));
  EXPECT_FALSE(policies[0]->get_market().can_lend());
  borrow_pages(1, 2, 20);
  EXPECT_TRUE(poll_shutdown(0, 20ms));
  EXPECT_EQ(get_cache(1).get_dropped_page_count(), 0);
}

TEST_F(ShutdownTest, EndsEarlyIfNoServerOffersIdlePages) {
  for (const size_t server : {1, 2})
    run_step(server, [](Tracker& tracker, TimePoint now) { tracker.start_drain(0s, now); });
  run_for(5s);
  prepare_shutdown(0);
  EXPECT_TRUE(poll_shutdown(0, 2100ms));
}

TEST_F(ShutdownTest, ALargeFleetWaitsLongerForAnOffer) {
  start_servers(61);
  for (size_t server = 1; server < 64; ++server)
    run_step(server, [](Tracker& tracker, TimePoint now) { tracker.start_drain(0s, now); });
  run_for(10s);
  prepare_shutdown(0);
  EXPECT_FALSE(poll_shutdown(0, 2900ms));
  EXPECT_TRUE(poll_shutdown(0, 200ms));
}

TEST_F(ShutdownTest, ServersThatStopTogetherDoNotWaitForEachOther) {
  borrow_pages(0, 1, 20);
  for (const size_t server : {0, 1}) prepare_shutdown(server);
  for (const size_t server : {0, 1}) EXPECT_TRUE(poll_shutdown(server, 20ms));
}

}  // namespace
}  // namespace memtide
