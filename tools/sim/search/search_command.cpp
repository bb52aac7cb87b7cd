#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "base/parsed_option.h"
#include "base/system/file.h"
#include "base/system/parallel.h"
#include "base/units.h"
#include "config/value_parsers.h"
#include "tools/sim/commands.h"
#include "tools/sim/search/search_report.h"
#include "tools/workload/random_workload.h"

namespace memtide::sim {
namespace {

constexpr size_t kProgressInterval = 100;
constexpr double kTraceRequestsPerSecond = 10'000;

struct SearchOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 100;
  std::vector<std::string> workload_paths;
  bench::WorkloadOptions workload;
  std::vector<std::string> trace_sizes{"32MiB"};
  uint64_t trace_value_bytes = 2 * kKiB;
  double trace_borrowing_factor = 0;
  uint64_t max_tenant_bytes = kGiB;
  uint64_t memory_bytes = 4 * kGiB;
  unsigned job_count = std::max(1U, std::thread::hardware_concurrency());
  size_t worst_count = 10;
  std::filesystem::path output_directory = "search-results";
  SurvivorPolicy survivor_policy = SurvivorPolicy::kAdaptive;
  bool checks_bounds = false;
};

struct SearchCase {
  bench::Workload workload;
  std::string file_text;  // Empty unless the workload is generated.

  uint64_t get_memory_bytes() const {
    return workload.tenants.front().size_bytes + get_borrowed_bytes(workload);
  }
};

// For each size, one pass over the trace from an empty cache.
std::vector<SearchCase> list_trace_cases(const SearchOptions& options) {
  const std::string text = fmt::format(R"(servers = 1
phase = {{ name = "trace", duration = "1s" }}
tenant = [{{ name = "subject", size = "4MiB", prefill = 0, keys = 1, rate = {}, value_size = "{}B" }},
          {{ name = "lender", size = "4MiB", floor = 0, rate = 0 }}])",
                                       kTraceRequestsPerSecond, options.trace_value_bytes);
  bench::Workload workload = unwrap_result(bench::parse_workload(text, "trace.toml", {}));
  const auto trace =
      std::make_shared<bench::Trace>(unwrap_result(bench::load_trace(options.workload.trace_path)));
  bench::Source& source = workload.tenants[0].sources[0];
  source.trace = trace;
  source.traffic[0].pattern = bench::Pattern::kTrace;
  workload.name = options.workload.trace_path.stem();
  workload.phases[0].end_seconds = trace->requests.size() / kTraceRequestsPerSecond;
  std::vector<SearchCase> cases;
  for (const std::string& size : options.trace_sizes) {
    const uint64_t page_count =
        unwrap_result(restrict_range(parse_size, "4MiB", "1024GiB")(size)) / workload.page_bytes;
    workload.tenants[0].size_bytes = page_count * workload.page_bytes;
    workload.tenants[1].size_bytes =
        static_cast<uint64_t>(options.trace_borrowing_factor * page_count) * workload.page_bytes;
    cases.push_back({workload});
  }
  return cases;
}

std::vector<SearchCase> list_cases(const SearchOptions& options) {
  std::vector<SearchCase> cases;
  cases.reserve(options.workload_paths.size());
  for (const std::string& path : options.workload_paths)
    cases.push_back({unwrap_result(bench::load_workload(path, options.workload))});
  if (!cases.empty()) return cases;
  if (!options.workload.trace_path.empty()) return list_trace_cases(options);
  for (uint64_t index = 0; index < options.seed_count; ++index) {
    const uint64_t seed = options.first_seed + index;
    const std::string text = bench::generate_workload_file(seed);
    SearchCase generated{unwrap_result(bench::parse_workload(text, fmt::format("seed-{}.toml", seed), {})),
                         text};
    if (options.seed_count == 1 || generated.get_memory_bytes() <= options.max_tenant_bytes)
      cases.push_back(std::move(generated));
  }
  if (cases.size() < options.seed_count) {
    fmt::print("Skipping {} workloads with more than {} (--max-size).\n", options.seed_count - cases.size(),
               format_size(options.max_tenant_bytes));
  }
  return cases;
}

// Runs as many cases at once as fit options.memory_bytes, and a larger one alone.
std::vector<Comparison> run_cases(const std::vector<SearchCase>& cases, const SearchOptions& options) {
  std::vector<Comparison> comparisons(cases.size());
  std::mutex mutex;
  std::condition_variable case_finished;
  uint64_t used_bytes = 0;
  size_t finished_count = 0;
  run_in_parallel(cases.size(), options.job_count, [&](size_t index) {
    const uint64_t bytes = cases[index].get_memory_bytes();
    std::unique_lock lock(mutex);
    case_finished.wait(lock, [&] { return used_bytes == 0 || used_bytes + bytes <= options.memory_bytes; });
    used_bytes += bytes;
    lock.unlock();
    comparisons[index] = compare_with_lru(cases[index].workload, options.survivor_policy);
    lock.lock();
    used_bytes -= bytes;
    if (++finished_count % kProgressInterval == 0)
      fmt::print(stderr, "{} of {} workloads\n", finished_count, cases.size());
    case_finished.notify_all();
  });
  return comparisons;
}

// Returns the worst first. A wrong value is worse than any miss ratio.
std::vector<Comparison> select_worst(std::vector<Comparison> comparisons, size_t count) {
  std::ranges::stable_sort(comparisons, std::greater{}, [](const Comparison& comparison) {
    return std::pair(comparison.wrong_values, comparison.total.get_bound_ratio(kTypicalBound));
  });
  comparisons.resize(std::min(count, comparisons.size()));
  return comparisons;
}

void run_search_command(const SearchOptions& options) {
  const std::vector<SearchCase> cases = list_cases(options);
  const std::vector<Comparison> comparisons = run_cases(cases, options);
  const bool is_generated = !cases.empty() && !cases.front().file_text.empty();
  const std::vector<Comparison> listed =
      is_generated ? select_worst(comparisons, options.worst_count) : comparisons;
  if (cases.size() == 1) fmt::print("{}\n", format_phase_table(cases.front().workload, comparisons.front()));
  fmt::print("{}\n{}", format_comparison_table(listed), format_search_summary(comparisons));
  std::fflush(stdout);
  for (const SearchCase& search_case : cases) {
    const std::string& name = search_case.workload.name;
    if (!is_generated || std::ranges::count(listed, name, &Comparison::name) == 0) continue;
    unwrap_result(write_file(options.output_directory / (name + ".toml"), search_case.file_text));
  }
  unwrap_result(write_file(options.output_directory / "results.csv", format_comparison_csv(comparisons)));
  fmt::print("\nWrote results.csv{} to {}\n", is_generated ? " and the listed workloads" : "",
             options.output_directory.string());
  const bool has_wrong_value = std::ranges::any_of(
      comparisons, [](const Comparison& comparison) { return comparison.wrong_values > 0; });
  if (has_wrong_value || (options.checks_bounds && !meets_bounds(comparisons))) throw CLI::RuntimeError(1);
}

}  // namespace

void add_search_command(CLI::App& app) {
  const auto options = std::make_shared<SearchOptions>();
  CLI::App& command = *app.add_subcommand(
      "search", "Compare the cache's misses with an exact LRU's on generated or given workloads");
  CLI::Option* workloads =
      command.add_option("workloads", options->workload_paths, "Workload files to run instead of seeds");
  CLI::Option* trace = command.add_option("--trace", options->workload.trace_path,
                                          "A trace to run instead of seeds, or the workloads' trace");
  command
      .add_option("--trace-directory", options->workload.trace_directory,
                  "The base of the workloads' relative trace paths")
      ->needs(workloads);
  command
      .add_option("--corpus-directory", options->workload.corpus_directory,
                  "The base of the workloads' relative corpus paths")
      ->needs(workloads);
  add_parsed_option(command, "--max-size", "SIZE", options->max_tenant_bytes, parse_size,
                    "Skip seeds whose tenant has more memory; the largest have 16GiB [1GiB]");
  add_parsed_option(command, "--memory", "SIZE", options->memory_bytes, parse_size,
                    "The memory of all tenants that run at once [4GiB]");
  command.option_defaults()->always_capture_default();
  command.add_option("--first-seed", options->first_seed, "The first seed")
      ->check(CLI::Range(0U, UINT32_MAX))
      ->excludes(workloads, trace);
  command.add_option("--seeds", options->seed_count, "The number of seeds")
      ->check(CLI::Range(1, 100'000))
      ->excludes(workloads, trace);
  command.add_option("--size", options->trace_sizes, "The tenant sizes for the trace")
      ->delimiter(',')
      ->needs(trace)
      ->excludes(workloads);
  add_parsed_option(command, "--value-size", "SIZE", options->trace_value_bytes,
                    restrict_range(parse_size, "8B", "64MiB"), "For a trace without value sizes [2KiB]")
      ->needs(trace)
      ->excludes(workloads);
  command
      .add_option("--borrow", options->trace_borrowing_factor,
                  "The trace's tenant also borrows this many times its size")
      ->check(CLI::Range(0.0, 1000.0))
      ->needs(trace)
      ->excludes(workloads);
  command.add_option("--jobs", options->job_count, "The number of threads")->check(CLI::Range(1, 1024));
  command.add_option("--worst", options->worst_count,
                     "The number of seeds to list and to write as workload files");
  command.add_option("--output-directory", options->output_directory,
                     "For results.csv and the workload files");
  const std::map<std::string, SurvivorPolicy> survivor_policies{{"adaptive", SurvivorPolicy::kAdaptive},
                                                                {"fetch", SurvivorPolicy::kFetch},
                                                                {"drop", SurvivorPolicy::kDrop}};
  command
      .add_option("--survivors", options->survivor_policy, "For the items that outlive their remote segment")
      ->transform(CLI::CheckedTransformer(survivor_policies).description("adaptive, fetch or drop"))
      ->default_str("adaptive");
  command.add_flag("--check", options->checks_bounds,
                   "Exit with 1 if over 1% exceed the first bound, or any exceeds the second");
  add_fleet_search_command(command);
  add_wait_search_command(command);
  command.callback([options, &command] {
    if (command.get_subcommands().empty()) run_search_command(*options);
  });
}

}  // namespace memtide::sim
