// The reference cache: an exact LRU over one tenant's requests. Items expire on whole seconds, as memcached's
// do, and free their memory at once. Not thread-safe.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "tools/workload/lru_stack.h"
#include "tools/workload/workload.h"

namespace memtide::bench {

// memcached's item header (48), CAS token (8), the key's terminator (1) and the value's CRLF (2).
inline constexpr uint32_t kMemcachedItemOverheadBytes = 59;

class LruCache {
 public:
  // An item takes its key, its value and `item_overhead_bytes`. `tenant` outlives the cache.
  LruCache(const Tenant& tenant, uint64_t capacity_bytes, uint32_t item_overhead_bytes);

  void set_capacity(uint64_t capacity_bytes);
  // `seconds` counts from the start of the first phase, and never decreases.
  void advance_time(double seconds);
  // Returns whether the key was present. A get that misses stores its key if the key's source fills misses.
  bool apply_request(const Request& request);

  // See LruStack::get_distance.
  std::optional<uint64_t> get_distance(KeyId key) const { return stack_.get_distance(key); }
  uint64_t get_used_bytes() const { return stack_.get_total_bytes(); }
  // The cumulative bytes of sets and fills.
  uint64_t get_stored_bytes() const { return stored_bytes_; }

 private:
  const Tenant& tenant_;
  const uint32_t item_overhead_bytes_;
  LruStack stack_;
  uint64_t capacity_bytes_;
  uint64_t stored_bytes_ = 0;
  uint32_t second_ = 0;
  std::vector<uint32_t> expiry_by_key_;
  // For each source, its stored keys with their expiry. A source has one TTL, so they are in order of expiry.
  std::vector<std::deque<std::pair<KeyId, uint32_t>>> expiry_queues_;
};

}  // namespace memtide::bench
