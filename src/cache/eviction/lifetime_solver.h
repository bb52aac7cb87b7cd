// Chooses each group's lifetime: how many epochs an item stays after its last access.
//
// Memory has a price, in hits for each byte and epoch. A group takes the lifetime that maximizes its expected
// hits minus the price of its memory. It keeps LRU's lifetime unless another is better by a significant
// margin, which needs samples at every age between the two. The price is the lowest at which the chosen
// lifetimes hold no more bytes than LRU's.
#pragma once

#include <array>
#include <vector>

#include "cache/eviction/reuse_histogram.h"

namespace memtide::eviction {

// A key's lane is a function of its hash. Each lane pays a slightly higher price than the one before. Where a
// lifetime earns all or nothing, as in a loop, the cache thus keeps a stable subset of the keys.
inline constexpr int kLaneCount = 16;

struct GroupLifetimes {
  GroupIndex group = 0;
  std::array<int, kLaneCount> lifetimes{};
};
using LifetimePlan = std::vector<GroupLifetimes>;  // In the order of the groups' indexes.

// `lru_lifetime` is from 1 to kMaxLifetime.
LifetimePlan plan_lifetimes(const ReuseHistograms& histograms, int lru_lifetime);

}  // namespace memtide::eviction
