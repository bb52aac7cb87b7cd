#include "base/statistics/latency_histogram.h"

#include <gtest/gtest.h>

namespace memtide {
namespace {

using namespace std::chrono_literals;

TEST(LatencyHistogramTest, ABucketIncludesItsUpperBound) {
  LatencyHistogram histogram;
  for (const Duration latency : std::initializer_list<Duration>{-1s, 0s, 16us, 16001ns, 32us, 16s, 17s, 24h})
    histogram.record_latency(latency, 1);
  const LatencyCounts expected{.buckets = {3, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 2}};
  EXPECT_EQ(histogram.get_counts().buckets, expected.buckets);
}

TEST(LatencyHistogramTest, EstimatesAQuantileOfTheIncrease) {
  LatencyHistogram histogram;
  EXPECT_EQ(histogram.get_counts().estimate_quantile_seconds(0.99), std::nullopt);
  histogram.record_latency(100ms, 1000);
  const LatencyCounts earlier = histogram.get_counts();
  histogram.record_latency(10us, 98);
  histogram.record_latency(100us, 2);
  const LatencyCounts increase = histogram.get_counts().get_increase(earlier);
  EXPECT_EQ(increase.sum_microseconds, 1180);
  EXPECT_NEAR(increase.estimate_quantile_seconds(0.99).value(), 96e-6, 1e-9);
  EXPECT_EQ(increase.get_increase(earlier).buckets, increase.buckets);  // As after a new lease.
}

}  // namespace
}  // namespace memtide
