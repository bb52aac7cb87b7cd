// Recalls with notice from borrowers that need much longer than the notice to move their items.
#include "tests/cluster/scripted_fleet.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

// Server 0 has lent 20 pages to server 1. A cache vacates one page every 90 ms.
class RecallNoticeTest : public ScriptedFleetTest {
 protected:
  RecallNoticeTest() : ScriptedFleetTest({.min_delay = 90ms, .max_delay = 90ms, .max_batch_pages = 1}) {
    start_servers(3);
    run_for(2s);
    borrow_slowly(1, 20);
  }

  void borrow_slowly(size_t borrower, uint32_t page_count) {
    for (uint32_t count = 0; count < page_count; ++count) {
      borrow_pages(borrower, 0, 1);
      run_for(400ms);
    }
    ASSERT_EQ(get_cache(borrower).get_remote_page_count(), page_count);
  }
};

TEST_F(RecallNoticeTest, LastsWhileTheBorrowerReturnsPages) {
  recall_pages(1, 20, 400ms);
  run_for(5s);
  EXPECT_EQ(get_status(0).lent_pages, 0);
  EXPECT_EQ(get_cache(1).get_dropped_page_count(), 0);
}

TEST_F(RecallNoticeTest, EndsWhenTheBorrowerStopsReturningPages) {
  recall_pages(1, 20, 400ms);
  run_for(1s);
  ASSERT_GT(get_status(0).lent_pages, 5);
  isolate_server(1);
  run_for(450ms);
  EXPECT_EQ(get_status(0).lent_pages, 0);
}

TEST_F(RecallNoticeTest, IsLongerForBorrowersThatShareTheLender) {
  borrow_slowly(2, 5);
  recall_pages(1, 20, 300ms);
  run_for(5s);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 0);
  EXPECT_EQ(get_cache(1).get_dropped_page_count(), 0);
}

TEST_F(RecallNoticeTest, DrainEndsOnTimeDespiteProgress) {
  run_step(0, [](Tracker& tracker, TimePoint now) { tracker.start_drain(1s, now); });
  run_for(1001ms);
  EXPECT_EQ(get_status(0).lent_pages, 0);
}

TEST_F(RecallNoticeTest, DrainEndsOnTimeIfThePagesAreAlreadyUnderNotice) {
  recall_pages(1, 20, 400ms);
  run_for(300ms);
  run_step(0, [](Tracker& tracker, TimePoint now) { tracker.start_drain(500ms, now); });
  run_for(501ms);
  EXPECT_EQ(get_status(0).lent_pages, 0);
}

// Server 0 has lent 20 pages to server 1, and drains without a notice.
class OpenEndedDrainTest : public ScriptedFleetTest {
 protected:
  OpenEndedDrainTest() : ScriptedFleetTest({.max_remote_batch_pages = 0}) {
    start_servers(2);
    run_for(2s);
    borrow_pages(1, 0, 20);
    run_step(0, [](Tracker& tracker, TimePoint now) { tracker.start_open_ended_drain(now); });
  }

  // The borrower returns one page after each `interval`.
  void return_pages(int page_count, Duration interval) {
    for (; page_count > 0; --page_count) {
      run_for(interval);
      fleet.get_process(1)->vacate_remote_pages(kFirst, get_incarnation(0), 1);
    }
    run_for(10ms);
  }
};

TEST_F(OpenEndedDrainTest, LastsWhilePagesKeepReturning) {
  return_pages(20, 59s);
  EXPECT_EQ(get_status(0).lent_pages, 0);
  EXPECT_EQ(get_cache(1).get_dropped_page_count(), 0);
}

TEST_F(OpenEndedDrainTest, EndsWhenTheBorrowerStalls) {
  return_pages(3, 59s);
  run_for(kDrainStallTimeout - 1s);
  EXPECT_EQ(get_status(0).lent_pages, 17);
  run_for(2s);
  EXPECT_EQ(get_status(0).lent_pages, 0);
  expect_exact_ownership();
}

TEST_F(OpenEndedDrainTest, OwnersLaterNoticeTakesOnlyItsOwnPages) {
  return_pages(3, 59s);
  ASSERT_EQ(recall_pages(1, 2, 500ms), 2);
  run_for(10s);
  EXPECT_EQ(get_cache(1).get_dropped_page_count(), 2);
}

TEST_F(OpenEndedDrainTest, ShutdownEndsItOnTime) {
  return_pages(3, 59s);
  run_step(0, [](Tracker& tracker, TimePoint now) { tracker.prepare_shutdown(8s, now); });
  return_pages(2, 4001ms);
  EXPECT_EQ(get_status(0).lent_pages, 0);
}

}  // namespace
}  // namespace memtide
