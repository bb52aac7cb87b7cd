// One tenant as its tracker sees it: a fluid cache, the identities of its pages, and the production curve
// estimator, fed with random requests for the sampled keys only. Not thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <random>
#include <span>
#include <vector>

#include "mrc/tenant_report.h"
#include "sim/scale/fluid_cache.h"
#include "sim/scale/run_result.h"
#include "tracker/effects.h"

namespace memtide::sim::scale {

inline TimePoint to_time_point(double seconds) { return TimePoint(to_duration(kWarmUpSeconds + seconds)); }

class SampledTenant {
 public:
  // Replays the warm-up into the estimator.
  SampledTenant(const TenantProfile& profile, size_t shadow_key_limit, double reversal_start_seconds);

  // Serves the traffic up to `seconds`, which never decreases. Page changes happen at the latest such time.
  void advance_to(double seconds);
  TenantReport make_report();
  // Whether the cache would report memory pressure at `seconds`.
  bool has_pressure(double seconds) const;

  void add_local_pages(std::span<const PageIndex> pages);
  std::vector<PageIndex> release_local_pages(uint32_t page_count);
  void add_remote_pages(Incarnation lender, std::span<const LeasedPage> pages);
  std::vector<LeasedPage> release_remote_pages(Incarnation lender, uint32_t page_count);
  void drop_remote_pages(Incarnation lender, std::span<const PageIndex> pages);

  void add_to_result(RunResult& result) const;

 private:
  // The sampled keys of one Traffic.
  struct KeySample {
    KeySample(const KeyPopulation& keys, double sampling_rate, uint64_t key_offset);

    std::vector<std::pair<uint64_t, uint64_t>> key_ranges;  // First key and key count of each rank class.
    std::discrete_distribution<size_t> class_distribution;
    double request_share = 0;  // Of all the traffic's requests.
  };

  void send_requests(KeySample& sample, double request_count);
  void apply_page_change(ptrdiff_t page_delta);

  const TenantProfile& profile_;
  const double sampling_rate_;
  FluidCache cache_;
  CurveEstimator estimator_;
  std::mt19937_64 random_;
  std::vector<KeySample> samples_;  // The base traffic's, then the spike's.
  double seconds_ = 0;

  std::vector<PageIndex> local_pages_;
  std::map<Incarnation, std::vector<LeasedPage>> remote_pages_;
  uint32_t page_count_ = 0;
  uint32_t max_lender_count_ = 0;
  PageFlow flow_;
};

}  // namespace memtide::sim::scale
