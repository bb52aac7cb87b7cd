// The requests of one source, as a pure function of the workload. Not thread-safe.
//
// From Source::first_key on, KeyIds are laid out as the trace's keys, then each key set, then the prefill's
// cold keys, then the new keys of scans and sessions.
#pragma once

#include <cstdint>
#include <map>
#include <queue>
#include <string>
#include <vector>

#include "tools/workload/random.h"
#include "tools/workload/request.h"
#include "tools/workload/workload.h"

namespace memtide::bench {

// Requests that are scheduled for the same instant.
struct Batch {
  double seconds = 0;  // From the start of the first phase.
  uint32_t phase_index = 0;
  std::vector<Request> requests;
};

// The KeyIds that a source needs. The probability that its random arrivals need more is below 1e-12.
double bound_key_count(const std::vector<Phase>& phases, const Tenant& tenant, size_t source_index);

class SourceStream {
 public:
  // The references outlive the stream.
  SourceStream(const std::vector<Phase>& phases, const Tenant& tenant, size_t source_index);

  std::vector<KeyId> list_prefill_keys() const;

  // Overwrites `batch` with at least one request. Returns false after the last phase.
  bool generate_batch(Batch& batch);

 private:
  struct KeySet {
    KeyId first_key = 0;
    uint32_t key_count = 0;  // Includes the keys that drift introduces.
    double drift_offset = 0;
    uint32_t loop_position = 0;
    uint32_t load_position = 0;
  };

  // The sessions that one batch has started. They keep the settings of the phase in which they started.
  struct SessionGroup {
    double next_read_seconds = 0;
    const Traffic* traffic = nullptr;
    KeyId first_key = 0;
    uint32_t key_count = 0;
    uint32_t remaining_read_count = 0;

    bool operator>(const SessionGroup& other) const {
      return std::pair(next_read_seconds, first_key) > std::pair(other.next_read_seconds, other.first_key);
    }
  };

  void plan_prefill(double prefill_bytes);
  void begin_phase();
  void schedule_arrival();
  Request generate_request(const Traffic& traffic);
  KeyId get_ranked_key(uint32_t rank) const;
  void start_sessions(const Traffic& traffic, Batch& batch);
  void continue_sessions(Batch& batch);
  void schedule_read(SessionGroup group);

  const std::vector<Phase>& phases_;
  const Tenant& tenant_;
  const Source& source_;
  RandomEngine engine_;
  std::map<std::string, KeySet> key_sets_;
  uint32_t prefill_hot_count_ = 0;
  uint32_t prefill_cold_count_ = 0;
  KeyId first_cold_key_ = 0;
  KeyId next_new_key_ = 0;
  size_t trace_position_ = 0;
  // Of the next Poisson arrival. After the last one, the phase count and the end of the last phase.
  uint32_t phase_index_ = 0;
  double seconds_ = 0;
  bool needs_arrival_ = true;  // The arrival at seconds_ has been used.
  KeySet* key_set_ = nullptr;  // The current phase's.
  ZipfSampler zipf_{1, 0};     // The current phase's.
  std::priority_queue<SessionGroup, std::vector<SessionGroup>, std::greater<>> session_groups_;
};

}  // namespace memtide::bench
