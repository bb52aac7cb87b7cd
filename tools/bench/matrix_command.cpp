// `memtide-bench matrix`.
#include <unistd.h>

#include <algorithm>
#include <memory>

#include "base/system/file.h"
#include "launcher/local_fleet.h"
#include "tools/bench/commands.h"
#include "tools/bench/matrix/matrix_runner.h"
#include "tools/bench/systems/comparison.h"
#include "tools/workload/workload_parsers.h"

namespace memtide::bench {
namespace {

struct Arguments {
  std::filesystem::path row_directory = "bench/workloads/matrix";
  std::vector<std::string> row_names;
  std::vector<std::string> build_texts = {"current="};
  std::filesystem::path output_directory = kDefaultOutputDirectory;
  WorkloadOptions workload;
  MatrixOptions matrix{.load = {.thread_count = 2}};
};

// `text` is NAME=PATH, where PATH is the memtide program or its directory.
Result<Build> parse_build(const std::string& text) {
  const size_t separator = text.find('=');
  if (separator == std::string::npos) return make_error("expected NAME=PATH");
  return parse_identifier(text.substr(0, separator)).and_then([&](const std::string& name) -> Result<Build> {
    if (std::ranges::count(kSystemNames, name) != 0) return make_error("{} is the name of a system", name);
    std::filesystem::path path = find_memtide_program(text.substr(separator + 1));
    if (std::error_code ignored; std::filesystem::is_directory(path, ignored)) path /= "memtide";
    if (access(path.c_str(), X_OK) != 0) {
      return make_error("cannot execute {}: {}", path.string(), describe_errno());
    }
    return Build{name, std::filesystem::absolute(path)};
  });
}

Result<std::vector<Workload>> load_rows(const Arguments& arguments) {
  std::map<std::string, std::filesystem::path> paths;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(arguments.row_directory, error)) {
    if (entry.path().extension() == ".toml") paths[entry.path().stem()] = entry.path();
  }
  if (paths.empty()) {
    return make_error("cannot read rows from {}: {}", arguments.row_directory.string(),
                      error ? error.message() : "it has no .toml file");
  }
  std::vector<std::string> names;
  names.reserve(paths.size());
  for (const auto& [name, path] : paths) names.push_back(name);
  for (const std::string& name : arguments.row_names) {
    if (!paths.contains(name)) {
      return make_error(R"(--rows: unknown row "{}": expected one of: {})", name, fmt::join(names, ", "));
    }
  }
  std::vector<Workload> workloads;
  for (const auto& [name, path] : paths) {
    if (!arguments.row_names.empty() && std::ranges::count(arguments.row_names, name) == 0) continue;
    Result<Workload> workload = load_workload(path, arguments.workload);
    if (!workload) return tl::unexpected(workload.error());
    workloads.push_back(std::move(*workload));
  }
  return workloads;
}

Result<bool> run_matrix_command(Arguments& arguments) {
  MatrixOptions& options = arguments.matrix;
  for (const std::string& text : arguments.build_texts) {
    const Result<Build> build = parse_build(text);
    if (!build) return make_error("--build {}: {}", text, build.error());
    if (std::ranges::count(options.builds, build->name, &Build::name) != 0) {
      return make_error("--build {}: two builds are named {}", text, build->name);
    }
    options.builds.push_back(*build);
  }
  const Result<std::vector<Workload>> workloads = load_rows(arguments);
  if (!workloads) return tl::unexpected(workloads.error());
  std::erase(options.reference_systems, "none");
  options.output_directory = arguments.output_directory / "matrix";

  const std::vector<MatrixRow> rows = run_matrix(*workloads, options);
  fmt::print("\n{}", format_matrix_table(rows));
  const std::filesystem::path path = arguments.output_directory / "matrix.json";
  if (const Result<> written = write_file(path, format_matrix_json(rows)); !written) {
    return tl::unexpected(written.error());
  }
  fmt::print("\nWrote {}\n", path.string());
  std::fflush(stdout);
  if (std::ranges::any_of(rows, [](const MatrixRow& row) { return !find_incorrect_results(row).empty(); })) {
    return false;
  }
  if (std::ranges::all_of(rows, [](const MatrixRow& row) { return row.errors.empty(); })) return true;
  return make_error("some runs did not complete");
}

}  // namespace

void add_matrix_command(CLI::App& app, CommandTable& commands) {
  const auto arguments = std::make_shared<Arguments>();
  MatrixOptions& options = arguments->matrix;
  CLI::App& command = *app.add_subcommand(
      "matrix", "Compare builds with each other, trading off and memcached on many workloads");
  commands[&command] = [arguments] { return run_matrix_command(*arguments); };
  command.add_option("directory", arguments->row_directory, "Has one workload file for each row")
      ->default_str(arguments->row_directory);
  command
      .add_option(
          "--build", arguments->build_texts,
          "A memtide program or its directory. Repeat it, with the baseline first [the one beside this]")
      ->type_name("NAME=PATH")
      ->allow_extra_args(false);
  command.add_option("--rows", arguments->row_names, "Comma-separated [all]")
      ->delimiter(',')
      ->allow_extra_args(false);
  command
      .add_option("--references", options.reference_systems,
                  "Systems that run beside the builds [off,static]")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::IsMember({"off", "local", "static", "pooled", "optimum", "none"}));
  command.add_option("--repeats", options.repeat_count, "Alternating runs of each system")
      ->check(CLI::Range(1, 100))
      ->capture_default_str();
  command
      .add_option("--cpus-per-row", options.cpus_per_row,
                  "Rows run in parallel on disjoint sets of this size")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
  command.add_option("--seed", arguments->workload.seed, "Replaces the workloads' seeds");
  command.add_option("--output-directory", arguments->output_directory, "For results and logs")
      ->default_str(kDefaultOutputDirectory);
}

}  // namespace memtide::bench
