#include "tools/workload/workload.h"

#include <algorithm>
#include <numeric>

#include "base/hash.h"

namespace memtide::bench {

uint64_t Workload::get_total_bytes() const {
  return std::transform_reduce(tenants.begin(), tenants.end(), uint64_t{0}, std::plus{},
                               std::mem_fn(&Tenant::size_bytes));
}

size_t get_source_index(const Tenant& tenant, KeyId key) {
  size_t index = tenant.sources.size() - 1;
  while (tenant.sources[index].first_key > key) --index;
  return index;
}

uint32_t get_value_bytes(const Tenant& tenant, KeyId key) {
  const Source& source = get_source(tenant, key);
  if (source.corpus) return source.value_sizes->at(key - source.first_key);
  if (const KeyId trace_key = key - source.first_key; source.trace &&
                                                      trace_key < source.trace->value_sizes.size() &&
                                                      source.trace->value_sizes[trace_key] != 0) {
    return source.trace->value_sizes[trace_key];
  }
  const std::vector<uint32_t>& sizes = *source.value_sizes;
  return sizes[((hash_integer(key, tenant.seed) >> 32) * sizes.size()) >> 32];
}

uint32_t get_item_bytes(const Tenant& tenant, KeyId key) {
  return tenant.key_bytes + get_value_bytes(tenant, key) + kItemOverheadBytes;
}

uint32_t get_max_value_bytes(const Tenant& tenant) {
  uint32_t max_bytes = kDefaultMaxValueBytes;
  for (const Source& source : tenant.sources)
    max_bytes = std::max(max_bytes, std::ranges::max(*source.value_sizes));
  return max_bytes;
}

double get_mean_value_bytes(const Source& source) {
  return std::reduce(source.value_sizes->begin(), source.value_sizes->end(), 0.0) /
         source.value_sizes->size();
}

double count_requests(const std::vector<Phase>& phases, const Tenant& tenant) {
  double count = 0;
  for (const Source& source : tenant.sources) {
    for (size_t index = 0; index < phases.size(); ++index) {
      count += source.traffic[index].requests_per_second * phases[index].get_duration_seconds();
    }
  }
  return count;
}

}  // namespace memtide::bench
