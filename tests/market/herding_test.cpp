#include <gtest/gtest.h>

#include <chrono>
#include <vector>

#include "market/auction/auction.h"
#include "market/auction/herding_limits.h"
#include "tests/market/test_fleet.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kNow(1h);
constexpr uint32_t kIdlePages = 100;

// The buyers, one on each server, that keep an offer of kIdlePages.
size_t count_requesters(uint32_t member_count, Duration age, uint32_t size_pages, bool was_refused) {
  size_t requester_count = 0;
  for (uint64_t seed = 0; seed < member_count; ++seed) {
    std::vector<Offer> offers{{.lender = 7, .supply = {kIdlePages, kIdlePages}, .time = kNow - age}};
    sample_offers(offers, member_count, {seed, size_pages, was_refused}, kNow);
    requester_count += offers.size();
  }
  return requester_count;
}

TEST(HerdingTest, RequestersOfAScarceOfferDoNotGrowWithTheFleet) {
  for (const uint32_t member_count : {100, 1000}) {
    EXPECT_GT(count_requesters(member_count, 5s, 1000, false), 0);
    EXPECT_LT(count_requesters(member_count, 5s, 1000, false), 10);
  }
}

TEST(HerdingTest, EveryServerSeesAnOfferThatIsNewOrPlentifulOrInASmallFleet) {
  EXPECT_EQ(count_requesters(1000, 300ms, 1000, true), 1000);
  EXPECT_EQ(count_requesters(1000, 5s, 10, false), 1000);
  EXPECT_EQ(count_requesters(20, 5s, 1000, true), 20);
}

TEST(HerdingTest, ABuyerInALargeFleetTakesScarceIdlePagesBeforeLiveOnes) {
  for (const size_t seller_server : {0, 1}) {
    TestFleet fleet;
    TestTenant& buyer = fleet.add_empty_tenant(0);
    TestTenant& seller = fleet.add_empty_tenant(seller_server);
    fleet.add_empty_tenant(seller_server + 1);
    std::vector<TestTenant*> others;
    for (size_t server = seller_server + 2; server < 100; ++server)
      others.push_back(&fleet.add_empty_tenant(server));
    seller.set_traffic(1500, make_uniform_keys(61));
    fleet.run_for(10ms);
    for (TestTenant* other : others)
      fleet.reload_tenant(*other, [](TenantSettings& settings) { settings.floor_pages = kTestTenantPages; });
    fleet.run_for(15s);
    ASSERT_EQ(fleet.get_status(0).member_count, 100);
    seller.reset_statistics();
    buyer.set_traffic(20'000, make_uniform_keys(85));
    fleet.run_for(5s);
    EXPECT_GE(buyer.get_pages(), 85) << seller_server;
    EXPECT_EQ(seller.get_evicted_pages(), 0) << seller_server;
  }
}

TEST(HerdingTest, ALoneBuyerInALargeFleetEvictsNothingBesideTheOnlyIdleOffer) {
  TestFleet fleet(TradingMode::kFleet, 1h);
  std::vector<TestTenant*> tenants;
  tenants.reserve(100);
  for (size_t server = 0; server < 100; ++server) tenants.push_back(&fleet.add_empty_tenant(server));
  fleet.run_for(10ms);
  for (const TestTenant* tenant : tenants) {
    if (tenant != tenants[1])
      fleet.reload_tenant(*tenant, [](TenantSettings& settings) { settings.floor_pages = kTestTenantPages; });
  }
  fleet.run_for(15s);
  ASSERT_EQ(fleet.get_status(0).member_count, 100);
  tenants[0]->start_writes(kTestTenantPages + 8, 8s);
  fleet.run_for(9s);
  EXPECT_EQ(tenants[0]->get_evicted_pages(), 0);
}

TEST(HerdingTest, ABuyerWithoutARefusalTakesTheLastTwoIdlePagesOfItsLender) {
  TestFleet fleet;
  TestTenant& buyer = fleet.add_empty_tenant(0);
  const TestTenant& lender = fleet.add_empty_tenant(1);
  const auto offer_pages = [&](uint32_t page_count) {
    fleet.reload_tenant(
        lender, [&](TenantSettings& settings) { settings.floor_pages = kTestTenantPages - page_count; });
  };
  fleet.run_for(10ms);
  offer_pages(8);
  fleet.run_for(5s);
  buyer.set_traffic(8000, make_uniform_keys(300));
  fleet.run_for(90s);
  ASSERT_EQ(fleet.get_status(1).lent_pages, 8);
  offer_pages(10);
  fleet.run_for(10s);
  EXPECT_EQ(fleet.get_status(1).lent_pages, 10);
}

// The buyer has been refused, so it does not ask for the idle page of one of its lenders.
TEST(HerdingTest, IdlePagesThatABuyerIgnoresDoNotKeepItFromLivePages) {
  TestFleet fleet;
  TestTenant& buyer = fleet.add_empty_tenant(0);
  const TestTenant& lender = fleet.add_empty_tenant(1);
  fleet.add_empty_tenant(2);
  for (size_t server = 3; server < 9; ++server)
    fleet.add_tenant(server, 1, /*max_remote_pages=*/0).set_traffic(400, make_uniform_keys(63));
  const auto offer_pages = [&](uint32_t page_count) {
    fleet.reload_tenant(
        lender, [&](TenantSettings& settings) { settings.floor_pages = kTestTenantPages - page_count; });
  };
  fleet.run_for(10ms);
  offer_pages(8);
  fleet.run_for(1min);
  fleet.reserve_pages(buyer, 2 * kTestTenantPages);
  fleet.run_step(2, [](Tracker& tracker, TimePoint now) { tracker.start_open_ended_drain(now); });
  fleet.run_for(1s);
  ASSERT_GT(fleet.get_status(2).counters.requests_refused, 0);
  ASSERT_EQ(fleet.get_status(1).lent_pages, 8);
  buyer.set_traffic(8000, make_uniform_keys(300));
  fleet.reserve_pages(buyer, 0);
  for (int step = 0; step < 100 && buyer.get_pages() < 150; ++step) fleet.run_for(100ms);
  offer_pages(9);
  fleet.run_for(12s);
  EXPECT_GE(buyer.get_pages(), 280);
}

TEST(HerdingTest, AnIgnoredIdleOfferReturnsOnlyInPlaceOfLivePages) {
  const auto count_candidates = [](std::vector<Offer> thinned_offers, bool needs_idle_offers) {
    std::vector<LenderCandidate> candidates{{1, kColdPrice, kIdlePages}, {2, make_live_price(1)}};
    thin_candidates(candidates, thinned_offers, [&] { return needs_idle_offers; });
    return candidates.size();
  };
  EXPECT_EQ(count_candidates({}, false), 0);
  EXPECT_EQ(count_candidates({}, true), 1);
  EXPECT_EQ(count_candidates({{.lender = 2}}, false), 2);
}

TEST(HerdingTest, ManyTenantsOverloadALenderAndOneFastSurgeDoesNot) {
  LenderLoad load;
  for (int request = 0; request < 100; ++request) load.record_request({1, 1}, 2, kNow);
  EXPECT_FALSE(load.is_overloaded(200, 64, kNow));
  for (Incarnation borrower = 1; borrower < 100; ++borrower) load.record_request({borrower, 1}, 2, kNow);
  EXPECT_TRUE(load.is_overloaded(200, 64, kNow));
  EXPECT_FALSE(load.is_overloaded(200, 64, kNow + 2s));
}

TEST(HerdingTest, ALenderKeepsItsOfferInASmallFleetOrWithEnoughIdlePages) {
  LenderLoad load;
  for (Incarnation borrower = 1; borrower <= 32; ++borrower) load.record_request({borrower, 1}, 2, kNow);
  EXPECT_TRUE(load.is_overloaded(100, 64, kNow));
  EXPECT_FALSE(load.is_overloaded(100, 63, kNow));
  EXPECT_FALSE(load.is_overloaded(1000, 400, kNow));
}

void record_answers(RefusalHistory& history, int count, uint32_t granted_pages) {
  for (int index = 0; index < count; ++index) {
    history.record_request(1, {.lender = 7, .idle_pages = kIdlePages});
    history.record_outcome({.tenant = 1, .lender = 7, .granted_pages = granted_pages}, kNow);
  }
}

TEST(HerdingTest, ManyRefusalsHideOnlyTheIdleOffersOfASimilarSize) {
  RefusalHistory history;
  record_answers(history, 3, 0);
  std::vector<Offer> offers{{.lender = 1, .supply = {kIdlePages, kIdlePages}, .time = kNow - 1s},
                            {.lender = 2, .supply = {kIdlePages, kIdlePages}, .time = kNow + 1ms},
                            {.lender = 3, .supply = {5 * kIdlePages, 5 * kIdlePages}, .time = kNow - 1s},
                            {.lender = 4, .supply = {0, kIdlePages}, .time = kNow - 1s}};
  history.remove_stale_offers(offers);
  ASSERT_EQ(offers.size(), 2);
  EXPECT_EQ(offers.front().lender, 3);
}

TEST(HerdingTest, ThePauseGrowsWithTheRefusalsAndSparesExceptionalOffers) {
  RefusalHistory history;
  const LenderCandidate similar{.idle_pages = kIdlePages};
  record_answers(history, 3, 0);
  EXPECT_FALSE(history.allows_request(similar, kNow + 400ms));
  EXPECT_TRUE(history.allows_request(similar, kNow + 500ms));
  record_answers(history, 100, 0);
  EXPECT_FALSE(history.allows_request(similar, kNow + 3900ms));
  EXPECT_FALSE(history.allows_request({}, kNow + 3900ms));
  EXPECT_TRUE(history.allows_request({.idle_pages = 5 * kIdlePages}, kNow));
  EXPECT_TRUE(history.allows_request(similar, kNow + 4s));
  history.record_request(1, similar);
  EXPECT_FALSE(history.allows_request(similar, kNow + 4s));
}

TEST(HerdingTest, RefusalsCountOnlyInALargeFleetAndWhileTheyAreFrequentAndRecent) {
  RefusalHistory history;
  for (int round = 0; round < 10; ++round) {
    record_answers(history, 2, 0);
    EXPECT_FALSE(history.has_many_refusals(400, kNow));
    record_answers(history, 8, 1);
  }
  for (int round = 0; round < 20; ++round) {
    record_answers(history, 1, 0);
    record_answers(history, 3, 1);
  }
  EXPECT_TRUE(history.has_many_refusals(400, kNow));
  EXPECT_FALSE(history.has_many_refusals(63, kNow));
  EXPECT_FALSE(history.has_many_refusals(400, kNow + 8s));
  record_answers(history, 12, 1);
  EXPECT_FALSE(history.has_many_refusals(400, kNow));
}

TEST(HerdingTest, AfterARefusalScarcePagesAreRequestedOnlyOnAFreshStatementAndOneAtATime) {
  const TenantState tenant{.settings = {.size_pages = 1000}};
  const LenderCandidate scarce{
      .lender = 8, .price = kColdPrice, .idle_pages = 10, .supply_time = kNow, .has_session = true};
  const LenderCandidate ample{
      .lender = 8, .price = kColdPrice, .idle_pages = 200, .supply_time = kNow, .has_session = true};
  RefusalHistory history;
  EXPECT_FALSE(history.is_outdated(scarce, tenant, kNow + 1s));
  record_answers(history, 1, 0);
  EXPECT_FALSE(history.is_outdated(scarce, tenant, kNow + 100ms));
  EXPECT_TRUE(history.is_outdated(scarce, tenant, kNow + 200ms));
  EXPECT_FALSE(history.is_outdated(ample, tenant, kNow + 10s));
  EXPECT_FALSE(history.is_outdated(scarce, tenant, kNow + 1min));
  history.record_request(2, scarce);
  EXPECT_TRUE(history.is_outdated(ample, tenant, kNow));
  history.remove_tenant(2);
  EXPECT_FALSE(history.is_outdated(ample, tenant, kNow));
}

TEST(HerdingTest, NoRequestWaitsForIdlePagesThatNoRenewalRestates) {
  const LenderCandidate offer{.lender = 8, .price = kColdPrice, .idle_pages = 10, .supply_time = kNow};
  RefusalHistory history;
  record_answers(history, 1, 0);
  EXPECT_FALSE(history.is_outdated(offer, {.settings = {.size_pages = 1000}}, kNow + 5s));
}

TEST(HerdingTest, ABidNeedsAMarginOverTheStatedPrice) {
  const LenderCandidate live{.price = make_live_price(10)};
  EXPECT_TRUE(is_marginal(live, make_live_price(11)));
  EXPECT_FALSE(is_marginal(live, make_live_price(14)));
  EXPECT_FALSE(is_marginal({.price = kColdPrice, .idle_pages = 3}, kCreditPrice));
}

TEST(HerdingTest, WithoutItsTransientIdlePagesALenderHasThePriceOfItsLiveOnes) {
  const auto get_price = [](Supply supply) {
    ignore_transient_pages(supply);
    return get_supply_price(supply);
  };
  EXPECT_EQ(get_price({.idle_pages = 2, .lendable_pages = 9, .price = 5}), make_live_price(5));
  EXPECT_EQ(get_price({.idle_pages = 2, .lendable_pages = 2}), kUnavailablePrice);
  EXPECT_EQ(get_price({.idle_pages = 3, .lendable_pages = 9}), kColdPrice);
}

TEST(HerdingTest, OnlyALargeFleetAvoidsPromotionsAtAHostWithFewIdlePages) {
  const TenantState tenant{.settings = {.size_pages = 100}};
  EXPECT_TRUE(is_filling_host({.idle_pages = 59}, 10, tenant, 64));
  EXPECT_FALSE(is_filling_host({.idle_pages = 59}, 10, tenant, 63));
  EXPECT_FALSE(is_filling_host({.idle_pages = 60}, 10, tenant, 64));
  EXPECT_FALSE(is_filling_host({.idle_pages = 59, .replica_pages = 1}, 10, tenant, 64));
}

TEST(HerdingTest, TimeoutsAreNoRefusals) {
  RefusalHistory history;
  for (int index = 0; index < 10; ++index) {
    history.record_request(1, {.lender = 7, .idle_pages = kIdlePages});
    history.record_outcome({.tenant = 1, .lender = 7, .has_timed_out = true}, kNow);
  }
  EXPECT_FALSE(history.has_many_refusals(400, kNow));
}

}  // namespace
}  // namespace memtide
