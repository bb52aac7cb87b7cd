#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <future>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>

#include "tools/sim/commands.h"
#include "tools/sim/scale/reference_allocators.h"
#include "tools/sim/scale/result_table.h"
#include "tools/sim/scale/sampled_tenant.h"

namespace memtide::sim::scale {
namespace {

struct CommandOptions {
  ScenarioOptions scenario;
  FleetOptions fleet{.thread_count = get_default_thread_count()};
  size_t shadow_key_limit = kDefaultShadowKeyLimit;
  bool prints_json = false;
};

struct NamedResult {
  std::string policy;
  RunResult result;
};

// `results` starts with the static and the central allocator.
nlohmann::ordered_json summarize_results(const FleetModel& model, const std::vector<NamedResult>& results) {
  const double static_misses = results[0].result.misses;
  const double central_gain = static_misses - results[1].result.misses;
  nlohmann::ordered_json rows;
  for (const auto& [policy, result] : results) {
    rows.push_back(
        {{"policy", policy},
         {"reads_to_static", result.misses / static_misses},
         {"gain_percent", central_gain > 0 ? 100 * (static_misses - result.misses) / central_gain : 0}});
    rows.back().update(summarize_trading(model, result));
  }
  return rows;
}

void run_market_command(CommandOptions options) {
  const Scenario scenario = make_scenario(options.scenario);
  const auto start_reference = [&](ReferenceAllocator allocator) {
    return std::async(std::launch::async, run_reference_allocator, std::cref(scenario), allocator);
  };
  auto static_run = start_reference(ReferenceAllocator::kStatic);
  auto central_run = start_reference(ReferenceAllocator::kCentral);
  auto memexchange_run = start_reference(ReferenceAllocator::kMemExchangeModel);
  const FleetModel model = make_fleet_model(scenario, options.shadow_key_limit);
  options.fleet.report_progress = make_progress_printer(model.end_seconds);
  const RunResult market_result = run_tracker_fleet(model, options.fleet);
  const nlohmann::ordered_json rows = summarize_results(model, {{"static", static_run.get()},
                                                                {"central", central_run.get()},
                                                                {"MemExchange model", memexchange_run.get()},
                                                                {"memtide", market_result}});
  if (options.prints_json) return fmt::print("{}\n", rows.dump(2));
  fmt::print("Simulated: {} servers, {} tenants, {} of them spiking for {:.0f} s\n", scenario.server_count,
             scenario.tenants.size(),
             std::ranges::count_if(scenario.tenants,
                                   [](const TenantProfile& tenant) { return tenant.spike.has_value(); }),
             options.scenario.spike_seconds);
  print_table(rows);
}

template <typename Enum>
void add_choice(CLI::App& command, const std::string& name, Enum& value, const std::string& description,
                const std::map<std::string, Enum>& choices) {
  const auto default_choice =
      std::ranges::find(choices, value, [](const auto& entry) { return entry.second; });
  command
      .add_option_function<std::string>(
          name, [&value, choices](const std::string& text) { value = choices.at(text); }, description)
      ->check(CLI::IsMember(choices))
      ->default_str(default_choice->first);
}

}  // namespace

void add_market_options(CLI::App& command, MarketOptions& market) {
  command.add_flag("!--no-credit", market.uses_credit, "Wait for measured gain before borrowing");
  command.add_flag("!--no-extrapolation", market.extrapolates_curve, "Bid from measured reuses only");
  command.add_flag("!--no-returns", market.values_returns, "Ignore the reuses that followed earlier pauses");
  command.add_flag("!--no-idle-time", market.values_idle_time, "Ignore the idle time of live items");
  command.add_flag("!--no-refill-cost", market.charges_refill, "Ignore the one-off cost of taking a page");
  command.add_flag("!--no-thinning", market.thins_offers, "Pursue every offer");
  command.add_flag("!--no-refusal-history", market.tracks_refusals, "Do not back off after many refusals");
  command.add_flag("!--no-shedding", market.sheds_requests, "Keep the offer of a lender with many requests");
  command.add_flag("!--no-replicas", market.requests_replicas, "Request no replica pages");
  command.add_flag("!--no-spreading", market.spreads_pages, "Stay with the current lenders and racks");
  command.add_option("--margin", market.margin, "Least ratio of gain to loss")->check(CLI::Range(1.0, 100.0));
}

void add_market_command(CLI::App& app) {
  const auto options = std::make_shared<CommandOptions>();
  ScenarioOptions& scenario = options->scenario;

  CLI::App& command =
      *app.add_subcommand("market", "Compare the market with a central allocator in a mass spike");
  command.option_defaults()->always_capture_default();
  command.add_option("--servers", scenario.server_count, "Servers of 256 GB")->check(CLI::Range(2, 2000));
  command.add_option("--seconds", scenario.spike_seconds, "Duration of the spike")
      ->check(CLI::Range(1, 86'400));
  command.add_option("--spiking-share", scenario.spiking_share, "Share of the tenants that spike")
      ->check(CLI::Range(0.0, 1.0));
  add_choice(command, "--placement", scenario.placement, "Where the spikes and the idle memory are",
             {{"random", Placement::kRandom},
              {"correlated", Placement::kCorrelated},
              {"concentrated", Placement::kConcentrated}});
  command.add_option("--seed", scenario.seed, "Random seed");
  add_choice(command, "--trading", options->fleet.mode, "Trading mode",
             {{"fleet", TradingMode::kFleet}, {"local", TradingMode::kLocal}, {"off", TradingMode::kOff}});
  add_market_options(command, options->fleet.market);
  command.add_option("--shadow-keys", options->shadow_key_limit, "Keys in each shadow queue")
      ->check(CLI::Range(1024, 1 << 20));
  command.add_option("--threads", options->fleet.thread_count, "Threads")->check(CLI::Range(1, 1024));
  command.add_flag("--json", options->prints_json, "Print JSON");
  command.callback([options] { run_market_command(*options); });
}

}  // namespace memtide::sim::scale
