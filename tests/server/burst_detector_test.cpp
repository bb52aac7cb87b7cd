#include "server/control/burst_detector.h"

#include <gtest/gtest.h>

namespace memtide {
namespace {

// Returns how many of the interval's requests were reported as a burst.
int run_interval(BurstDetector& detector, int request_count) {
  detector.start_interval();
  int burst_count = 0;
  for (int index = 0; index < request_count; ++index) burst_count += detector.record_request() ? 1 : 0;
  return burst_count;
}

TEST(BurstDetectorTest, ReportsEachAccelerationOnceAndNoSteadyRate) {
  BurstDetector detector;
  EXPECT_EQ(run_interval(detector, 1), 0);
  EXPECT_EQ(run_interval(detector, 50), 1);
  for (const int request_count : {50, 40, 70, 50}) EXPECT_EQ(run_interval(detector, request_count), 0);
  EXPECT_EQ(run_interval(detector, 200), 1);
}

TEST(BurstDetectorTest, RemembersARateAcrossOneEmptyIntervalButNotAcrossMany) {
  BurstDetector detector;
  run_interval(detector, 50);
  run_interval(detector, 0);
  EXPECT_EQ(run_interval(detector, 50), 0);
  for (int index = 0; index < 20; ++index) run_interval(detector, 0);
  EXPECT_EQ(run_interval(detector, 5), 1);
}

}  // namespace
}  // namespace memtide
