#include "base/statistics/latency_histogram.h"

#include <cmath>
#include <functional>
#include <numeric>

namespace memtide {

LatencyCounts& LatencyCounts::operator+=(const LatencyCounts& other) {
  std::ranges::transform(buckets, other.buckets, buckets.begin(), std::plus());
  sum_microseconds += other.sum_microseconds;
  return *this;
}

LatencyCounts LatencyCounts::get_increase(const LatencyCounts& earlier) const {
  if (!std::ranges::equal(buckets, earlier.buckets, std::greater_equal())) return *this;
  LatencyCounts increase{.sum_microseconds = sum_microseconds - earlier.sum_microseconds};
  std::ranges::transform(buckets, earlier.buckets, increase.buckets.begin(), std::minus());
  return increase;
}

std::optional<double> LatencyCounts::estimate_quantile_seconds(double quantile) const {
  double rank = quantile * std::accumulate(buckets.begin(), buckets.end(), 0.0);
  if (rank == 0) return std::nullopt;
  double lower_bound = 0;
  for (size_t bucket = 0; bucket + 1 < kBucketCount; ++bucket) {
    const auto count = static_cast<double>(buckets[bucket]);
    const double upper_bound = to_seconds(get_upper_bound(bucket));
    if (rank <= count) return std::lerp(lower_bound, upper_bound, rank / count);
    rank -= count;
    lower_bound = upper_bound;
  }
  return lower_bound;
}

LatencyCounts LatencyHistogram::get_counts() const {
  LatencyCounts counts{.sum_microseconds = sum_microseconds_};
  std::ranges::copy(buckets_, counts.buckets.begin());
  return counts;
}

}  // namespace memtide
