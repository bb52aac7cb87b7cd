// The subcommands of memtide-sim.
#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

#include <CLI/Error.hpp>
#include <type_traits>

#include "base/result.h"
#include "market/valuation/market_options.h"

namespace memtide::sim {

// Seeded fault scenarios that check promises 2, 3 and 4.
void add_faults_command(CLI::App& app);
// The curve estimator's accuracy on a trace.
void add_curve_command(CLI::App& app);
// The cache beside an exact LRU, on generated or given workloads.
void add_search_command(CLI::App& app);
void add_fleet_search_command(CLI::App& search_command);
void add_wait_search_command(CLI::App& search_command);
// A memtide-bench workload on simulated servers with production caches, sessions and trackers.
void add_run_command(CLI::App& app);

// Reports an error as a usage error.
template <typename T>
T unwrap_result(Result<T> result) {
  if (!result) throw CLI::ValidationError(result.error());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

namespace scale {

// A mass spike at production size, under the market and the reference allocators.
void add_market_command(CLI::App& app);
// A memtide-bench workload on simulated servers, in each trading mode.
void add_workload_command(CLI::App& app);
// The flags that turn off one rule of the market.
void add_market_options(CLI::App& command, MarketOptions& market);

}  // namespace scale
}  // namespace memtide::sim
