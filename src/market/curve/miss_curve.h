// A tenant's miss ratio curve: the rate of gets at each reuse distance. The reuse distance of a get is the
// size in bytes of the smallest LRU cache in which it hits, so the curve is independent of the memory held.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace memtide {

// Bucket 0 ends at 1/32 of the tenant's size. The others grow geometrically, up to kReachFactor times it.
inline constexpr size_t kBucketsPerOctave = 8;
inline constexpr size_t kOctaveCount = 9;
inline constexpr size_t kBucketCount = 1 + kOctaveCount * kBucketsPerOctave;
inline constexpr double kReachFactor = 16;

// The upper limit of `bucket`, as a multiple of the tenant's size.
double get_bucket_limit(size_t bucket);
// The bucket of a distance given as a multiple of the tenant's size, or kBucketCount beyond the last one.
size_t find_bucket(double relative_distance);

// All rates are per second: a sampled share of the last window_seconds' traffic, times the present traffic.
struct MissCurve {
  struct Point {
    uint64_t cache_bytes;
    double miss_ratio;
  };

  uint64_t tenant_bytes = 0;
  double window_seconds = 0;
  double rate_per_sample = 0;  // What one sampled event adds to a rate: the curve's resolution.

  // Distances up to this have been filled by the present workload throughout the window. Larger ones lack
  // reuses that will occur once the workload has run for longer.
  double observed_bytes = 0;
  double frontier_bytes = 0;  // The distance filled by the end of the window.
  // The largest distance in reuse_rates, which locates the end of a working set within its bucket.
  double max_reuse_bytes = 0;
  // How fast observed_bytes grows, as a share of the new keys' bytes. Near 0 if as many bytes expire.
  double retained_share = 1;

  double get_rate = 0;
  double cold_miss_rate = 0;                      // Keys never stored, or beyond the last bucket.
  double invalidated_miss_rate = 0;               // Deleted or expired keys, which miss at any size.
  double new_key_rate = 0;                        // Stores of keys that the shadow queue did not hold.
  std::array<float, kBucketCount> reuse_rates{};  // Element 0 is not measured.

  // Misses per second of a cache of `cache_bytes`.
  double get_miss_rate(double cache_bytes) const;
  double get_miss_ratio(double cache_bytes) const;
  // Misses per second saved by holding `held_bytes` instead of `size_bytes`. Negative for a donor's loss.
  double get_avoided_miss_rate(double size_bytes, double held_bytes) const;
  // The miss ratio at each bucket limit, in ascending order of size.
  std::vector<Point> get_points() const;
};

}  // namespace memtide
