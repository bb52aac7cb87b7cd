// The subcommands of memtide-bench.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <map>

#include "base/result.h"

namespace memtide::bench {

// Returns false after a wrong value or a failed audit.
using Command = std::function<Result<bool>()>;
using CommandTable = std::map<const CLI::App*, Command>;

inline constexpr const char* kDefaultOutputDirectory = "bench-results";

void add_workload_commands(CLI::App& app, CommandTable& commands);
void add_fleet_commands(CLI::App& app, CommandTable& commands);
void add_density_command(CLI::App& app, CommandTable& commands);
void add_isolation_command(CLI::App& app, CommandTable& commands);
void add_matrix_command(CLI::App& app, CommandTable& commands);
void add_latency_command(CLI::App& app, CommandTable& commands);
void add_throughput_commands(CLI::App& app, CommandTable& commands);

}  // namespace memtide::bench
