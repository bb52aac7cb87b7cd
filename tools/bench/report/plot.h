// Describes a plot of database reads and memory over time, with one row for each group of tenants.
#pragma once

#include <filesystem>
#include <string>

#include "tools/bench/report/results.h"

namespace memtide::bench {

// Returns a gnuplot script, with its data, that writes `image_path`: a PNG file if its extension is ".png",
// and an SVG file otherwise.
std::string format_plot_script(const RunResult& run, const std::filesystem::path& image_path);

}  // namespace memtide::bench
