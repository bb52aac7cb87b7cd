#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <memory>

#include "base/parsed_option.h"
#include "base/units.h"
#include "tools/sim/commands.h"
#include "tools/sim/scale/replayed_tenant.h"
#include "tools/sim/scale/result_table.h"

namespace memtide::sim::scale {
namespace {

struct CommandOptions {
  std::filesystem::path path;
  bench::WorkloadOptions workload;
  FleetOptions fleet{.thread_count = get_default_thread_count()};
  uint32_t overhead_pages = kDefaultOverheadPages;
  bool prints_json = false;
};

void run_workload_command(CommandOptions options) {
  const Result<bench::Workload> workload = bench::load_workload(options.path, options.workload);
  if (!workload) throw CLI::ValidationError("workload", workload.error());
  const FleetModel model = make_fleet_model(*workload, options.overhead_pages);
  options.fleet.report_progress = make_progress_printer(model.end_seconds);
  nlohmann::ordered_json rows;
  double off_misses = 0;
  for (const TradingMode mode : {TradingMode::kOff, TradingMode::kLocal, TradingMode::kFleet}) {
    options.fleet.mode = mode;
    const RunResult result = run_tracker_fleet(model, options.fleet);
    if (mode == TradingMode::kOff) off_misses = result.misses;
    rows.push_back({{"trading", to_string(mode)},
                    {"database_reads", result.misses},
                    {"reads_to_off", result.misses / std::max(1.0, off_misses)}});
    rows.back().update(summarize_trading(model, result));
  }
  if (options.prints_json) return fmt::print("{}\n", rows.dump(2));
  fmt::print("Simulated: {} on {} servers, {} tenants, {:.0f} s measured\n", workload->name,
             model.server_count, model.tenants.size(), model.end_seconds - model.measure_start_seconds);
  print_table(rows);
}

}  // namespace

void add_workload_command(CLI::App& app) {
  const auto options = std::make_shared<CommandOptions>();
  CLI::App& command = *app.add_subcommand("workload", "Run a memtide-bench workload on simulated LRU caches");
  command.add_option("workload", options->path, "Workload file")->required();
  command.add_option("--trace-directory", options->workload.trace_directory, "Base of relative trace paths");
  command.add_option("--seed", options->workload.seed, "Replaces the workload's seed");
  command
      .add_option("--overhead-pages", options->overhead_pages,
                  "Pages of each tenant, and of its remote tier, that hold no items")
      ->capture_default_str()
      ->check(CLI::Range(0, 64));
  add_parsed_option(command, "--link-bandwidth", "RATE", options->fleet.link_bytes_per_second, parse_rate,
                    "Of the remote hits at each lender, such as 1Gbit/s. Unlimited by default");
  command.add_option("--threads", options->fleet.thread_count, "Threads")
      ->capture_default_str()
      ->check(CLI::Range(1, 1024));
  command.add_flag("--json", options->prints_json, "Print JSON");
  command.callback([options] { run_workload_command(*options); });
}

}  // namespace memtide::sim::scale
