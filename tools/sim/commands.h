// The subcommands of memtide-sim.
#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace memtide::sim {

// Seeded fault scenarios that check promises 2, 3 and 4.
void add_faults_command(CLI::App& app);
// The curve estimator's accuracy on a trace.
void add_curve_command(CLI::App& app);
// The cache beside an exact LRU, on generated or given workloads.
void add_search_command(CLI::App& app);

namespace scale {

// A mass spike at production size, under the market and the reference allocators.
void add_market_command(CLI::App& app);
// A memtide-bench workload on simulated servers, in each trading mode.
void add_workload_command(CLI::App& app);

}  // namespace scale
}  // namespace memtide::sim
