#include <gtest/gtest.h>

#include <chrono>
#include <vector>

#include "market/auction/lender_load.h"
#include "market/auction/offer_thinner.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kNow(1h);
constexpr uint32_t kIdlePages = 100;

// The buyers, one on each server, that keep an offer of kIdlePages.
size_t count_requesters(OfferThinner& thinner, uint32_t member_count, Duration age,
                        uint32_t size_pages = 10) {
  size_t requester_count = 0;
  for (uint64_t seed = 0; seed < member_count; ++seed) {
    std::vector<Offer> offers{{.lender = 7, .supply = {kIdlePages, kIdlePages}, .time = kNow - age}};
    thinner.thin_offers(offers, member_count, {.seed = seed, .size_pages = size_pages, .demand_pages = 10},
                        kNow);
    requester_count += offers.size();
  }
  return requester_count;
}

TEST(OfferThinnerTest, RequestersOfAnOldOfferDoNotGrowWithTheFleet) {
  OfferThinner thinner;
  for (int refusal = 0; refusal < 3; ++refusal) thinner.record_refusal(kNow);
  EXPECT_NEAR(count_requesters(thinner, 100, 5s), 5, 4);
  EXPECT_NEAR(count_requesters(thinner, 1000, 5s), 5, 4);
  EXPECT_EQ(count_requesters(thinner, 1000, 300ms), 1000);
}

TEST(OfferThinnerTest, ThinsOnlyWhileServersCompete) {
  OfferThinner thinner;
  for (const TimePoint time : {kNow - 1min, kNow - 1min, kNow - 1min, kNow, kNow})
    thinner.record_refusal(time);
  EXPECT_EQ(count_requesters(thinner, 1000, 5s), 1000);
  EXPECT_NEAR(count_requesters(thinner, 1000, 5s, kIdlePages), 5, 4);
}

TEST(LenderLoadTest, WorsensTheOfferOnlyDuringCongestion) {
  LenderLoad load;
  for (int request = 0; request < 16; ++request) load.record_request(10, 100, 20, kNow);
  EXPECT_EQ(load.get_price_factor(kNow), 1);
  EXPECT_EQ(load.get_expected_demand_pages(kNow), 0);
  for (int request = 0; request < 3; ++request) load.record_request(10, 100, 20, kNow);
  EXPECT_EQ(load.get_price_factor(kNow), 2);
  EXPECT_EQ(load.get_expected_demand_pages(kNow), 240);
  EXPECT_EQ(load.get_expected_demand_pages(kNow + 1s), 0);
}

TEST(LenderLoadTest, IsNeutralInASmallFleetOrWithFewLeases) {
  LenderLoad load;
  for (int request = 0; request < 100; ++request) {
    load.record_request(10, 40, 20, kNow);
    load.record_request(10, 100, 2, kNow);
  }
  EXPECT_EQ(load.get_price_factor(kNow), 1);
  EXPECT_EQ(load.get_expected_demand_pages(kNow), 0);
}

}  // namespace
}  // namespace memtide
