// The subcommands that run the main job on several machines.
#include <memory>

#include "base/parsed_option.h"
#include "config/value_parsers.h"
#include "tools/bench/commands.h"
#include "tools/bench/fleet/large_job.h"
#include "tools/bench/fleet/machine_runner.h"
#include "tools/bench/fleet/main_job.h"
#include "tools/bench/report/summary.h"

namespace memtide::bench {
namespace {

struct Arguments {
  uint32_t machine_count = 0;
  bool is_large = false;
  std::filesystem::path workload_path;
  MachineOptions machine{.output_directory = kDefaultOutputDirectory};
};

Result<bool> print_main_job(const Arguments& arguments) {
  const auto format_job = arguments.is_large ? format_large_job : format_main_job;
  return format_job(arguments.machine_count).map([](const std::string& text) {
    fmt::print("{}", text);
    return true;
  });
}

Result<bool> run_and_summarize_machine(const Arguments& arguments) {
  return load_workload(arguments.workload_path, {})
      .and_then([&](const Workload& workload) { return run_machine(workload, arguments.machine); })
      .map([](const MachineResult& result) {
        const SystemResult& system = result.get_system();
        const Summary summary = summarize_system(result.run, system);
        fmt::print("{} database reads, {} failed gets, {} wrong values{}\n",
                   summary.measured.get_database_reads(), summary.measured.failed_gets, summary.wrong_values,
                   system.audit.empty() ? "" : ", audit: " + system.audit);
        return is_correct(result.run);
      });
}

void add_machine_options(CLI::App& command, Arguments& arguments) {
  MachineOptions& options = arguments.machine;
  command.add_option("workload", arguments.workload_path, "Workload file")->required();
  command.add_option("--fleet-directory", options.fleet_directory, "The output of configure")->required();
  command.add_option("--index", options.server_index, "Of this machine's server, from 0")->required();
  command.add_option("--start-at", options.start_unix_seconds, "Unix time at which the first phase starts")
      ->required()
      ->check(CLI::Range(0.0, 4e9));
  add_parsed_option(command, "--prefill-time", "DURATION", options.prefill_time,
                    restrict_range(parse_duration, "1s", "1h"),
                    "The prefill starts this long before the first phase [25s]");
  add_parsed_option(command, "--timeout", "DURATION", options.load.timeout,
                    restrict_range(parse_duration, "10ms", "1h"), "Time after which a request fails [2s]");
  command.add_flag("--partition", options.uses_partition,
                   "Cut off the lost rack with nftables instead of pausing it; needs root");
  command.add_flag("--no-audit", options.skips_audit, "End without an audit by server 0");
  command.add_option("--memtide", options.executable, "The memtide program [beside this one]");
  command.add_option("--output-directory", options.output_directory, "For results and logs")
      ->default_str(kDefaultOutputDirectory);
}

}  // namespace

void add_fleet_commands(CLI::App& app, CommandTable& commands) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* main_job = app.add_subcommand("main-job", "Print the workload of the main job");
  main_job->add_option("machines", arguments->machine_count, "A multiple of 4; the full size is 400")
      ->required();
  main_job->add_flag("--large", arguments->is_large,
                     "With small values, racks, an upgrade and rising load; the full size is 1,000");
  commands[main_job] = [arguments] { return print_main_job(*arguments); };

  CLI::App* machine =
      app.add_subcommand("machine", "Run one server and its tenants' load, and sample where the time goes");
  add_machine_options(*machine, *arguments);
  commands[machine] = [arguments] { return run_and_summarize_machine(*arguments); };
}

}  // namespace memtide::bench
