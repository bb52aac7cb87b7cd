// A production-size tenant: a fluid cache, and the production curve estimator, which gets random requests for
// the sampled keys only. Not thread-safe.
#pragma once

#include <cstdint>
#include <random>
#include <vector>

#include "tools/sim/scale/fluid_cache.h"
#include "tools/sim/scale/tracker_fleet.h"

namespace memtide::sim::scale {

// An eighth of what a server gives a tenant of this size, which saves memory and adds noise.
inline constexpr size_t kDefaultShadowKeyLimit = 24'576;

class SampledTenant final : public TenantModel {
 public:
  // Replays the warm-up into the estimator.
  SampledTenant(const TenantProfile& profile, size_t shadow_key_limit, const PageFlow& flow);

  TenantReport make_report() override;
  bool needs_report(double seconds) const override;  // Under memory pressure.

 private:
  // The sampled keys of one Traffic.
  struct KeySample {
    KeySample(const KeyPopulation& keys, double sampling_rate, uint64_t key_offset);

    std::vector<std::pair<uint64_t, uint64_t>> key_ranges;  // First key and key count of each rank class.
    std::discrete_distribution<size_t> class_distribution;
    double request_share = 0;  // Of all the traffic's requests.
  };

  void serve_traffic() override;
  void apply_page_count() override { cache_.set_capacity(get_page_count()); }
  TenantOutcome get_outcome() const override { return {cache_.get_totals().spike_period_misses}; }

  void send_requests(KeySample& sample, double request_count);
  void request_key(uint64_t key);

  const TenantProfile& profile_;
  const double sampling_rate_;
  FluidCache cache_;
  CurveEstimator estimator_;
  std::mt19937_64 random_;
  std::vector<KeySample> samples_;  // The base traffic's, then the spike's.
};

// The result refers to `scenario`.
FleetModel make_fleet_model(const Scenario& scenario, size_t shadow_key_limit);

}  // namespace memtide::sim::scale
