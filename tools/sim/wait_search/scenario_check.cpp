#include "tools/sim/wait_search/scenario_check.h"

#include "base/units.h"
#include "tools/sim/faults/violation.h"

namespace memtide::sim {
namespace {

constexpr Duration kMaxAddedStall = std::chrono::milliseconds(400);
constexpr Duration kMaxAddedLatency = std::chrono::milliseconds(200);

void compare_tenant(const WaitScenario& scenario, const TenantOutcome& tenant, const TenantOutcome& baseline,
                    std::vector<Finding>& findings) {
  const auto add_finding = [&](const char* rule, const std::string& text) {
    findings.push_back({rule, fmt::format("{} {}", tenant.name, text)});
  };
  if (const uint64_t count = tenant.wrong_values + baseline.wrong_values; count > 0)
    add_finding("error", fmt::format("has read {} wrong values", count));
  if (tenant.lost_items > 0 && std::ranges::count(scenario.lossless_tenants, tenant.name) > 0)
    add_finding("loss", fmt::format("has lost {} of {} items", tenant.lost_items, tenant.audited_items));
  if (tenant.longest_stall > baseline.longest_stall + kMaxAddedStall)
    add_finding("stall", fmt::format("had no reply for {}", format_duration(tenant.longest_stall)));
  for (size_t phase = 0; phase < tenant.phases.size(); ++phase) {
    const Duration latency = tenant.get_latencies[phase].get_quantile(0.99);
    if (tenant.phases[phase].failed_gets > baseline.phases[phase].failed_gets ||
        latency > baseline.get_latencies[phase].get_quantile(0.99) + kMaxAddedLatency) {
      add_finding(
          tenant.blocked_time > tenant.remote_time ? "slot queue" : "read queue",
          fmt::format("has {} failed gets and a p99 of {} in phase {}; it was blocked for {} and read "
                      "remotely for {}",
                      tenant.phases[phase].failed_gets, format_duration(latency), phase + 1,
                      format_duration(tenant.blocked_time), format_duration(tenant.remote_time)));
    }
  }
  const bench::Counters total = tenant.sum_phases();
  const uint64_t baseline_reads = baseline.sum_phases().get_database_reads();
  if (scenario.options.faults.empty() &&
      total.get_database_reads() > (baseline_reads * 11 / 10) + (total.gets / 50)) {
    add_finding("reads", fmt::format("has {} database reads, and {} without trading",
                                     total.get_database_reads(), baseline_reads));
  }
}

}  // namespace

std::vector<Finding> check_wait_scenario(const WaitScenario& scenario) {
  const Result<bench::Workload> workload = bench::parse_workload(scenario.workload_text, "scenario.toml", {});
  if (!workload) return {{"error", workload.error()}};
  SimulationOptions baseline_options = scenario.options;
  baseline_options.mode = TradingMode::kOff;
  try {
    const SimulationResult result = run_simulation(*workload, scenario.options);
    const SimulationResult baseline = run_simulation(*workload, baseline_options);
    std::vector<Finding> findings;
    for (size_t index = 0; index < result.tenants.size(); ++index)
      compare_tenant(scenario, result.tenants[index], baseline.tenants[index], findings);
    return findings;
  } catch (const Violation& violation) {
    return {{"error", violation.what()}};
  }
}

}  // namespace memtide::sim
