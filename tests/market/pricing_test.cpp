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
#include "market/valuation/curve_valuation.h"

namespace memtide {
namespace {

PriceSchedule make_schedule(std::initializer_list<std::pair<uint32_t, float>> steps) {
  PriceSchedule schedule;
  for (const auto& [end_page, price] : steps) schedule.append_step(end_page, price);
  return schedule;
}

TEST(PriceScheduleTest, MatchesAnArrayUnderRandomOperations) {
  std::mt19937 random(1);
  PriceSchedule schedule;
  std::array<float, 40> expected{};
  for (int operation = 0; operation < 2000; ++operation) {
    const auto end_page = static_cast<uint32_t>(random() % expected.size());
    const auto price = static_cast<float>(random() % 12);
    const bool truncates = random() % 4 == 0;
    truncates ? schedule.truncate_prices(end_page) : schedule.raise_prices(end_page, price);
    for (uint32_t position = 0; position < expected.size(); ++position) {
      if (truncates && position >= end_page) expected[position] = 0;
      if (!truncates && position < end_page) expected[position] = std::max(expected[position], price);
      ASSERT_EQ(schedule.get_price(position), expected[position]);
    }
    ASSERT_EQ(schedule.count_pages_above(price),
              std::ranges::count_if(expected, [&](float other) { return other > price; }));
  }
}

TEST(PriceScheduleTest, InvalidStepsKeepItNonIncreasing) {
  const PriceSchedule schedule = make_schedule({{10, 2}, {5, 1}, {20, 3}, {30, NAN}, {40, -1}});
  EXPECT_EQ(schedule.get_price(19), 2);
  EXPECT_EQ(schedule.get_price(20), 0);
}

TEST(PriceScheduleTest, BestMeanPriceSpreadsTheExtraPagesOverTheBestRun) {
  const PriceSchedule schedule = make_schedule({{11, 12}, {19, 6}, {100, 1}});
  EXPECT_EQ(schedule.compute_best_mean_price(10, 0), 12);
  EXPECT_EQ(schedule.compute_best_mean_price(10, 3), 5);
  EXPECT_EQ(schedule.compute_best_mean_price(100, 3), 0);
}

class AuctionTest : public testing::Test {
 protected:
  const PriceSchedule tenant_asks_ = make_schedule({{50, 9}, {90, 2}});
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
  EXPECT_EQ(compute_supply(sellers_, 1).price, 4);
}

TEST_F(AuctionTest, StopsAtThePriceLimitAndAtTheFloor) {
  const PriceSchedule bids = make_schedule({{200, 100}});
  EXPECT_EQ(compute_supply(sellers_, 1).idle_pages, 10);
  EXPECT_EQ(run_auction({&bids, 0, 200, 0}, sellers_), 10);
  EXPECT_EQ(run_auction({&bids, 0, 200}, sellers_), 80);
  EXPECT_EQ(compute_supply(sellers_, 1).lendable_pages, 0);
}

TEST_F(AuctionTest, SupplyIgnoresARemainderBelowOneLot) {
  EXPECT_EQ(compute_supply(sellers_, 10).price, 0);
  EXPECT_EQ(compute_supply(sellers_, 11).price, 2);
  EXPECT_EQ(compute_supply(sellers_, 11).idle_pages, 0);
}

TEST_F(AuctionTest, PriceCapAppliesToItsPagesOnly) {
  sellers_[1].capped_pages = 7;
  sellers_[1].price_cap = 0.5;
  const PriceSchedule bids = make_schedule({{200, 1}});
  EXPECT_EQ(run_auction({&bids, 0, 200}, sellers_), 17);
}

TEST(BidCodecTest, EachLeaseOffersItsShareOfTheCheapPages) {
  const PriceSchedule asks = make_schedule({{160, 8}, {210, 1}});
  const TenantState tenant{.local_pages = 100, .remote_pages = 100};
  const LeaseBid bid = decode_bid(encode_bid({{slice_bids(asks, 150, 30), slice_asks(asks, tenant, 25)}, 3}));
  EXPECT_EQ(bid.valuation.asks.count_pages_above(1), 15);
  EXPECT_EQ(bid.valuation.asks.count_pages_above(0), 35);
  EXPECT_EQ(bid.valuation.bids.count_pages_above(1), 10);
  EXPECT_EQ(bid.valuation.bids.count_pages_above(0), 30);
  EXPECT_EQ(bid.price_limit, 3);
}

TEST(BidCodecTest, MalformedMessagesBuyNothing) {
  EXPECT_TRUE(decode_bid("\xff\xff\xff").valuation.bids.get_steps().empty());
  EXPECT_EQ(decode_quote("\xff\xff\xff"), kInfinitePrice);
  EXPECT_EQ(decode_quote(encode_quote(NAN)), kInfinitePrice);
}

class CurveValuationTest : public testing::Test {
 protected:
  Valuation compute_valuation(const MarketOptions& options = {.margin = 1, .slow_margin = 1}) const {
    return evaluate_curve(curve_, {.bytes_per_page = kMiB, .max_pages = 1600, .item_bytes = kKiB},
                          used_pages_, 1, options);
  }
  // Spreads `hits_per_page` evenly over the distances up to `end_sizes`.
  void add_uniform_reuses(double end_sizes, double hits_per_page) {
    for (size_t bucket = 1; bucket < find_bucket(end_sizes); ++bucket) {
      curve_.reuse_rates[bucket] =
          static_cast<float>((get_bucket_limit(bucket) - get_bucket_limit(bucket - 1)) * 100 * hits_per_page);
    }
    curve_.get_rate += end_sizes * 100 * hits_per_page;
  }

  MissCurve curve_{.tenant_bytes = 100 * kMiB, .window_seconds = 1, .rate_per_sample = 0.01};
  uint32_t used_pages_ = 100;
};

TEST_F(CurveValuationTest, CliffHasOnePriceUpToItsEnd) {
  curve_.get_rate = curve_.reuse_rates[find_bucket(3.99)] = 4000;
  const PriceSchedule bids = compute_valuation().bids;
  EXPECT_NEAR(bids.get_price(100), 10, 0.1);
  EXPECT_EQ(bids.get_price(100), bids.get_price(399));
  EXPECT_LT(bids.get_price(410), 1);
  EXPECT_EQ(bids.get_price(500), 0);
}

TEST_F(CurveValuationTest, NearlyCrossedCliffHasTwiceItsMeanPrice) {
  curve_.get_rate = curve_.reuse_rates[find_bucket(3.99)] = 4000;
  used_pages_ = 350;
  EXPECT_NEAR(compute_valuation().bids.get_price(350), 20, 0.2);
  used_pages_ = 410;
  EXPECT_NEAR(compute_valuation().asks.get_price(405), 2.5,
              0.1);  // The slack keeps a share of the mean price.
  used_pages_ = 350;
  curve_ = {.tenant_bytes = 100 * kMiB, .window_seconds = 1, .rate_per_sample = 0.01};
  add_uniform_reuses(4.01, 10);
  EXPECT_NEAR(compute_valuation().bids.get_price(350), 10, 0.5);
}

TEST_F(CurveValuationTest, PricesEndAtTheLargestDistanceWithinItsBucket) {
  curve_.get_rate = curve_.reuse_rates[find_bucket(3.99)] = 3700;
  curve_.max_reuse_bytes = 370 * kMiB;
  const PriceSchedule bids = compute_valuation().bids;
  EXPECT_NEAR(bids.get_price(369), 10, 0.1);
  EXPECT_EQ(bids.get_price(370), 0);
}

TEST_F(CurveValuationTest, SlackBeyondTheCurveCoversUsedPagesOnly) {
  add_uniform_reuses(4.01, 10);
  used_pages_ = 400;
  EXPECT_NEAR(compute_valuation().bids.get_price(402), 2.5, 0.1);
  EXPECT_EQ(compute_valuation().bids.get_price(410), 0);
  used_pages_ = 500;
  EXPECT_NEAR(compute_valuation().asks.get_price(410), 2.5, 0.1);
  EXPECT_NEAR(compute_valuation().asks.get_price(450), 0.5, 0.1);
  EXPECT_EQ(compute_valuation().asks.get_price(470), 0);
}

TEST_F(CurveValuationTest, MarginRisesWithThePaybackTime) {
  const auto measure_margin = [&](double payback_seconds) {
    curve_.get_rate = curve_.reuse_rates[find_bucket(3.99)] =
        static_cast<float>(400 * 1024 / payback_seconds);
    const Valuation valuation = compute_valuation({});
    return valuation.asks.get_price(100) / valuation.bids.get_price(100);
  };
  EXPECT_NEAR(measure_margin(1), 1.25, 0.02);
  EXPECT_NEAR(measure_margin(60), 1.5, 0.02);
  EXPECT_NEAR(measure_margin(600), 1.75, 0.02);
}

TEST_F(CurveValuationTest, FewSamplesWidenTheSpread) {
  curve_.get_rate = curve_.reuse_rates[find_bucket(3.99)] = 4000;
  const auto get_spread = [&] {
    return compute_valuation().asks.get_price(100) / compute_valuation().bids.get_price(100);
  };
  EXPECT_LT(get_spread(), 1.01);
  curve_.rate_per_sample = 1000;
  EXPECT_GT(get_spread(), 2);
}

TEST_F(CurveValuationTest, ColdMissesAreExtrapolatedOnlyAfterReusesAtTheFrontier) {
  curve_.observed_bytes = 50 * kMiB;
  curve_.frontier_bytes = 100 * kMiB;
  curve_.get_rate = curve_.cold_miss_rate = curve_.new_key_rate = 3500;
  EXPECT_EQ(compute_valuation().bids.get_price(100), 0);
  add_uniform_reuses(0.501, 10);
  EXPECT_NEAR(compute_valuation().bids.get_price(100), 7.5, 2.5);
  EXPECT_EQ(compute_valuation({.extrapolates_curve = false}).bids.get_price(100), 0);
}

TEST_F(CurveValuationTest, ExtrapolationEndsWhereTheFrontierWillSoonBe) {
  curve_.observed_bytes = curve_.frontier_bytes = 50 * kMiB;
  curve_.get_rate = curve_.cold_miss_rate = curve_.new_key_rate = 3500;
  add_uniform_reuses(0.501, 10);
  EXPECT_GT(compute_valuation().bids.get_price(54), 5);
  EXPECT_EQ(compute_valuation().bids.get_price(90), 0);
  curve_.frontier_bytes = 55 * kMiB;
  curve_.window_seconds = 0.05;
  EXPECT_GT(compute_valuation().bids.get_price(90), 5);
}

}  // namespace
}  // namespace memtide
