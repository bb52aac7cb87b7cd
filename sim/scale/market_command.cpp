#include "sim/scale/market_command.h"

#include <fmt/core.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <future>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <thread>

#include "base/text_table.h"
#include "sim/scale/reference_allocators.h"
#include "sim/scale/tracker_fleet.h"

namespace memtide::sim::scale {
namespace {

struct CommandOptions {
  ScenarioOptions scenario;
  FleetOptions fleet;
  bool prints_json = false;
};

struct NamedResult {
  std::string policy;
  RunResult result;
};

// `results` starts with the static and the central allocator.
nlohmann::ordered_json summarize_results(const Scenario& scenario, const std::vector<NamedResult>& results) {
  const double static_misses = results[0].result.misses;
  const double central_misses = results[1].result.misses;
  const double spike_seconds = scenario.end_seconds - kSpikeStartSeconds;
  const double server_seconds = scenario.server_count * spike_seconds;
  const double page_minutes = static_cast<double>(scenario.tenants.size()) * kTenantPages *
                              std::min(kReversalSeconds, spike_seconds) / 60;
  const auto divide = [](double dividend, double divisor) { return divisor > 0 ? dividend / divisor : 0; };
  nlohmann::ordered_json rows;
  for (const auto& [policy, result] : results) {
    rows.push_back(
        {{"policy", policy},
         {"reads_to_static", result.misses / static_misses},
         {"gain_percent", 100 * divide(static_misses - result.misses, static_misses - central_misses)},
         {"moved_to_net", divide(result.moved_pages, result.net_pages)},
         {"reversed_percent_per_minute", 100 * result.reversed_pages / page_minutes},
         {"messages_per_server_second", result.messages / server_seconds},
         {"peak_lender_requests_per_second", result.peak_lender_requests},
         {"refused_percent", 100 * divide(result.refused_requests, result.requests)},
         {"max_lenders", result.max_lender_count},
         {"tracker_core_percent", 100 * result.tracker_seconds / server_seconds}});
  }
  return rows;
}

// One column for each policy.
void print_table(const nlohmann::ordered_json& rows) {
  std::vector<TextRow> table;
  for (const auto& [name, first_value] : rows.front().items()) {
    TextRow& line = table.emplace_back(TextRow{name});
    for (const nlohmann::ordered_json& row : rows) {
      const nlohmann::ordered_json& value = row[name];
      line.push_back(value.is_string() ? value.get<std::string>()
                                       : fmt::format("{:.5g}", value.get<double>()));
    }
  }
  fmt::print("{}", format_text_table(table));
}

void run_market_command(CommandOptions options) {
  const Scenario scenario = make_scenario(options.scenario);
  const auto start_reference = [&](ReferenceAllocator allocator) {
    return std::async(std::launch::async, run_reference_allocator, std::cref(scenario), allocator);
  };
  auto static_run = start_reference(ReferenceAllocator::kStatic);
  auto central_run = start_reference(ReferenceAllocator::kCentral);
  auto memexchange_run = start_reference(ReferenceAllocator::kMemExchangeModel);
  if (isatty(STDERR_FILENO) != 0) {
    options.fleet.report_progress = [&](double seconds) {
      fmt::print(stderr, "\r{:.0f} of {:.0f} s{}", seconds, scenario.end_seconds,
                 seconds < scenario.end_seconds ? "" : "\n");
    };
  }
  const RunResult market_result = run_tracker_fleet(scenario, options.fleet);
  const nlohmann::ordered_json rows =
      summarize_results(scenario, {{"static", static_run.get()},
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

void add_market_command(CLI::App& app) {
  const auto options = std::make_shared<CommandOptions>();
  ScenarioOptions& scenario = options->scenario;
  MarketOptions& market = options->fleet.market;
  options->fleet.thread_count = std::clamp(std::thread::hardware_concurrency(), 1U, 16U);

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
  command.add_flag("!--no-credit", market.uses_credit, "Wait for measured gain before borrowing");
  command.add_flag("!--no-extrapolation", market.extrapolates_curve, "Bid from measured reuses only");
  command.add_flag("!--no-thinning", market.thins_offers, "Pursue every offer");
  add_choice(command, "--lenders", market.lender_selection, "Lender selection",
             {{"sticky", LenderSelection::kSticky},
              {"sampled", LenderSelection::kSampled},
              {"cheapest", LenderSelection::kCheapest}});
  command.add_option("--margin", market.margin, "Least ratio of gain to loss")->check(CLI::Range(1.0, 100.0));
  command.add_option("--hold-margin", market.hold_margin, "Further margin during the hold time")
      ->check(CLI::Range(1.0, 100.0));
  command.add_option("--shadow-keys", options->fleet.shadow_key_limit, "Keys in each shadow queue")
      ->check(CLI::Range(1024, 1 << 20));
  command.add_option("--threads", options->fleet.thread_count, "Threads")->check(CLI::Range(1, 1024));
  command.add_flag("--json", options->prints_json, "Print JSON");
  command.callback([options] { run_market_command(*options); });
}

}  // namespace memtide::sim::scale
