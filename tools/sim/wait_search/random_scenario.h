// Generates a workload, a network and faults in which writers may have to wait for a slot. One tenant
// outgrows its size beside idle lenders, and a neighbor on its server stays within its floor.
#pragma once

#include <string>
#include <vector>

#include "tools/sim/end_to_end/simulation.h"

namespace memtide::sim {

struct WaitScenario {
  std::string kind;
  std::string workload_text;
  SimulationOptions options;
  std::vector<std::string> lossless_tenants;  // Those that may lose no item.
};

WaitScenario generate_wait_scenario(uint64_t seed);

// The options of `memtide-sim run` that repeat a generated scenario.
std::string format_run_options(const SimulationOptions& options);

}  // namespace memtide::sim
