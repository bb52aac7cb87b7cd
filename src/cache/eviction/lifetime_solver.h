// Chooses each group's lifetime: how many epochs an item stays after its last access.
//
// Memory has a price, in hits for each byte and epoch. A group takes the lifetime that maximizes its expected
// hits minus the price of its memory. It keeps LRU's lifetime unless another is better by a significant
// margin, which needs samples at every age between the two. The price is the lowest at which the chosen
// lifetimes hold no more bytes than LRU's.
#pragma once

#include <vector>

#include "cache/eviction/reuse_histogram.h"

namespace memtide::eviction {

// The two lifetimes differ only if the group is indifferent between them at the price, as a loop is between
// keeping an item for a lap and not at all.
struct GroupLifetimes {
  GroupIndex group = 0;
  int short_lifetime = 0;
  int long_lifetime = 0;
};

struct LifetimePlan {
  std::vector<GroupLifetimes> groups;  // In the order of their indexes.
  double long_share = 0;               // The share of keys that get long_lifetime.
};

// `lru_lifetime` is from 1 to kMaxLifetime.
LifetimePlan plan_lifetimes(const ReuseHistograms& histograms, int lru_lifetime);

}  // namespace memtide::eviction
