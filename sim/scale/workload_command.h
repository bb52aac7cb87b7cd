// `memtide-sim workload`: a memtide-bench workload on simulated servers, in each trading mode.
#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace memtide::sim::scale {

void add_workload_command(CLI::App& app);

}  // namespace memtide::sim::scale
