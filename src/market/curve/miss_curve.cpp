#include "market/curve/miss_curve.h"

#include <algorithm>
#include <cmath>

namespace memtide {
namespace {

const std::array<double, kBucketCount>& get_bucket_limits() {
  static const auto limits = [] {
    std::array<double, kBucketCount> result{};
    for (size_t bucket = 0; bucket < kBucketCount; ++bucket) {
      result[bucket] = kFirstBucketLimit * std::exp2(static_cast<double>(bucket) / kBucketsPerOctave);
    }
    return result;
  }();
  return limits;
}

}  // namespace

double get_bucket_limit(size_t bucket) { return get_bucket_limits()[bucket]; }

size_t find_bucket(double relative_distance) {
  if (relative_distance <= kFirstBucketLimit) return 0;
  const float octaves = std::log2(static_cast<float>(relative_distance / kFirstBucketLimit));
  return std::min(kBucketCount, 1 + static_cast<size_t>(octaves * kBucketsPerOctave));
}

ReuseCounts& ReuseCounts::operator+=(const ReuseCounts& other) {
  cold_misses += other.cold_misses;
  invalidated_misses += other.invalidated_misses;
  new_keys += other.new_keys;
  new_key_bytes += other.new_key_bytes;
  stored_bytes += other.stored_bytes;
  writes += other.writes;
  read_writes += other.read_writes;
  max_reuse_bytes = std::max(max_reuse_bytes, other.max_reuse_bytes);
  for (size_t bucket = 0; bucket < kBucketCount; ++bucket) {
    reuses[bucket] += other.reuses[bucket];
    returns[bucket] += other.returns[bucket];
  }
  return *this;
}

double MissCurve::get_bucket_start(size_t bucket) const {
  return bucket > 0 ? get_bucket_limit(bucket - 1) * static_cast<double>(tenant_bytes) : 0;
}

double MissCurve::get_miss_rate(double cache_bytes) const {
  const double relative_size = cache_bytes / static_cast<double>(std::max<uint64_t>(tenant_bytes, 1));
  double miss_rate = cold_miss_rate + invalidated_miss_rate;
  for (size_t bucket = std::max<size_t>(find_bucket(relative_size), 1); bucket < kBucketCount; ++bucket) {
    const double upper = get_bucket_limit(bucket);
    const double missing_share = (upper - relative_size) / (upper - get_bucket_limit(bucket - 1));
    miss_rate += reuse_rates[bucket] * std::clamp(missing_share, 0.0, 1.0);
  }
  return miss_rate;
}

double MissCurve::get_miss_ratio(double cache_bytes) const {
  return get_rate > 0 ? std::min(1.0, get_miss_rate(cache_bytes) / get_rate) : 0;
}

double MissCurve::get_avoided_miss_rate(double size_bytes, double held_bytes) const {
  return get_miss_rate(size_bytes) - get_miss_rate(held_bytes);
}

std::vector<MissCurve::Point> MissCurve::get_points() const {
  std::vector<Point> points;
  points.reserve(kBucketCount);
  for (const double limit : get_bucket_limits()) {
    const double cache_bytes = limit * static_cast<double>(tenant_bytes);
    points.push_back({static_cast<uint64_t>(cache_bytes), get_miss_ratio(cache_bytes)});
  }
  return points;
}

}  // namespace memtide
