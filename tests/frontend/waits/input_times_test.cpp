#include "frontend/ordering/input_times.h"

#include <gtest/gtest.h>

namespace memtide {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kTimestamp{1h};

TimePoint estimate_time(TimePoint tick_bound) {
  InputTimes times;
  times.record_read(20, kTimestamp, kTimestamp);
  return times.estimate_tcp_time({kTimestamp, kTimestamp}, {.end_time = tick_bound}).time;
}

TEST(InputTimesTest, ALateTickDoesNotBackdateAWrite) {
  EXPECT_EQ(estimate_time(kTimestamp - 3ms), kTimestamp);
}

TEST(InputTimesTest, ALateCloseDoesNotPostdateAWrite) {
  EXPECT_EQ(estimate_time(kTimestamp - 50ms), kTimestamp - 50ms);
}

}  // namespace
}  // namespace memtide
