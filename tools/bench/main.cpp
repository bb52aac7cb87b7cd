// memtide-bench exits with 0, with 1 after a wrong value or a failed audit, or with 2 if it cannot run.
#include <fmt/core.h>

#include "base/system/descriptor_limit.h"
#include "tools/bench/commands.h"

int main(int argc, char** argv) {
  CLI::App app("Measures memtide against memcached, and verifies every value that it reads.",
               "memtide-bench");
  app.require_subcommand(1);
  memtide::bench::CommandTable commands;
  memtide::bench::add_workload_commands(app, commands);
  memtide::bench::add_fleet_commands(app, commands);
  memtide::bench::add_matrix_command(app, commands);
  memtide::bench::add_throughput_commands(app, commands);
  memtide::bench::add_density_command(app, commands);
  memtide::bench::add_latency_command(app, commands);
  memtide::bench::add_isolation_command(app, commands);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  memtide::raise_descriptor_limit();
  const memtide::Result<bool> is_correct = commands.at(app.get_subcommands().front())();
  if (is_correct) return *is_correct ? 0 : 1;
  fmt::print(stderr, "memtide-bench: {}\n", is_correct.error());
  return 2;
}
