// Measures how soon the items of each class are read again. It follows a few items of every class from the
// cleaning that they survive until their next read, and divides the reads by the time observed. Workers do
// nothing for it: it polls the items' access patterns in the index.
//
// Time is counted in turnovers: the bytes cleaned, divided by the tenant's live bytes. Not thread-safe.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "cache/access_pattern.h"

namespace memtide {

// An access pattern at the end of probation, or at the end of a later pass.
using ItemClass = uint32_t;
inline constexpr ItemClass kItemClassCount = 2 * kAccessPatternCount;

inline ItemClass get_item_class(AccessPattern pattern, bool is_probation) {
  return pattern + (is_probation ? 0 : kAccessPatternCount);
}

// Returns the access pattern of the entry with this hash, or nothing if there is none.
using PatternReader = absl::FunctionRef<std::optional<AccessPattern>(uint64_t hash)>;

class HitRateSampler {
 public:
  // Starts to follow the item if its class has fewer samples than its limit. The item must then survive.
  bool try_start_sample(uint64_t hash, ItemClass item_class);
  // Ends the item's sample, if it has one, before its access pattern is reset.
  void end_sample(uint64_t hash, AccessPattern pattern) {
    Sample& sample = get_slot(hash);
    if (sample.hash == hash) finish_sample(sample, was_read_in_pass(pattern));
  }

  void prefetch_sample(uint64_t hash) { __builtin_prefetch(&get_slot(hash)); }

  void advance_time(double turnovers, uint32_t samples_per_class, PatternReader read_pattern);

  // Reads per turnover of one item, as of the last advance_time. With few samples it tends to a fixed
  // ranking.
  double get_hit_rate(ItemClass item_class) const { return hit_rates_[item_class]; }
  // The same without the ranking, and so 0 for a class that is never read.
  double get_observed_hit_rate(ItemClass item_class) const {
    return classes_[item_class].hit_count / (classes_[item_class].observed_time + 1);
  }

  // How many times higher the hit rate is at the start of a pass than over all of it. Above 1 where items
  // lose their popularity.
  double estimate_early_hit_factor() const;

  // The reads of the last moments, divided by those that the hit rates predict. Far below 1 if the traffic
  // has moved to other keys.
  double get_recent_hit_ratio() const;

 private:
  struct Sample {
    uint64_t hash = 0;  // 0 if the slot is empty.
    double start_time = 0;
    float polled_age = 0;
    ItemClass item_class = 0;
  };

  struct ClassCounts {
    double hit_count = 0;        // Decays.
    double observed_time = 0;    // Decays.
    double early_hit_count = 0;  // The part of `hit_count` at the start of a pass.
    double early_observed_time = 0;
    double recent_hit_count = 0;  // Decays faster.
    double recent_observed_time = 0;
    uint32_t sample_count = 0;
  };

  Sample& get_slot(uint64_t hash) { return samples_[hash & (samples_.size() - 1)]; }
  void record_observation(Sample& sample, bool was_read);
  void finish_sample(Sample& sample, bool was_read);
  void grow_table();
  std::array<double, kItemClassCount> estimate_hit_rates() const;

  std::vector<Sample> samples_{1};
  std::array<ClassCounts, kItemClassCount> classes_{};
  std::array<double, kItemClassCount> hit_rates_ = estimate_hit_rates();
  uint32_t samples_per_class_ = 0;
  double time_ = 0;
  size_t next_polled_index_ = 0;
};

}  // namespace memtide
