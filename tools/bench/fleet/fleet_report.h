// Shows where the time of a run on several machines went. docs/scale.md has the method.
// A tenant that did not run with trading off counts its misses with trading there. "Running" is time on a
// core, "runnable" time waiting for one, and "the rest" busy time outside the server and the load.
#pragma once

#include <string>
#include <vector>

#include "tools/bench/fleet/machine_result.h"

namespace memtide::bench {

// Returns Markdown. `machines` are those of mode fleet, and optionally some or all of mode off. `run` has
// their merged results, and optionally the optimum. Returns an empty string without a machine of mode fleet.
std::string format_fleet_report(const RunResult& run, const std::vector<MachineResult>& machines);

// Like format_fleet_report, for those of `results_paths` that have samples and belong to `run`.
Result<std::string> load_fleet_report(const RunResult& run, const std::vector<std::string>& results_paths);

}  // namespace memtide::bench
