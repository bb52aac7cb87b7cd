// Whether the sample of a 200 GB tenant prices a surge in time, at the request rates of a 400-server fleet.
#include <gtest/gtest.h>

#include <array>
#include <cmath>
#include <random>

#include "base/hash.h"
#include "base/types.h"
#include "market/curve/curve_estimator.h"
#include "market/valuation/valuation.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kTenantBytes = 200'000'000'000;
constexpr double kWorkingSetBytes = 2.5 * kTenantBytes;
constexpr uint32_t kSizePages = kTenantBytes / kMiB;
constexpr Duration kReportInterval = 100ms;

struct Traffic {
  uint32_t item_bytes = 0;
  double gets_per_second = 0;  // Of the surge, which has 20 times the usual rate.
};

// Draws only the requests for sampled keys, since the others never reach the estimator.
class LargeTenantTest : public testing::TestWithParam<Traffic> {
 protected:
  // Requests follow Zipf(0.8) over 2.5 times the tenant's size. Each is a miss and a fill.
  void serve_requests(double gets_per_second, Duration duration) {
    const double key_count = kWorkingSetBytes / GetParam().item_bytes * kMaxSamplingRate;
    const double get_count = gets_per_second * to_seconds(duration);
    for (int64_t count = std::poisson_distribution<int64_t>(get_count * kMaxSamplingRate)(random_); count > 0;
         --count) {
      const auto key =
          static_cast<uint64_t>(key_count * std::pow(std::uniform_real_distribution()(random_), 5));
      const uint64_t hash = hash_integer(key, 0);
      const uint64_t sampled_hash =
          hash - get_sample_bits(hash) + static_cast<uint64_t>(get_sample_bits(hash) * kMaxSamplingRate);
      if (!estimator_.is_sampled(sampled_hash)) continue;
      const std::array<KeyEvent, 2> events{
          {{sampled_hash, 0, 0, KeyEvent::Kind::kMiss},
           {sampled_hash, GetParam().item_bytes, 0, KeyEvent::Kind::kStore}}};
      estimator_.record_events(events, static_cast<UnixSeconds>(to_seconds(now_.time_since_epoch())));
    }
    now_ += duration;
    get_count_ += get_count;
    curve_ = estimator_.estimate_curve(now_, static_cast<uint64_t>(get_count_));
  }
  float get_bid() const {
    const TenantFacts facts{.capacity = {.bytes_per_page = kMiB, .max_pages = 8 * kSizePages},
                            .size_pages = kSizePages,
                            .idle_age = kDefaultIdleAge,
                            .item_bytes = static_cast<double>(GetParam().item_bytes),
                            .live_bytes = kTenantBytes};
    return evaluate_pages(*curve_, facts, {}).bids.get_price(kSizePages).hits_per_second;
  }

  // The estimator's own rate falls below this early in the first pass.
  static constexpr double kMaxSamplingRate = 1.0 / 256;
  CurveEstimator estimator_{kTenantBytes};
  std::mt19937_64 random_{1};
  TimePoint now_;
  double get_count_ = 0;
  std::shared_ptr<const MissCurve> curve_;
};

TEST_P(LargeTenantTest, SurgeIsPricedWithinSeconds) {
  constexpr int kSurgeFactor = 20;
  const double usual_rate = GetParam().gets_per_second / kSurgeFactor;
  const double pass_seconds = kWorkingSetBytes / GetParam().item_bytes / usual_rate;
  for (int step = 0; step < 200; ++step) serve_requests(usual_rate, to_duration(pass_seconds / 40));
  for (int step = 0; step < 600; ++step) serve_requests(usual_rate, kReportInterval);
  const float usual_bid = get_bid();
  ASSERT_GT(usual_bid, 0);
  for (int step = 0; step < 50; ++step) serve_requests(GetParam().gets_per_second, kReportInterval);
  EXPECT_GT(get_bid(), 0.5 * kSurgeFactor * usual_bid);
  for (int step = 0; step < 250; ++step) serve_requests(GetParam().gets_per_second, kReportInterval);
  EXPECT_NEAR(get_bid() / usual_bid, kSurgeFactor, 0.15 * kSurgeFactor);
}

INSTANTIATE_TEST_SUITE_P(Rates, LargeTenantTest,
                         testing::Values(Traffic{2048, 54'000}, Traffic{1024, 320'000}));

}  // namespace
}  // namespace memtide
