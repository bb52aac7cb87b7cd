#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "tests/market/test_fleet.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

// Server 0 borrows. The lenders 1 and 2 share a rack, and so do 3 and 4, and so on.
class ReplicaMarketTest : public testing::Test {
 protected:
  void borrow_pages(size_t lender_count, uint32_t page_count) {
    for (size_t server = 1; server <= lender_count; ++server) {
      lenders_.push_back(&fleet_.add_empty_tenant(server));
      fleet_.set_rack(server, std::to_string((server - 1) / 2));
    }
    fleet_.run_for(3s);
    borrower_.start_writes(kTestTenantPages + page_count, 6s);
    fleet_.run_for(12s);
  }

  TenantSnapshot get_borrower() const { return fleet_.get_status(0).tenants[0]; }

  uint64_t sum_counter(uint64_t TrackerCounters::* counter) const {
    uint64_t sum = 0;
    for (size_t server = 1; server <= lenders_.size(); ++server)
      sum += fleet_.get_status(server).counters.*counter;
    return sum;
  }

  uint32_t get_lent_pages(size_t server) const { return fleet_.get_status(server).lent_pages; }
  size_t find_busiest_lender() const {
    return std::ranges::max(std::views::iota(size_t{1}, lenders_.size() + 1), {},
                            [&](size_t server) { return get_lent_pages(server); });
  }
  // The servers in the rack of the busiest lender.
  std::array<size_t, 2> find_busiest_rack() const {
    const size_t first_server = ((find_busiest_lender() - 1) / 2 * 2) + 1;
    return {first_server, first_server + 1};
  }

  // Drains the rack of the busiest lender `drain_count` times. Returns the highest share of the remote pages
  // that one lender has had afterwards.
  double drain_busiest_racks(int drain_count) {
    double max_share = 0;
    for (int drain_index = 0; drain_index < drain_count; ++drain_index) {
      const std::array<size_t, 2> rack = find_busiest_rack();
      for (const size_t server : rack)
        fleet_.run_step(server, [](Tracker& tracker, TimePoint now) { tracker.start_open_ended_drain(now); });
      fleet_.run_for(1s);
      for (const size_t server : rack)
        fleet_.run_step(server, [](Tracker& tracker, TimePoint now) { tracker.stop_drain(now); });
      fleet_.run_for(8s);
      EXPECT_EQ(get_borrower().replica_pages, get_borrower().remote_pages);
      max_share =
          std::max(max_share, 1.0 * get_lent_pages(find_busiest_lender()) / get_borrower().remote_pages);
    }
    return max_share;
  }

  // The rack of the busiest lender stops answering. Returns the pages that it has lent.
  uint32_t cut_off_busiest_rack() {
    uint32_t page_count = 0;
    for (const size_t server : find_busiest_rack()) {
      page_count += get_lent_pages(server);
      fleet_.set_paused(server, true);
      fleet_.report_lender_event(0, server, LenderEvent::kUnreachable);
    }
    EXPECT_GT(page_count, 0);
    return page_count;
  }

  TestFleet fleet_{TradingMode::kFleet, 1h};
  TestTenant& borrower_ = fleet_.add_empty_tenant(0);
  std::vector<TestTenant*> lenders_;
};

TEST_F(ReplicaMarketTest, WithoutReplicasNoRackOrLenderHoldsMuchMoreThanItsShare) {
  borrow_pages(8, 80);
  ASSERT_EQ(get_borrower().replica_pages, 0);
  for (size_t server = 1; server <= 8; server += 2) {
    EXPECT_LE(fleet_.get_status(server).lent_pages + fleet_.get_status(server + 1).lent_pages,
              get_borrower().remote_pages / 3);
    EXPECT_LE(std::max(fleet_.get_status(server).lent_pages, fleet_.get_status(server + 1).lent_pages),
              get_borrower().remote_pages / 5);
  }
}

TEST_F(ReplicaMarketTest, TheTenantsOfAServerShareTheirLendersAndEachSpreadsItsPages) {
  std::vector<TestTenant*> tenants{&borrower_, &fleet_.add_empty_tenant(0), &fleet_.add_empty_tenant(0)};
  for (size_t server = 1; server <= 40; ++server) fleet_.add_empty_tenant(server);
  fleet_.run_for(5s);
  for (TestTenant* tenant : tenants) {
    tenant->enable_replicas();
    tenant->start_writes(kTestTenantPages + 32, 8s);
  }
  fleet_.run_for(12s);
  size_t lender_count = 0;
  for (size_t server = 1; server <= 40; ++server) {
    const StatusSnapshot status = fleet_.get_status(server);
    lender_count += status.lent_pages + status.replica_pages > 0 ? 1 : 0;
    for (const LeaseSnapshot& lease : status.lent) EXPECT_LE(lease.page_count, 8);
  }
  EXPECT_LE(lender_count, 12);
  for (const TenantSnapshot& tenant : fleet_.get_status(0).tenants) {
    EXPECT_GE(tenant.remote_pages, 32);
    EXPECT_EQ(tenant.replica_pages, tenant.remote_pages);
  }
}

TEST_F(ReplicaMarketTest, AReservationIsSpreadToo) {
  borrow_pages(16, 0);
  fleet_.reserve_pages(borrower_, kTestTenantPages + 160);
  fleet_.run_for(1s);
  ASSERT_EQ(borrower_.get_pages(), kTestTenantPages + 160);
  for (size_t server = 1; server <= 16; server += 2) {
    EXPECT_LE(fleet_.get_status(server).lent_pages + fleet_.get_status(server + 1).lent_pages, 160 / 4);
  }
}

TEST_F(ReplicaMarketTest, EachPageGetsAReplicaAndIsStillOffered) {
  borrower_.enable_replicas();
  borrow_pages(6, 50);
  EXPECT_EQ(get_borrower().replica_pages, get_borrower().remote_pages);
  for (size_t server = 1; server <= 6; ++server) {
    const StatusSnapshot status = fleet_.get_status(server);
    EXPECT_GE(status.supply.idle_pages + status.lent_pages, kTestTenantPages - kTestFloorPages);
  }
}

TEST_F(ReplicaMarketTest, NoReplicaIsRequestedInTheRackOfItsFirstCopy) {
  borrower_.enable_replicas();
  borrow_pages(2, 20);
  ASSERT_GT(get_borrower().remote_pages, 0);
  EXPECT_EQ(sum_counter(&TrackerCounters::replica_requests_received), 0);
}

TEST_F(ReplicaMarketTest, ColdItemsYieldToNoReplica) {
  borrower_.enable_replicas();
  TestTenant& full = fleet_.add_tenant(3);
  fleet_.reload_tenant(full, [](TenantSettings& settings) { settings.idle_age = 1s; });
  borrow_pages(2, 20);
  ASSERT_GT(fleet_.get_status(3).supply.idle_pages, 0);
  EXPECT_EQ(fleet_.get_status(3).replica_pages, 0);
}

TEST_F(ReplicaMarketTest, ADrainPromotesTheReplicasAndRedundancyReturns) {
  borrower_.enable_replicas();
  borrow_pages(8, 50);
  const uint32_t lent_pages = fleet_.get_status(1).lent_pages + fleet_.get_status(2).lent_pages;
  const uint64_t granted_pages = sum_counter(&TrackerCounters::granted_pages);
  ASSERT_GT(lent_pages, 8);
  for (const size_t server : {1, 2})
    fleet_.run_step(server, [](Tracker& tracker, TimePoint now) { tracker.start_open_ended_drain(now); });
  fleet_.run_for(100ms);
  EXPECT_EQ(fleet_.get_status(1).lent_pages + fleet_.get_status(2).lent_pages, 0);
  EXPECT_GE(sum_counter(&TrackerCounters::promoted_pages), lent_pages / 2);  // It had spare pages.
  EXPECT_EQ(sum_counter(&TrackerCounters::promoted_pages),
            sum_counter(&TrackerCounters::granted_pages) - granted_pages);
  fleet_.run_for(10s);
  EXPECT_EQ(get_borrower().replica_pages, get_borrower().remote_pages);
  EXPECT_EQ(borrower_.get_evicted_pages(), 0);
}

TEST_F(ReplicaMarketTest, SuccessiveDrainsOfRacksKeepTheFirstCopiesSpread) {
  borrower_.enable_replicas();
  borrow_pages(8, 30);
  EXPECT_LE(drain_busiest_racks(8), 2.0 / 3);
}

TEST_F(ReplicaMarketTest, SuccessiveDrainsInALargeFleetKeepTheFirstCopiesSpread) {
  borrower_.enable_replicas();
  borrow_pages(64, 30);
  EXPECT_LE(drain_busiest_racks(12), 2.0 / 3);
}

// Expected to fail: see journal/replicas-check.md.
TEST_F(ReplicaMarketTest, AReservationGetsTheReplicaPagesOfAPausedHolder) {
  borrower_.enable_replicas();
  borrow_pages(4, 50);
  const uint32_t page_count = (4 * (kTestTenantPages - kTestFloorPages)) - get_borrower().remote_pages;
  TestTenant& buyer = fleet_.add_empty_tenant(5);
  fleet_.reload_tenant(buyer, [](TenantSettings& settings) { settings.floor_pages = settings.size_pages; });
  fleet_.run_for(3s);
  fleet_.set_paused(0, true);
  fleet_.reserve_pages(buyer, kTestTenantPages + page_count);
  fleet_.run_for(3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(buyer.get_pages(), kTestTenantPages + page_count), "buyer.get_pages");
  fleet_.set_paused(0, false);
  fleet_.run_for(3s);
  EXPECT_EQ(buyer.get_pages(), kTestTenantPages + page_count);
}

TEST_F(ReplicaMarketTest, TheReplicasOfRecalledPagesArePromotedAtOnce) {
  borrower_.enable_replicas();
  borrow_pages(6, 50);
  uint32_t recalled_pages = 0;
  for (const size_t server : {1, 2}) {
    fleet_.run_step(server, [&](Tracker& tracker, TimePoint now) {
      recalled_pages += tracker.recall_lent_pages(kUnlimitedPages, now);
    });
  }
  fleet_.run_for(100ms);
  ASSERT_GT(recalled_pages, 0);
  EXPECT_EQ(sum_counter(&TrackerCounters::promoted_pages), recalled_pages);
}

TEST_F(ReplicaMarketTest, TheReplicasOfAnUnreachableRackArePromotedAlthoughTheTenantHasSparePages) {
  borrower_.enable_replicas();
  borrow_pages(8, 0);
  fleet_.reserve_pages(borrower_, kTestTenantPages + 100);
  fleet_.run_for(10s);
  ASSERT_EQ(get_borrower().replica_pages, 100);
  const uint32_t page_count = cut_off_busiest_rack();
  fleet_.run_for(200ms);
  EXPECT_EQ(sum_counter(&TrackerCounters::promoted_pages), page_count);
}

TEST_F(ReplicaMarketTest, TheReplicasOfAnUnreachableRackArePromotedAtFullHostsOfALargeFleet) {
  borrower_.enable_replicas();
  borrow_pages(64, 200);
  ASSERT_EQ(get_borrower().replica_pages, get_borrower().remote_pages);
  const uint32_t page_count = cut_off_busiest_rack();
  fleet_.run_for(200ms);
  EXPECT_EQ(sum_counter(&TrackerCounters::promoted_pages), page_count);
}

TEST_F(ReplicaMarketTest, TheReplicasOfAnUnreachableRackArePromotedAtACongestedHost) {
  borrower_.enable_replicas();
  borrow_pages(16, 50);
  ASSERT_EQ(get_borrower().replica_pages, get_borrower().remote_pages);
  for (size_t server = 1; server <= 16; ++server) {
    if (fleet_.get_status(server).replica_pages > 0)
      fleet_.report_lender_event(0, server, LenderEvent::kCongested);
  }
  const uint32_t page_count = cut_off_busiest_rack();
  fleet_.run_for(200ms);
  EXPECT_EQ(sum_counter(&TrackerCounters::promoted_pages), page_count);
}

// Expected to fail: see journal/bug-l107-replacements-displace-only-copies.md.
TEST_F(ReplicaMarketTest, ReplacementsForAnUnreachableRackDisplaceNoOnlyCopy) {
  constexpr size_t kNeighbor = 7;
  TestTenant& neighbor = fleet_.add_empty_tenant(kNeighbor);
  fleet_.reload_tenant(neighbor,
                       [](TenantSettings& settings) { settings.floor_pages = settings.size_pages; });
  neighbor.start_writes(kTestTenantPages + 90, 6s);
  borrower_.enable_replicas();
  borrow_pages(6, 50);
  fleet_.run_for(20s);
  ASSERT_EQ(get_borrower().replica_pages, get_borrower().remote_pages);
  const uint64_t revoked_pages = sum_counter(&TrackerCounters::revoked_replica_pages);
  // Only the neighbor reads its items, and so notices the failure.
  for (const size_t server : find_busiest_rack()) {
    fleet_.set_paused(server, true);
    fleet_.report_lender_event(kNeighbor, server, LenderEvent::kUnreachable);
  }
  fleet_.run_for(2s);
  const uint64_t displaced_pages = sum_counter(&TrackerCounters::revoked_replica_pages) - revoked_pages;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(displaced_pages, 0), "displaced_pages");
}

TEST_F(ReplicaMarketTest, ASurgeOfAllOwnersEvictsNothingAndCausesNoStorm) {
  borrower_.enable_replicas();
  borrow_pages(8, 60);
  const uint64_t request_count = sum_counter(&TrackerCounters::replica_requests_received);
  for (TestTenant* lender : lenders_) lender->start_writes(38, 6s);
  fleet_.run_for(30s);
  EXPECT_GT(sum_counter(&TrackerCounters::revoked_replica_pages), 30);
  EXPECT_LE(sum_counter(&TrackerCounters::replica_requests_received) - request_count, 2 * lenders_.size());
  for (const TestTenant* lender : lenders_) EXPECT_EQ(lender->get_evicted_pages(), 0);
  EXPECT_EQ(borrower_.get_evicted_pages(), 0);
}

TEST_F(ReplicaMarketTest, ABorrowerGrowsIntoThePagesOfItsOwnReplicas) {
  borrower_.enable_replicas();
  borrow_pages(4, 50);
  borrower_.start_writes(120, 10s);
  fleet_.run_for(12s);
  EXPECT_GT(get_borrower().remote_pages, 170);
  EXPECT_EQ(borrower_.get_evicted_pages(), 0);
}

TEST_F(ReplicaMarketTest, ReplicasYieldToFirstCopiesAtTheLimitOnLenders) {
  borrower_.enable_replicas();
  for (size_t server = 1; server <= 48; ++server) {
    lenders_.push_back(&fleet_.add_empty_tenant(server));
    fleet_.reload_tenant(*lenders_.back(),
                         [](TenantSettings& settings) { settings.floor_pages = kTestTenantPages - 8; });
  }
  const auto count_lenders = [&] {
    return std::ranges::count_if(lenders_, [&](const TestTenant* lender) {
      const StatusSnapshot status = fleet_.get_status(lender->get_server_index());
      return status.lent_pages + status.replica_pages > 0;
    });
  };
  fleet_.run_for(5s);
  fleet_.reserve_pages(borrower_, kTestTenantPages + (20 * 8));
  fleet_.run_for(15s);
  EXPECT_EQ(count_lenders(), 32);
  EXPECT_GT(get_borrower().replica_pages, 0);
  fleet_.reserve_pages(borrower_, kTestTenantPages + (32 * 8));
  fleet_.run_for(15s);
  EXPECT_EQ(get_borrower().remote_pages, 32 * 8);
  EXPECT_EQ(count_lenders(), 32);
}

}  // namespace
}  // namespace memtide
