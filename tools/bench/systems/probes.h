// Reads a server's state from outside: through /proc, the stats command and /v1/status. Thread-safe.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/system/address.h"
#include "tools/bench/report/results.h"

namespace memtide::bench {

struct ProcessUsage {
  uint64_t resident_bytes = 0;
  uint64_t private_bytes = 0;  // Resident memory that is anonymous or in a memfd.
  double cpu_seconds = 0;
};

// Returns the sum over `pids`. A process that has exited counts as zero.
ProcessUsage measure_processes(std::span<const pid_t> pids);

// Returns the sum over `pids`. It reads every descriptor, and so takes longer than measure_processes.
Footprint measure_footprint(std::span<const pid_t> pids);

// The most that has been resident since the process started.
uint64_t measure_peak_resident_bytes(pid_t pid);

using ServerStats = std::map<std::string, uint64_t, std::less<>>;

// Returns the integer values in the reply to `stats`.
Result<ServerStats> fetch_stats(const HostPort& address);

struct TenantMemory {
  uint64_t local_bytes = 0;
  uint64_t remote_bytes = 0;
};

// Returns the tenants, by name, of those memtide servers that answer.
std::map<std::string, TenantMemory> fetch_tenant_memory(const std::vector<HostPort>& admin_addresses);

}  // namespace memtide::bench
