// Runs one workload with the production market on LRU caches without overhead, beside the same caches with
// trading off and the optimum.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tools/sim/scale/tracker_fleet.h"
#include "tools/workload/workload.h"

namespace memtide::sim {

// Over the measured phases.
struct FleetMissCounts {
  std::string name;
  double gets = 0;
  double off = 0;
  double optimum = 0;
  double fleet = 0;
  double unforeseen = 0;  // Of `fleet`. See scale::TenantOutcome.
  double misordered_items = 0;

  // The foreseeable misses divided by their bound: 1.01 times those with trading off, plus 0.1% of the gets.
  double get_bound_ratio() const;
  // Empty if the optimum saves under 5% of the misses, where the share would be mostly noise.
  std::optional<double> get_captured_share() const;
};

struct FleetComparison {
  FleetMissCounts total;
  std::vector<FleetMissCounts> tenants;
  double moved_pages = 0;
};

FleetComparison compare_fleet(const bench::Workload& workload, const MarketOptions& options);

}  // namespace memtide::sim
