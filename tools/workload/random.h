// Samplers with a fixed algorithm, so that a seed gives the same requests with every standard library.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "base/random_engine.h"

namespace memtide::bench {

inline double sample_exponential(RandomEngine& engine, double mean) {
  return -mean * std::log(1 - sample_uniform(engine));
}

// Returns a log-uniform factor between 1 / spread and spread.
inline double sample_spread(RandomEngine& engine, double spread) {
  return std::pow(spread, 2 * sample_uniform(engine) - 1);
}

// Draws ranks in [0, rank_count) with probability proportional to (rank + 1)^-alpha, in constant time and
// space, by rejection-inversion. Unlike absl::zipf_distribution, it accepts every alpha >= 0.
class ZipfSampler {
 public:
  ZipfSampler(uint32_t rank_count, double alpha)
      : rank_count_(rank_count),
        alpha_(alpha),
        area_begin_(integrate_density(1.5) - 1),
        area_end_(integrate_density(rank_count + 0.5)),
        accept_distance_(2 - invert_integral(integrate_density(2.5) - std::pow(2, -alpha))) {}

  uint32_t sample_rank(RandomEngine& engine) const {
    if (alpha_ == 0) return static_cast<uint32_t>(sample_uniform(engine) * rank_count_);
    while (true) {
      const double area = area_begin_ + sample_uniform(engine) * (area_end_ - area_begin_);
      const double point = invert_integral(area);
      const double nearest = std::clamp(std::floor(point + 0.5), 1.0, rank_count_);
      if (nearest - point <= accept_distance_ ||
          area >= integrate_density(nearest + 0.5) - std::pow(nearest, -alpha_)) {
        return static_cast<uint32_t>(nearest) - 1;
      }
    }
  }

 private:
  bool is_logarithmic() const { return std::abs(1 - alpha_) < 1e-6; }

  // An antiderivative of point^-alpha.
  double integrate_density(double point) const {
    return is_logarithmic() ? std::log(point) : std::pow(point, 1 - alpha_) / (1 - alpha_);
  }

  double invert_integral(double area) const {
    return is_logarithmic() ? std::exp(area) : std::pow(area * (1 - alpha_), 1 / (1 - alpha_));
  }

  double rank_count_;
  double alpha_;
  double area_begin_;
  double area_end_;
  double accept_distance_;  // A point this close below its nearest rank is accepted without the exact test.
};

}  // namespace memtide::bench
