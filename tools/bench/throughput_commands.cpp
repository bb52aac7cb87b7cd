// The subcommands of the data path benchmark.
#include <algorithm>
#include <memory>

#include "base/parsed_option.h"
#include "base/system/file.h"
#include "config/value_parsers.h"
#include "tools/bench/commands.h"
#include "tools/bench/throughput/canned_server.h"
#include "tools/bench/throughput/setup_runner.h"

namespace memtide::bench {
namespace {

constexpr uint64_t kMinScaledMib = 16;

struct Arguments {
  std::vector<std::string> suites = {"core"};
  std::string filter;
  ThroughputOptions options;
  uint32_t server_threads = 4;
  double scale = 1;
  uint64_t max_memory_bytes = 4 * kGiB;
  std::filesystem::path output_directory = kDefaultOutputDirectory;
  HostPort canned_address{"127.0.0.1", 0};
  uint32_t value_bytes = 100;
};

// Returns the setups of `suite` that have a case to run, scaled.
std::vector<Setup> select_setups(const std::string& suite, const Arguments& arguments) {
  std::vector<Setup> setups;
  for (Setup& setup : list_setups(arguments.server_threads)) {
    std::erase_if(setup.cases,
                  [&](const Case& entry) { return entry.name.find(arguments.filter) == std::string::npos; });
    if (setup.suite != suite || setup.cases.empty()) continue;
    const auto memory_mib =
        static_cast<uint64_t>(arguments.scale * static_cast<double>(setup.memory_bytes) / kMiB);
    const uint64_t memory_bytes = std::max(memory_mib, kMinScaledMib) * kMiB;
    const double scale = static_cast<double>(memory_bytes) / setup.memory_bytes;
    setup.memory_bytes = memory_bytes;
    setup.dataset.key_count = std::max(1U, static_cast<uint32_t>(scale * setup.dataset.key_count));
    if (setup.memory_bytes <= arguments.max_memory_bytes) {
      setups.push_back(std::move(setup));
    } else {
      fmt::print(stderr, "Skipping the cases with {}, which exceeds --max-memory\n",
                 format_size(setup.memory_bytes));
    }
  }
  return setups;
}

Result<bool> run_throughput(Arguments& arguments) {
  if (std::ranges::count(arguments.suites, "all") != 0) arguments.suites = kSuiteNames;
  arguments.options.log_directory = arguments.output_directory / "throughput-logs";
  if (!arguments.options.baseline_executable.empty()) arguments.options.systems.emplace_back(kBaselineServer);
  size_t case_count = 0;
  uint64_t wrong_values = 0;
  for (const std::string& suite : arguments.suites) {
    std::vector<CaseResult> results;
    for (const Setup& setup : select_setups(suite, arguments)) {
      const Result<std::vector<CaseResult>> measured = run_setup(setup, arguments.options);
      if (!measured) return tl::unexpected(measured.error());
      results.insert(results.end(), measured->begin(), measured->end());
    }
    if (results.empty()) continue;
    case_count += results.size();
    for (const CaseResult& result : results) wrong_values += count_wrong_values(result);
    const std::filesystem::path path = arguments.output_directory / fmt::format("throughput-{}.json", suite);
    fmt::print("\n{}", format_case_table(results));
    if (auto written = write_file(path, format_case_json(results)); !written)
      return tl::unexpected(written.error());
    fmt::print("Wrote {}\n\n", path.string());
    std::fflush(stdout);
  }
  if (case_count == 0) return make_error("no case matches the suites, --filter and --max-memory");
  return wrong_values == 0;
}

void add_throughput_options(CLI::App& command, Arguments& arguments) {
  ThroughputOptions& options = arguments.options;
  std::vector<std::string> suite_choices = kSuiteNames;
  suite_choices.emplace_back("all");
  command.add_option("suites", arguments.suites, "The suites to run")
      ->check(CLI::IsMember(suite_choices))
      ->default_str("core");
  command.add_option("--filter", arguments.filter, "Run the cases whose name contains this text");
  command.add_option("--systems", options.systems, "Comma-separated [all]")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember(std::vector(options.systems)));
  add_parsed_option(command, "--duration", "DURATION", options.duration,
                    restrict_range(parse_duration, "10ms", "1h"), "Of one measurement [1s]");
  command.add_option("--repeats", options.repeat_count, "Measurements of each case on each system")
      ->check(CLI::Range(1, 100))
      ->capture_default_str();
  command.add_option("--server-threads", arguments.server_threads, "Unless the suite varies them")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  command
      .add_option("--client-threads", options.client_threads,
                  "Load threads [twice the server's, up to half of the cores]")
      ->check(CLI::Range(1, 256));
  command.add_flag("--poll", options.has_polling_clients,
                   "Clients spin, so that no server pays for waking them");
  command.add_option("--scale", arguments.scale, "Multiplies memory sizes and key counts")
      ->check(CLI::Range(0.001, 8.0));
  add_parsed_option(command, "--max-memory", "SIZE", arguments.max_memory_bytes, parse_size,
                    "Skip larger tenants [4GiB]");
  command.add_option("--memtide", options.executable, "The memtide program [beside this one]");
  command.add_option("--baseline", options.baseline_executable, "Another memtide program to compare with")
      ->check(CLI::ExistingFile);
  command.add_option("--output-directory", arguments.output_directory, "For results and logs")
      ->default_str(kDefaultOutputDirectory);
}

}  // namespace

void add_throughput_commands(CLI::App& app, CommandTable& commands) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* throughput =
      app.add_subcommand("throughput", "Measure the data path beside memcached and a roofline");
  add_throughput_options(*throughput, *arguments);
  commands[throughput] = [arguments] { return run_throughput(*arguments); };

  CLI::App* canned = app.add_subcommand("canned-server", "Serve the roofline that throughput measures");
  canned->add_option("-p,--port", arguments->canned_address.port, "The port to listen on")->required();
  canned->add_option("--host", arguments->canned_address.host, "The IPv4 address to listen on")
      ->capture_default_str();
  canned->add_option("--threads", arguments->server_threads, "Threads that serve connections")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  canned->add_option("--value-bytes", arguments->value_bytes, "The size of every value")
      ->check(CLI::Range(kMinValueBytes, kMaxValueBytes))
      ->capture_default_str();
  commands[canned] = [arguments] {
    return run_canned_server(arguments->canned_address, arguments->server_threads, arguments->value_bytes)
        .map([] { return true; });
  };
}

}  // namespace memtide::bench
