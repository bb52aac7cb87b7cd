#include "tools/sim/scale/scenario.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

namespace memtide::sim::scale {

Scenario make_scenario(const ScenarioOptions& options) {
  constexpr double kTenantBytes = double{kTenantPages} * kPageBytes;
  constexpr double kMeanGetsPerSecond = 8e6 / 3000;
  std::mt19937_64 random(options.seed);
  const auto draw_uniform = [&](double low, double high) {
    return std::uniform_real_distribution(low, high)(random);
  };
  const auto draw_logarithmic = [&](double low, double high) {
    return std::exp(draw_uniform(std::log(low), std::log(high)));
  };

  const uint32_t tenant_count = options.server_count * 15 / 2;
  std::vector<uint32_t> spike_ranks(tenant_count);
  std::iota(spike_ranks.begin(), spike_ranks.end(), 0);
  if (options.placement != Placement::kCorrelated) std::ranges::shuffle(spike_ranks, random);

  Scenario scenario{options.server_count, kSpikeStartSeconds + options.spike_seconds};
  for (uint32_t index = 0; index < tenant_count; ++index) {
    const uint32_t server_index = index * 2 / 15;
    const auto item_bytes = static_cast<uint32_t>(draw_logarithmic(2 * kKiB, 32 * kKiB));
    double working_set_share = draw_uniform(0.4, 1);
    if (options.placement == Placement::kConcentrated) working_set_share = server_index % 20 == 0 ? 0.2 : 1;
    // The factor's mean is 1.
    const double gets_per_second = kMeanGetsPerSecond * draw_logarithmic(0.223, 2.72);
    TenantProfile& tenant = scenario.tenants.emplace_back(TenantProfile{
        .server_index = server_index,
        .item_bytes = item_bytes,
        .base = {{working_set_share * kTenantBytes / item_bytes, draw_uniform(0.6, 1)}, gets_per_second},
        .seed = random()});
    if (spike_ranks[index] < std::round(tenant_count * options.spiking_share)) {
      tenant.spike = {{draw_uniform(2, 12) * kTenantBytes / item_bytes, draw_uniform(0.6, 0.9)},
                      gets_per_second * draw_uniform(4, 39)};
    }
  }
  return scenario;
}

}  // namespace memtide::sim::scale
