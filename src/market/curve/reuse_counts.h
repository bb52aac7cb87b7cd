// The events of one time interval, classified by the shadow queue and scaled up from the sample.
#pragma once

#include <algorithm>
#include <array>

#include "market/curve/miss_curve.h"

namespace memtide {

// The members correspond to MissCurve's rates.
struct ReuseCounts {
  float cold_misses = 0;
  float invalidated_misses = 0;
  float new_keys = 0;
  float new_key_bytes = 0;
  float max_reuse_bytes = 0;
  std::array<float, kBucketCount> reuses{};

  ReuseCounts& operator+=(const ReuseCounts& other) {
    cold_misses += other.cold_misses;
    invalidated_misses += other.invalidated_misses;
    new_keys += other.new_keys;
    new_key_bytes += other.new_key_bytes;
    max_reuse_bytes = std::max(max_reuse_bytes, other.max_reuse_bytes);
    for (size_t bucket = 0; bucket < kBucketCount; ++bucket) reuses[bucket] += other.reuses[bucket];
    return *this;
  }
};

}  // namespace memtide
