#include "tools/workload/lru_cache.h"

namespace memtide::bench {

LruCache::LruCache(const Tenant& tenant, uint64_t capacity_bytes, uint32_t item_overhead_bytes)
    : tenant_(tenant),
      item_overhead_bytes_(item_overhead_bytes),
      capacity_bytes_(capacity_bytes),
      expiry_queues_(tenant.sources.size()) {}

void LruCache::set_capacity(uint64_t capacity_bytes) {
  capacity_bytes_ = capacity_bytes;
  stack_.evict_to_capacity(capacity_bytes_);
}

void LruCache::advance_time(double seconds) {
  second_ = static_cast<uint32_t>(seconds);
  for (auto& queue : expiry_queues_) {
    for (; !queue.empty() && queue.front().second <= second_; queue.pop_front()) {
      const auto [key, expiry] = queue.front();
      if (expiry_by_key_[key] == expiry) stack_.erase_key(key);
    }
  }
}

bool LruCache::apply_request(const Request& request) {
  const bool was_present = stack_.contains(request.key);
  if (request.operation == Operation::kDelete) {
    stack_.erase_key(request.key);
    return was_present;
  }
  const size_t source_index = get_source_index(tenant_, request.key);
  const Source& source = tenant_.sources[source_index];
  const bool is_stored = request.operation == Operation::kSet || (!was_present && source.fills_misses);
  if (!is_stored && !was_present) return false;
  const uint32_t item_bytes =
      tenant_.key_bytes + get_value_bytes(tenant_, request.key) + item_overhead_bytes_;
  if (is_stored) stored_bytes_ += item_bytes;
  if (is_stored && source.ttl_seconds != 0) {
    if (request.key >= expiry_by_key_.size()) expiry_by_key_.resize(size_t{request.key} + 1);
    expiry_by_key_[request.key] = second_ + source.ttl_seconds;
    expiry_queues_[source_index].emplace_back(request.key, expiry_by_key_[request.key]);
  }
  stack_.push_key(request.key, item_bytes);
  stack_.evict_to_capacity(capacity_bytes_);
  return was_present;
}

}  // namespace memtide::bench
