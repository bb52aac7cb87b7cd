#include "tools/sim/scale/fluid_cache.h"

#include <algorithm>
#include <cmath>

namespace memtide::sim::scale {
namespace {

// The logarithm of the rate has this standard deviation, and this correlation from one second to the next.
constexpr double kRateDeviation = 0.2;
constexpr double kRateCorrelation = 0.9;
constexpr double kMaxAgeSeconds = 1e8;

}  // namespace

FluidCache::FluidCache(const TenantProfile& profile) : profile_(&profile), random_(profile.seed) {
  const Footprint footprint = get_footprint(age_, 0);
  cold_bytes_ = capacity_bytes_ - footprint.bytes;
  miss_rate_ = footprint.miss_rate;
}

void FluidCache::advance_to(double seconds) {
  while (seconds_ < seconds) {
    const double next_second = std::floor(seconds_) + 1;
    const double end_seconds = std::min(seconds, next_second);
    const double elapsed = (end_seconds - seconds_) * std::exp(log_speed_);
    const bool is_spike_period = seconds_ >= kSpikeStartSeconds;
    totals_.base_gets += elapsed * profile_->base.gets_per_second;
    if (is_spike_period && profile_->spike) {
      spike_seconds_ += elapsed;
      totals_.spike_gets += elapsed * profile_->spike->gets_per_second;
    }

    // Each miss adds one item to the footprint.
    age_ += elapsed;
    const Footprint footprint = get_footprint(age_, spike_seconds_);
    const double misses =
        elapsed * (spike_seconds_ > 0 && spike_seconds_ <= elapsed ? footprint.miss_rate
                                                                   : (miss_rate_ + footprint.miss_rate) / 2);
    totals_.misses += misses;
    if (is_spike_period) totals_.spike_period_misses += misses;
    miss_rate_ = footprint.miss_rate;
    live_bytes_ = footprint.bytes + cold_bytes_;
    evict_to_capacity();

    seconds_ = end_seconds;
    if (seconds_ < next_second) continue;
    const double innovation = kRateDeviation * std::sqrt(1 - (kRateCorrelation * kRateCorrelation));
    log_speed_ = std::normal_distribution(kRateCorrelation * log_speed_, innovation)(random_);
  }
}

void FluidCache::set_capacity(double page_count) {
  capacity_bytes_ = page_count * kPageBytes;
  evict_to_capacity();
}

double FluidCache::get_fill_bytes_per_second() const {
  const bool is_spike_starting = profile_->spike && seconds_ >= kSpikeStartSeconds && spike_seconds_ == 0;
  const double miss_rate = miss_rate_ + (is_spike_starting ? profile_->spike->gets_per_second : 0);
  return miss_rate * std::exp(log_speed_) * profile_->item_bytes;
}

double FluidCache::compute_utility(double page_count) const {
  const double spike_seconds = profile_->spike && seconds_ >= kSpikeStartSeconds ? kMaxAgeSeconds : 0;
  const double bytes = page_count * kPageBytes;
  if (get_footprint(kMaxAgeSeconds, spike_seconds).bytes <= bytes * 1.001) return 0;
  steady_age_ = find_age(bytes, steady_age_, spike_seconds);
  const Footprint below = get_footprint(steady_age_ / 1.05, spike_seconds);
  const Footprint above = get_footprint(steady_age_ * 1.05, spike_seconds);
  return (below.miss_rate - above.miss_rate) / (above.bytes - below.bytes) * kPageBytes;
}

FluidCache::Footprint FluidCache::get_footprint(double age, double spike_seconds) const {
  Footprint footprint;
  const auto add_traffic = [&](const Traffic& traffic, double seconds) {
    const KeyPopulation::Coverage coverage = traffic.keys.get_coverage(traffic.gets_per_second * seconds);
    footprint.bytes += coverage.key_count * profile_->item_bytes;
    footprint.miss_rate += coverage.miss_ratio * traffic.gets_per_second;
  };
  add_traffic(profile_->base, age);
  if (spike_seconds > 0) add_traffic(*profile_->spike, std::min(age, spike_seconds));
  return footprint;
}

// Secant steps in the logarithm of the age, each limited to a factor of 2, within the bracket found so far.
double FluidCache::find_age(double bytes, double age, double spike_seconds) const {
  constexpr double kToleranceBytes = 1024;
  constexpr double kProbeFactor = 1.001;
  double low = 0;
  double high = kMaxAgeSeconds;
  for (int iteration = 0; iteration < 100; ++iteration) {
    const double current_bytes = get_footprint(age, spike_seconds).bytes;
    if (std::abs(current_bytes - bytes) < kToleranceBytes) break;
    (current_bytes < bytes ? low : high) = age;
    const double slope =
        (get_footprint(age * kProbeFactor, spike_seconds).bytes - current_bytes) / std::log(kProbeFactor);
    age *= std::exp(std::clamp((bytes - current_bytes) / std::max(slope, 1.0), -std::log(2), std::log(2)));
    if (age <= low || age >= high) age = (low + high) / 2;
  }
  return age;
}

void FluidCache::evict_to_capacity() {
  const double excess_bytes = live_bytes_ - capacity_bytes_;
  if (excess_bytes <= 0) return;
  totals_.evicted_bytes += excess_bytes;
  live_bytes_ = capacity_bytes_;
  if (excess_bytes > cold_bytes_) {
    age_ = find_age(capacity_bytes_, age_, spike_seconds_);
    miss_rate_ = get_footprint(age_, spike_seconds_).miss_rate;
  }
  cold_bytes_ = std::max(0.0, cold_bytes_ - excess_bytes);
}

}  // namespace memtide::sim::scale
