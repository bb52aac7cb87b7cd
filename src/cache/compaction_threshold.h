// The share of garbage from which a segment of one tier is compacted before any live item is evicted.
//
// A threshold t leaves about t of the memory to garbage, and copies about 1/t bytes for each one freed. The
// sum of both costs is least where t is proportional to the square root of the garbage rate. A tenant with
// few writes therefore keeps its memory dense, and a saturated one copies little. See journal/compaction.md.
// Not thread-safe.
#pragma once

#include <algorithm>
#include <chrono>
#include <cmath>
#include <cstdint>

#include "base/clock.h"

namespace memtide {

class CompactionThreshold {
 public:
  static CompactionThreshold make_local() { return {/*min_share=*/0.02, /*byte_cost=*/1}; }
  // A remote byte crosses the network twice.
  static CompactionThreshold make_remote() { return {/*min_share=*/0.04, /*byte_cost=*/4}; }

  void record_compaction(uint32_t freed_bytes, double record_bytes, TimePoint now) {
    recent_cost_ = get_recent_cost(now) + (freed_bytes * (byte_cost_ + (kRecordCost / record_bytes)));
    update_time_ = now;
  }

  double get_share(TimePoint now, bool is_writer_stalled) const {
    const double share = std::sqrt(get_recent_cost(now) / kDecayTime.count() / kReferenceCostRate);
    return std::clamp(share, is_writer_stalled ? kMinStalledShare : min_share_, kMaxShare);
  }

 private:
  // Costs are in bytes copied locally.
  static constexpr double kRecordCost = 500;
  static constexpr double kReferenceCostRate = 12.8e9;  // Per second. A hundredth of it gives a share of 0.1.
  static constexpr std::chrono::duration<double> kDecayTime{0.25};
  static constexpr double kMinStalledShare = 0.125;
  static constexpr double kMaxShare = 0.25;

  CompactionThreshold(double min_share, double byte_cost) : min_share_(min_share), byte_cost_(byte_cost) {}

  double get_recent_cost(TimePoint now) const {
    return recent_cost_ * std::exp(-std::max(Duration::zero(), now - update_time_) / kDecayTime);
  }

  double min_share_;
  double byte_cost_;
  double recent_cost_ = 0;
  TimePoint update_time_;
};

}  // namespace memtide
