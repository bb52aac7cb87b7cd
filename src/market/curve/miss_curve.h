// What the estimator knows about a tenant: its rate of gets at each reuse distance, the idle time of its
// items, and its reuses over the last day or so. The reuse distance of a get is the size in bytes of the
// smallest LRU cache in which it hits, so none of this depends on the memory held.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <vector>

namespace memtide {

// Steps of 9% are finer than the margin between a bid and an ask.
inline constexpr size_t kBucketsPerOctave = 8;
// Bucket 0 ends at this share of the tenant's size. Its reuses are not counted, so hot keys cost no time.
inline constexpr double kFirstBucketLimit = 1.0 / 32;
// The last bucket ends at 19 times the tenant's size, which covers a tenant that borrows 16 times it.
inline constexpr size_t kBucketCount = 75;

// A surge has had no time for reuses near its frontier. So the window starts where the frontier was at this
// share of its present distance, and the curve is extrapolated by the inverse of this share.
inline constexpr double kObservedShare = 0.75;

using BucketValues = std::array<float, kBucketCount>;

// The upper limit of `bucket`, as a multiple of the tenant's size.
double get_bucket_limit(size_t bucket);
// The bucket of a distance given as a multiple of the tenant's size, or kBucketCount beyond the last one.
size_t find_bucket(double relative_distance);

// The events of one time interval, classified by the shadow queue and scaled up from the sample.
struct ReuseCounts {
  void visit_state(auto& visit) {
    visit(cold_misses, invalidated_misses, new_keys, new_key_bytes, stored_bytes, writes, read_writes,
          max_reuse_bytes, reuses, returns);
  }

  float cold_misses = 0;         // Keys never stored, or beyond the last bucket.
  float invalidated_misses = 0;  // Deleted or expired keys, which miss at any size.
  float new_keys = 0;            // Stores of keys that the shadow queue did not hold.
  float new_key_bytes = 0;
  float stored_bytes = 0;
  // A fill is a store that follows a get's miss of its key, and a write is any other store.
  float writes = 0;           // Without those that replace an unread one.
  float read_writes = 0;      // The first reads of writes, at any distance.
  float max_reuse_bytes = 0;  // Locates the end of a working set within its bucket.
  BucketValues reuses{};
  // Those of `reuses` that end a pause: the key was last used before the request rate fell, and the rate has
  // risen again. A tenant that is busy periodically has these in each burst, and a single surge has few.
  BucketValues returns{};

  ReuseCounts& operator+=(const ReuseCounts& other);
};

// Events by their age, in multiples of idle_age.
struct AgeCounts {
  void visit_state(auto& visit) { visit(young, recently_aged, aged); }

  double young = 0;          // Below 1.
  double recently_aged = 0;  // From 1 to 2.
  double aged = 0;           // From 1 on.
};

// All rates are per second: a sampled share of the last window_seconds' traffic, times the present traffic.
struct MissCurve {
  struct Point {
    uint64_t cache_bytes;
    double miss_ratio;
  };

  void visit_state(auto& visit) {
    visit(tenant_bytes, interval_seconds, window_seconds, sampling_rate, rate_per_sample, get_rate,
          cold_miss_rate, invalidated_miss_rate, new_key_rate, max_reuse_bytes, reuse_rates, surge_seconds,
          demand_seconds, surge_stored_bytes, frontier_bytes, observed_bytes, retained_share, history,
          history_seconds, write_ages, new_key_ages, idle_seconds, active_bytes, unread_write_bytes,
          uniform_unread_write_bytes, credit_frontier_bytes);
  }

  uint64_t tenant_bytes = 0;
  double interval_seconds = 0;  // Since the previous curve: the resolution of its times.
  double window_seconds = 0;
  double sampling_rate = 1;
  double rate_per_sample = 0;  // What one sampled event adds to a rate: the curve's resolution.
  // The members correspond to those of ReuseCounts.
  double get_rate = 0;
  double cold_miss_rate = 0;
  double invalidated_miss_rate = 0;
  double new_key_rate = 0;
  double max_reuse_bytes = 0;
  BucketValues reuse_rates{};

  // A surge starts when the share of new keys or cold misses rises. The first one starts with the tenant.
  double surge_seconds = 0;
  double demand_seconds = 0;      // Since the surge started or the request rate changed.
  double surge_stored_bytes = 0;  // Written since it started.
  double frontier_bytes = 0;  // The distinct bytes that it has used. It has no reuses at larger distances.
  // The same, but it starts over once most of those bytes are deleted or expired, or all are cold.
  double credit_frontier_bytes = 0;
  double observed_bytes = 0;  // The frontier at the start of the window.
  // How fast the frontier advances, as a share of the new keys' bytes. Near 0 if as many bytes expire.
  double retained_share = 1;

  // The long window, which no change of the traffic shortens.
  ReuseCounts history;
  double history_seconds = 0;
  AgeCounts write_ages;    // Of history.writes.
  AgeCounts new_key_ages;  // Of history.new_keys.

  // For each bucket, the time since the last use of any item in it or beyond it.
  BucketValues idle_seconds{};
  // All items beyond this distance have been unused for idle_age.
  double active_bytes = std::numeric_limits<double>::infinity();
  // All unread writes that are younger than idle_age lie within this distance, which may be infinite.
  double unread_write_bytes = 0;
  // Likewise, without the large ones outside the uniform sample, whose deletes and misses are not seen.
  double uniform_unread_write_bytes = 0;

  // The distance at which `bucket` starts. get_bucket_start(kBucketCount) is the curve's reach.
  double get_bucket_start(size_t bucket) const;
  // Misses per second of a cache of `cache_bytes`.
  double get_miss_rate(double cache_bytes) const;
  double get_miss_ratio(double cache_bytes) const;
  // Misses per second saved by holding `held_bytes` instead of `size_bytes`. Negative for a donor's loss.
  double get_avoided_miss_rate(double size_bytes, double held_bytes) const;
  // The miss ratio at each bucket limit, in ascending order of size.
  std::vector<Point> get_points() const;
};

}  // namespace memtide
