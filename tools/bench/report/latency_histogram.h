// A mergeable histogram of latencies with log-linear buckets, at most 1/32 wide. Not thread-safe.
#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <numeric>
#include <vector>

#include "base/clock.h"

namespace memtide::bench {

struct LatencyHistogram {
  static constexpr unsigned kPrecisionBits = 5;

  std::vector<uint64_t> bucket_counts;

  void record_latency(Duration latency, uint64_t count) {
    const auto nanoseconds = static_cast<uint64_t>(std::max(latency, Duration{}).count());
    const auto shift = static_cast<unsigned>(std::bit_width(nanoseconds >> (kPrecisionBits + 1)));
    const size_t bucket = (size_t{shift} << kPrecisionBits) + (nanoseconds >> shift);
    if (bucket >= bucket_counts.size()) bucket_counts.resize(bucket + 1);
    bucket_counts[bucket] += count;
  }

  LatencyHistogram& operator+=(const LatencyHistogram& other) {
    bucket_counts.resize(std::max(bucket_counts.size(), other.bucket_counts.size()));
    std::ranges::transform(other.bucket_counts, bucket_counts, bucket_counts.begin(), std::plus{});
    return *this;
  }

  // Returns the midpoint of the bucket that holds `quantile`, or zero if the histogram is empty.
  Duration get_quantile(double quantile) const {
    double remaining =
        quantile * static_cast<double>(std::reduce(bucket_counts.begin(), bucket_counts.end()));
    for (size_t bucket = 0; bucket < bucket_counts.size(); ++bucket) {
      remaining -= static_cast<double>(bucket_counts[bucket]);
      if (remaining > 0 || bucket_counts[bucket] == 0) continue;
      const size_t shift = std::max<size_t>(bucket >> kPrecisionBits, 1) - 1;
      return Duration(((bucket - (shift << kPrecisionBits)) << shift) + (size_t{1} << shift) / 2);
    }
    return {};
  }
};

}  // namespace memtide::bench
