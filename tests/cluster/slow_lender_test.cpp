// How trackers act on the transport's reports of slow, unreachable and congested lenders.
#include "tests/cluster/scripted_fleet.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

// Servers 0 and 3 lend, and servers 1 and 2 borrow.
class SlowLenderTest : public ScriptedFleetTest {
 protected:
  SlowLenderTest() {
    start_servers(4);
    run_for(2s);
  }

  void report_event(size_t borrower, size_t lender, LenderEvent event) {
    run_step(borrower, [&](Tracker& tracker, TimePoint now) {
      tracker.on_lender_event(get_incarnation(lender), event, now);
    });
    run_for(10ms);
  }
  uint32_t count_pending_recall_pages(size_t borrower) {
    uint32_t page_count = 0;
    for (const BorrowedLease& lease : policies[borrower]->get_market().get_borrowed_leases())
      page_count += lease.pending_recall_pages;
    return page_count;
  }
  bool has_offer(size_t borrower, size_t lender) {
    return std::ranges::count(policies[borrower]->get_market().get_offers(), get_incarnation(lender),
                              &Offer::lender) > 0;
  }
};

TEST_F(SlowLenderTest, SmallLeaseStaysUntilItIsReplacedAndTheLenderIsAvoidedForAWhile) {
  borrow_pages(1, 0, 5);
  ASSERT_TRUE(has_offer(1, 0));
  report_event(1, 0, LenderEvent::kSlow);
  EXPECT_EQ(count_pending_recall_pages(1), 5);
  run_for(6s);
  EXPECT_EQ(get_status(0).lent_pages, 5);
  borrow_pages(1, 3, 5);
  EXPECT_EQ(get_status(0).lent_pages, 0);
  EXPECT_EQ(get_status(1).counters.lost_pages, 0);
  EXPECT_FALSE(has_offer(1, 0));
  EXPECT_EQ(borrow_pages(1, 0, 8), 0);
  run_for(25s);
  EXPECT_EQ(borrow_pages(1, 0, 8), 8);
  expect_exact_ownership();
}

TEST_F(SlowLenderTest, LostRequestIsRetransmittedAtOnce) {
  borrow_pages(1, 0, 5);
  filter_control = [](const wire::Control& message) { return message.heartbeat().requests().empty(); };
  borrow_pages(1, 0, 7);
  filter_control = [](const auto&) { return true; };
  run_for(60ms);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 12);
  run_for(4s);
  EXPECT_EQ(get_status(0).counters.requests_received, 2);
  expect_exact_ownership();
}

TEST_F(SlowLenderTest, SilentLenderDoesNotHoldUpTheTenantsDemand) {
  filter_control = [](const auto&) { return false; };
  borrow_pages(1, 0, 7);
  const auto get_tenant = [&] { return policies[1]->get_market().get_tenants().front(); };
  EXPECT_EQ(get_tenant().requested_pages, 7);
  run_for(60ms);
  EXPECT_EQ(get_tenant().requested_pages, 0);
  EXPECT_TRUE(get_tenant().has_overdue_request);
  EXPECT_FALSE(has_offer(1, 0));
  EXPECT_TRUE(has_offer(1, 3));

  filter_control = [](const auto&) { return true; };
  run_for(100ms);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 7);
  EXPECT_TRUE(has_offer(1, 0));
}

TEST_F(SlowLenderTest, RequestWhoseAnswerIsLostIsGrantedOnce) {
  filter_control = [](const wire::Control& message) { return !message.has_renewal(); };
  borrow_pages(1, 0, 7);
  filter_control = [](const auto&) { return true; };
  run_for(60ms);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 7);
  run_for(4s);
  EXPECT_EQ(get_status(0).counters.requests_received, 1);
}

TEST_F(SlowLenderTest, LargeLeaseIsVacatedOnlyAsItIsReplaced) {
  borrow_pages(1, 0, 30);
  report_event(1, 0, LenderEvent::kSlow);
  borrow_pages(1, 3, 12);
  run_for(20s);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 30);
  EXPECT_EQ(count_pending_recall_pages(1), 18);
  run_for(11s);
  EXPECT_EQ(count_pending_recall_pages(1), 0);
  expect_exact_ownership();
}

TEST_F(SlowLenderTest, TenantAtMaxRemoteLeavesASlowLender) {
  reload_server(1, [](auto& settings) { settings.tenants[0].max_remote_pages = 20; });
  borrow_pages(1, 0, 20);
  report_event(1, 0, LenderEvent::kSlow);
  EXPECT_EQ(borrow_pages(1, 3, 30), 20);
  EXPECT_EQ(get_status(0).lent_pages, 0);
}

TEST_F(SlowLenderTest, LargeLeaseStaysIfNoOtherServerHasIdlePages) {
  borrow_pages(1, 0, 20);
  for (const size_t server : {2, 3})
    run_step(server, [](Tracker& tracker, TimePoint now) { tracker.start_drain({}, now); });
  run_for(10s);
  report_event(1, 0, LenderEvent::kSlow);
  EXPECT_EQ(count_pending_recall_pages(1), 0);
  EXPECT_EQ(borrow_pages(1, 0, 5), 5);
}

TEST_F(SlowLenderTest, BorrowerDoesNotAvoidAllOfItsLenders) {
  for (const size_t lender : {0, 2, 3}) borrow_pages(1, lender, 8);
  for (const size_t lender : {0, 2, 3}) report_event(1, lender, LenderEvent::kSlow);
  EXPECT_EQ(count_pending_recall_pages(1), 8);
}

TEST_F(SlowLenderTest, LenderThatAllOfItsBorrowersFindSlowStillLends) {
  for (const size_t borrower : {1, 2}) borrow_pages(borrower, 0, 8);
  for (const size_t borrower : {1, 2}) report_event(borrower, 0, LenderEvent::kSlow);
  borrow_pages(3, 0, 4);
  EXPECT_EQ(get_cache(3).get_remote_page_count(), 4);
}

TEST_F(SlowLenderTest, CongestedLenderLosesFewOfItsManyBorrowers) {
  constexpr size_t kServerCount = 60;
  checks_steps = false;
  start_servers(kServerCount - 4);
  run_for(5s);
  policies[0]->answer.donations.push_back({kSecond, kUnlimitedPages});
  for (size_t borrower = 1; borrower < kServerCount; ++borrower) borrow_pages(borrower, 0, 1);
  run_for(2s);
  size_t leaving_count = 0;
  for (size_t borrower = 1; borrower < kServerCount; ++borrower) {
    report_event(borrower, 0, LenderEvent::kSlow);
    leaving_count += count_pending_recall_pages(borrower);
  }
  EXPECT_GT(leaving_count, 0);
  EXPECT_LT(leaving_count, 20);
  EXPECT_TRUE(policies[0]->get_market().can_lend());
}

TEST_F(SlowLenderTest, UnreachableLenderKeepsItsPagesIfItRecoversWithinTheTerm) {
  borrow_pages(1, 0, 8);
  report_event(1, 0, LenderEvent::kUnreachable);
  run_for(4500ms);
  EXPECT_EQ(count_pending_recall_pages(1), 8);
  report_event(1, 0, LenderEvent::kReachable);
  run_for(10s);
  EXPECT_EQ(count_pending_recall_pages(1), 0);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 8);
}

TEST_F(SlowLenderTest, PagesOfAnUnreachableLenderAreReplacedAndNotVacated) {
  borrow_pages(1, 0, 8);
  report_event(1, 0, LenderEvent::kUnreachable);
  borrow_pages(1, 2, 5);
  EXPECT_EQ(
      run_action(1, [&](Market& market) { return market.return_pages(kFirst, get_incarnation(0), 8, {}); }),
      3);
  run_for(6s);
  EXPECT_EQ(count_pending_recall_pages(1), 0);
  EXPECT_EQ(policies[1]->get_market().get_tenants().at(0).remote_pages, 5);
  report_event(1, 0, LenderEvent::kReachable);
  run_for(10s);
  EXPECT_EQ(policies[1]->get_market().get_tenants().at(0).remote_pages, 13);
  EXPECT_EQ(get_status(0).lent_pages, 8);
}

TEST_F(SlowLenderTest, UnreachableLenderKeepsItsPagesAndTheirBidWhileHeartbeatsAreAnswered) {
  borrow_pages(1, 0, 8);
  policies[1]->bid = "reachable";
  run_for(2s);
  report_event(1, 0, LenderEvent::kUnreachable);
  policies[1]->bid = "unreachable";
  run_for(29s);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 8);
  EXPECT_EQ(policies[0]->get_market().get_lent_leases().at(0).bid, "reachable");
  expect_exact_ownership();
}

// The transport reports a full link as an unreachable lender.
TEST_F(SlowLenderTest, LinkThatIsFullForAMinuteCostsNoPage) {
  borrow_pages(1, 0, 8);
  report_event(1, 0, LenderEvent::kUnreachable);
  run_for(60s);
  report_event(1, 0, LenderEvent::kReachable);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 8);
  expect_exact_ownership();
}

TEST_F(SlowLenderTest, BlockedLenderLosesItsSessionAlthoughHeartbeatsAreAnswered) {
  borrow_pages(1, 0, 8);
  report_event(1, 0, LenderEvent::kUnreachable);
  run_for(30s);
  report_event(1, 0, LenderEvent::kBlocked);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 0);
  expect_exact_ownership();
}

TEST_F(SlowLenderTest, LinkThatIsTooFullForHandshakesCostsNoPage) {
  borrow_pages(1, 0, 8);
  fleet.get_network().set_conditions({.min_delay = 400ms, .max_delay = 400ms});
  report_event(1, 0, LenderEvent::kUnreachable);
  run_for(30s);
  report_event(1, 0, LenderEvent::kBlocked);
  // After the congestion, a heartbeat can be answered before a handshake ends.
  fleet.get_network().set_conditions({});
  run_for(4s);
  report_event(1, 0, LenderEvent::kBlocked);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 8);
  expect_exact_ownership();
}

TEST_F(SlowLenderTest, CachesStopUsingAnUnreachableLenderAtTheExpiryWithoutATick) {
  borrow_pages(1, 0, 8);
  report_event(1, 0, LenderEvent::kUnreachable);
  isolate_server(0);
  run_for(7900ms);
  fleet.get_process(1)->set_paused(true);
  ASSERT_TRUE(fleet.get_process(1)->can_use_lender(get_incarnation(0)));
  run_for(200ms);
  EXPECT_FALSE(fleet.get_process(1)->can_use_lender(get_incarnation(0)));
}

TEST_F(SlowLenderTest, CongestedLenderKeepsItsPagesAndGetsNoMoreForAMoment) {
  borrow_pages(1, 0, 16);
  report_event(1, 0, LenderEvent::kCongested);
  EXPECT_FALSE(has_offer(1, 0));
  EXPECT_EQ(borrow_pages(1, 0, 8), 0);
  EXPECT_EQ(count_pending_recall_pages(1), 0);
  run_for(3s);
  EXPECT_EQ(get_status(0).lent_pages, 16);
  EXPECT_EQ(borrow_pages(1, 0, 8), 8);
}

TEST_F(SlowLenderTest, BorrowerWithACongestedLinkOfItsOwnKeepsOneLender) {
  for (const size_t lender : {0, 2, 3}) borrow_pages(1, lender, 8);
  for (const size_t lender : {0, 2, 3}) report_event(1, lender, LenderEvent::kCongested);
  EXPECT_EQ(borrow_pages(1, 3, 4), 4);
}

}  // namespace
}  // namespace memtide
