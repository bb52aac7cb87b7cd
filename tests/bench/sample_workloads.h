// Small workloads for tests.
#pragma once

#include <stdexcept>
#include <string>
#include <vector>

#include "tools/workload/request_stream.h"
#include "tools/workload/workload.h"

namespace memtide::bench {

// Five lines: one server, and the phases "base" and "sale" of 10 s each.
inline const std::string kWorkloadPreamble = R"(servers = 1
page_size = "16KiB"
phase = [{ name = "base", duration = "10s" },
         { name = "sale", duration = "10s" }]
measure_from = "sale"
)";

// Throws if `tenant_tables` is invalid.
inline Workload make_workload(const std::string& tenant_tables) {
  Result<Workload> workload = parse_workload(kWorkloadPreamble + tenant_tables, "test.toml", {});
  if (!workload) throw std::invalid_argument(workload.error());
  return std::move(*workload);
}

// A workload with one tenant of 1 MiB, whose table ends with `settings`.
inline Workload make_single_tenant_workload(const std::string& settings) {
  return make_workload("[[tenant]]\nname = 'shop'\nsize = '1MiB'\n" + settings);
}

inline std::vector<Request> list_requests(const Workload& workload, const Tenant& tenant,
                                          uint32_t phase_index) {
  std::vector<Request> requests;
  RequestStream stream(workload.phases, tenant);
  for (Batch batch; stream.generate_batch(batch);) {
    if (batch.phase_index == phase_index)
      requests.insert(requests.end(), batch.requests.begin(), batch.requests.end());
  }
  return requests;
}

}  // namespace memtide::bench
