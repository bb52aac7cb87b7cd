// `memtide-sim faults`: runs the fault scenario for a range of seeds, and prints a summary.
#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace memtide::sim {

// The subcommand throws CLI::RuntimeError with exit code 1 if a run has a violation.
void add_faults_command(CLI::App& app);

}  // namespace memtide::sim
