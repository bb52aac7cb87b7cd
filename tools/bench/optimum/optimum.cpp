#include "tools/bench/optimum/optimum.h"

#include <algorithm>
#include <numeric>

#include "base/system/parallel.h"
#include "tools/bench/optimum/allocation.h"
#include "tools/workload/lru_cache.h"
#include "tools/workload/request_stream.h"

namespace memtide::bench {
namespace {

// The weight of hits in later phases. It only breaks ties, so that memory without a use in the current
// phase keeps the items that will be read later.
constexpr double kLaterPhaseWeight = 1e-6;
constexpr uint64_t kExactAllocationCells = 4'000'000;
constexpr uint64_t kMaxExactPages = 4096;

// Calls record_get(batch, distance, used_bytes) for each get. The distance is nullopt for a miss.
template <typename RecordGet>
void replay_tenant(const Workload& workload, const Tenant& tenant, const std::vector<uint64_t>& capacities,
                   const RecordGet& record_get) {
  RequestStream stream(workload.phases, tenant);
  LruCache cache(tenant, tenant.size_bytes, kItemOverheadBytes);
  for (const KeyId key : stream.list_prefill_keys()) cache.apply_request({key, Operation::kSet});
  size_t next_phase = 0;
  for (Batch batch; stream.generate_batch(batch);) {
    cache.advance_time(batch.seconds);
    while (next_phase <= batch.phase_index) cache.set_capacity(capacities[next_phase++]);
    for (const Request& request : batch.requests) {
      if (request.operation == Operation::kGet) {
        record_get(batch, cache.get_distance(request.key), cache.get_used_bytes());
      }
      cache.apply_request(request);
    }
  }
}

uint64_t get_floor_pages(const Workload& workload, const Tenant& tenant) {
  return tenant.floor_bytes / workload.page_bytes;
}

// Returns, for each phase, the weighted hits as a function of the pages above the tenant's floor.
std::vector<UtilityCurve> measure_utility(const Workload& workload, const Tenant& tenant) {
  const size_t phase_count = workload.phases.size();
  const uint64_t floor_pages = get_floor_pages(workload, tenant);
  std::vector<UtilityCurve> curves(phase_count, UtilityCurve(1));
  replay_tenant(workload, tenant, std::vector(phase_count, workload.get_total_bytes()),
                [&](const Batch& batch, std::optional<uint64_t> distance, uint64_t /*used_bytes*/) {
                  if (!distance) return;
                  const uint64_t pages = (*distance + workload.page_bytes - 1) / workload.page_bytes;
                  const uint64_t added_pages = std::max(pages, floor_pages) - floor_pages;
                  UtilityCurve& curve = curves[batch.phase_index];
                  if (added_pages >= curve.size()) curve.resize(added_pages + 1);
                  curve[added_pages] += tenant.weight;
                });
  UtilityCurve later_hits;
  for (size_t phase_index = phase_count; phase_index-- > 0;) {
    UtilityCurve& curve = curves[phase_index];
    curve.resize(std::max(curve.size(), later_hits.size()));
    later_hits.resize(curve.size());
    for (size_t pages = 0; pages < curve.size(); ++pages) {
      const double hits = curve[pages];
      curve[pages] += kLaterPhaseWeight * later_hits[pages];
      later_hits[pages] += hits;
    }
    std::partial_sum(curve.begin(), curve.end(), curve.begin());
  }
  return curves;
}

// Returns the bytes of each tenant in each phase. `utility` has the same indexes.
std::vector<std::vector<uint64_t>> choose_capacities(const Workload& workload,
                                                     std::vector<std::vector<UtilityCurve>> utility) {
  const size_t tenant_count = workload.tenants.size();
  uint64_t budget_pages = workload.get_total_bytes() / workload.page_bytes;
  for (const Tenant& tenant : workload.tenants) budget_pages -= get_floor_pages(workload, tenant);
  const auto exact_pages =
      static_cast<uint32_t>(std::min(kMaxExactPages, kExactAllocationCells / tenant_count));

  std::vector<std::vector<uint64_t>> capacities(tenant_count);
  for (size_t phase_index = 0; phase_index < workload.phases.size(); ++phase_index) {
    std::vector<UtilityCurve> curves;
    curves.reserve(tenant_count);
    for (auto& tenant_utility : utility) curves.push_back(std::move(tenant_utility[phase_index]));
    const std::vector<uint32_t> pages = allocate_pages(curves, budget_pages, exact_pages);
    for (size_t index = 0; index < tenant_count; ++index) {
      capacities[index].push_back(workload.tenants[index].floor_bytes +
                                  uint64_t{pages[index]} * workload.page_bytes);
    }
  }
  return capacities;
}

TenantResult count_misses(const Workload& workload, const Tenant& tenant,
                          const std::vector<uint64_t>& capacities) {
  TenantResult result = make_tenant_result(workload, tenant);
  const auto record_get = [&](const Batch& batch, std::optional<uint64_t> distance, uint64_t used_bytes) {
    const size_t interval_index = get_interval_index(batch.seconds);
    if (interval_index >= result.memory_bytes.size())
      result.memory_bytes.resize(interval_index + 1, used_bytes);
    ++result.phases[batch.phase_index].gets;
    if (distance) return;
    ++result.phases[batch.phase_index].misses;
    ++result.database_reads[interval_index];
  };
  replay_tenant(workload, tenant, capacities, record_get);
  return result;
}

}  // namespace

TenantResult replay_static_tenant(const Workload& workload, const Tenant& tenant) {
  return count_misses(workload, tenant, std::vector(workload.phases.size(), tenant.size_bytes));
}

SystemResult compute_optimum(const Workload& workload, unsigned thread_count) {
  const size_t tenant_count = workload.tenants.size();
  std::vector<std::vector<UtilityCurve>> utility(tenant_count);
  run_in_parallel(tenant_count, thread_count,
                  [&](size_t index) { utility[index] = measure_utility(workload, workload.tenants[index]); });
  const auto capacities = choose_capacities(workload, std::move(utility));

  SystemResult result{.name = std::string(kOptimumSystem), .configured_bytes = workload.get_total_bytes()};
  result.tenants.resize(tenant_count);
  run_in_parallel(tenant_count, thread_count, [&](size_t index) {
    result.tenants[index] = count_misses(workload, workload.tenants[index], capacities[index]);
  });
  return result;
}

}  // namespace memtide::bench
