// The eviction policy's clock and inputs.
#pragma once

#include <cstdint>

#include "base/clock.h"
#include "cache/eviction/item_class.h"

namespace memtide::eviction {

// An epoch passes whenever 1 / kEpochsPerTurnover of the tenant's capacity has been evicted or newly filled.
using EvictionEpoch = int64_t;
inline constexpr int kEpochsPerTurnover = 32;

// One operation on a sampled key. A touch is a kHit with the new expiry.
struct AccessEvent {
  enum class Kind : uint8_t { kHit, kMiss, kStore, kDelete };

  uint64_t hash = 0;
  uint32_t item_bytes = 0;  // With header and index overhead. 0 for kMiss and kDelete.
  UnixSeconds expiry = 0;   // 0 if the item never expires.
  Kind kind = Kind::kHit;
  ItemClass item_class = 0;  // After the operation. Unused for kMiss and kDelete.
};

// The tenant's state at the start of `epoch`.
struct EpochSummary {
  EvictionEpoch epoch = 0;
  int64_t horizon = 0;          // `epoch` minus the earliest deadline of any segment.
  uint64_t capacity_bytes = 0;  // The item_bytes that both tiers hold, plus their free space.
  // Below 1 while the local tier evicts what its link cannot take, and so sooner than at `horizon`.
  double local_horizon_share = 1;
};

}  // namespace memtide::eviction
