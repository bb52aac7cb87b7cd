// Runs one workload against several systems that it starts itself, or against given endpoints.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "tools/bench/load/load_generator.h"
#include "tools/bench/report/results.h"
#include "tools/bench/systems/deployment.h"

namespace memtide::bench {

// All systems, in the order in which they start.
inline const std::vector<std::string> kSystemNames = {"fleet", "local", "off", "static", "pooled", "optimum"};

struct ComparisonOptions {
  std::vector<std::string> systems = kSystemNames;
  std::optional<bool> is_concurrent;  // Default: the workload's `execution`.
  std::filesystem::path executable;   // Of memtide. Default: the one beside this program.
  std::filesystem::path log_directory;
  // If set, results of static, pooled and optimum are stored here and reused for the same workload.
  std::filesystem::path cache_directory;
  LoadOptions load;
  bool prints_progress = true;  // To stderr.
};

Result<RunResult> compare_systems(const Workload& workload, const ComparisonOptions& options);

// Prefills, waits until `start_unix_seconds` if it is set, and runs the phases. Prints progress to stderr.
Result<SystemResult> drive_deployment(const Workload& workload, const Deployment& deployment,
                                      const std::string& system_name, const LoadOptions& options,
                                      std::optional<double> start_unix_seconds);

}  // namespace memtide::bench
