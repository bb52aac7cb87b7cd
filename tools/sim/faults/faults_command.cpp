#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/system/parallel.h"
#include "tools/sim/commands.h"
#include "tools/sim/faults/fault_scenario.h"

namespace memtide::sim {
namespace {

constexpr uint64_t kProgressInterval = 1000;

struct FaultsOptions {
  uint64_t first_seed = 1;
  uint32_t seed_count = 100;
  std::vector<std::string> policies = {"production", "random"};
  uint32_t fault_seconds = 30;
  uint32_t job_count = std::max(1U, std::thread::hardware_concurrency());
  bool moves_tenants = false;
  bool prints_trace = false;
  bool prints_json = false;
};

struct Summary {
  void add_result(const ScenarioResult& result) {
    ++run_count;
    message_digest += result.message_digest;
    max_recovery_time = std::max(max_recovery_time, result.recovery_time);
    for (const auto& [name, count] : result.fault_counts) {
      fault_counts[name] += count;
    }
    for (const auto& [name, count] : result.event_counts) {
      event_counts[name] += count;
    }
  }

  uint64_t run_count = 0;
  uint64_t message_digest = 0;
  Duration max_recovery_time{};
  std::map<std::string, uint64_t> fault_counts;
  std::map<std::string, uint64_t> event_counts;
  std::set<std::string> violations;
};

Summary run_seeds(const FaultsOptions& options) {
  Summary summary;
  std::mutex mutex;
  const uint64_t run_count = options.seed_count * options.policies.size();
  run_in_parallel(run_count, options.prints_trace ? 1 : options.job_count, [&](size_t run) {
    const std::string& policy = options.policies[run % options.policies.size()];
    ScenarioOptions scenario{.seed = options.first_seed + (run / options.policies.size()),
                             .policy = policy == "random" ? PolicyKind::kRandom : PolicyKind::kProduction,
                             .fault_duration = std::chrono::seconds(options.fault_seconds),
                             .moves_tenants = options.moves_tenants};
    if (options.prints_trace) {
      scenario.trace = [](const std::string& line) { fmt::print(stderr, "{}\n", line); };
    }
    const ScenarioResult result = run_fault_scenario(scenario);
    const std::scoped_lock lock(mutex);
    summary.add_result(result);
    if (result.violation) {
      summary.violations.insert(fmt::format("--first-seed {} --seeds 1 --policy {}{}: {}", scenario.seed,
                                            policy, options.moves_tenants ? " --moves" : "",
                                            *result.violation));
    }
    if (summary.run_count % kProgressInterval == 0) {
      fmt::print(stderr, "{} of {} runs, {} violations\n", summary.run_count, run_count,
                 summary.violations.size());
    }
  });
  return summary;
}

void print_summary(const Summary& summary, bool prints_json) {
  const std::string digest = fmt::format("{:016x}", summary.message_digest);
  if (prints_json) {
    const nlohmann::json json = {{"run_count", summary.run_count},
                                 {"violations", summary.violations},
                                 {"max_recovery_seconds", to_seconds(summary.max_recovery_time)},
                                 {"message_digest", digest},
                                 {"faults", summary.fault_counts},
                                 {"events", summary.event_counts}};
    fmt::print("{}\n", json.dump(2));
    return;
  }
  for (const auto* counts : {&summary.fault_counts, &summary.event_counts}) {
    for (const auto& [name, count] : *counts) {
      fmt::print("{:>12}  {}\n", count, name);
    }
    fmt::print("\n");
  }
  for (const std::string& violation : summary.violations) {
    fmt::print("violation with {}\n", violation);
  }
  fmt::print("{} runs, {} violations; ownership exact at most {:.1f} s after healing; message digest {}\n",
             summary.run_count, summary.violations.size(), to_seconds(summary.max_recovery_time), digest);
}

}  // namespace

void add_faults_command(CLI::App& app) {
  const auto options = std::make_shared<FaultsOptions>();
  CLI::App& command = *app.add_subcommand("faults", "Check promises 2, 3 and 4 under random faults");
  command.option_defaults()->always_capture_default();
  command.add_option("--first-seed", options->first_seed, "The first seed");
  command.add_option("--seeds", options->seed_count, "The number of seeds")->check(CLI::PositiveNumber);
  command.add_option("--policy", options->policies, "The market policies; each seed runs with each")
      ->check(CLI::IsMember({"production", "random"}));
  command.add_option("--fault-seconds", options->fault_seconds, "Simulated time before the faults heal")
      ->check(CLI::Range(1, 86400));
  command.add_option("--jobs", options->job_count, "The number of threads")->check(CLI::Range(1, 1024));
  command.add_flag("--moves", options->moves_tenants, "Also move the leases of tenants between servers");
  command.add_flag("--trace", options->prints_trace, "Print each fault and trade to standard error");
  command.add_flag("--json", options->prints_json, "Print the summary as JSON");
  command.callback([options] {
    const Summary summary = run_seeds(*options);
    print_summary(summary, options->prints_json);
    if (!summary.violations.empty()) {
      throw CLI::RuntimeError(1);
    }
  });
}

}  // namespace memtide::sim
