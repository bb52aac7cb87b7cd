// The tuning constants of the eviction policy. journal/eviction-policy.md has the effect of each.
#pragma once

#include <cstddef>
#include <cstdint>

#include "cache/eviction/access_event.h"

namespace memtide::eviction {

// The shadow table has at most one slot for this many bytes of capacity, and then takes 0.6% of them.
inline constexpr uint64_t kCapacityBytesPerSlot = 3584;
// Fewer slots measure the size of the shadow LRU no better than 4%. More gain under 1% of the misses.
inline constexpr size_t kMinSlotCount = 4096;
inline constexpr size_t kMaxSlotCount = 16384;

// Keys are followed for this many epochs. Items that earn a longer lifetime are so small that it saves few
// more misses.
inline constexpr int kMaxLifetime = 64 * kEpochsPerTurnover;

// The weight of an observation falls by a factor e in this many epochs. It can be long, since regret shortens
// it after a change.
inline constexpr double kEvidenceEpochs = 4 * kEpochsPerTurnover;

// Beyond LRU's lifetime, reads are rare and the oldest ages have no samples yet. The trend of the earlier
// ages counts as this many reads there.
inline constexpr double kTrendReadCount = 3;

// A lifetime other than LRU's must gain more than this many standard errors.
inline constexpr double kLifetimeConfidence = 1;

// The range of the lanes' prices. It should exceed the noise between groups of equal value, or they take
// turns.
inline constexpr double kLanePriceSpread = 0.1;

// Lifetimes above LRU's vary by this share with the key's hash. If they do not all fit, as at the cliff of a
// loop, some keys then miss instead of all.
inline constexpr double kLifetimeSpread = 0.2;

// The policy falls back to LRU when its misses exceed the shadow LRU's by this many standard errors. The test
// runs in every epoch, so it needs more confidence than a lifetime.
inline constexpr double kRegretConfidence = 3;
// A fallback lasts this long after the last significant regret, and keeps this share of the evidence.
inline constexpr int kFallbackEpochs = kEpochsPerTurnover / 8;
inline constexpr double kFallbackEvidenceShare = 0.7;

// Items that have been read once go in the order of their writes if their reads come at least this late, for
// which LRU has almost no space, and if fewer than this share of them is read again. The samples make that
// share significant.
inline constexpr int kMinSingleReadAge = kEpochsPerTurnover / 3;
inline constexpr double kMaxSecondReadShare = 1.0 / 8;
inline constexpr double kMinSingleReadSampleCount = 32;

}  // namespace memtide::eviction
