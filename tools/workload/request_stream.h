// One tenant's requests as a pure function of the workload, so every system and the optimum see the same
// ones. Not thread-safe.
//
// KeyIds are laid out as the trace's keys, then each key set, then the keys that are used only once.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "tools/workload/random.h"
#include "tools/workload/request.h"
#include "tools/workload/workload.h"

namespace memtide::bench {

// Requests that are scheduled for the same instant. Batches arrive as a Poisson process.
struct Batch {
  double seconds = 0;  // From the start of the first phase.
  uint32_t phase_index = 0;
  std::vector<Request> requests;
};

uint32_t get_value_bytes(const Tenant& tenant, KeyId key);

// Key, value and kItemOverheadBytes.
uint32_t get_item_bytes(const Tenant& tenant, KeyId key);

class RequestStream {
 public:
  // The arguments outlive the stream.
  RequestStream(const std::vector<Phase>& phases, const Tenant& tenant);

  // The keys to store before the first phase, oldest first: keys that are never read, then the first phase's
  // keys from the least to the most popular.
  std::vector<KeyId> list_prefill_keys() const;

  // Overwrites `batch`. Returns false after the last phase.
  bool generate_batch(Batch& batch);

 private:
  struct KeySet {
    KeyId first_key = 0;
    uint32_t key_count = 0;  // Includes the keys that drift introduces.
    double drift_offset = 0;
    uint32_t loop_position = 0;
  };

  void plan_prefill();
  void begin_phase();
  Request generate_request(const Traffic& traffic);
  KeyId generate_key(const Traffic& traffic);

  const std::vector<Phase>& phases_;
  const Tenant& tenant_;
  RandomEngine engine_;
  std::map<std::string, KeySet> key_sets_;
  uint32_t prefill_hot_count_ = 0;
  uint32_t prefill_cold_count_ = 0;
  KeyId first_cold_key_ = 0;
  KeyId next_scan_key_ = 0;
  size_t trace_position_ = 0;
  uint32_t phase_index_ = 0;
  double seconds_ = 0;
  KeySet* key_set_ = nullptr;  // The current phase's.
  ZipfSampler zipf_{1, 0};     // The current phase's.
};

}  // namespace memtide::bench
