// One tenant's requests as a pure function of the workload, so every system and the optimum see the same
// ones. It merges the tenant's sources in order of time. Not thread-safe.
#pragma once

#include <vector>

#include "tools/workload/source_stream.h"
#include "tools/workload/workload.h"

namespace memtide::bench {

inline constexpr double kMaxKeysPerTenant = 2e9;

// Sets each source's first_key. Fails if the tenant could use more than kMaxKeysPerTenant keys, or a source
// more keys than its corpus has records.
Result<> assign_key_ranges(const std::vector<Phase>& phases, Tenant& tenant);

class RequestStream {
 public:
  // The arguments outlive the stream.
  RequestStream(const std::vector<Phase>& phases, const Tenant& tenant);

  // The keys to store before the first phase, oldest first: keys that are never read, then the first phase's
  // keys from the least to the most popular.
  std::vector<KeyId> list_prefill_keys() const { return streams_.front().list_prefill_keys(); }

  // Overwrites `batch`. Returns false after the last phase.
  bool generate_batch(Batch& batch);

 private:
  void refill_batch(size_t source_index);

  std::vector<SourceStream> streams_;
  std::vector<Batch> next_batches_;  // For each stream. `seconds` is infinite once it has ended.
};

}  // namespace memtide::bench
