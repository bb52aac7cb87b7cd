// Formats results for a terminal.
#pragma once

#include <string>
#include <vector>

#include "tools/bench/report/results.h"
#include "tools/workload/workload.h"

namespace memtide::bench {

// One row for each group of tenants.
std::string format_workload(const Workload& workload);

// Database reads, latency and resources of each system, then any warnings.
std::string format_comparison(const RunResult& run);

// One row for each workload.
std::string format_suite(const std::vector<RunResult>& runs);

}  // namespace memtide::bench
