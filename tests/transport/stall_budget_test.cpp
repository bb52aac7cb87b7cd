#include "transport/flow_control/stall_budget.h"

#include <gtest/gtest.h>

namespace memtide {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReserve = 500ms;
constexpr TimePoint kStart{1h};

// How often the lender is found slow in a minute, if `worker_count` workers see `stall` in each `period`.
int count_slow_reports(Duration stall, Duration period, int worker_count = 1) {
  StallBudget budget;
  int report_count = 0;
  for (TimePoint now = kStart; now < kStart + 1min; now += period) {
    for (int worker = 0; worker < worker_count; ++worker)
      report_count += budget.charge_stall(now, stall, kReserve) ? 1 : 0;
  }
  return report_count;
}

TEST(StallBudgetTest, ReserveRefills) {
  StallBudget budget;
  EXPECT_FALSE(budget.charge_stall(kStart, 100ms, kReserve));
  EXPECT_FALSE(budget.is_full(kStart + 1s));
  EXPECT_TRUE(budget.is_full(kStart + 3s));
}

TEST(StallBudgetTest, OnlyLastingStallsMakeALenderSlow) {
  EXPECT_EQ(count_slow_reports(40ms, 1s), 0);
  EXPECT_EQ(count_slow_reports(400ms, 10s), 0);
  EXPECT_GT(count_slow_reports(40ms, 200ms), 10);
}

TEST(StallBudgetTest, StallThatSeveralWorkersSeeCountsOnce) { EXPECT_EQ(count_slow_reports(40ms, 1s, 8), 0); }

}  // namespace
}  // namespace memtide
