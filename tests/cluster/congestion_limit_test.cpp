#include "cluster/lease/congestion_limit.h"

#include <gtest/gtest.h>

namespace memtide {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStart{1h};

TEST(CongestionLimitTest, LimitGrowsSlowlyAtFirstAndThenEnds) {
  CongestionLimit limit;
  EXPECT_EQ(limit.get_page_limit(kStart), std::nullopt);
  EXPECT_EQ(limit.record_congestion(LinkLoad::kFull, 800, kStart), 0);
  EXPECT_EQ(limit.get_page_limit(kStart + 1s), 800);
  EXPECT_EQ(limit.get_page_limit(kStart + 5s), 900);
  EXPECT_EQ(limit.get_page_limit(kStart + 10s), 1600);
  EXPECT_EQ(limit.get_page_limit(kStart + 15s), std::nullopt);
}

TEST(CongestionLimitTest, LastingOverloadRecallsAQuarterInSteps) {
  CongestionLimit limit;
  uint32_t lent_pages = 3200;
  EXPECT_EQ(limit.record_congestion(LinkLoad::kOverloaded, lent_pages, kStart), 100);
  lent_pages -= 100;
  EXPECT_EQ(limit.record_congestion(LinkLoad::kOverloaded, lent_pages, kStart + 100ms), 0);
  for (TimePoint now = kStart + 1s; now < kStart + 60s; now += 1s)
    lent_pages -= limit.record_congestion(LinkLoad::kOverloaded, lent_pages, now);
  EXPECT_EQ(lent_pages, 2400);
  EXPECT_EQ(limit.record_congestion(LinkLoad::kOverloaded, lent_pages, kStart + 100s), 75);
}

}  // namespace
}  // namespace memtide
