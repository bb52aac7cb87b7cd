#include "frontend/session/hot_key_sampler.h"

#include <gtest/gtest.h>

namespace memtide {
namespace {

// The bounds are over six standard deviations wide.
TEST(HotKeySamplerTest, FindsKeysThatAreHotOnlyEarlyOrLate) {
  constexpr int kRequestCount = 1'000'000;
  HotKeySampler sampler;
  sampler.make_report(TimePoint());
  for (int index = 0; index < kRequestCount; ++index) {
    const char* hot_key = index < 0.7 * kRequestCount ? "early" : "late";
    sampler.record_request(index % 2 == 0 ? hot_key : std::to_string(index), TimePoint());
  }
  const HotKeyReport report = sampler.make_report(TimePoint());
  EXPECT_NEAR(report.request_count, kRequestCount, 0.15 * kRequestCount);
  ASSERT_EQ(report.entries.size(), 2);
  EXPECT_EQ(report.entries[0].key, "early");
  EXPECT_NEAR(report.entries[0].request_count, 350'000, 90'000);
  EXPECT_NEAR(report.entries[1].request_count, 150'000, 60'000);
}

TEST(HotKeySamplerTest, SamplesOnlyFromAReportUntilTheTimeout) {
  HotKeySampler sampler;
  sampler.record_request("before", TimePoint());
  EXPECT_EQ(sampler.make_report(TimePoint()).request_count, 0);
  sampler.record_request("during", TimePoint());
  EXPECT_EQ(sampler.make_report(TimePoint()).request_count, 1);
  const TimePoint end_time(HotKeySampler::kTimeout);
  sampler.record_request("after", end_time);
  EXPECT_FALSE(sampler.is_active());
  EXPECT_EQ(sampler.make_report(end_time).request_count, 0);
}

}  // namespace
}  // namespace memtide
