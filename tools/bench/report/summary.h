// The figures by which systems are compared. All but `wrong_values` cover the measured phases.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tools/bench/report/results.h"

namespace memtide::bench {

// An optional figure is absent if the system, or the system that it is compared with, does not provide it.
struct Summary {
  Counters measured;          // Over the measured phases.
  uint64_t wrong_values = 0;  // Over all phases.
  double peak_reads_per_second = 0;
  std::optional<double> ratio_to_baseline;
  std::optional<double> gain_captured;  // (baseline - system) / (baseline - optimum)
  std::vector<std::string>
      worse_tenants;  // Their miss ratio exceeds the baseline's by both 1% and 0.1 points.
  // From a tenant's surge until it has more pages than before. The median over the surging tenants that got
  // one.
  std::optional<double> first_added_page_seconds;
  std::optional<double> first_remote_page_seconds;  // Likewise.
  std::optional<double> evicted_share;  // Of the items that surging tenants stored during their surge.
  std::optional<double> donor_miss_ratio_rise;  // The largest, against "off" or else "static".
};

// The system that ratios and gains refer to: "static", or "off" if only that one ran.
std::string_view get_baseline_name(const RunResult& run);

Summary summarize_system(const RunResult& run, const SystemResult& system);

Counters sum_measured_phases(const RunResult& run, const TenantResult& tenant);

// False after a wrong value or a failed audit.
bool is_correct(const RunResult& run);

}  // namespace memtide::bench
