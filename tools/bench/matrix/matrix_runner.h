// Runs each workload of the regression matrix against several builds, trading off and memcached.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "tools/bench/load/load_generator.h"
#include "tools/bench/matrix/matrix_report.h"

namespace memtide::bench {

struct Build {
  std::string name;
  std::filesystem::path executable;  // Of memtide. Empty selects the one beside this program.
};

struct MatrixOptions {
  std::vector<Build> builds;  // Not empty.
  // Systems that run after the builds. Those of memtide use the last build, whose RSS memcached also gets.
  std::vector<std::string> reference_systems = {std::string(kOffSystem), std::string(kStaticSystem)};
  uint32_t repeat_count = 1;
  uint32_t cpus_per_row = 6;
  std::filesystem::path output_directory;  // Each run's results and logs go to ROW/BUILD-REPEAT below it.
  LoadOptions load;
};

// Splits `cpus` into disjoint sets of `cpus_per_set`, and leaves the remainder unused. If there are fewer,
// they form one set.
std::vector<std::vector<int>> partition_cpus(const std::vector<int>& cpus, size_t cpus_per_set);

// Returns a row for each workload. A row's systems take turns on one CPU set, and rows run in parallel on the
// sets that the process's affinity mask allows. Prints progress to stderr.
std::vector<MatrixRow> run_matrix(const std::vector<Workload>& workloads, const MatrixOptions& options);

}  // namespace memtide::bench
