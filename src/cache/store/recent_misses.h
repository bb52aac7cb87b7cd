// The keys whose get has missed lately, so that a fill can be told from another write. A set-associative
// table of fingerprints: it forgets a key after several later misses in its set, and rarely reports another.
// Thread-safe, but one of two simultaneous additions to a set can be lost.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/prefetch.h"

namespace memtide {

class RecentMisses {
 public:
  void add_key(uint64_t hash) {
    std::atomic<uint64_t>& set = sets_[get_index(hash)];
    const uint64_t fingerprints = set.load(std::memory_order_relaxed);
    if ((fingerprints & kFingerprintMask) != get_fingerprint(hash))
      set.store((fingerprints << kFingerprintBits) | get_fingerprint(hash), std::memory_order_relaxed);
  }
  [[gnu::always_inline]] void prefetch_key(uint64_t hash) const { prefetch_line(&sets_[get_index(hash)]); }
  bool has_key(uint64_t hash) const {
    const uint64_t fingerprints = sets_[get_index(hash)].load(std::memory_order_relaxed);
    bool is_found = false;
    for (int shift = 0; shift + kFingerprintBits <= 64; shift += kFingerprintBits)
      is_found |= ((fingerprints >> shift) & kFingerprintMask) == get_fingerprint(hash);
    return is_found;
  }

  void visit_state(auto& visit) { visit(sets_); }

 private:
  // After 1,000 later misses, about 0.2% of the keys are forgotten.
  static constexpr size_t kSetCount = 4096;
  static constexpr int kFingerprintBits = 21;
  static constexpr uint64_t kFingerprintMask = (uint64_t{1} << kFingerprintBits) - 1;

  static size_t get_index(uint64_t hash) { return hash % kSetCount; }
  static uint64_t get_fingerprint(uint64_t hash) { return (hash >> 32) & kFingerprintMask; }

  std::array<std::atomic<uint64_t>, kSetCount> sets_{};  // The newest fingerprint is in the low bits.
};

}  // namespace memtide
