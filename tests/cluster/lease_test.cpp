#include <gmock/gmock.h>

#include "tests/cluster/scripted_fleet.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

// Server 0 lends, and servers 1 and 2 borrow.
class LeaseTest : public ScriptedFleetTest {
 protected:
  LeaseTest() {
    start_servers(3);
    run_for(2s);
  }

  uint32_t return_pages(uint32_t page_count) {
    return run_action(
        1, [&](Market& market) { return market.return_pages(kFirst, get_incarnation(0), page_count, {}); });
  }
  void prefer_preemption(size_t victim) {
    policies[0]->answer = {.preemptions = {{{get_incarnation(victim), kFirst}, kUnlimitedPages}}};
  }
};

TEST_F(LeaseTest, GrantIsRenewedAndCarriesBidsAndQuote) {
  policies[0]->answer.quote = "quote";
  filter_control = [](const wire::Control& message) { return message.heartbeat().bids().empty(); };
  borrow_pages(1, 0, 12);
  ASSERT_EQ(policies[1]->outcomes.size(), 1);
  EXPECT_EQ(policies[1]->outcomes[0].granted_pages, 12);
  EXPECT_EQ(policies[1]->outcomes[0].quote, "quote");
  EXPECT_EQ(policies[0]->get_market().get_lent_leases().at(0).bid, "bid");
  EXPECT_EQ(fleet.get_process(1)->get_tracker().get_recent_trades().back().reason.text, "test");

  filter_control = [](const auto&) { return true; };
  policies[1]->bid = "new bid";
  run_for(60s);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 12);
  EXPECT_EQ(policies[0]->get_market().get_lent_leases().at(0).bid, "new bid");
  EXPECT_EQ(get_status(0).counters.reconciliations, 0);
  EXPECT_LE(get_status(1).counters.control_messages_sent, 70);
  expect_exact_ownership();
}

TEST_F(LeaseTest, PeriodicHeartbeatsArriveInTheLendersSlots) {
  borrow_pages(1, 0, 5);
  borrow_pages(2, 0, 5);
  std::vector<std::chrono::microseconds> slot_offsets;
  filter_control = [&](const wire::Control& message) {
    if (message.has_renewal()) slot_offsets.emplace_back(message.renewal().slot_offset_us());
    return true;
  };
  run_for(10s);
  EXPECT_GE(slot_offsets.size(), 16);
  EXPECT_THAT(slot_offsets, testing::Each(testing::Lt(10ms)));
}

TEST_F(LeaseTest, SimultaneousRequestsStopAtTheFloor) {
  run_action(1, [&](Market& market) { return market.request_pages(kFirst, get_incarnation(0), 20, "", {}); });
  borrow_pages(2, 0, 20);
  EXPECT_EQ(get_cache(0).get_local_page_count(), kFloorPages);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 20);
  EXPECT_EQ(get_cache(2).get_remote_page_count(), 10);
}

TEST_F(LeaseTest, RecallServesTheLenderAtOnceWhileTheBorrowerIsPaused) {
  borrow_pages(1, 0, 20);
  fleet.get_process(1)->set_paused(true);
  EXPECT_EQ(recall_pages(1, 15), 15);
  EXPECT_EQ(get_cache(0).get_local_page_count(), 35);
  run_for(1s);
  fleet.get_process(1)->set_paused(false);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 5);
  expect_exact_ownership();
}

TEST_F(LeaseTest, PreemptedPagesMoveAfterTheAcknowledgement) {
  borrow_pages(1, 0, 20);
  prefer_preemption(1);
  borrow_pages(2, 0, 8);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 12);
  EXPECT_EQ(get_cache(2).get_remote_page_count(), 8);
  expect_exact_ownership();
}

TEST_F(LeaseTest, HolderKeepsPagesWhoseIdleOfferWasStale) {
  borrow_pages(1, 0, 20);
  policies[0]->answer = {.preemptions = {{{get_incarnation(1), kFirst}, 8, 250ms, /*is_conditional=*/true}}};
  borrow_pages(2, 0, 8);
  EXPECT_EQ(return_pages(3), 3);
  run_for(2 * kDrainStallTimeout);
  EXPECT_EQ(policies[2]->outcomes.at(0).granted_pages, 3);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 17);
  EXPECT_EQ(get_status(1).counters.unreplaced_pages + get_status(1).counters.lost_pages, 0);
  expect_exact_ownership();
}

TEST_F(LeaseTest, OwnersNoticeReplacesAConditionalOne) {
  borrow_pages(1, 0, 20);
  policies[0]->answer = {.preemptions = {{{get_incarnation(1), kFirst}, 20, 1s, /*is_conditional=*/true}}};
  borrow_pages(2, 0, 20);
  EXPECT_EQ(recall_pages(1, 20, 200ms), 20);
  run_for(500ms);
  EXPECT_EQ(get_cache(0).get_local_page_count(), kSizePages);
  expect_exact_ownership();
}

TEST_F(LeaseTest, PagesOfSilentBorrowerAreNotLentAgainWithinItsTerm) {
  borrow_pages(1, 0, 20);
  isolate_server(1);
  prefer_preemption(1);
  borrow_pages(2, 0, 8);
  run_for(1500ms);
  EXPECT_EQ(policies[2]->outcomes.at(0).granted_pages, 0);
  EXPECT_EQ(get_cache(0).get_local_page_count(), 28);

  run_for(8200ms);
  policies[0]->answer = ScriptedPolicy().answer;
  borrow_pages(2, 0, 30);
  EXPECT_EQ(get_cache(2).get_remote_page_count(), 30);
}

TEST_F(LeaseTest, BorrowerStopsBeforeTheLenderLendsItsPagesAgain) {
  borrow_pages(1, 0, 30);
  isolate_server(1);
  run_for(8s);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 0);
  EXPECT_EQ(get_status(0).counters.expired_pages, 30);
  expect_exact_ownership();
  borrow_pages(2, 0, 30);
  EXPECT_LE(get_cache(2).get_remote_page_count(), 10);
  run_for(1600ms);
  borrow_pages(2, 0, 30);
  EXPECT_EQ(get_cache(2).get_remote_page_count(), 30);
}

// The outages start at every phase of the heartbeats. Messages stay lost for 1.5 s more, as while TCP
// recovers.
TEST_F(LeaseTest, PartitionShorterThanTheTermLosesNoPage) {
  borrow_pages(1, 0, 20);
  for (Duration offset{}; offset < 1200ms; offset += 10ms) {
    const uint64_t heartbeat_count = get_status(1).counters.control_messages_sent;
    while (get_status(1).counters.control_messages_sent == heartbeat_count) run_for(1ms);
    run_for(offset);
    isolate_server(1);
    run_for(4999ms + 1500ms);
    fleet.get_network().unblock_links();
    run_for(2s);
    ASSERT_EQ(get_cache(1).get_remote_page_count(), 20) << to_seconds(offset);
  }
}

TEST_F(LeaseTest, PauseShorterThanTheTermLosesNoPage) {
  borrow_pages(1, 0, 20);
  for (int round = 0; round < 100; ++round) {
    run_for(1s + round * 13ms);
    fleet.get_process(round % 2)->set_paused(true);
    run_for(4999ms);
    fleet.get_process(round % 2)->set_paused(false);
    ASSERT_TRUE(fleet.get_process(1)->can_use_lender(get_incarnation(0))) << round;
  }
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 20);
}

TEST_F(LeaseTest, LenderThatStatesNoValidityIsTrustedOnlyForItsTerm) {
  borrow_pages(1, 0, 20);
  wire::Control renewal;
  filter_control = [&](const wire::Control& message) {
    if (message.has_renewal()) renewal = message;
    return !message.has_renewal();
  };
  run_for(1200ms);
  renewal.mutable_renewal()->clear_validity_ms();
  run_step(1, [&](Tracker& tracker, TimePoint now) {
    EXPECT_TRUE(tracker.on_control_message(renewal.SerializeAsString(), now));
  });
  run_for(5s);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 0);
}

TEST_F(LeaseTest, RenewalDoesNotCountWhileARecallIsMissing) {
  borrow_pages(1, 0, 20);
  filter_control = [](const wire::Control& message) { return message.renewal().changes().empty(); };
  recall_pages(1, 5);
  run_for(8s);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 0);
}

TEST_F(LeaseTest, LostGrantIsRetransmitted) {
  filter_control = [](const wire::Control& message) { return message.renewal().changes().empty(); };
  borrow_pages(1, 0, 20);
  ASSERT_EQ(get_cache(1).get_remote_page_count(), 0);
  filter_control = [](const auto&) { return true; };
  run_for(1200ms);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 20);
}

TEST_F(LeaseTest, LostReturnIsReconciled) {
  borrow_pages(1, 0, 20);
  filter_control = [](const wire::Control& message) { return message.heartbeat().returns().empty(); };
  return_pages(7);
  run_for(500ms);
  EXPECT_EQ(get_status(0).counters.reconciliations, 1);
  EXPECT_EQ(get_status(0).lent_pages, 13);
  expect_exact_ownership();
}

TEST_F(LeaseTest, ReplayedMessagesChangeNothing) {
  std::vector<wire::Control> messages;
  filter_control = [&](const wire::Control& message) { return messages.emplace_back(message).session() > 0; };
  borrow_pages(1, 0, 20);
  return_pages(20);
  run_for(2s);
  borrow_pages(1, 0, 30);
  recall_pages(1, 5);
  run_for(2s);
  for (const wire::Control& message : std::vector(messages)) {
    run_step(message.sender_address() == sim::get_server_address(0) ? 1 : 0,
             [&](Tracker& tracker, TimePoint now) {
               EXPECT_TRUE(tracker.on_control_message(message.SerializeAsString(), now));
             });
  }
  run_for(2s);
  EXPECT_EQ(get_status(0).counters.granted_pages, 50);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 25);
  expect_exact_ownership();
}

TEST_F(LeaseTest, NoticeLetsTheBorrowerReplaceItsPagesFirst) {
  borrow_pages(1, 0, 20);
  EXPECT_EQ(recall_pages(1, 12, 4s), 12);
  run_for(1s);
  EXPECT_EQ(policies[1]->get_market().get_borrowed_leases().at(0).pending_recall_pages, 12);
  EXPECT_EQ(policies[0]->get_market().get_tenants().at(0).incoming_pages, 12);
  borrow_pages(1, 2, 5);
  EXPECT_EQ(get_status(0).lent_pages, 15);
  run_for(1700ms);
  EXPECT_EQ(get_status(0).lent_pages, 15);
  run_for(300ms);
  EXPECT_EQ(get_status(0).lent_pages, 8);
  EXPECT_EQ(get_cache(1).get_dropped_page_count(), 0);
}

TEST_F(LeaseTest, NoticeEndsOnTimeWithoutTheBorrower) {
  borrow_pages(1, 0, 20);
  isolate_server(1);
  recall_pages(1, 12, 1s);
  run_for(1001ms);
  EXPECT_EQ(get_cache(0).get_local_page_count(), 32);
}

TEST_F(LeaseTest, NoticeForAnotherBorrowerTakesNoPageOfAPausedOne) {
  borrow_pages(1, 0, 20);
  fleet.get_process(1)->set_paused(true);
  policies[0]->answer = {.preemptions = {{{get_incarnation(1), kFirst}, 8, 250ms}}};
  borrow_pages(2, 0, 8);
  run_for(2s);
  EXPECT_TRUE(policies[0]->get_market().get_lent_leases().at(0).is_silent);
  fleet.get_process(1)->set_paused(false);
  run_for(2s);
  EXPECT_EQ(get_cache(1).get_dropped_page_count(), 0);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 20);
  EXPECT_FALSE(policies[0]->get_market().get_lent_leases().at(0).is_silent);
  borrow_pages(2, 0, 8);
  run_for(1s);
  EXPECT_EQ(get_cache(2).get_remote_page_count(), 8);
  expect_exact_ownership();
}

TEST_F(LeaseTest, DrainRefusesRequestsAndReportsProgress) {
  borrow_pages(1, 0, 20);
  run_step(0, [](Tracker& tracker, TimePoint now) { tracker.start_drain(60s, now); });
  borrow_pages(2, 0, 5);
  EXPECT_EQ(policies[2]->outcomes.at(0).granted_pages, 0);
  EXPECT_EQ(get_status(0).supply.lendable_pages, 0);
  run_for(58s);
  EXPECT_EQ(get_status(0).lent_pages, 20);
  run_for(1s);
  EXPECT_EQ(get_status(0).drain_initial_pages, 20);
  EXPECT_EQ(get_status(1).counters.unreplaced_pages, 20);
  EXPECT_EQ(get_status(1).tenants.at(0).unreplaced_pages, 20);
  EXPECT_EQ(get_status(1).tenants.at(1).unreplaced_pages, 0);
  EXPECT_EQ(get_status(0).lent_pages, 0);
  EXPECT_EQ(get_cache(1).get_dropped_page_count(), 0);
}

TEST_F(LeaseTest, DrainWaitsForAReplacementThatComesLateInItsNotice) {
  borrow_pages(1, 0, 20);
  run_step(0, [](Tracker& tracker, TimePoint now) { tracker.start_drain(60s, now); });
  run_for(55s);
  ASSERT_EQ(get_cache(1).get_remote_page_count(), 20);
  borrow_pages(1, 2, 20);
  EXPECT_EQ(get_status(0).lent_pages, 0);
  EXPECT_EQ(get_status(1).counters.unreplaced_pages, 0);
}

TEST_F(LeaseTest, TenantAtMaxRemoteReplacesPagesUnderNoticeAndNoMore) {
  reload_server(1, [](auto& settings) { settings.tenants[0].max_remote_pages = 20; });
  borrow_pages(1, 0, 20);
  recall_pages(1, 15, 60s);
  run_for(10ms);
  EXPECT_EQ(borrow_pages(1, 2, 30), 15);
  EXPECT_EQ(get_status(0).lent_pages, 5);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 20);
  EXPECT_EQ(borrow_pages(1, 2, 1), 0);
}

TEST_F(LeaseTest, LenderUsesTheShorterTermOfItsBorrower) {
  sim::ServerOptions options = make_server_options();
  options.lease_term = 1s;
  const size_t borrower = fleet.get_server_count();
  start_servers(1, options);
  run_for(2s);
  ASSERT_EQ(borrow_pages(borrower, 0, 20), 20);
  run_for(5s);
  ASSERT_EQ(get_status(0).lent_pages, 20);
  fleet.crash_server(borrower);
  run_for(2400ms);
  EXPECT_EQ(get_status(0).lent_pages, 0);
}

TEST_F(LeaseTest, BorrowerWithALeaseGrowsWhileGossipIsLost) {
  borrow_pages(1, 0, 5);
  delivers_gossip = false;
  run_for(30s);
  ASSERT_EQ(get_status(0).member_count, 1);
  borrow_pages(1, 0, 5);
  EXPECT_EQ(get_status(0).lent_pages, 10);
}

TEST_F(LeaseTest, BorrowerWithABandwidthLimitStartsToVacateInTime) {
  reload_server(1, [](auto& settings) { settings.max_bandwidth = 2 * kMiB; });
  borrow_pages(1, 0, 20);
  run_step(0, [](Tracker& tracker, TimePoint now) { tracker.start_drain(60s, now); });
  run_for(35s);
  EXPECT_EQ(get_status(0).lent_pages, 20);
  run_for(5s);
  EXPECT_EQ(get_status(0).lent_pages, 0);
}

TEST_F(LeaseTest, BorrowerOnASlowLinkStartsToVacateInTime) {
  borrow_pages(1, 0, 20);
  // At these rates the transfer takes 10 s and 32 s.
  for (const auto& [bytes_per_second, release_time] :
       {std::pair(2 * kMiB, 39s), std::pair(640 * kKiB, 20s)}) {
    run_step(0, [](Tracker& tracker, TimePoint now) { tracker.start_drain(60s, now); });
    for (int sample_index = 0; sample_index < 2; ++sample_index) {
      run_for(500ms);
      run_step(1, [this, rate = bytes_per_second](Tracker& tracker, TimePoint now) {
        tracker.on_transfer_rate(get_incarnation(0), static_cast<double>(rate), now);
      });
    }
    run_for(release_time - 2s);
    EXPECT_EQ(get_status(0).lent_pages, 20);
    run_for(2s);
    EXPECT_EQ(get_status(0).lent_pages, 0);
    run_step(0, [](Tracker& tracker, TimePoint now) { tracker.stop_drain(now); });
    run_for(2s);
    borrow_pages(1, 0, 20);
  }
}

TEST_F(LeaseTest, LenderRefusesBorrowersBeyondItsDescriptors) {
  sim::ServerOptions options = make_server_options();
  options.max_borrower_connections = 7;  // A borrower with one worker needs 4.
  start_servers(1, options);
  run_for(2s);
  for (const size_t borrower : {1, 2, 1}) borrow_pages(borrower, 3, 5);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 10);
  EXPECT_EQ(get_cache(2).get_remote_page_count(), 0);
  EXPECT_EQ(policies[2]->outcomes.at(0).lender_supply.idle_pages, 0);

  run_action(1, [&](Market& market) { return market.return_pages(kFirst, get_incarnation(3), 10, {}); });
  run_for(3s);
  borrow_pages(2, 3, 5);
  EXPECT_EQ(get_cache(2).get_remote_page_count(), 5);
}

TEST_F(LeaseTest, StalledRateSamplesDoNotShortenANotice) {
  const auto report_rate = [this](double bytes_per_second) {
    run_step(1, [&](Tracker& tracker, TimePoint now) {
      tracker.on_transfer_rate(get_incarnation(0), bytes_per_second, now);
    });
  };
  borrow_pages(1, 0, 20);
  run_step(0, [](Tracker& tracker, TimePoint now) { tracker.start_drain(60s, now); });
  for (int stall_index = 0; stall_index < 2; ++stall_index) {
    run_for(25s);
    // Two samples overlap the stall, and end with it.
    report_rate(1.0 * kKiB);
    report_rate(2.0 * kKiB);
    run_for(500ms);
    report_rate(500.0 * kMiB);
    EXPECT_EQ(get_status(0).lent_pages, 20);
  }
  run_for(8500ms);
  EXPECT_EQ(get_status(0).lent_pages, 0);
}

TEST_F(LeaseTest, RaisedFloorDoesNotWaitForTheNoticeOfADrain) {
  borrow_pages(1, 0, 20);
  run_step(0, [](Tracker& tracker, TimePoint now) { tracker.start_drain(1h, now); });
  reload_server(0, [](auto& settings) { settings.tenants[0].floor_pages = kSizePages - 5; });
  run_for(5s);
  EXPECT_EQ(get_status(0).lent_pages, 5);
  EXPECT_EQ(get_cache(1).get_dropped_page_count(), 0);
}

TEST_F(LeaseTest, OperatorRecallTakesBackAllPages) {
  borrow_pages(1, 0, 20);
  borrow_pages(2, 0, 5);
  run_step(0, [](Tracker& tracker, TimePoint now) {
    EXPECT_EQ(tracker.recall_lent_pages(3, now), 3);
    EXPECT_EQ(tracker.recall_lent_pages(kUnlimitedPages, now), 22);
  });
  EXPECT_EQ(get_cache(0).get_local_page_count(), kSizePages);
}

TEST_F(LeaseTest, UndoneDrainKeepsTheLease) {
  borrow_pages(1, 0, 20);
  run_step(0, [](Tracker& tracker, TimePoint now) { tracker.start_drain(10s, now); });
  run_for(1s);
  run_step(0, [](Tracker& tracker, TimePoint now) { tracker.stop_drain(now); });
  run_for(20s);
  borrow_pages(1, 0, 5);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 25);
}

TEST_F(LeaseTest, ShutdownEndsLeasesInBothDirections) {
  borrow_pages(1, 0, 20);
  borrow_pages(2, 1, 20);
  fleet.shut_down_server(1);
  run_for(1ms);
  expect_exact_ownership();
  EXPECT_EQ(get_status(0).member_count, 2);
}

TEST_F(LeaseTest, RestartedLenderIsDetectedByTheNextHeartbeat) {
  borrow_pages(1, 0, 20);
  fleet.start_server(0);
  run_for(1200ms);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 0);
}

TEST_F(LeaseTest, DelayedRequestOfReplacedIncarnationIsRefused) {
  std::string request;
  filter_control = [&](const wire::Control& message) { return !message.SerializeToString(&request); };
  borrow_pages(1, 0, 20);
  for (int restart = 0; restart < 2; ++restart) {
    fleet.start_server(1);
    run_for(2s);
  }
  run_step(0,
           [&](Tracker& tracker, TimePoint now) { EXPECT_TRUE(tracker.on_control_message(request, now)); });
  EXPECT_EQ(get_status(0).counters.requests_refused, 1);
}

TEST_F(LeaseTest, GrantThatIsNeverAcknowledgedEndsEarly) {
  filter_control = [](const wire::Control& message) { return message.heartbeat().applied_sequence() == 0; };
  borrow_pages(1, 0, 20);
  fleet.crash_server(1);
  ASSERT_EQ(get_status(0).lent_pages, 20);
  run_for(3s);
  EXPECT_EQ(get_status(0).lent_pages, 0);
}

TEST_F(LeaseTest, PartitionJustAfterTheFirstGrantLosesNoPage) {
  borrow_pages(1, 0, 20);
  isolate_server(1);
  run_for(6500ms);
  fleet.get_network().unblock_links();
  run_for(5s);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 20);
}

TEST_F(LeaseTest, DelayedHeartbeatDoesNotProlongTheLeaseOfDeadBorrower) {
  borrow_pages(1, 0, 20);
  std::string heartbeat;
  filter_control = [&](const wire::Control& message) { return !message.SerializeToString(&heartbeat); };
  run_for(1200ms);
  fleet.crash_server(1);
  run_for(4s);
  run_step(0,
           [&](Tracker& tracker, TimePoint now) { EXPECT_TRUE(tracker.on_control_message(heartbeat, now)); });
  run_for(3s);
  EXPECT_EQ(get_status(0).lent_pages, 20);
  run_for(1500ms);
  EXPECT_EQ(get_status(0).lent_pages, 0);
}

TEST_F(LeaseTest, DelayedRenewalCountsFromItsHeartbeat) {
  borrow_pages(1, 0, 20);
  std::string renewal;
  filter_control = [&](const wire::Control& message) {
    return !message.has_renewal() || !message.SerializeToString(&renewal);
  };
  run_for(1200ms);
  isolate_server(1);
  run_for(3s);
  run_step(1,
           [&](Tracker& tracker, TimePoint now) { EXPECT_TRUE(tracker.on_control_message(renewal, now)); });
  run_for(4s);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 20);
  run_for(1s);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 0);
}

TEST_F(LeaseTest, RequestToDeadLenderTimesOut) {
  isolate_server(0);
  borrow_pages(1, 0, 20);
  EXPECT_EQ(borrow_pages(1, 0, 20), 0);
  run_for(1s);
  ASSERT_EQ(policies[1]->outcomes.size(), 1);
  EXPECT_TRUE(policies[1]->outcomes[0].has_timed_out);
}

TEST_F(LeaseTest, OtherZoneOrPageSizeCannotBorrow) {
  sim::ServerOptions options = make_server_options();
  options.zone = "west";
  start_servers(1, options);
  options.zone = "";
  options.page_bytes = 64 * kKiB;
  start_servers(1, options);
  run_for(3s);
  for (const size_t server : {3, 4}) {
    EXPECT_EQ(get_status(server).member_count, 5);
    EXPECT_TRUE(policies[server]->get_market().get_offers().empty());
    EXPECT_EQ(borrow_pages(server, 0, 5), 0);
  }
}

TEST_F(LeaseTest, MalformedAndIncompatibleMessagesAreErrors) {
  wire::Control message;
  message.set_lender(get_incarnation(0));
  message.set_borrower(1);
  message.mutable_version()->set_current(1);
  wire::Extents& extents = *message.mutable_heartbeat()->add_returns();
  extents.add_first_pages(0);
  extents.add_page_counts(1U << 31);
  extents.add_generations(1);
  run_step(0, [&](Tracker& tracker, TimePoint now) {
    EXPECT_THAT(tracker.on_control_message("\xff\xff", now).error(), HasSubstr("malformed"));
    EXPECT_THAT(tracker.on_control_message(message.SerializeAsString(), now).error(), HasSubstr("extent"));
    message.mutable_version()->set_current(8);
    message.mutable_version()->set_oldest_compatible(7);
    EXPECT_THAT(tracker.on_control_message(message.SerializeAsString(), now).error(), HasSubstr("7 to 8"));
  });
  EXPECT_EQ(get_status(0).counters.invalid_messages, 3);
}

using ReclaimStormTest = ScriptedFleetTest;

TEST_F(ReclaimStormTest, RecallFromManyBorrowersWaitsForNone) {
  constexpr uint32_t kBorrowerCount = 200;
  constexpr uint32_t kLeasePages = 205;
  checks_steps = false;
  sim::ServerOptions options = make_server_options();
  options.settings.tenants[0].size_pages = 262144;
  start_servers(1, options);
  start_servers(kBorrowerCount);
  run_for(1s);
  for (size_t borrower = 1; borrower <= kBorrowerCount; ++borrower) {
    borrow_pages(borrower, 0, kLeasePages);
    fleet.get_process(borrower)->set_paused(borrower % 10 == 0);
  }
  const uint32_t initial_pages = get_cache(0).get_local_page_count();
  ASSERT_EQ(initial_pages, 262144 - (kBorrowerCount * kLeasePages));
  run_step(0, [](Tracker& tracker, TimePoint now) { tracker.start_drain(0s, now); });
  EXPECT_GT(get_cache(0).get_local_page_count(), initial_pages);
  run_for(1ms);
  EXPECT_EQ(get_cache(0).get_local_page_count(), 262144);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 0);
}

}  // namespace
}  // namespace memtide
