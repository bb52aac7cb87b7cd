// memtide-sim: deterministic simulations that link the production tracker, ledger and market policy.
#include <CLI/CLI.hpp>

#include "tools/sim/commands.h"

int main(int argc, char** argv) {
  CLI::App app("Deterministic simulations of a memtide fleet", "memtide-sim");
  app.require_subcommand(1);
  memtide::sim::add_faults_command(app);
  memtide::sim::scale::add_market_command(app);
  memtide::sim::scale::add_workload_command(app);
  memtide::sim::add_curve_command(app);
  memtide::sim::add_search_command(app);
  memtide::sim::add_run_command(app);
  CLI11_PARSE(app, argc, argv);
  return 0;
}
