#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <map>
#include <memory>
#include <set>

#include "base/log.h"
#include "base/system/file.h"
#include "base/system/parallel.h"
#include "config/resource_limits.h"
#include "tools/sim/commands.h"
#include "tools/sim/wait_search/scenario_check.h"

namespace memtide::sim {
namespace {

struct CommandOptions {
  uint32_t first_seed = 1;
  uint32_t seed_count = 100;
  unsigned job_count = count_available_cpus();
  std::filesystem::path output_directory = "search-results";
};

void run_search(const CommandOptions& options) {
  set_log_level("error");
  std::vector<std::vector<Finding>> findings(options.seed_count);
  run_in_parallel(findings.size(), options.job_count, [&](size_t index) {
    findings[index] = check_wait_scenario(generate_wait_scenario(options.first_seed + index));
  });
  std::map<std::string, std::set<uint64_t>> seeds_by_rule;
  for (size_t index = 0; index < findings.size(); ++index) {
    if (findings[index].empty()) continue;
    const uint64_t seed = options.first_seed + index;
    const WaitScenario scenario = generate_wait_scenario(seed);
    const std::filesystem::path path = options.output_directory / fmt::format("waits-{}.toml", seed);
    unwrap_result(write_file(path, scenario.workload_text));
    fmt::print("{}: memtide-sim run {} {}\n", scenario.kind, path.string(),
               format_run_options(scenario.options));
    for (const Finding& finding : findings[index]) {
      fmt::print("  {}: {}\n", finding.rule, finding.description);
      seeds_by_rule[finding.rule].insert(seed);
    }
  }
  fmt::print("Simulated {} scenarios.\n", options.seed_count);
  for (const auto& [rule, seeds] : seeds_by_rule) fmt::print("{}: {} scenarios\n", rule, seeds.size());
  if (!seeds_by_rule.empty()) throw CLI::RuntimeError(1);
}

}  // namespace

void add_wait_search_command(CLI::App& search_command) {
  const auto options = std::make_shared<CommandOptions>();
  CLI::App& command = *search_command.add_subcommand(
      "waits",
      "Search generated networks and workloads for stalls and lost items. Exits with 1 if it finds any");
  command.option_defaults()->always_capture_default();
  command.add_option("--first-seed", options->first_seed, "The first seed");
  command.add_option("--seeds", options->seed_count, "The number of seeds")->check(CLI::Range(1, 100'000));
  command.add_option("--jobs", options->job_count, "The number of threads")->check(CLI::Range(1, 1024));
  command.add_option("--output-directory", options->output_directory,
                     "For the workload files of the findings");
  command.callback([options] { run_search(*options); });
}

}  // namespace memtide::sim
