#include "tools/workload/request_stream.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace memtide::bench {

Result<> assign_key_ranges(const std::vector<Phase>& phases, Tenant& tenant) {
  double total_count = 0;
  for (size_t index = 0; index < tenant.sources.size(); ++index) {
    Source& source = tenant.sources[index];
    source.first_key = static_cast<KeyId>(total_count);
    const double key_count = std::ceil(bound_key_count(phases, tenant, index));
    if (source.corpus && key_count > static_cast<double>(source.corpus->size())) {
      return make_error("the tenant could use {:.0f} keys of a corpus with {} distinct records", key_count,
                        source.corpus->size());
    }
    total_count += key_count;
    if (total_count > kMaxKeysPerTenant)
      return make_error("the tenant could use more than {} keys", kMaxKeysPerTenant);
  }
  return {};
}

RequestStream::RequestStream(const std::vector<Phase>& phases, const Tenant& tenant)
    : next_batches_(tenant.sources.size()) {
  streams_.reserve(tenant.sources.size());
  for (size_t index = 0; index < tenant.sources.size(); ++index) {
    streams_.emplace_back(phases, tenant, index);
    refill_batch(index);
  }
}

bool RequestStream::generate_batch(Batch& batch) {
  const auto earliest = std::ranges::min_element(next_batches_, {}, &Batch::seconds);
  if (std::isinf(earliest->seconds)) return false;
  std::swap(batch, *earliest);
  refill_batch(earliest - next_batches_.begin());
  return true;
}

void RequestStream::refill_batch(size_t source_index) {
  Batch& batch = next_batches_[source_index];
  if (!streams_[source_index].generate_batch(batch)) batch.seconds = std::numeric_limits<double>::infinity();
}

}  // namespace memtide::bench
