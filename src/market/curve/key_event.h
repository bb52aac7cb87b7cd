// One access to a key, as the cache reports it to the curve estimator.
#pragma once

#include <cstdint>

#include "base/clock.h"

namespace memtide {

struct KeyEvent {
  enum class Kind : uint8_t { kHit, kMiss, kStore, kDelete };

  uint64_t hash;
  uint32_t item_bytes;  // With header and index overhead. 0 for kMiss and kDelete.
  UnixSeconds expiry;   // 0 if the item never expires.
  Kind kind;
  // With kMiss: the command was no get, such as the add of a new key. It counts only if a larger cache would
  // have had the item.
  bool is_update = false;
  // With kStore: the key was absent, and a get of it has missed recently.
  bool follows_miss = false;
  bool is_remote = false;  // With kHit: the value was read from a lender.
};

// Keys are sampled by the low 24 bits of their hash, which the cache's index does not use.
inline constexpr uint32_t kSampleSpace = 1U << 24;

inline uint32_t get_sample_bits(uint64_t hash) { return static_cast<uint32_t>(hash) % kSampleSpace; }

}  // namespace memtide
