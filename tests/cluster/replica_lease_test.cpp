// Server 0 hosts replicas in the pages of its first tenant. Server 1 borrows at server 2, and replicates
// that.
#include "tests/cluster/scripted_fleet.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

constexpr size_t kHost = 0;
constexpr size_t kHolder = 1;
constexpr size_t kFirstLender = 2;
constexpr size_t kBuyer = 3;
constexpr uint32_t kEmptyPages = kSizePages - kFloorPages;
constexpr uint32_t kReplicaPages = 20;

class ReplicaLeaseTest : public ScriptedFleetTest {
 protected:
  void SetUp() override {
    start_servers(4);
    run_for(3s);
    policies[kHost]->supply = {.idle_pages = kEmptyPages, .lendable_pages = kEmptyPages};
    set_replica_floor(0);
    borrow_pages(kHolder, kFirstLender, kReplicaPages);
    request_replicas(kHolder, kReplicaPages);
    ASSERT_EQ(count_replicas(), kReplicaPages);
  }

  void set_replica_floor(uint32_t page_count) {
    run_action(kHost, [&](Market& market) {
      market.set_replica_floor(kFirst, page_count);
      return 0;
    });
  }

  uint32_t request_replicas(size_t holder, uint32_t page_count) {
    page_count = run_action(holder, [&](Market& market) {
      return market.request_replica_pages(kFirst, get_incarnation(kHost), page_count);
    });
    run_for(10ms);
    return page_count;
  }

  // No simulated time passes.
  uint32_t request_promotion(Incarnation first_lender) {
    return run_action(kHolder, [&](Market& market) {
      PagesByLender pages = market.list_replica_pages(kFirst, first_lender, kUnlimitedPages);
      return market.promote_replica_pages(kFirst, get_incarnation(kHost), pages[get_incarnation(kHost)],
                                          first_lender, "bid", {});
    });
  }

  void drain_server(size_t server) {
    run_step(server, [](Tracker& tracker, TimePoint now) { tracker.start_open_ended_drain(now); });
    run_for(10ms);
  }

  void stop_drain(size_t server) {
    run_step(server, [](Tracker& tracker, TimePoint now) { tracker.stop_drain(now); });
  }

  uint32_t count_replicas(size_t holder = kHolder) const {
    return get_cache(holder).get_replicas().get_page_count();
  }
};

TEST_F(ReplicaLeaseTest, ReplicaPagesAreInTheLedgerAndCountAsNeitherLentNorRemote) {
  const StatusSnapshot host = get_status(kHost);
  EXPECT_EQ(host.replica_pages, kReplicaPages);
  EXPECT_EQ(host.lent_pages, 0);
  EXPECT_TRUE(host.lent.empty());
  EXPECT_EQ(host.tenants[0].local_pages, kSizePages - kReplicaPages);
  EXPECT_EQ(policies[kHost]->get_market().get_tenants()[0].local_pages, kSizePages);
  EXPECT_EQ(get_status(kHolder).tenants[0].replica_pages, kReplicaPages);
  EXPECT_EQ(get_status(kHolder).tenants[0].remote_pages, kReplicaPages);
  expect_exact_ownership();
}

TEST_F(ReplicaLeaseTest, AQuarterOfTheEmptyPagesHoldsNoReplicas) {
  borrow_pages(kBuyer, kFirstLender, 10);
  request_replicas(kBuyer, 10);
  EXPECT_EQ(get_status(kHost).replica_pages, kEmptyPages * 3 / 4);
  EXPECT_EQ(get_status(kHost).supply.replica_pages, 0);
}

TEST_F(ReplicaLeaseTest, AnOwnerGetsThePagesAtOnceFromAPausedHolder) {
  fleet.get_process(kHolder)->set_paused(true);
  EXPECT_TRUE(fleet.get_process(kHost)->get_tenants().at(kFirst).awaits_lent_pages);
  set_replica_floor(kSizePages);
  EXPECT_EQ(get_cache(kHost).get_local_page_count(), kSizePages);
  EXPECT_FALSE(fleet.get_process(kHost)->get_tenants().at(kFirst).awaits_lent_pages);
}

TEST_F(ReplicaLeaseTest, ANeighborGetsThePagesFromAPausedHolder) {
  fleet.get_process(kHolder)->set_paused(true);
  run_action(kHost, [](Market& market) { return market.transfer_pages(kFirst, kSecond, kEmptyPages, {}); });
  run_for(1ms);
  EXPECT_EQ(get_cache(kHost, kSecond).get_local_page_count(), kSizePages + kEmptyPages);
}

TEST_F(ReplicaLeaseTest, ABuyerGetsAllEmptyPagesWithinRoundTrips) {
  borrow_pages(kBuyer, kHost, kEmptyPages);
  EXPECT_EQ(get_cache(kBuyer).get_remote_page_count(), kEmptyPages);
  EXPECT_EQ(count_replicas(), 0);
  EXPECT_EQ(get_status(kHolder).counters.lost_pages, 0);
  expect_exact_ownership();
}

TEST_F(ReplicaLeaseTest, APausedHolderDelaysNoSaleOfTheOtherEmptyPages) {
  fleet.get_process(kHolder)->set_paused(true);
  for (uint32_t page_count = 2; page_count <= kEmptyPages - kReplicaPages; page_count += 2) {
    borrow_pages(kBuyer, kHost, 2);
    EXPECT_EQ(get_cache(kBuyer).get_remote_page_count(), page_count);
  }
  // The buyer soon learns that there are no more, and they are no longer for sale.
  borrow_pages(kBuyer, kHost, kReplicaPages);
  run_for(200ms);
  EXPECT_EQ(policies[kBuyer]->outcomes.back().requested_pages, kReplicaPages);
  EXPECT_EQ(policies[kHost]->get_market().get_tenants()[0].local_pages, kFloorPages);
  fleet.get_process(kHolder)->set_paused(false);
  run_for(100ms);
  expect_exact_ownership();
}

TEST_F(ReplicaLeaseTest, OtherHoldersYieldInPlaceOfAPausedOne) {
  borrow_pages(kBuyer, kFirstLender, 2);
  request_replicas(kBuyer, 2);
  fleet.get_process(kHolder)->set_paused(true);
  set_replica_floor(kFloorPages + 8);
  run_for(50ms);
  EXPECT_EQ(count_replicas(kBuyer), 2);
  run_for(100ms);
  EXPECT_EQ(count_replicas(kBuyer), 0);
  EXPECT_EQ(get_cache(kHost).get_local_page_count(), kSizePages - kReplicaPages);
}

TEST_F(ReplicaLeaseTest, PromotionEndsARecallAndKeepsTheGeneration) {
  const LeasedPage page = get_cache(kHolder).get_replicas().list_all_pages().begin()->second.front();
  drain_server(kFirstLender);
  EXPECT_EQ(request_promotion(get_incarnation(kFirstLender)), kReplicaPages);
  run_for(10ms);
  EXPECT_EQ(get_status(kFirstLender).lent_pages, 0);
  EXPECT_EQ(get_status(kHost).lent_pages, kReplicaPages);
  EXPECT_EQ(get_status(kHost).tenants[0].hosted_replica_pages, 0);
  EXPECT_EQ(fleet.get_process(kHost)->get_page_uses()[page.page].generation, page.generation);
  EXPECT_EQ(get_status(kHost).counters.reconciliations, 0);
  expect_exact_ownership();
}

TEST_F(ReplicaLeaseTest, TheOldPagesStayAsFarAsThePolicyRefusesThePromotion) {
  policies[kHost]->answer = {.donations = {{kFirst, 5}}};
  drain_server(kFirstLender);
  request_promotion(get_incarnation(kFirstLender));
  run_for(10ms);
  EXPECT_EQ(get_status(kHost).lent_pages, 5);
  EXPECT_EQ(get_status(kFirstLender).lent_pages, kReplicaPages - 5);
  stop_drain(kFirstLender);
  expect_exact_ownership();
}

TEST_F(ReplicaLeaseTest, APromotionThatFollowsTheSaleOfItsPagesGetsNone) {
  drain_server(kFirstLender);
  // The holder learns of the revocation only from the answer to its request.
  fleet.get_network().block_link(kHost, kHolder);
  borrow_pages(kBuyer, kHost, kEmptyPages);
  fleet.get_network().unblock_links();
  EXPECT_EQ(request_promotion(get_incarnation(kFirstLender)), kReplicaPages);
  run_for(100ms);
  EXPECT_EQ(policies[kHolder]->outcomes.back().granted_pages, 0);
  EXPECT_EQ(get_status(kFirstLender).lent_pages, kReplicaPages);
  EXPECT_EQ(get_cache(kBuyer).get_remote_page_count(), kEmptyPages);
  stop_drain(kFirstLender);
  expect_exact_ownership();
}

TEST_F(ReplicaLeaseTest, ASaleThatFollowsAPromotionTakesOnlyTheOtherPages) {
  drain_server(kFirstLender);
  request_promotion(get_incarnation(kFirstLender));
  run_for(10ms);
  borrow_pages(kBuyer, kHost, kEmptyPages);
  EXPECT_EQ(get_cache(kHolder).get_remote_page_count(), kReplicaPages);
  EXPECT_EQ(get_cache(kBuyer).get_remote_page_count(), kEmptyPages - kReplicaPages);
  expect_exact_ownership();
}

TEST_F(ReplicaLeaseTest, PagesThatAreReturnedDuringTheirPromotionGoBack) {
  request_promotion(get_incarnation(kFirstLender));
  run_action(kHolder, [&](Market& market) {
    market.end_replica_lease(kFirst, get_incarnation(kHost));
    return 0;
  });
  run_for(2s);
  EXPECT_EQ(get_cache(kHost).get_local_page_count(), kSizePages);
  expect_exact_ownership();
}

TEST_F(ReplicaLeaseTest, TheReplicasOfACrashedLenderArePromoted) {
  fleet.crash_server(kFirstLender);
  run_for(10s);
  EXPECT_EQ(request_promotion(0), kReplicaPages);
  run_for(10ms);
  EXPECT_EQ(get_status(kHolder).tenants[0].remote_pages, kReplicaPages);
  expect_exact_ownership();
}

TEST_F(ReplicaLeaseTest, ReplicasCountAgainstMaxRemoteAndYieldToFirstCopies) {
  reload_server(kHolder, [](TrackerSettings& settings) { settings.tenants[0].max_remote_pages = 35; });
  run_for(10ms);
  EXPECT_EQ(count_replicas(), 15);
  EXPECT_EQ(request_replicas(kHolder, 1), 0);
  EXPECT_EQ(borrow_pages(kHolder, kFirstLender, 10), 10);
  EXPECT_EQ(get_status(kHolder).tenants[0].remote_pages, 30);
  EXPECT_EQ(count_replicas(), 5);
  expect_exact_ownership();
}

TEST_F(ReplicaLeaseTest, AReloadTurnsReplicasOff) {
  reload_server(kHolder, [](TrackerSettings& settings) { settings.tenants[0].uses_replicas = false; });
  run_for(10ms);
  EXPECT_EQ(get_cache(kHost).get_local_page_count(), kSizePages);
  EXPECT_EQ(request_replicas(kHolder, 1), 0);
}

TEST_F(ReplicaLeaseTest, ADrainRevokesThemWithoutNotice) {
  fleet.get_process(kHolder)->set_paused(true);
  drain_server(kHost);
  EXPECT_EQ(get_cache(kHost).get_local_page_count(), kSizePages);
}

TEST_F(ReplicaLeaseTest, TheLeaseOfACrashedHolderExpires) {
  fleet.crash_server(kHolder);
  set_replica_floor(kFloorPages + 8);
  run_for(8100ms);
  EXPECT_EQ(get_cache(kHost).get_local_page_count(), kSizePages);
  EXPECT_EQ(get_status(kHost).quarantined_pages, kReplicaPages);
  run_for(2s);
  expect_exact_ownership();
}

TEST_F(ReplicaLeaseTest, RefusedRequestsBecomeRareUnderAnyPolicy) {
  set_replica_floor(kSizePages);
  const uint64_t old_count = get_status(kHost).counters.replica_requests_received;
  for (int attempt = 0; attempt < 6000; ++attempt) request_replicas(kHolder, kReplicaPages);
  EXPECT_LE(get_status(kHost).counters.replica_requests_received - old_count, 7);
  set_replica_floor(0);
  run_for(48s);
  request_replicas(kHolder, kReplicaPages);
  EXPECT_EQ(count_replicas(), kReplicaPages);
}

}  // namespace
}  // namespace memtide
