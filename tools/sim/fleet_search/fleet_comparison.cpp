#include "tools/sim/fleet_search/fleet_comparison.h"

#include "tools/bench/optimum/optimum.h"
#include "tools/sim/scale/replayed_tenant.h"

namespace memtide::sim {
namespace {

bench::Counters sum_measured_phases(const bench::Workload& workload, const bench::TenantResult& result) {
  bench::Counters counters;
  for (size_t index = 0; index < workload.phases.size(); ++index) {
    if (workload.phases[index].is_measured) counters += result.phases[index];
  }
  return counters;
}

}  // namespace

double FleetMissCounts::get_bound_ratio() const {
  return (fleet - unforeseen) / std::max(1.0, (1.01 * off) + (0.001 * gets));
}

std::optional<double> FleetMissCounts::get_captured_share() const {
  return off - optimum > 0.05 * off ? std::optional((off - fleet) / (off - optimum)) : std::nullopt;
}

FleetComparison compare_fleet(const bench::Workload& workload, const MarketOptions& options) {
  const bench::SystemResult optimum = bench::compute_optimum(workload, 1);
  const scale::RunResult fleet =
      scale::run_tracker_fleet(scale::make_fleet_model(workload, 0), {.market = options});
  FleetComparison comparison{.total = {workload.name}, .moved_pages = fleet.moved_pages};
  for (size_t index = 0; index < workload.tenants.size(); ++index) {
    const bench::Tenant& tenant = workload.tenants[index];
    const bench::Counters off = sum_measured_phases(workload, bench::replay_static_tenant(workload, tenant));
    const scale::TenantOutcome& outcome = fleet.tenants[index];
    const FleetMissCounts& counts = comparison.tenants.emplace_back(
        FleetMissCounts{tenant.name, static_cast<double>(off.gets), static_cast<double>(off.misses),
                        static_cast<double>(sum_measured_phases(workload, optimum.tenants[index]).misses),
                        outcome.misses, outcome.unforeseen_misses, outcome.misordered_items});
    for (const auto member :
         {&FleetMissCounts::gets, &FleetMissCounts::off, &FleetMissCounts::optimum, &FleetMissCounts::fleet,
          &FleetMissCounts::unforeseen, &FleetMissCounts::misordered_items}) {
      comparison.total.*member += counts.*member;
    }
  }
  return comparison;
}

}  // namespace memtide::sim
