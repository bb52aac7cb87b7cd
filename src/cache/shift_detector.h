// Detects that a tenant's traffic has moved to other keys, as it does when a sale starts. Measured hit rates
// then describe items that are no longer read. Two signs must agree, because each alone is common: the
// miss ratio rises, and sampled items get far fewer reads than predicted. Time is in turnovers (see
// HitRateSampler). Not thread-safe.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

namespace memtide {

class ShiftDetector {
 public:
  // The counts are cumulative.
  void record_counts(double turnovers, uint64_t hit_count, uint64_t miss_count,
                     double recent_sample_hit_ratio) {
    const auto new_hits = static_cast<double>(hit_count - last_hit_count_);
    const auto new_misses = static_cast<double>(miss_count - last_miss_count_);
    last_hit_count_ = hit_count;
    last_miss_count_ = miss_count;
    recent_.add_sample(new_hits, new_misses, std::exp(-turnovers / kRecentDecayTime));
    usual_.add_sample(new_hits, new_misses, std::exp(-turnovers / kUsualDecayTime));
    remaining_turnovers_ -= turnovers;
    budget_ = std::clamp(budget_ + (turnovers * (is_shifting() ? -1 : kBudgetRefillRate)), 0.0, kMaxBudget);
    const double max_sample_hit_ratio =
        budget_ >= kShiftTurnovers ? kMaxSampleHitRatio : kCertainSampleHitRatio;
    if (recent_sample_hit_ratio < max_sample_hit_ratio &&
        recent_.hit_count * usual_.miss_count < kMaxHitOddsRatio * usual_.hit_count * recent_.miss_count) {
      remaining_turnovers_ = kShiftTurnovers;
    }
  }

  bool is_shifting() const { return remaining_turnovers_ > 0; }

 private:
  static constexpr double kRecentDecayTime = 0.05;
  static constexpr double kUsualDecayTime = 1;
  static constexpr double kMaxSampleHitRatio = 0.5;
  static constexpr double kMaxHitOddsRatio = 0.7;
  static constexpr double kShiftTurnovers = 0.6;
  // Loops and bursts look like shifts, so a token bucket limits the time spent shifting. Without tokens, only
  // an almost total loss of reads counts, so that the last of several sales is detected too.
  static constexpr double kCertainSampleHitRatio = 0.2;
  static constexpr double kMaxBudget = 3;
  static constexpr double kBudgetRefillRate = 0.1;

  struct DecayingCounts {
    void add_sample(double hits, double misses, double decay) {
      hit_count = (hit_count * decay) + hits;
      miss_count = (miss_count * decay) + misses;
    }

    double hit_count = 0;
    double miss_count = 0;
  };

  DecayingCounts recent_;
  DecayingCounts usual_;
  uint64_t last_hit_count_ = 0;
  uint64_t last_miss_count_ = 0;
  double remaining_turnovers_ = 0;
  double budget_ = kMaxBudget;
};

}  // namespace memtide
