// Decides which items survive the cleaning of their segment. It sees only numbers, never the log.
//
// An item ranks by hit density: the measured hit rate of its class, divided by its size. Items below a
// threshold are evicted. The thresholds follow the density of the items that the last queue (overflow, or
// main without remote pages) evicts. The policy therefore acts like LFU where popularity is stable, like LRU
// where it moves, and keeps part of a loop. See journal/eviction-policy.md. Not thread-safe.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <random>

#include "cache/hit_rate_sampler.h"
#include "cache/shift_detector.h"

namespace memtide {

struct TenantTotals {
  uint64_t entry_count = 0;
  uint64_t live_bytes = 0;
  uint64_t hit_count = 0;   // Cumulative.
  uint64_t miss_count = 0;  // Cumulative.
};

class EvictionPolicy {
 public:
  explicit EvictionPolicy(uint64_t seed) : random_(seed) {}

  // The length of probation. All three counts are in segments.
  uint32_t get_probation_count(uint32_t local_count, uint32_t remote_count) const;

  // Prefetches what should_keep_item and restart_pass read for this item.
  void prefetch_item(uint64_t hash) {
    sampler_.prefetch_sample(hash);
    large_sampler_.prefetch_sample(hash);
  }

  // Whether an item gets another pass. Each unit of `penalty` doubles the threshold.
  bool should_keep_item(uint64_t hash, AccessPattern pattern, bool is_probation, uint32_t record_bytes,
                        uint32_t penalty);

  // With a surplus, probation is so long that its unread items have had enough time to be read.
  // They are then evicted, unless they can be demoted: older items are in the overflow queue, and go first.
  void set_probation_surplus(bool has_surplus, bool can_demote) {
    has_probation_surplus_ = has_surplus && !can_demote;
    if (!has_surplus || !can_demote) {
      surplus_demotion_turnovers_.reset();
    } else if (!surplus_demotion_turnovers_) {
      surplus_demotion_turnovers_ = 0;
    }
  }

  // Each iteration of a loop looks like a shift.
  bool is_shifting() const { return shift_detector_.is_shifting() && !is_looping(); }

  // Reports a read item that starts another pass without a call to should_keep_item.
  void restart_pass(uint64_t hash, AccessPattern pattern) {
    sampler_.end_sample(hash, pattern);
    large_sampler_.end_sample(hash, pattern);
  }

  // Called after each cleaned segment.
  void record_cleaning(uint32_t cleaned_bytes, const TenantTotals& totals, PatternReader read_pattern);

 private:
  static constexpr int kSizeBucketCount = 21;  // Powers of two.

  struct Cell {
    float bytes = 0;
    float item_count = 0;
  };

  bool is_looping() const { return remaining_loop_turnovers_ > 0; }
  bool is_large(double item_bytes) const;
  double get_hit_rate(ItemClass item_class, double item_bytes) const {
    return (is_large(item_bytes) ? large_sampler_ : sampler_).get_hit_rate(item_class);
  }
  double draw_uniform() { return static_cast<double>(random_()) / std::minstd_rand::max(); }
  void update_thresholds(double turnovers);

  std::minstd_rand random_;
  HitRateSampler sampler_;
  // Large items are often another kind of data, and too few to show in the rates of all items.
  HitRateSampler large_sampler_;
  double retention_threshold_ = 0;  // For the last queue.
  double admission_threshold_ = 0;  // For probation.

  bool has_probation_surplus_ = false;
  std::optional<double> surplus_demotion_turnovers_;  // For how long a surplus has been demoted.
  ShiftDetector shift_detector_;
  double remaining_loop_turnovers_ = 0;
  double exploration_rate_ = 1;
  double examined_bytes_ = 0;         // In both queues. Decays as `cells_` does.
  double examined_square_bytes_ = 0;  // The sum of the squares of those items' sizes.
  double pending_turnovers_ = 0;
  // What recently reached the end of the last queue, by access pattern and size.
  std::array<std::array<Cell, kSizeBucketCount>, kAccessPatternCount> cells_{};
  double mean_item_bytes_ = 256;
  // The mean of the examined items, weighted by their bytes: the size of those that use up the memory.
  double weighted_item_bytes_ = 256;
};

}  // namespace memtide
