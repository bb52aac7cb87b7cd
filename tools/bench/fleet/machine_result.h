// What `memtide-bench machine` measures on one machine. It is stored in two files: the load's results in
// NAME.json, as `drive` writes them, and the samples in NAME.samples.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/result.h"
#include "tools/bench/report/results.h"

namespace memtide::bench {

// Cumulative counters and gauges at one instant, by name. machine_probes.h lists the names.
using Sample = std::map<std::string, double, std::less<>>;

struct RoundTrips {
  uint64_t sent_count = 0;
  LatencyHistogram latencies;  // Of the probes that were answered.
};

// One run of `memtide upgrade`.
struct UpgradeResult {
  double command_seconds = 0;
  double pause_seconds = 0;  // 0 after an error.
  std::string error;
};

struct MachineSamples {
  uint32_t server_index = 0;
  bool was_paused = false;
  bool was_partitioned = false;      // It was in the lost rack, and kept running.
  uint64_t peak_resident_bytes = 0;  // Of the server.
  double start_unix_seconds = 0;     // Of the server.
  double join_unix_seconds = -1;     // When it knew all servers. Negative if that was not before the prefill.
  std::vector<Sample> boundaries;    // At the start of each phase, and at the end of the last.
  std::vector<RoundTrips> round_trips;  // For each phase.
  std::vector<UpgradeResult> upgrades;
};

struct MachineResult {
  RunResult run;  // Has one system, with the tenants of this machine.
  MachineSamples samples;

  const SystemResult& get_system() const { return run.systems.front(); }
};

// `results_path` is that of the JSON file.
std::filesystem::path get_samples_path(std::filesystem::path results_path);
Result<> save_machine_result(const MachineResult& result, const std::filesystem::path& results_path);
Result<MachineResult> load_machine_result(const std::filesystem::path& results_path);

}  // namespace memtide::bench
