// Selects the keys that the shadow table follows. Each size bin has its own sampling rate, so that a few
// large items are measured beside many small ones.
//
// A key's level is a function of its hash, and is at least L with probability 1 / get_level_weight(L). A size
// bin samples the keys whose level is at least its own.
//
// is_sampled is thread-safe and lock-free. Calls of the other methods must not overlap.
#pragma once

#include <array>
#include <atomic>
#include <cmath>
#include <cstdint>
#include <ranges>

#include "base/prefetch.h"
#include "cache/eviction/access_event.h"
#include "cache/eviction/reuse_histogram.h"

namespace memtide::eviction {

using SampleLevel = uint8_t;
inline constexpr int kLevelsPerHalving = 4;

inline double get_level_weight(SampleLevel level) {
  static const auto kWeights = [] {
    std::array<double, 256> weights{};
    for (size_t index = 0; index < weights.size(); ++index) {
      weights[index] = std::exp2(static_cast<double>(index) / kLevelsPerHalving);
    }
    return weights;
  }();
  return kWeights[level];
}

// The low 24 bits of a hash decide the level, and the high 32 bits identify the key.
inline constexpr uint32_t kSampleValueCount = 1U << 24;
using KeyFingerprint = uint32_t;
constexpr KeyFingerprint get_fingerprint(uint64_t hash) { return hash >> 32; }

inline SampleLevel get_key_level(uint64_t hash) {
  const double share = static_cast<double>((hash % kSampleValueCount) + 1) / kSampleValueCount;
  return static_cast<SampleLevel>(-kLevelsPerHalving * std::log2(share));
}

class KeySampler {
 public:
  // True if the event starts an interval or may end one.
  bool is_sampled(const AccessEvent& event) const {
    if (event.item_bytes != 0 &&
        event.hash % kSampleValueCount + load_relaxed(rejected_counts_[get_size_bin(event.item_bytes)]) <
            kSampleValueCount) {
      return true;
    }
    // A hit has the size with which its interval started. The other events need not.
    if (event.kind == AccessEvent::Kind::kHit) return false;
    const KeyFingerprint key = get_fingerprint(event.hash);
    return (load_relaxed(filter_[key % kFilterWordCount]) & get_filter_mask(key)) == get_filter_mask(key);
  }

  [[gnu::always_inline]] void prefetch_key(uint64_t hash) const {
    prefetch_line(&filter_[get_fingerprint(hash) % kFilterWordCount]);
  }

  SampleLevel get_level(int size_bin) const { return levels_[size_bin]; }
  void set_level(int size_bin, SampleLevel level) {
    levels_[size_bin] = level;
    rejected_counts_[size_bin] =
        static_cast<uint32_t>(kSampleValueCount * (1 - (1 / get_level_weight(level))));
  }

  void add_followed_key(KeyFingerprint key) { filter_[key % kFilterWordCount] |= get_filter_mask(key); }
  void set_followed_keys(std::ranges::range auto&& keys) {
    std::array<uint64_t, kFilterWordCount> words{};
    for (const KeyFingerprint key : keys) words[key % kFilterWordCount] |= get_filter_mask(key);
    for (size_t index = 0; index < kFilterWordCount; ++index) {
      filter_[index].store(words[index], std::memory_order_relaxed);
    }
  }

  void visit_state(auto& visit) { visit(rejected_counts_, filter_, levels_); }

 private:
  // A blocked Bloom filter of the followed keys, with under 5% false positives.
  static constexpr size_t kFilterWordCount = kMaxSlotCount / 8;
  static uint64_t get_filter_mask(KeyFingerprint key) {
    return (uint64_t{1} << (key >> 26)) | (uint64_t{1} << ((key >> 20) % 64));
  }
  template <typename T>
  static T load_relaxed(const std::atomic<T>& value) {
    return value.load(std::memory_order_relaxed);
  }

  std::array<std::atomic<uint32_t>, kSizeBinCount> rejected_counts_{};  // Of kSampleValueCount.
  std::array<std::atomic<uint64_t>, kFilterWordCount> filter_{};
  std::array<SampleLevel, kSizeBinCount> levels_{};
};

}  // namespace memtide::eviction
