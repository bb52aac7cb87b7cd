// What a run measured. The structures map one to one to the JSON output, and reports use nothing else.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "tools/bench/report/latency_histogram.h"
#include "tools/workload/workload.h"

namespace memtide::bench {

inline constexpr std::string_view kFleetSystem = "fleet";
inline constexpr std::string_view kLocalSystem = "local";
inline constexpr std::string_view kOffSystem = "off";
inline constexpr std::string_view kStaticSystem = "static";
inline constexpr std::string_view kPooledSystem = "pooled";
inline constexpr std::string_view kOptimumSystem = "optimum";
inline constexpr std::string_view kExactAudit = "exact";

// The resolution of all time series.
inline constexpr double kIntervalSeconds = 0.25;

// Requests that are sent later than this indicate an overloaded server or machine.
inline constexpr double kMaxTolerableDelaySeconds = 0.5;

inline size_t get_interval_index(double seconds) { return static_cast<size_t>(seconds / kIntervalSeconds); }

struct Counters {
  uint64_t gets = 0;
  uint64_t misses = 0;
  uint64_t coalesced_misses = 0;  // Not in `misses`: sent before an earlier miss on the key was filled.
  uint64_t unfilled_misses = 0;   // In `misses`: of sources whose items only the cache has.
  uint64_t failed_gets = 0;       // No reply, or an error reply.
  uint64_t hit_bytes = 0;         // Of values.
  uint64_t missed_bytes = 0;      // Of the values of `misses`.
  uint64_t sets = 0;              // Includes the sets that follow misses.
  uint64_t deletes = 0;
  uint64_t failed_mutations = 0;
  uint64_t stale_values = 0;
  uint64_t foreign_values = 0;
  uint64_t corrupt_values = 0;  // Includes replies that violate the protocol.

  uint64_t get_database_reads() const { return misses + failed_gets; }
  uint64_t get_wrong_values() const { return stale_values + foreign_values + corrupt_values; }
  Counters& operator+=(const Counters& other);
};

// Requests count towards the phase and the interval for which they were scheduled.
struct TenantResult {
  uint32_t index = 0;  // In the workload.
  std::string name;
  std::string group;
  Role role = Role::kDonor;
  std::vector<Counters> phases;
  std::vector<uint32_t> database_reads;  // For each interval.
  std::vector<uint64_t> memory_bytes;    // For each interval, local plus remote. Empty if unknown.
  std::vector<uint64_t> remote_bytes;    // For each interval. Empty if unknown.
  // For a surging tenant, from the start of its surge. Negative if it never happened or is unknown.
  double first_added_page_seconds = -1;
  double first_remote_page_seconds = -1;
  // For a surging tenant, during the measured phases, as its server reports them.
  uint64_t stored_items = 0;
  uint64_t evicted_items = 0;
};

// Of the gets of one phase, from their scheduled time.
struct PhaseLatencies {
  LatencyHistogram cache;
  LatencyHistogram donors;       // The part of `cache` of the tenants with Role::kDonor.
  LatencyHistogram application;  // Includes the database's time after a miss. Empty without a database.
};

// Summed over the processes of a system, at one instant.
struct Footprint {
  uint64_t anonymous_bytes = 0;  // Resident.
  uint64_t memfd_bytes = 0;      // Allocated, whether or not it is mapped.
  uint64_t descriptor_count = 0;
};

struct SystemResult {
  std::string name;
  std::vector<TenantResult> tenants;          // Sorted by index.
  std::vector<PhaseLatencies> get_latencies;  // For each phase.
  double max_send_delay_seconds = 0;          // The longest that a batch was sent after its scheduled time.
  std::string first_error;                    // Of a connection.
  // The remaining members are set only for a system that memtide-bench started.
  uint64_t configured_bytes = 0;      // The sum of the tenants' sizes, or of memcached's -m values.
  uint64_t peak_resident_bytes = 0;   // Sum of RSS over its processes.
  uint64_t peak_private_bytes = 0;    // Sum of anonymous RSS, which excludes shared code.
  std::vector<Footprint> footprints;  // At the end of each phase.
  double cpu_seconds = 0;
  uint64_t peer_bytes = 0;  // That emulated links delivered during the phases.
  std::string audit;  // kExactAudit, the output of a failed `memtide audit`, or empty if there was none.
};

struct RunResult {
  std::string workload;
  std::string purpose;
  std::string fingerprint;
  uint32_t server_count = 0;
  uint32_t tenant_count = 0;
  double interval_seconds = kIntervalSeconds;
  std::vector<Phase> phases;
  std::vector<SystemResult> systems;

  // Returns nullptr if there is none.
  const SystemResult* find_system(std::string_view name) const;
};

// These return results without measurements.
RunResult make_run_result(const Workload& workload);
TenantResult make_tenant_result(const Workload& workload, const Tenant& tenant);

// Adds the systems of `part`, and joins systems of equal name. Fails if the workloads differ or a system
// would have a tenant twice.
Result<> merge_results(RunResult& total, RunResult part);
Result<> merge_results(SystemResult& total, SystemResult part);

// The file also holds the figures of summarize_system, which load_results ignores.
Result<> save_results(const RunResult& result, const std::filesystem::path& path);
Result<RunResult> load_results(const std::filesystem::path& path);

}  // namespace memtide::bench
