#include "transport/lender_history.h"

#include <gtest/gtest.h>

namespace memtide {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeout = 50ms;
constexpr TimePoint kStart{1h};

// How often the lender is found slow in a minute, if `worker_count` workers see `stall` in each `period`.
int count_slow_reports(Duration stall, Duration period, int worker_count = 1) {
  LenderHistory history;
  int report_count = 0;
  for (TimePoint now = kStart; now < kStart + 1min; now += period) {
    for (int worker = 0; worker < worker_count; ++worker)
      report_count += history.record_stall(now, stall, kTimeout) ? 1 : 0;
  }
  return report_count;
}

TEST(LenderHistoryTest, ProbationGrowsWithRepeatedFailuresAndIsReset) {
  LenderHistory history;
  TimePoint now = kStart;
  for (const Duration expected : {0ms, 25ms, 50ms, 100ms, 100ms}) {
    EXPECT_EQ(history.record_failure(now += 1s, kTimeout), expected);
  }
  EXPECT_FALSE(history.is_expired(now + 1s, kTimeout));
  EXPECT_TRUE(history.is_expired(now + 3s, kTimeout));
  EXPECT_EQ(history.record_failure(now + 3s, kTimeout), 0ms);
}

TEST(LenderHistoryTest, OnlyLastingStallsMakeALenderSlow) {
  EXPECT_EQ(count_slow_reports(40ms, 1s), 0);
  EXPECT_EQ(count_slow_reports(400ms, 10s), 0);
  EXPECT_GT(count_slow_reports(40ms, 200ms), 10);
}

TEST(LenderHistoryTest, StallThatSeveralWorkersSeeCountsOnce) {
  EXPECT_EQ(count_slow_reports(40ms, 1s, 8), 0);
}

}  // namespace
}  // namespace memtide
