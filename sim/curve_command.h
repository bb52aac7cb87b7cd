// `memtide-sim curve`: the error of the miss ratio curve estimator on a trace.
#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace memtide::sim {

void add_curve_command(CLI::App& app);

}  // namespace memtide::sim
