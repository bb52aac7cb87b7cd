#include "tools/bench/matrix/matrix_runner.h"

#include <sched.h>

#include <algorithm>
#include <atomic>

#include "base/system/parallel.h"
#include "tools/bench/systems/comparison.h"

namespace memtide::bench {
namespace {

std::vector<int> list_allowed_cpus() {
  cpu_set_t mask{};
  sched_getaffinity(0, sizeof(mask), &mask);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &mask)) cpus.push_back(cpu);
  }
  return cpus;
}

// The threads and processes that the calling thread starts inherit its affinity.
void pin_thread(const std::vector<int>& cpus) {
  cpu_set_t mask{};
  for (const int cpu : cpus) CPU_SET(cpu, &mask);
  sched_setaffinity(0, sizeof(mask), &mask);
}

Result<RunResult> run_build(const Workload& workload, const MatrixOptions& options, const Build& build,
                            uint32_t repeat) {
  ComparisonOptions comparison{
      .systems = {std::string(kFleetSystem)},
      .is_concurrent = false,
      .executable = build.executable,
      .log_directory = options.output_directory / workload.name / fmt::format("{}-{}", build.name, repeat),
      .load = options.load,
      .prints_progress = false};
  if (&build == &options.builds.back()) {
    std::ranges::copy(options.reference_systems, std::back_inserter(comparison.systems));
  }
  return compare_systems(workload, comparison).and_then([&](RunResult run) {
    return save_results(run, comparison.log_directory / "results.json").map([&] { return std::move(run); });
  });
}

MatrixRow run_row(const Workload& workload, const MatrixOptions& options) {
  MatrixRow row{.name = workload.name};
  for (const Build& build : options.builds)
    row.cells.push_back({.system_name = build.name, .is_build = true});
  for (const std::string& name : options.reference_systems) row.cells.push_back({.system_name = name});
  for (uint32_t repeat = 1; repeat <= options.repeat_count; ++repeat) {
    for (const Build& build : options.builds) {
      const Result<RunResult> run = run_build(workload, options, build, repeat);
      fmt::print(stderr, "{}, {}, repeat {}: {}\n", row.name, build.name, repeat, run ? "done" : run.error());
      if (!run) {
        row.errors.push_back(fmt::format("{}: {}", build.name, run.error()));
        continue;
      }
      for (const SystemResult& system : run->systems) {
        const std::string& name = system.name == kFleetSystem ? build.name : system.name;
        std::ranges::find(row.cells, name, &MatrixCell::system_name)
            ->samples.push_back(make_matrix_sample(*run, system));
      }
    }
  }
  return row;
}

}  // namespace

std::vector<std::vector<int>> partition_cpus(const std::vector<int>& cpus, size_t cpus_per_set) {
  if (cpus.size() < cpus_per_set) return {cpus};
  std::vector<std::vector<int>> sets(cpus.size() / cpus_per_set);
  for (size_t index = 0; index < sets.size() * cpus_per_set; ++index) {
    sets[index / cpus_per_set].push_back(cpus[index]);
  }
  return sets;
}

std::vector<MatrixRow> run_matrix(const std::vector<Workload>& workloads, const MatrixOptions& options) {
  const std::vector<std::vector<int>> cpu_sets = partition_cpus(list_allowed_cpus(), options.cpus_per_row);
  fmt::print(stderr, "Running {} rows, {} at a time, on {} CPUs each\n", workloads.size(),
             std::min(cpu_sets.size(), workloads.size()), cpu_sets.front().size());
  std::vector<MatrixRow> rows(workloads.size());
  std::atomic<size_t> next_row_index = 0;
  run_in_parallel(cpu_sets.size(), cpu_sets.size(), [&](size_t set_index) {
    pin_thread(cpu_sets[set_index]);
    for (size_t index = next_row_index++; index < rows.size(); index = next_row_index++) {
      rows[index] = run_row(workloads[index], options);
    }
  });
  return rows;
}

}  // namespace memtide::bench
