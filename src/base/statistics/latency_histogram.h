// Latencies in buckets whose upper bounds double from 16 us to about 17 s. The last bucket has no bound.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <optional>

#include "base/clock.h"

namespace memtide {

// A snapshot.
struct LatencyCounts {
  static constexpr size_t kBucketCount = 22;
  static constexpr Duration kFirstBound = std::chrono::microseconds(16);

  static Duration get_upper_bound(size_t bucket) { return kFirstBound * (int64_t{1} << bucket); }

  LatencyCounts& operator+=(const LatencyCounts& other);
  // What has been recorded since `earlier`. If the histogram has been replaced meanwhile, all of its counts.
  LatencyCounts get_increase(const LatencyCounts& earlier) const;
  // Interpolates within a bucket, as Prometheus does. Returns nothing without counts.
  std::optional<double> estimate_quantile_seconds(double quantile) const;

  std::array<uint64_t, kBucketCount> buckets{};
  uint64_t sum_microseconds = 0;
};

// Of a tenant's requests.
struct LatencyByTier {
  LatencyCounts local;
  LatencyCounts remote;  // Those that waited for a lender.
};

// Thread-safe.
class LatencyHistogram {
 public:
  void record_latency(Duration latency, uint64_t count) {
    latency = std::max(latency, Duration(1));
    const size_t bucket = std::bit_width<uint64_t>((latency - Duration(1)) / LatencyCounts::kFirstBound);
    buckets_[std::min(bucket, buckets_.size() - 1)].fetch_add(count, std::memory_order_relaxed);
    sum_microseconds_.fetch_add(count * (latency / std::chrono::microseconds(1)), std::memory_order_relaxed);
  }

  LatencyCounts get_counts() const;

 private:
  std::array<std::atomic<uint64_t>, LatencyCounts::kBucketCount> buckets_{};
  std::atomic<uint64_t> sum_microseconds_{0};
};

}  // namespace memtide
