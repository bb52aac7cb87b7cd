// The offline optimum: an LRU cache for each tenant, resized at the start of each phase to the allocation
// with the most weighted hits in that phase. It respects floors, and added memory starts empty.
#pragma once

#include "tools/bench/report/results.h"
#include "tools/workload/workload.h"

namespace memtide::bench {

// Replays every tenant's requests twice: for its exact hit curves, then under the chosen allocations.
SystemResult compute_optimum(const Workload& workload, unsigned thread_count);

// The same LRU cache at the tenant's own size.
TenantResult replay_static_tenant(const Workload& workload, const Tenant& tenant);

}  // namespace memtide::bench
