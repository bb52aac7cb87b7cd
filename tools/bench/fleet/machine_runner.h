// Runs one machine's part of a workload: its server, the load of that server's tenants, and fleet_events.h.
#pragma once

#include <filesystem>

#include "tools/bench/fleet/machine_result.h"
#include "tools/bench/load/load_generator.h"

namespace memtide::bench {

struct MachineOptions {
  std::filesystem::path fleet_directory;  // Written by write_deployment.
  uint32_t server_index = 0;
  double start_unix_seconds = 0;                     // Of the first phase.
  Duration prefill_time = std::chrono::seconds(25);  // The prefill starts this long before the first phase.
  std::filesystem::path executable;                  // Of memtide. Default: the one beside this program.
  std::filesystem::path output_directory;
  bool uses_partition = false;  // Partitions the lost rack with nftables, instead of pausing its servers.
  bool skips_audit = false;
  LoadOptions load{.thread_count = 2};  // Its share is ignored.
};

// Writes the result and the server's log to options.output_directory. The system is named after the server's
// trading mode. In mode fleet, server 0 audits the fleet at the end, and the others run until it has stopped.
Result<MachineResult> run_machine(const Workload& workload, const MachineOptions& options);

}  // namespace memtide::bench
