// The expected behavior of one tenant's LRU cache, by the Che approximation: it holds the keys requested
// within its eviction age, so added memory starts empty and fills at the miss rate.
//
// The tenant's rate fluctuates, modeled as a traffic clock that runs faster or slower than real time. The
// fluctuation depends only on the profile, so every policy sees the same one. Not thread-safe.
#pragma once

#include <cstdint>
#include <random>

#include "tools/sim/scale/scenario.h"

namespace memtide::sim::scale {

class FluidCache {
 public:
  // Cumulative since the end of the warm-up.
  struct Totals {
    double base_gets = 0;
    double spike_gets = 0;
    double misses = 0;
    double spike_period_misses = 0;  // From kSpikeStartSeconds on.
    double evicted_bytes = 0;
  };

  explicit FluidCache(const TenantProfile& profile);

  // Serves the traffic up to `seconds`, which never decreases.
  void advance_to(double seconds);
  // Evicts if the contents no longer fit.
  void set_capacity(double page_count);

  const Totals& get_totals() const { return totals_; }
  double get_live_bytes() const { return live_bytes_; }
  double get_fill_bytes_per_second() const;
  // The exact steady-state hits per second from one more page at `page_count`, under the present traffic.
  double compute_utility(double page_count) const;

 private:
  // Of the keys requested within an age.
  struct Footprint {
    double bytes = 0;
    double miss_rate = 0;
  };

  // `spike_seconds` is how long the spike has lasted, in traffic time.
  Footprint get_footprint(double age, double spike_seconds) const;
  // The age at which the footprint is `bytes`, searching from `age`.
  double find_age(double bytes, double age, double spike_seconds) const;
  void evict_to_capacity();

  const TenantProfile* profile_;
  std::minstd_rand random_;
  double seconds_ = 0;
  double log_speed_ = 0;  // Of the traffic clock. It changes at each whole second.
  double spike_seconds_ = 0;
  double age_ = kWarmUpSeconds;
  double capacity_bytes_ = double{kTenantPages} * kPageBytes;
  double live_bytes_ = capacity_bytes_;
  double cold_bytes_ = 0;  // Older than the warm-up, and never read.
  double miss_rate_ = 0;
  mutable double steady_age_ = 1;  // Starts the next search of compute_utility.
  Totals totals_;
};

}  // namespace memtide::sim::scale
