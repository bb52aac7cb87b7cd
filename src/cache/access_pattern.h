// How an item has been used. A pass is the time from entering a queue to being cleaned. One bit for each
// third of the current pass gives both recency and a frequency in which a burst of reads counts once; the
// history bit reaches one pass further back. These four are in the index entry. The record holds the fifth,
// kOverwritten, since it changes only when the record is written.
#pragma once

#include <cstdint>

namespace memtide {

using AccessPattern = uint32_t;

inline constexpr int kIndexPatternBits = 4;
inline constexpr AccessPattern kAccessPatternCount = 2U << kIndexPatternBits;

inline constexpr uint32_t kPassPhaseCount = 3;
inline constexpr AccessPattern kReadInPass = (1U << kPassPhaseCount) - 1;  // Bit 0 is the earliest phase.
inline constexpr AccessPattern kReadLateInPass = 1U << (kPassPhaseCount - 1);
// Read in the previous pass, or evicted recently and stored again.
inline constexpr AccessPattern kReadBeforePass = 1U << kPassPhaseCount;
// Has replaced an earlier value of its key. Whether that predicts reads depends on the tenant.
inline constexpr AccessPattern kOverwritten = 1U << kIndexPatternBits;

inline bool was_read_in_pass(AccessPattern pattern) { return (pattern & kReadInPass) != 0; }

inline AccessPattern start_next_pass(AccessPattern pattern) {
  return was_read_in_pass(pattern) ? kReadBeforePass : 0;
}

}  // namespace memtide
