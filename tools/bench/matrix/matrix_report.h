// The figures of the regression matrix, as a table and as JSON. docs/workloads.md defines them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tools/bench/report/results.h"

namespace memtide::bench {

// One run of one system on one row. A figure is absent if the run cannot provide it.
struct MatrixSample {
  std::optional<double> database_reads;
  std::optional<double> p99_ms;
  std::optional<double> p999_ms;
  std::optional<double> donor_p99_ms;
  std::optional<double> failed_gets;
  std::optional<double> failed_mutations;
  std::optional<double> cpu_seconds;
  std::optional<double> resident_mib;
  std::optional<double> peer_mib;
  uint64_t wrong_values = 0;
  std::string audit;  // As in SystemResult.
};

struct MatrixCell {
  std::string system_name;
  bool is_build = false;              // False for a reference system, such as memcached.
  std::vector<MatrixSample> samples;  // One for each repeat that completed.
};

struct MatrixRow {
  std::string name;
  std::vector<MatrixCell> cells;    // The first is the build that the others are compared with.
  std::vector<std::string> errors;  // Of the runs that did not complete.
};

MatrixSample make_matrix_sample(const RunResult& run, const SystemResult& system);

// Returns one line for each figure in which a build is worse than the row's first build: all of its repeats
// are higher than all of that build's, and its median is higher by more than the figure's margin for noise.
std::vector<std::string> find_regressions(const MatrixRow& row);

// Returns one line for each cell with a wrong value, and for each failed audit.
std::vector<std::string> find_incorrect_results(const MatrixRow& row);

// The medians, followed by the regressions, incorrect results and errors.
std::string format_matrix_table(const std::vector<MatrixRow>& rows);
std::string format_matrix_json(const std::vector<MatrixRow>& rows);

}  // namespace memtide::bench
