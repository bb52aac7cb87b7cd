// Turns a series of ReuseCounts into a curve by choosing the windows to average over.
//
// No window is a constant in seconds. The curve's shape comes from the time since the last significant change
// in the shares of the traffic, and its scale from the time since the last change in the request rate. So a
// burst or a stall keeps the shape. The long window is a multiple of idle_age.
// Intervals merge as they age, so their number is logarithmic in the long window's length. Not thread-safe.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "market/curve/change_test.h"
#include "market/curve/miss_curve.h"
#include "market/curve/shadow_queue.h"

namespace memtide {

class ReuseHistory {
 public:
  explicit ReuseHistory(uint64_t tenant_bytes) : tenant_bytes_(tenant_bytes) {}

  // Appends the interval of `seconds` that has just ended. `queue` produced `counts`.
  void add_interval(const ReuseCounts& counts, double get_count, double seconds, Duration idle_age,
                    const ShadowQueue& queue);
  // After a flush, which has emptied `queue`, later requests are a new surge.
  void record_flush(const ShadowQueue& queue);
  // No key has been used for idle_age.
  void record_idle_period(const ShadowQueue& queue) { credit_generation_ = queue.get_head_generation(); }
  // Requires an interval. The curve lacks the idle times of the items.
  MissCurve build_curve(Duration idle_age) const;
  // The queue's head generation when the request rate last fell.
  uint32_t get_pause_generation() const { return pause_generation_; }

  void visit_state(auto& visit) {
    visit(tenant_bytes_, intervals_, shape_change_index_, rate_change_index_, sampling_rate_,
          next_generation_, pause_, pause_generation_, surge_generation_, surge_seconds_, surge_stored_bytes_,
          frontier_bytes_, credit_generation_, credit_frontier_bytes_);
  }

 private:
  // Changes of the shape are detected in these series: new keys, cold misses, and the reuses of each octave.
  static constexpr size_t kNewKeySeries = 0;
  static constexpr size_t kColdMissSeries = 1;
  static constexpr size_t kFirstOctaveSeries = 2;
  static constexpr size_t kSeriesCount = kFirstOctaveSeries + 1 + ((kBucketCount - 2) / kBucketsPerOctave);

  struct Totals {
    void visit_state(auto& visit) { visit(series, sampled_traffic, traffic, get_count, seconds); }

    std::array<double, kSeriesCount> series{};  // In samples.
    double sampled_traffic = 0;
    double traffic = 0;  // Gets and new keys.
    double get_count = 0;
    double seconds = 0;

    Totals& operator+=(const Totals& other);
  };
  struct Interval {
    void visit_state(auto& visit) { visit(counts, totals, first_generation, frontier_bytes); }

    ReuseCounts counts;
    Totals totals;
    uint32_t first_generation = 0;
    double frontier_bytes = 0;  // At its start.
  };
  struct Split {
    size_t index = 0;  // Of the first interval after the change.
    Totals before;
    Totals after;
  };

  Totals sum_totals(size_t first_index) const;
  // The split of the intervals from `first_index` on that `score_split` rates highest, if that is
  // significant.
  template <typename ScoreSplit>
  std::optional<Split> find_change(size_t first_index, const ScoreSplit& score_split) const;
  void detect_shape_change(const ShadowQueue& queue);
  void detect_rate_change(const ShadowQueue& queue);
  void start_surge(const ShadowQueue& queue);
  void update_credit_frontier(const ShadowQueue& queue);
  void compact_intervals(double max_seconds);

  uint64_t tenant_bytes_;
  std::vector<Interval> intervals_;  // Oldest first.
  // The first interval after the latest change. The second index is never below the first.
  size_t shape_change_index_ = 0;
  size_t rate_change_index_ = 0;
  double sampling_rate_ = 1;
  uint32_t next_generation_ = 0;  // The queue's head generation at the end of the last interval.
  EventCount pause_;              // The traffic and the seconds from the last fall of the rate until it rose.
  uint32_t pause_generation_ = 0;
  uint32_t surge_generation_ = 0;
  double surge_seconds_ = 0;
  double surge_stored_bytes_ = 0;
  double frontier_bytes_ = 0;
  uint32_t credit_generation_ = 0;  // The queue's head generation at the end of the last idle period.
  double credit_frontier_bytes_ = 0;
};

}  // namespace memtide
