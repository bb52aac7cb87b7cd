// How long the sampled keys of one group wait for their next access.
//
// An interval starts with an access to a key and ends with the next access, a delete or expiry. Intervals
// that the shadow table stops following are censored: they count as exposure, but never as an end.
#pragma once

#include <absl/container/node_hash_map.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "cache/eviction/item_class.h"
#include "cache/eviction/parameters.h"

namespace memtide::eviction {

// One size bin for each power of two.
inline constexpr int kSizeBinCount = 28;
constexpr int get_size_bin(uint32_t item_bytes) {
  return std::min<int>(std::bit_width(item_bytes), kSizeBinCount - 1);
}

// The items of one class and size bin.
using GroupIndex = int;
inline constexpr int kGroupCount = kSizeBinCount * kItemClassCount;
constexpr GroupIndex get_group_index(ItemClass item_class, uint32_t item_bytes) {
  return (get_size_bin(item_bytes) * kItemClassCount) + item_class;
}

// Ages below 8 epochs have one bin each.
inline constexpr int kAgeBinsPerDoubling = 4;
constexpr int get_age_bin(int age) {
  const int shift = std::max<int>(std::bit_width(static_cast<unsigned>(age)), 3) - 3;
  return (kAgeBinsPerDoubling * shift) + (age >> shift);
}
constexpr int get_first_age(int age_bin) {
  const int shift = std::max(age_bin / kAgeBinsPerDoubling, 1) - 1;
  return (age_bin - (kAgeBinsPerDoubling * shift)) << shift;
}
inline constexpr int kAgeBinCount = get_age_bin(kMaxLifetime);

struct AgeBin {
  void visit_state(auto& visit) {
    visit(exposure_count, exposure_bytes, end_count, read_count, current_bytes);
  }

  // Decaying counts of samples. They are not weighted, since only their ratios are used.
  float exposure_count = 0;  // One for each epoch that an interval entered at this age.
  float exposure_bytes = 0;
  float end_count = 0;
  float read_count = 0;  // The ends that were gets, whether they hit or missed.
  // The estimated bytes of all keys that have this age now, whether resident or evicted.
  float current_bytes = 0;
};

using ReuseHistogram = std::array<AgeBin, kAgeBinCount>;
using ReuseHistograms = absl::node_hash_map<GroupIndex, ReuseHistogram>;

}  // namespace memtide::eviction
