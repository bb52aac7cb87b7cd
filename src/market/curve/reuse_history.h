// Turns a series of ReuseCounts into a curve by choosing the window to average over.
//
// No window is a constant in seconds. It is as long as possible, but excludes what preceded a significant
// change of the workload, is limited in samples, and stays short while a surge is filling new distances.
// Changes are detected in shares of the traffic, not in rates, so a burst or a stall keeps the history; the
// shares are then scaled by the recent traffic rate.
// Intervals merge as they age, so their number is logarithmic in the window's length. Not thread-safe.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "market/curve/miss_curve.h"
#include "market/curve/reuse_counts.h"
#include "market/curve/shadow_queue.h"

namespace memtide {

class ReuseHistory {
 public:
  explicit ReuseHistory(uint64_t tenant_bytes) : tenant_bytes_(tenant_bytes) {}

  // Appends the interval of `seconds` that has just ended. `queue` produced `counts`.
  void add_interval(const ReuseCounts& counts, double get_count, double seconds, const ShadowQueue& queue);
  MissCurve build_curve() const;

 private:
  // Changes are detected in these series: new keys, cold misses, and the reuses of each octave.
  static constexpr size_t kNewKeySeries = 0;
  static constexpr size_t kColdMissSeries = 1;
  static constexpr size_t kSeriesCount = 2 + kOctaveCount;
  using SeriesCounts = std::array<double, kSeriesCount>;

  struct Interval {
    ReuseCounts counts;
    SeriesCounts series{};
    double get_count = 0;
    double seconds = 0;
    uint32_t first_generation = 0;
    double observed_bytes = 0;  // At its start: the bytes accessed since the last surge began.

    double get_traffic() const { return get_count + counts.new_keys; }
    // Appends `later`.
    Interval& operator+=(const Interval& later);
  };

  void merge_old_intervals();
  // Recent gets and new keys per second.
  double estimate_traffic_rate() const;
  // Erases the intervals before the most significant change, if there is one. Detects a surge's start.
  void erase_before_change(const ShadowQueue& queue);

  const uint64_t tenant_bytes_;
  std::vector<Interval> intervals_;  // Oldest first.
  double sampling_rate_ = 1;
  uint32_t surge_generation_ = 0;  // The queue's head generation when the last surge began.
  uint32_t next_generation_ = 0;   // The same, and the observed bytes, at the end of the last interval.
  double observed_bytes_ = 0;
};

}  // namespace memtide
