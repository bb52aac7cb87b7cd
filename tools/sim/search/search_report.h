// Formats the results of memtide-sim search.
#pragma once

#include <span>
#include <string>

#include "tools/sim/search/lru_comparison.h"

namespace memtide::sim {

// Whether at most 1% of `comparisons` exceed kTypicalBound, and none exceeds kWorstBound.
bool meets_bounds(std::span<const Comparison> comparisons);

// One row for each comparison.
std::string format_comparison_table(std::span<const Comparison> comparisons);
std::string format_comparison_csv(std::span<const Comparison> comparisons);
// One row for each phase and source that has gets.
std::string format_phase_table(const bench::Workload& workload, const Comparison& comparison);
// Pass rates and means of all, of the local and of the borrowing workloads.
std::string format_search_summary(std::span<const Comparison> comparisons);

}  // namespace memtide::sim
