#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <initializer_list>
#include <random>
#include <utility>
#include <vector>

#include "market/auction/auction.h"
#include "market/auction/bid_codec.h"

namespace memtide {
namespace {

PriceSchedule make_schedule(std::initializer_list<std::pair<uint32_t, float>> steps) {
  PriceSchedule schedule;
  for (const auto& [end_page, price] : steps) schedule.append_step(end_page, make_live_price(price));
  return schedule;
}

TEST(PriceScheduleTest, MatchesAnArrayUnderRandomOperations) {
  std::mt19937 random(1);
  PriceSchedule schedule;
  std::array<Price, 40> expected{};
  for (int operation = 0; operation < 2000; ++operation) {
    const auto end_page = static_cast<uint32_t>(random() % expected.size());
    const Price price{PageClass::kLive, static_cast<float>(random() % 12), static_cast<float>(random() % 3)};
    const bool truncates = random() % 4 == 0;
    truncates ? schedule.truncate_prices(end_page) : schedule.raise_prices(end_page, price);
    for (uint32_t position = 0; position < expected.size(); ++position) {
      if (truncates && position >= end_page) expected[position] = {};
      if (!truncates && position < end_page) expected[position] = join_prices(expected[position], price);
      ASSERT_EQ(schedule.get_price(position), expected[position]);
    }
    ASSERT_EQ(schedule.count_pages_above(price),
              std::ranges::count_if(expected, [&](const Price& other) { return other > price; }));
  }
}

TEST(PriceScheduleTest, InvalidStepsKeepItNonIncreasing) {
  const PriceSchedule schedule = make_schedule({{10, 2}, {5, 1}, {20, 3}});
  EXPECT_EQ(schedule.get_price(19), make_live_price(2));
  EXPECT_EQ(schedule.get_price(20), Price{});
}

TEST(PriceScheduleTest, BestMeanPriceSpreadsTheExtraPagesOverTheBestRun) {
  const PriceSchedule schedule = make_schedule({{11, 12}, {19, 6}, {100, 1}});
  EXPECT_EQ(schedule.compute_best_mean_price(10, 0), make_live_price(12));
  EXPECT_EQ(schedule.compute_best_mean_price(10, 3), make_live_price(5));
  EXPECT_EQ(schedule.compute_best_mean_price(100, 3), Price{});
}

class AuctionTest : public testing::Test {
 protected:
  PriceSchedule tenant_asks_ = make_schedule({{50, 9}, {90, 2}});
  const PriceSchedule lease_asks_ = make_schedule({{20, 4}});
  std::vector<Seller> sellers_{
      {.tenant = 1, .asks = &tenant_asks_, .held_pages = 100, .sellable_pages = 70},
      {.lease = LeaseId{}, .asks = &lease_asks_, .held_pages = 20, .sellable_pages = 20}};
};

TEST_F(AuctionTest, BuysTheCheapestPagesWhileTheBidIsHigher) {
  const PriceSchedule bids = make_schedule({{55, 5}, {200, 3}});
  EXPECT_EQ(run_auction({&bids, 0, 200}, sellers_), 55);
  EXPECT_EQ(sellers_[0].sold_pages, 50);
  EXPECT_EQ(sellers_[1].sold_pages, 5);
  EXPECT_EQ(compute_supply(sellers_, 1, 1).price, 4);
}

TEST_F(AuctionTest, StopsAtThePriceLimitAndAtTheFloor) {
  const PriceSchedule bids = make_schedule({{200, 100}});
  EXPECT_EQ(compute_supply(sellers_, 1, 1).idle_pages, 10);
  EXPECT_EQ(run_auction({&bids, 0, 200, 1, kColdPrice}, sellers_), 10);
  EXPECT_EQ(run_auction({&bids, 0, 200}, sellers_), 80);
  EXPECT_EQ(compute_supply(sellers_, 1, 1).lendable_pages, 0);
}

TEST_F(AuctionTest, SupplyIgnoresARemainderBelowOneLot) {
  EXPECT_EQ(compute_supply(sellers_, 10, 1).price, 0);
  EXPECT_EQ(compute_supply(sellers_, 11, 1).price, 2);
  EXPECT_EQ(compute_supply(sellers_, 11, 1).idle_pages, 0);
}

TEST_F(AuctionTest, SupplyWithAMarginOfIdlePagesAlsoPricesTheNextPage) {
  const PriceSchedule bids = make_schedule({{200, 100}});
  ASSERT_EQ(run_auction({&bids, 0, 8}, sellers_), 8);
  EXPECT_EQ(compute_supply(sellers_, 1, 1).idle_pages, 2);
  EXPECT_EQ(compute_supply(sellers_, 1, 1).price, 2);
}

TEST_F(AuctionTest, PriceCapAppliesToItsPagesOnly) {
  sellers_[1].capped_pages = 7;
  sellers_[1].price_cap = make_live_price(0.5);
  const PriceSchedule bids = make_schedule({{200, 1}});
  EXPECT_EQ(run_auction({&bids, 0, 200}, sellers_), 17);
}

TEST_F(AuctionTest, CreditBuysIdlePagesAndNoLiveOnesAtAnyPrice) {
  tenant_asks_.raise_prices(93, kCreditPrice);
  tenant_asks_.raise_prices(96, kColdPrice);
  PriceSchedule bids;
  bids.append_step(200, kCreditPrice);
  EXPECT_EQ(run_auction({&bids, 0, 200}, sellers_), 7);
}

TEST_F(AuctionTest, OneOffCostMustBePaidWithinTheDurationOfTheDemand) {
  tenant_asks_.raise_prices(90, make_live_price(0, 100));
  const PriceSchedule bids = make_schedule({{200, 3}});
  EXPECT_EQ(run_auction({.bids = &bids, .page_count = 200, .demand_seconds = 99}, sellers_), 10);
  EXPECT_EQ(run_auction({.bids = &bids, .page_count = 200, .demand_seconds = 101}, sellers_), 40);
}

TEST(BidCodecTest, EachLeaseOffersItsShareOfTheCheapPages) {
  const PriceSchedule asks = make_schedule({{160, 8}, {210, 1}});
  const TenantState tenant{.local_pages = 100, .remote_pages = 100};
  const LeaseBid bid = decode_bid(
      encode_bid({slice_asks(asks, tenant, 25), slice_bids(asks, 150, 30), make_live_price(3), 7}));
  EXPECT_EQ(bid.asks.count_pages_above(make_live_price(1)), 15);
  EXPECT_EQ(bid.asks.get_end_page(), 35);
  EXPECT_EQ(bid.bids.count_pages_above(make_live_price(1)), 10);
  EXPECT_EQ(bid.bids.get_end_page(), 30);
  EXPECT_EQ(bid.price_limit, make_live_price(3));
  EXPECT_EQ(bid.demand_seconds, 7);
}

TEST(BidCodecTest, MalformedMessagesBuyNoLivePages) {
  EXPECT_TRUE(decode_bid("\xff\xff\xff").bids.get_steps().empty());
  EXPECT_EQ(decode_quote("\xff\xff\xff"), kUnavailablePrice);
  LeaseBid bid;
  bid.bids.append_step(10, {PageClass::kUnavailable, NAN});
  EXPECT_EQ(decode_bid(encode_bid(bid)).bids.get_price(0), kCreditPrice);
}

}  // namespace
}  // namespace memtide
