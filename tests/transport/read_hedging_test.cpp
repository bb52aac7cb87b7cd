#include "transport/flow_control/read_hedging.h"

#include <gtest/gtest.h>

#include <random>

namespace memtide {
namespace {

using namespace std::chrono_literals;

TEST(ReadHedgingTest, HedgesAddAtMostFivePercent) {
  Lender other(2, "");
  const PageRead read{.alternative = {&other}};
  HedgeBudget budget;
  uint32_t hedge_count = 0;
  for (int count = 0; count < 10'000; ++count) {
    budget.record_read();
    hedge_count += budget.try_hedge(read, 2ms) ? 1 : 0;
  }
  EXPECT_EQ(hedge_count, 500);
}

TEST(ReadHedgingTest, AReadIsNotHedgedTwiceOrToASlowerLender) {
  Lender first(1, "");
  Lender other(2, "");
  other.set_expected_latency(20ms);
  PageRead read{.lender = &first, .alternative = {&other}};
  HedgeBudget budget;
  for (int count = 0; count < 100; ++count) budget.record_read();
  EXPECT_FALSE(budget.try_hedge(read, 2ms));
  EXPECT_TRUE(budget.try_hedge(read, 30ms));
  read.switch_to_alternative();
  EXPECT_FALSE(budget.try_hedge(read, 30ms));
  EXPECT_TRUE(can_fail_over(read));
  read.switch_to_alternative();
  EXPECT_FALSE(can_fail_over(read));
}

TEST(ReadHedgingTest, TheEstimatorFindsTheP99) {
  std::minstd_rand random(1);
  std::exponential_distribution<double> milliseconds;
  LatencyEstimator estimator;
  uint32_t late_count = 0;
  for (int count = 0; count < 100'000; ++count) {
    const Duration latency = 100us + to_duration(milliseconds(random) / 1000);
    late_count += latency > estimator.get_p99() ? 1 : 0;
    estimator.record_latency(latency);
  }
  EXPECT_NEAR(late_count, 1000, 150);
}

}  // namespace
}  // namespace memtide
