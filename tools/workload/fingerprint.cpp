#include "tools/workload/fingerprint.h"

#include <fmt/format.h>

#include "base/hash.h"

namespace memtide::bench {

uint64_t compute_fingerprint(const Workload& workload, const TraceMap& traces) {
  uint64_t hash = workload.page_bytes;
  const auto add_values = [&](const auto&... values) {
    ((hash = hash_bytes(fmt::to_string(values), hash)), ...);
  };
  for (const Phase& phase : workload.phases) add_values(phase.name, phase.end_seconds, phase.is_measured);
  if (workload.database) add_values(workload.database->latency.count(), workload.database->concurrency);
  if (const auto& pauses = workload.pauses) {
    add_values(fmt::join(pauses->server_indexes, ","), pauses->time_share, pauses->mean_duration.count());
  }
  for (const auto& [path, trace] : traces) {
    for (const Request& request : trace->requests) {
      hash = hash_integer(request.key, hash + static_cast<int>(request.operation));
    }
    for (const uint32_t size : trace->value_sizes) hash = hash_integer(size, hash);
  }
  for (const Tenant& tenant : workload.tenants) {
    add_values(tenant.seed, static_cast<int>(tenant.role), tenant.server_index, tenant.size_bytes,
               tenant.floor_bytes, tenant.weight, tenant.prefill_share, tenant.connection_count,
               tenant.key_bytes);
    for (const Source& source : tenant.sources) {
      add_values(source.ttl_seconds, source.fills_misses);
      if (!source.text.empty()) add_values(source.text.size());
      for (const uint32_t size : *source.value_sizes) hash = hash_integer(size, hash);
      for (const Traffic& traffic : source.traffic) {
        add_values(traffic.requests_per_second, static_cast<int>(traffic.pattern), traffic.key_set,
                   traffic.key_count, traffic.alpha, traffic.drift_keys_per_second, traffic.scan_share,
                   traffic.load_share, traffic.write_share, traffic.delete_share, traffic.batch_size,
                   traffic.read_share, traffic.read_count, traffic.read_delay_seconds, traffic.delay_spread,
                   traffic.starts_with_miss);
      }
    }
  }
  return hash;
}

}  // namespace memtide::bench
