#include "market/auction/lender_load.h"

#include <algorithm>
#include <cmath>

namespace memtide {
namespace {

constexpr size_t kMinHerdingLeaseCount = 8;
constexpr double kDecaySeconds = 1;
constexpr double kUncongestedRequestCount = 16;
constexpr double kRequestsPerPriceDoubling = 3;
constexpr double kMaxPriceDoublings = 10;
// Each request beyond kUncongestedRequestCount is expected to be followed by this many.
constexpr double kFollowingRequestCount = 8;
constexpr double kMaxDemandPages = 1e9;

}  // namespace

void LenderLoad::record_request(uint32_t page_count, uint32_t member_count, size_t lease_count,
                                TimePoint now) {
  if (member_count < kMinHerdingMemberCount || lease_count < kMinHerdingLeaseCount) return;
  const double decay_factor = get_decay_factor(now);
  request_count_ = request_count_ * decay_factor + 1;
  requested_pages_ = requested_pages_ * decay_factor + page_count;
  last_request_time_ = now;
}

float LenderLoad::get_price_factor(TimePoint now) const {
  return static_cast<float>(
      std::exp2(std::min(get_excess_request_count(now) / kRequestsPerPriceDoubling, kMaxPriceDoublings)));
}

uint32_t LenderLoad::get_expected_demand_pages(TimePoint now) const {
  const double pages_per_request = requested_pages_ / std::max(1.0, request_count_);
  return static_cast<uint32_t>(
      std::min(get_excess_request_count(now) * kFollowingRequestCount * pages_per_request, kMaxDemandPages));
}

double LenderLoad::get_decay_factor(TimePoint now) const {
  return std::exp(-to_seconds(now - last_request_time_) / kDecaySeconds);
}

double LenderLoad::get_excess_request_count(TimePoint now) const {
  return std::max(0.0, request_count_ * get_decay_factor(now) - kUncongestedRequestCount);
}

}  // namespace memtide
