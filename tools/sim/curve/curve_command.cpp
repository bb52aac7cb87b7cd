#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <memory>
#include <string>
#include <vector>

#include "base/parsed_option.h"
#include "base/text_table.h"
#include "base/types.h"
#include "base/units.h"
#include "tools/sim/commands.h"
#include "tools/sim/curve/curve_accuracy.h"

namespace memtide::sim {
namespace {

struct CommandOptions {
  std::string trace_path;
  CurveAccuracyOptions accuracy{.tenant_bytes = 32 * kMiB, .default_value_bytes = 2 * kKiB};
  uint64_t seed_count = 5;
};

void run_curve_command(CommandOptions options) {
  if (options.accuracy.tenant_bytes == 0) throw CLI::ValidationError("--size", "must be positive");
  const Result<bench::Trace> trace = bench::load_trace(options.trace_path);
  if (!trace) throw CLI::ValidationError("trace", trace.error());
  if (trace->requests.size() < kRequestsPerTick) {
    throw CLI::ValidationError("trace", fmt::format("has {} requests; at least {} are required",
                                                    trace->requests.size(), kRequestsPerTick));
  }
  std::vector<TextRow> table{{"seed", "error per window", "error over the trace", "sampling rate", "memory"}};
  for (uint64_t seed = 1; seed <= options.seed_count; ++seed) {
    options.accuracy.seed = seed;
    const CurveAccuracy accuracy = measure_curve_accuracy(*trace, options.accuracy);
    table.push_back({std::to_string(seed), fmt::format("{:.4f}", accuracy.window_error),
                     fmt::format("{:.4f}", accuracy.trace_error),
                     fmt::format("{:.3f}", accuracy.sampling_rate),
                     fmt::format("{} KiB", accuracy.memory_bytes / kKiB)});
  }
  fmt::print("{}", format_text_table(table));
}

}  // namespace

void add_curve_command(CLI::App& app) {
  const auto options = std::make_shared<CommandOptions>();
  CLI::App& command =
      *app.add_subcommand("curve", "Compare estimated with exact miss ratio curves on a trace");
  command.add_option("trace", options->trace_path, "CSV or .csv.zst file, as for memtide-bench")->required();
  add_parsed_option(command, "--size", "SIZE", options->accuracy.tenant_bytes, parse_size,
                    "Tenant size [32MiB]");
  command
      .add_option("--value-bytes", options->accuracy.default_value_bytes, "For a trace without value sizes")
      ->capture_default_str()
      ->check(CLI::Range(1U, bench::kMaxValueBytes));
  command.add_option("--seeds", options->seed_count, "Samples to try")
      ->capture_default_str()
      ->check(CLI::Range(1, 1000));
  command.callback([options] { run_curve_command(*options); });
}

}  // namespace memtide::sim
