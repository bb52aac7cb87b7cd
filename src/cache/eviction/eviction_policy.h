// Decides how long each class of item is kept. An item's deadline is the epoch of its last access plus its
// lifetime offset, and the cache evicts items in the order of their deadlines. Equal offsets give LRU.
//
// Thread-safe, except that calls of advance_epoch must not overlap.
#pragma once

#include <cstdint>
#include <span>

#include "base/clock.h"
#include "cache/eviction/access_event.h"
#include "cache/eviction/item_class.h"

namespace memtide::eviction {

class EvictionPolicy {
 public:
  // Whether record_events needs the operations on the key with this hash.
  bool is_sampled(uint64_t hash) const;
  // Ignores the events of keys that are not sampled.
  void record_events(std::span<const AccessEvent> events, UnixSeconds now);

  // In epochs, at most kMaxLifetimeOffset in magnitude.
  int get_lifetime_offset(ItemClass item_class, uint32_t item_bytes, uint64_t hash) const;

  // Recomputes the offsets.
  void advance_epoch(const EpochSummary& summary);
  // Forgets all keys, after the cache has dropped all items.
  void clear();

  static constexpr int kMaxLifetimeOffset = 3 * kEpochsPerTurnover;
};

}  // namespace memtide::eviction
