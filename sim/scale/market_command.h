// `memtide-sim market`: a mass spike at production size, under the market and the reference allocators.
#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace memtide::sim::scale {

void add_market_command(CLI::App& app);

}  // namespace memtide::sim::scale
