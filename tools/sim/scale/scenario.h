// The fleet and the traffic of a scale simulation. Times are seconds from the end of the warm-up.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/types.h"
#include "tools/sim/scale/key_population.h"

namespace memtide::sim::scale {

inline constexpr uint32_t kPageBytes = kMiB;
// 7.5 tenants to a server make 256 GB.
inline constexpr uint32_t kTenantPages = 32'552;
inline constexpr uint32_t kFloorPages = kTenantPages / 2;
inline constexpr uint32_t kPageLimit = 16 * kTenantPages;
// The tenants have served their base traffic for this long, with no trading.
inline constexpr double kWarmUpSeconds = 12 * 3600;
inline constexpr double kSpikeStartSeconds = 120;

enum class Placement : uint8_t {
  kRandom,
  kCorrelated,    // The spiking tenants share as few servers as possible.
  kConcentrated,  // Only one server in 20 has idle memory.
};

struct ScenarioOptions {
  uint32_t server_count = 400;
  double spike_seconds = 1800;
  double spiking_share = 1.0 / 6;
  Placement placement = Placement::kRandom;
  uint64_t seed = 1;
};

struct Traffic {
  KeyPopulation keys;
  double gets_per_second = 0;
};

struct TenantProfile {
  uint32_t server_index = 0;
  uint32_t item_bytes = 0;
  Traffic base;
  std::optional<Traffic> spike;  // Other keys, in addition, from kSpikeStartSeconds on.
  uint64_t seed = 0;
};

struct Scenario {
  uint32_t server_count = 0;
  double end_seconds = 0;
  std::vector<TenantProfile> tenants;
};

// Every cache starts full: of its working set, 40% to 100% of its size, and of items that are never read.
Scenario make_scenario(const ScenarioOptions& options);

}  // namespace memtide::sim::scale
