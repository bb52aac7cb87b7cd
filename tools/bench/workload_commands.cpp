// The subcommands that take a workload file or its results.
#include <algorithm>
#include <memory>
#include <thread>

#include "base/parsed_option.h"
#include "base/system/file.h"
#include "config/value_parsers.h"
#include "tools/bench/commands.h"
#include "tools/bench/fleet/fleet_report.h"
#include "tools/bench/report/plot.h"
#include "tools/bench/report/summary.h"
#include "tools/bench/report/tables.h"
#include "tools/bench/systems/comparison.h"
#include "tools/bench/systems/server_group.h"

namespace memtide::bench {
namespace {

constexpr auto kPlotTimeout = std::chrono::seconds(60);
constexpr unsigned kCoresPerLoadThread = 4;
constexpr unsigned kMaxDefaultLoadThreads = 4;

struct Arguments {
  std::vector<std::string> paths;
  WorkloadOptions workload;
  ComparisonOptions comparison;
  std::filesystem::path output_directory = kDefaultOutputDirectory;
  std::string plot_format = "svg";
  std::filesystem::path endpoints_path;
  std::string system_name{kFleetSystem};
  std::optional<double> start_unix_seconds;
  HostLayout layout;
  TradingMode mode = TradingMode::kFleet;
};

Result<> publish_results(const RunResult& run, const Arguments& arguments) {
  fmt::print("\n{}\n", format_comparison(run));
  // The name may come from a result file.
  const std::string base = arguments.output_directory / std::filesystem::path(run.workload).filename();
  if (auto saved = save_results(run, base + ".json"); !saved) return saved;
  const std::string image_path = base + "." + arguments.plot_format;
  const Result<> plotted =
      write_file(base + "-logs/plot.gnuplot", format_plot_script(run, image_path)).and_then([&] {
        return run_program({"gnuplot", std::filesystem::absolute(base + "-logs/plot.gnuplot")},
                           base + "-logs/plot.log", kPlotTimeout);
      });
  if (!plotted) fmt::print(stderr, "warning: no plot: {}\n", plotted.error());
  fmt::print("Wrote {}.json{}\n\n", base, plotted ? " and " + image_path : "");
  std::fflush(stdout);
  return {};
}

bool finish_suite(const std::vector<RunResult>& runs) {
  if (runs.size() > 1) fmt::print("{}", format_suite(runs));
  return std::ranges::all_of(runs, is_correct);
}

Result<bool> run_workloads(Arguments& arguments) {
  std::vector<Workload> workloads;
  for (const std::string& path : arguments.paths) {
    Result<Workload> workload = load_workload(path, arguments.workload);
    if (!workload) return tl::unexpected(workload.error());
    if (std::ranges::count(workloads, workload->name, &Workload::name) != 0) {
      return make_error("two workloads are named {}, so their results would overwrite each other",
                        workload->name);
    }
    workloads.push_back(std::move(*workload));
  }
  std::vector<RunResult> runs;
  for (const Workload& workload : workloads) {
    fmt::print("{}\n", format_workload(workload));
    std::fflush(stdout);
    arguments.comparison.log_directory = arguments.output_directory / (workload.name + "-logs");
    Result<RunResult> run = compare_systems(workload, arguments.comparison);
    const Result<> published =
        run.and_then([&](const RunResult& result) { return publish_results(result, arguments); });
    if (!published) return tl::unexpected(published.error());
    runs.push_back(std::move(*run));
  }
  return finish_suite(runs);
}

Result<bool> check_workload(const Workload& workload, const Arguments& /*arguments*/) {
  fmt::print("{}\nFingerprint: {:016x}\n", format_workload(workload), workload.fingerprint);
  return true;
}

Result<bool> configure_hosts(const Workload& workload, const Arguments& arguments) {
  return write_deployment(workload, arguments.mode, arguments.layout, arguments.output_directory).map([&] {
    fmt::print("Wrote {} server configurations and endpoints.json to {}\n", workload.server_count,
               arguments.output_directory.string());
    return true;
  });
}

Result<bool> drive_endpoints(const Workload& workload, const Arguments& arguments) {
  const LoadOptions& load = arguments.comparison.load;
  const Result<Deployment> deployment = load_deployment(workload, arguments.endpoints_path);
  if (!deployment) return tl::unexpected(deployment.error());
  Result<SystemResult> system =
      drive_deployment(workload, *deployment, arguments.system_name, load, arguments.start_unix_seconds);
  if (!system) return tl::unexpected(system.error());
  const std::string base = arguments.output_directory /
                           fmt::format("{}-{}-{}", workload.name, arguments.system_name, load.share_index);
  if (load.share_index == 0 && !deployment->admin_addresses.empty()) {
    system->audit = audit_fleet(arguments.comparison.executable, deployment->admin_addresses.front(),
                                base + "-audit.log");
  }
  RunResult run = make_run_result(workload);
  run.systems.push_back(std::move(*system));
  fmt::print("\n{}\n", format_comparison(run));
  return save_results(run, base + ".json").map([&] {
    fmt::print("Wrote {}.json\n", base);
    return is_correct(run);
  });
}

Result<bool> report_results(const Arguments& arguments) {
  std::vector<RunResult> runs;
  for (const std::string& path : arguments.paths) {
    Result<RunResult> part = load_results(path);
    if (!part) return tl::unexpected(part.error());
    const auto run = std::ranges::find(runs, part->workload, &RunResult::workload);
    if (run == runs.end()) {
      runs.push_back(std::move(*part));
    } else if (const Result<> merged = merge_results(*run, std::move(*part)); !merged) {
      return make_error("{}: {}", path, merged.error());
    }
  }
  for (const RunResult& run : runs) {
    if (const Result<> published = publish_results(run, arguments); !published)
      return tl::unexpected(published.error());
    const Result<std::string> fleet_report = load_fleet_report(run, arguments.paths);
    if (!fleet_report) return tl::unexpected(fleet_report.error());
    fmt::print("{}", *fleet_report);
  }
  return finish_suite(runs);
}

void add_workload_options(CLI::App& command, Arguments& arguments, int max_file_count) {
  WorkloadOptions& options = arguments.workload;
  command.add_option("workload", arguments.paths, "Workload file")->required()->expected(1, max_file_count);
  command.add_option("--trace", options.trace_path,
                     "CSV or .csv.zst file that replaces the workload's traces");
  command.add_option("--trace-directory", options.trace_directory, "Where the workload's traces are");
  command.add_option("--corpus", options.corpus_path, "File of records that replaces the workload's corpora");
  command.add_option("--corpus-directory", options.corpus_directory, "Where the workload's corpora are");
  command.add_option("--seed", options.seed, "Replaces the workload's seed");
  command.add_option("--slowdown", options.slowdown, "Multiplies durations and TTLs, and divides rates")
      ->check(CLI::Range(0.01, 100.0));
}

void add_load_options(CLI::App& command, ComparisonOptions& options) {
  options.load.thread_count =
      std::clamp(std::thread::hardware_concurrency() / kCoresPerLoadThread, 1U, kMaxDefaultLoadThreads);
  command.add_option("--threads", options.load.thread_count, "Load generator threads for each system")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  add_parsed_option(command, "--timeout", "DURATION", options.load.timeout,
                    restrict_range(parse_duration, "10ms", "1h"), "Time after which a request fails [2s]");
  command.add_option("--memtide", options.executable, "The memtide program [beside this one]");
}

void add_output_options(CLI::App& command, Arguments& arguments, bool has_plot) {
  command.add_option("--output-directory", arguments.output_directory, "For results and logs")
      ->default_str(kDefaultOutputDirectory);
  if (!has_plot) return;
  command.add_option("--plot-format", arguments.plot_format, "The image format")
      ->check(CLI::IsMember({"svg", "png"}))
      ->capture_default_str();
}

void add_run_options(CLI::App& command, Arguments& arguments) {
  ComparisonOptions& options = arguments.comparison;
  add_workload_options(command, arguments, -1);
  command.add_option("--systems", options.systems, "Comma-separated [all]")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember(kSystemNames));
  command.add_flag_function(
      "--concurrent,!--sequential", [&options](int64_t count) { options.is_concurrent = count > 0; },
      "Run the systems at once, or one after another [the workload's execution]");
  command.add_option("--cache-directory", options.cache_directory,
                     "Reuse the results of static, pooled and optimum");
  add_load_options(command, options);
  add_output_options(command, arguments, /*has_plot=*/true);
}

void add_configure_options(CLI::App& command, Arguments& arguments) {
  HostLayout& layout = arguments.layout;
  add_workload_options(command, arguments, 1);
  command.add_option("--hosts", layout.hosts, "Comma-separated; servers take them in turn")
      ->required()
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--first-port", layout.first_port, "Each host's ports are consecutive from here")
      ->check(CLI::Range(1, 65535))
      ->capture_default_str();
  command.add_option("--cluster-key-file", layout.cluster_key_file, "Its path on the hosts");
  add_parsed_option(
      command, "--allow", "NETWORK", layout.allow,
      [](const std::string& text) {
        return parse_network(text).map([](Network network) { return std::vector{network}; });
      },
      "The network of the load generators");
  add_parsed_option(command, "--mode", "MODE", arguments.mode, parse_trading_mode,
                    "fleet, local or off [fleet]");
  add_output_options(command, arguments, /*has_plot=*/false);
}

void add_drive_options(CLI::App& command, Arguments& arguments) {
  LoadOptions& load = arguments.comparison.load;
  add_workload_options(command, arguments, 1);
  command.add_option("--endpoints", arguments.endpoints_path, "JSON file with each tenant's address")
      ->required();
  command.add_option("--name", arguments.system_name, "The system's name in the results")
      ->capture_default_str();
  const auto store_share = [&load](const std::pair<uint32_t, uint32_t>& share) {
    if (share.first >= share.second) throw CLI::ValidationError("--share", "INDEX must be below COUNT");
    std::tie(load.share_index, load.share_count) = share;
  };
  command
      .add_option_function<std::pair<uint32_t, uint32_t>>("--share", store_share,
                                                          "Drive every COUNT-th tenant, from INDEX [0/1]")
      ->delimiter('/')
      ->type_name("INDEX/COUNT");
  command.add_option("--start-at", arguments.start_unix_seconds, "Unix time at which the first phase starts")
      ->check(CLI::Range(0.0, 4e9));
  add_load_options(command, arguments.comparison);
  add_output_options(command, arguments, /*has_plot=*/false);
}

}  // namespace

void add_workload_commands(CLI::App& app, CommandTable& commands) {
  const auto arguments = std::make_shared<Arguments>();
  const auto add_command = [&](const char* name, const char* description, Command command) -> CLI::App& {
    CLI::App* subcommand = app.add_subcommand(name, description);
    commands[subcommand] = std::move(command);
    return *subcommand;
  };
  const auto bind_workload = [&](auto function) -> Command {
    return [arguments, function] {
      return load_workload(arguments->paths.front(), arguments->workload)
          .and_then([&](const Workload& workload) { return function(workload, *arguments); });
    };
  };
  add_run_options(add_command("run", "Start each system, run workloads against it and compare",
                              [arguments] { return run_workloads(*arguments); }),
                  *arguments);
  add_workload_options(
      add_command("check", "Validate and summarize a workload", bind_workload(check_workload)), *arguments,
      1);
  add_configure_options(
      add_command("configure", "Write a workload's server configurations for a list of hosts",
                  bind_workload(configure_hosts)),
      *arguments);
  add_drive_options(add_command("drive", "Run a workload, or a share of it, against running servers",
                                bind_workload(drive_endpoints)),
                    *arguments);
  CLI::App& report = add_command("report", "Merge result files, then print and plot them",
                                 [arguments] { return report_results(*arguments); });
  report.add_option("results", arguments->paths, "JSON files from run, drive or machine")->required();
  add_output_options(report, *arguments, /*has_plot=*/true);
}

}  // namespace memtide::bench
