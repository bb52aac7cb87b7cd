#include "cache/eviction/eviction_policy.h"

namespace memtide::eviction {

// LRU needs no samples.
// NOLINTBEGIN(readability-convert-member-functions-to-static)
bool EvictionPolicy::is_sampled(uint64_t /*hash*/) const { return false; }

void EvictionPolicy::record_events(std::span<const AccessEvent> /*events*/, UnixSeconds /*now*/) {}

int EvictionPolicy::get_lifetime_offset(ItemClass /*item_class*/, uint32_t /*item_bytes*/,
                                        uint64_t /*hash*/) const {
  return 0;
}

void EvictionPolicy::advance_epoch(const EpochSummary& /*summary*/) {}

void EvictionPolicy::clear() {}
// NOLINTEND(readability-convert-member-functions-to-static)

}  // namespace memtide::eviction
