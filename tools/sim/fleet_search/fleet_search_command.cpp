#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <memory>

#include "base/system/file.h"
#include "base/system/parallel.h"
#include "base/text_table.h"
#include "tools/sim/commands.h"
#include "tools/sim/fleet_search/fleet_comparison.h"
#include "tools/sim/fleet_search/random_fleet.h"

namespace memtide::sim {
namespace {

struct CommandOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 100;
  std::vector<std::string> workload_paths;
  bench::WorkloadOptions workload;
  uint32_t size_factor = 1;
  MarketOptions market;
  unsigned job_count = std::max(1U, std::thread::hardware_concurrency());
  size_t worst_count = 10;
  std::filesystem::path output_directory = "search-results";
};

struct SearchCase {
  bench::Workload workload;
  std::string file_text;  // Empty unless the workload is generated.
  FleetComparison comparison;
};

std::vector<SearchCase> list_cases(const CommandOptions& options) {
  std::vector<SearchCase> cases;
  cases.reserve(options.workload_paths.size());
  for (const std::string& path : options.workload_paths)
    cases.push_back({unwrap_result(bench::load_workload(path, options.workload))});
  for (uint64_t index = 0; options.workload_paths.empty() && index < options.seed_count; ++index) {
    const uint64_t seed = options.first_seed + index;
    const std::string text = generate_fleet_file(seed);
    cases.push_back(
        {unwrap_result(bench::parse_workload(text, fmt::format("fleet-{}.toml", seed), options.workload)),
         text});
  }
  for (SearchCase& search_case : cases) unwrap_result(scale_sizes(options.size_factor, search_case.workload));
  return cases;
}

std::vector<TextRow> make_rows(const std::vector<FleetMissCounts>& all_counts) {
  std::vector<TextRow> rows{
      {"name", "gets", "off", "optimum", "fleet", "unforeseen", "vs bound", "captured", "misordered"}};
  for (const FleetMissCounts& counts : all_counts) {
    TextRow& row = rows.emplace_back(TextRow{counts.name});
    for (const double count : {counts.gets, counts.off, counts.optimum, counts.fleet, counts.unforeseen})
      row.push_back(fmt::format("{:.0f}", count));
    const std::optional<double> share = counts.get_captured_share();
    row.insert(row.end(), {fmt::format("{:.3f}", counts.get_bound_ratio()),
                           share ? fmt::format("{:.1f}%", 100 * *share) : "-",
                           fmt::format("{:.0f}", counts.misordered_items)});
  }
  return rows;
}

void print_summary(const std::vector<SearchCase>& cases) {
  std::vector<double> shares;
  size_t within_count = 0;
  size_t strictly_within_count = 0;
  size_t misordered_count = 0;
  double moved_pages = 0;
  double gained_hits = 0;
  double lost_hits = 0;
  double log_ratio_sum = 0;
  for (const SearchCase& search_case : cases) {
    FleetMissCounts counts = search_case.comparison.total;
    if (const std::optional<double> share = counts.get_captured_share()) shares.push_back(100 * *share);
    within_count += counts.get_bound_ratio() <= 1 ? 1 : 0;
    counts.unforeseen = 0;
    strictly_within_count += counts.get_bound_ratio() <= 1 ? 1 : 0;
    misordered_count += counts.misordered_items > 0 ? 1 : 0;
    moved_pages += search_case.comparison.moved_pages;
    for (const FleetMissCounts& tenant : search_case.comparison.tenants)
      (tenant.fleet < tenant.off ? gained_hits : lost_hits) +=
          std::abs(tenant.fleet - tenant.off) / (counts.off + 1);
    log_ratio_sum += std::log((counts.fleet + 1) / (counts.off + 1));
  }
  const auto case_count = static_cast<double>(cases.size());
  fmt::print("Within the bound: {} of {}, and {} with the unforeseen misses. With misordered items: {}.\n",
             within_count, cases.size(), strictly_within_count, misordered_count);
  fmt::print("Reads against trading off: {:.4f} (geometric mean). Pages moved: {:.0f} (mean).\n",
             std::exp(log_ratio_sum / case_count), moved_pages / case_count);
  fmt::print("Tenants lose {:.2f} hits for every 100 that others gain.\n",
             100 * lost_hits / std::max(gained_hits, 1e-9));
  if (shares.empty()) return;
  std::ranges::sort(shares);
  fmt::print("Gain captured in {} workloads: median {:.1f}%, quartiles {:.1f}% and {:.1f}%, least {:.1f}%.\n",
             shares.size(), shares[shares.size() / 2], shares[shares.size() / 4],
             shares[shares.size() * 3 / 4], shares.front());
}

void run_search(const CommandOptions& options) {
  std::vector<SearchCase> cases = list_cases(options);
  run_in_parallel(cases.size(), options.job_count, [&](size_t index) {
    cases[index].comparison = compare_fleet(cases[index].workload, options.market);
  });
  std::vector<FleetMissCounts> totals;
  totals.reserve(cases.size());
  for (const SearchCase& search_case : cases) totals.push_back(search_case.comparison.total);
  unwrap_result(
      write_file(options.output_directory / "fleet-results.txt", format_text_table(make_rows(totals))));
  if (options.workload_paths.empty()) {
    std::ranges::stable_sort(totals, std::greater(), &FleetMissCounts::get_bound_ratio);
    totals.resize(std::min(totals.size(), options.worst_count));
  }
  for (const SearchCase& search_case : cases) {
    const std::string& name = search_case.workload.name;
    if (search_case.file_text.empty() || std::ranges::count(totals, name, &FleetMissCounts::name) == 0)
      continue;
    unwrap_result(write_file(options.output_directory / (name + ".toml"), search_case.file_text));
  }
  if (cases.size() == 1) fmt::print("{}\n", format_text_table(make_rows(cases.front().comparison.tenants)));
  fmt::print("{}\n", format_text_table(make_rows(totals)));
  print_summary(cases);
}

}  // namespace

void add_fleet_search_command(CLI::App& search_command) {
  const auto options = std::make_shared<CommandOptions>();
  CLI::App& command = *search_command.add_subcommand(
      "fleet", "Compare the market with no trading and with the optimum, on generated or given fleets");
  CLI::Option* workloads =
      command.add_option("workloads", options->workload_paths, "Workload files to run instead of seeds");
  command
      .add_option("--trace-directory", options->workload.trace_directory, "The base of relative trace paths")
      ->needs(workloads);
  command.option_defaults()->always_capture_default();
  command.add_option("--first-seed", options->first_seed, "The first seed")
      ->check(CLI::Range(0U, UINT32_MAX))
      ->excludes(workloads);
  command.add_option("--seeds", options->seed_count, "The number of seeds")
      ->check(CLI::Range(1, 100'000))
      ->excludes(workloads);
  command.add_option("--size-factor", options->size_factor, "Multiplies the memory and the value sizes")
      ->check(CLI::Range(1, 1000))
      ->excludes(workloads);
  command.add_option("--slowdown", options->workload.slowdown, "Multiplies all times and divides all rates")
      ->check(CLI::Range(0.1, 1000.0));
  scale::add_market_options(command, options->market);
  command.add_option("--jobs", options->job_count, "The number of threads")->check(CLI::Range(1, 1024));
  command.add_option("--worst", options->worst_count,
                     "The number of seeds to list and to write as workload files");
  command.add_option("--output-directory", options->output_directory,
                     "For fleet-results.txt and the workload files");
  command.callback([options] { run_search(*options); });
}

}  // namespace memtide::sim
