// The first tenant of server 1 borrows at server 0, has replicas at server 2, and moves to the second tenant
// of another server.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/cluster/scripted_fleet.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

constexpr size_t kLender = 0;
constexpr size_t kSource = 1;
constexpr size_t kReplicaHost = 2;
constexpr size_t kDestination = 3;
constexpr uint32_t kPageCount = 20;
constexpr Duration kClaimTimeout = 2s;

class LeaseTransferTest : public ScriptedFleetTest {
 protected:
  void SetUp() override {
    start_servers(4);
    run_for(3s);
    policies[kReplicaHost]->supply = {.idle_pages = kSizePages, .lendable_pages = kSizePages};
    run_action(kReplicaHost, [](Market& market) {
      market.set_replica_floor(kFirst, 0);
      return 0;
    });
    borrow_pages(kSource, kLender, kPageCount);
    run_action(kSource, [&](Market& market) {
      return market.request_replica_pages(kFirst, get_incarnation(kReplicaHost), kPageCount);
    });
    run_for(10ms);
    ASSERT_EQ(get_cache(kSource).get_replicas().get_page_count(), kPageCount);
  }

  void authorize_move(size_t destination = kDestination) {
    run_step(kSource, [&](Tracker& tracker, TimePoint now) {
      tracker.authorize_lease_transfer(kFirst, get_incarnation(destination), now);
    });
    run_for(10ms);
  }

  void commit_move() {
    run_step(kSource, [&](Tracker&, TimePoint) { commit = fleet.get_process(kSource)->commit_move(kFirst); });
  }

  Result<> claim_leases(size_t destination = kDestination) {
    Result<> result;
    run_step(destination, [&](Tracker&, TimePoint) {
      result = fleet.get_process(destination)->accept_move(kSecond, commit, kClaimTimeout);
    });
    run_for(10ms);
    return result;
  }

  void move_tenant(size_t destination = kDestination) {
    authorize_move(destination);
    commit_move();
    ASSERT_TRUE(claim_leases(destination));
  }

  void change_ticket(const std::function<void(wire::TransferTicket&)>& change) {
    wire::TransferTicket ticket;
    ASSERT_TRUE(ticket.ParseFromString(commit.ticket));
    change(ticket);
    commit.ticket = ticket.SerializeAsString();
  }

  uint32_t count_pages(size_t server = kDestination) const {
    return get_cache(server, kSecond).get_remote_page_count();
  }
  uint32_t count_replicas() const { return get_cache(kDestination, kSecond).get_replicas().get_page_count(); }

  sim::ServerProcess::MoveCommit commit;
};

TEST_F(LeaseTransferTest, PagesAndReplicasGetANewBorrowerAndGenerationInOneRoundTrip) {
  const LeasedPage page = get_cache(kSource).get_remote_pages().begin()->second.pages.front();
  move_tenant();
  EXPECT_EQ(count_pages(), kPageCount);
  EXPECT_EQ(count_replicas(), kPageCount);
  const sim::ServerProcess::PageUse& use = fleet.get_process(kLender)->get_page_uses().at(page.page);
  EXPECT_EQ(use.borrower, get_incarnation(kDestination));
  EXPECT_GT(use.generation, page.generation);
  EXPECT_EQ(get_status(kLender).counters.granted_pages, kPageCount);
  EXPECT_EQ(get_status(kLender).lent.at(0).tenant, "second");
  expect_exact_ownership();
  run_for(30s);
  EXPECT_EQ(count_pages(), kPageCount);
  EXPECT_EQ(get_status(kLender).counters.reconciliations, 0);
  expect_exact_ownership();
}

TEST_F(LeaseTransferTest, ALenderOfProtocolVersion1PreventsTheTransferUntilItsUpgrade) {
  const auto check_transfer = [&](TenantId tenant) {
    return fleet.get_process(kSource)->get_tracker().check_lease_transfer(tenant);
  };
  for (const size_t lender : {kLender, kReplicaHost}) {
    wire::Control renewal;
    filter_control = [&](const wire::Control& message) {
      if (message.has_renewal() && message.lender() == get_incarnation(lender)) renewal = message;
      return true;
    };
    run_for(2s);
    filter_control = [](const wire::Control&) { return true; };
    ASSERT_TRUE(check_transfer(kFirst));
    renewal.mutable_version()->set_current(1);
    run_step(kSource, [&](Tracker& tracker, TimePoint now) {
      EXPECT_TRUE(tracker.on_control_message(renewal.SerializeAsString(), now));
    });
    const Result<> result = check_transfer(kFirst);
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error(), testing::HasSubstr(fleet.get_process(lender)->get_node().name));
    EXPECT_TRUE(check_transfer(kSecond)) << "it has no page at that lender";
  }
}

TEST_F(LeaseTransferTest, ADestinationLearnsWhichLenderItCannotReach) {
  const std::vector<NodeIdentity> lenders = fleet.get_process(kSource)->get_tracker().list_lenders(kFirst);
  ASSERT_EQ(lenders.size(), 2);
  const TimePoint start_time = fleet.get_process(kDestination)->get_local_time();
  const auto find_silent_lender = [&] {
    const NodeIdentity* silent = nullptr;
    for (int count = 0; count < 2; ++count) {
      run_for(10ms);
      run_step(kDestination, [&](Tracker& tracker, TimePoint now) {
        silent = tracker.poll_lenders(lenders, start_time, now);
      });
    }
    return silent != nullptr ? silent->incarnation : 0;
  };
  bool is_cut = true;
  filter_control = [&](const wire::Control& message) {
    return !is_cut || message.lender() != get_incarnation(kLender) ||
           message.borrower() != get_incarnation(kDestination);
  };
  EXPECT_EQ(find_silent_lender(), get_incarnation(kLender));
  for (int count = 0; count < 10; ++count, run_for(1s)) EXPECT_NE(find_silent_lender(), 0);
  is_cut = false;
  run_for(500ms);
  EXPECT_EQ(find_silent_lender(), 0);
  filter_control = [](const wire::Control&) { return true; };
  move_tenant();
  EXPECT_EQ(count_pages(), kPageCount);
  expect_exact_ownership();
}

// A known issue: the tenant's pause ends before the outage, which is shorter than the lease term.
TEST_F(LeaseTransferTest, ALenderThatFallsSilentAtTheCommitKeepsThePages) {
  authorize_move();
  commit_move();
  filter_control = [&](const wire::Control& message) { return message.lender() != get_incarnation(kLender); };
  ASSERT_TRUE(claim_leases());
  run_for(kClaimTimeout + 500ms);
  filter_control = [](const wire::Control&) { return true; };
  run_for(2s);
  ASSERT_EQ(get_status(kReplicaHost).counters.moved_pages, kPageCount);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_pages(), kPageCount), "count_pages");
}

TEST_F(LeaseTransferTest, TheGainedPagesOfAnArrivedTenantHaveTheNoticeOfADrainUntilAReloadNeedsMemory) {
  const auto change_tenant = [&](uint32_t size_pages, bool is_arriving) {
    reload_server(kDestination, [&](TrackerSettings& settings) {
      settings.tenants.at(1).size_pages = size_pages;
      settings.tenants.at(1).is_arriving = is_arriving;
    });
  };
  change_tenant(kSizePages, /*is_arriving=*/true);
  change_tenant(kFloorPages + 1, /*is_arriving=*/false);
  run_for(kDrainStallTimeout / 2);
  EXPECT_EQ(get_cache(kDestination, kSecond).get_local_page_count(), kSizePages);
  change_tenant(kFloorPages, /*is_arriving=*/false);
  run_for(10s);
  EXPECT_EQ(get_cache(kDestination, kSecond).get_local_page_count(), kFloorPages);
}

TEST_F(LeaseTransferTest, RepeatedClaimsAndLostAnswersChangeNothing) {
  int loss_count = 3;
  filter_control = [&](const wire::Control& message) {
    return !message.has_renewal() || message.borrower() != get_incarnation(kDestination) || --loss_count < 0;
  };
  move_tenant();
  run_for(1s);
  ASSERT_TRUE(claim_leases());
  EXPECT_EQ(count_pages(), kPageCount);
  EXPECT_EQ(count_replicas(), kPageCount);
  EXPECT_EQ(get_status(kLender).counters.moved_pages, kPageCount);
  expect_exact_ownership();
}

TEST_F(LeaseTransferTest, TheSourceMayCrashAfterTheCommit) {
  authorize_move();
  commit_move();
  fleet.crash_server(kSource);
  ASSERT_TRUE(claim_leases());
  run_for(15s);
  EXPECT_EQ(count_pages(), kPageCount);
  expect_exact_ownership();
}

TEST_F(LeaseTransferTest, RemovingTheTenantAtTheSourceReturnsNoPage) {
  authorize_move();
  commit_move();
  reload_server(kSource, [](TrackerSettings& settings) { settings.tenants.erase(settings.tenants.begin()); });
  run_for(5s);
  ASSERT_TRUE(claim_leases());
  EXPECT_EQ(count_pages(), kPageCount);
  expect_exact_ownership();
}

TEST_F(LeaseTransferTest, AClaimWaitsForALateAuthorization) {
  fleet.get_network().block_link(kSource, kLender);
  move_tenant();
  EXPECT_EQ(get_status(kLender).counters.moved_pages, 0);
  fleet.get_network().unblock_links();
  run_for(kClaimTimeout);
  EXPECT_EQ(count_pages(), kPageCount);
  expect_exact_ownership();
}

TEST_F(LeaseTransferTest, AClaimWithAnotherTokenGetsNothing) {
  authorize_move();
  commit_move();
  change_ticket([](wire::TransferTicket& ticket) { ticket.mutable_authorization()->set_token(1); });
  ASSERT_TRUE(claim_leases());
  run_for(10s);
  EXPECT_EQ(get_status(kLender).counters.moved_pages, 0);
  EXPECT_EQ(get_status(kLender).lent_pages, 0);
  expect_exact_ownership();
}

TEST_F(LeaseTransferTest, OnlyTheAuthorizedServerCanClaim) {
  authorize_move(kReplicaHost);
  commit_move();
  EXPECT_FALSE(claim_leases());
  change_ticket([&](wire::TransferTicket& ticket) {
    ticket.mutable_authorization()->set_destination(get_incarnation(kDestination));
  });
  ASSERT_TRUE(claim_leases());
  run_for(kClaimTimeout);
  EXPECT_EQ(get_status(kLender).counters.moved_pages, 0);
}

TEST_F(LeaseTransferTest, AMalformedTicketIsRefused) {
  authorize_move();
  commit_move();
  change_ticket(
      [](wire::TransferTicket& ticket) { ticket.mutable_leases(0)->mutable_pages()->add_page_counts(1); });
  EXPECT_FALSE(claim_leases());
  commit.ticket = "\xff";
  EXPECT_FALSE(claim_leases());
}

TEST_F(LeaseTransferTest, ACanceledMoveLeavesTheTenantTrading) {
  authorize_move();
  run_step(kSource, [](Tracker& tracker, TimePoint now) { tracker.cancel_lease_transfer(kFirst, now); });
  borrow_pages(kSource, kLender, 5);
  run_for(15s);
  EXPECT_EQ(get_cache(kSource).get_remote_page_count(), kPageCount + 5);
  expect_exact_ownership();
}

TEST_F(LeaseTransferTest, ASilentLendersPagesAreDroppedAfterTheTimeoutAndNotLeaked) {
  authorize_move();
  fleet.get_process(kLender)->set_paused(true);
  commit_move();
  ASSERT_TRUE(claim_leases());
  run_for(kClaimTimeout);
  EXPECT_EQ(fleet.get_process(kDestination)->get_adopted_page_count(), kPageCount);  // The replicas.
  fleet.get_process(kLender)->set_paused(false);
  run_for(1s);
  EXPECT_EQ(count_pages(), 0);
  EXPECT_EQ(get_status(kLender).lent_pages, 0);
  expect_exact_ownership();
}

TEST_F(LeaseTransferTest, AnUnreachableLenderThatAnswersWithinTheTimeoutLosesNoPage) {
  fleet.get_process(kLender)->set_paused(true);
  run_step(kSource, [&](Tracker& tracker, TimePoint now) {
    tracker.on_lender_event(get_incarnation(kLender), LenderEvent::kUnreachable, now);
  });
  move_tenant();
  run_for(kClaimTimeout / 4);
  fleet.get_process(kLender)->set_paused(false);
  run_for(kClaimTimeout);
  EXPECT_EQ(count_pages(), kPageCount);
  expect_exact_ownership();
}

TEST_F(LeaseTransferTest, PagesThatAreRecalledOrGrantedAtTheCommitAreNotTransferred) {
  authorize_move();
  recall_pages(kSource, 5);
  run_action(kSource, [&](Market& market) {
    return market.request_pages(kFirst, get_incarnation(kLender), 3, "bid", {});
  });
  commit_move();
  ASSERT_TRUE(claim_leases());
  EXPECT_EQ(count_pages(), kPageCount - 5);
  run_for(2s);
  expect_exact_ownership();
}

TEST_F(LeaseTransferTest, ANoticeFollowsThePagesToTheDestination) {
  recall_pages(kSource, 8, 3s);
  move_tenant();
  EXPECT_EQ(count_pages(), kPageCount);
  run_for(3s);
  EXPECT_EQ(count_pages(), kPageCount - 8);
  EXPECT_EQ(get_status(kLender).counters.recalled_pages, 0);
  EXPECT_EQ(get_cache(kLender).get_local_page_count(), kSizePages - kPageCount + 8);
  expect_exact_ownership();
}

TEST_F(LeaseTransferTest, APromotionThatIsUnderWayCompletesAtTheDestination) {
  authorize_move();
  run_action(kSource, [&](Market& market) {
    PagesByLender pages = market.list_replica_pages(kFirst, get_incarnation(kLender), 6);
    return market.promote_replica_pages(kFirst, get_incarnation(kReplicaHost), pages.begin()->second,
                                        get_incarnation(kLender), "bid", {});
  });
  commit_move();
  run_for(10ms);
  ASSERT_TRUE(claim_leases());
  EXPECT_EQ(count_pages(), kPageCount + 6);
  EXPECT_EQ(count_replicas(), kPageCount - 6);
  expect_exact_ownership();
}

TEST_F(LeaseTransferTest, TheDestinationCanBeTheLenderAndNeverBorrowsMoreFromItself) {
  move_tenant(kLender);
  run_for(15s);
  EXPECT_EQ(count_pages(kLender), kPageCount);
  expect_exact_ownership();
  EXPECT_EQ(borrow_pages(kLender, kLender, 1), 0);
  run_action(kLender, [&](Market& market) {
    return market.return_pages(kSecond, get_incarnation(kLender), kPageCount, {});
  });
  run_for(1s);
  EXPECT_EQ(get_status(kLender).lent_pages, 0);
  expect_exact_ownership();
}

}  // namespace
}  // namespace memtide
