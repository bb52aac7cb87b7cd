#include "cache/shift_detector.h"

#include <gtest/gtest.h>

namespace memtide {
namespace {

constexpr int kShiftCount = 20;

// Every 1.5 turnovers the hits collapse briefly. Returns how many of those shifts are detected.
int count_detected_shifts(double sample_hit_ratio) {
  ShiftDetector detector;
  uint64_t hit_count = 0;
  uint64_t miss_count = 0;
  const auto run_steps = [&](int step_count, uint64_t hit_percent, double ratio) {
    for (int step = 0; step < step_count; ++step) {
      hit_count += hit_percent;
      miss_count += 100 - hit_percent;
      detector.record_counts(0.01, hit_count, miss_count, ratio);
    }
  };
  int detected_count = 0;
  for (int shift = 0; shift < kShiftCount; ++shift) {
    run_steps(140, 90, 1);
    EXPECT_FALSE(detector.is_shifting());
    run_steps(10, 20, sample_hit_ratio);
    detected_count += detector.is_shifting() ? 1 : 0;
  }
  return detected_count;
}

TEST(ShiftDetectorTest, DetectsEachOfManyTotalShifts) { EXPECT_EQ(count_detected_shifts(0.05), kShiftCount); }

TEST(ShiftDetectorTest, LimitsRepeatedPartialShifts) {
  EXPECT_GT(count_detected_shifts(0.4), 0);
  EXPECT_LT(count_detected_shifts(0.4), kShiftCount / 2);
}

TEST(ShiftDetectorTest, IgnoresMissesWhileSampledItemsAreRead) { EXPECT_EQ(count_detected_shifts(1), 0); }

}  // namespace
}  // namespace memtide
