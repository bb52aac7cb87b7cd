// Attributes the misses of keys that have no index entry to the cause of their removal. The index keeps no
// such history, so a fixed share of the keys is followed in a small table, and stands for the others.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

#include "base/statistics/cause.h"

namespace memtide {

// A direct-mapped table of fingerprints and causes, by Index::get_key_id. Thread-safe.
class RemovalSample {
 public:
  explicit RemovalSample(uint64_t tenant_bytes)
      : sample_bits_(static_cast<int>(std::bit_width((tenant_bytes - 1) / (kEntryCount * kBytesPerKey)))) {}

  // The number of keys that one sampled key stands for.
  uint32_t get_weight() const { return 1U << sample_bits_; }

  // Whole index shards are sampled, so this also takes a key's hash, which is cheaper to get.
  bool is_sampled(uint64_t key_id) const { return key_id <= UINT64_MAX >> sample_bits_; }

  void record_removal(uint64_t key_id, Cause cause) {
    if (!is_sampled(key_id)) return;
    entries_[get_index(key_id)].store((get_fingerprint(key_id) << kCauseBits) | static_cast<uint16_t>(cause),
                                      std::memory_order_relaxed);
  }

  // Requires a sampled key.
  Cause find_cause(uint64_t key_id) const {
    const uint16_t entry = entries_[get_index(key_id)].load(std::memory_order_relaxed);
    return entry >> kCauseBits == get_fingerprint(key_id) ? static_cast<Cause>(entry % (1U << kCauseBits))
                                                          : Cause::kUnknown;
  }

  void visit_state(auto& visit) { visit(entries_); }

 private:
  static constexpr int kIndexBits = 14;
  static constexpr int kCauseBits = 4;
  static constexpr int kFingerprintBits = 16 - kCauseBits;
  static constexpr uint64_t kEntryCount = uint64_t{1} << kIndexBits;
  // The table spans at least one removal for this many bytes of the tenant.
  static constexpr uint64_t kBytesPerKey = 128;

  size_t get_index(uint64_t key_id) const { return (key_id << sample_bits_) >> (64 - kIndexBits); }
  uint16_t get_fingerprint(uint64_t key_id) const {
    return (key_id << (sample_bits_ + kIndexBits)) >> (64 - kFingerprintBits);
  }

  const int sample_bits_;
  std::array<std::atomic<uint16_t>, kEntryCount> entries_{};
};

// Gives each miss exactly one cause, so that the causes add up to the misses: a sampled miss with a known
// cause assigns that cause to the next `weight` misses. Not thread-safe.
class MissAttributor {
 public:
  void add_sample(Cause cause, uint32_t weight) {
    if (cause == Cause::kUnknown) return;
    uint32_t& count = pending_counts_[static_cast<size_t>(cause)];
    count = std::min(count + weight, kMaxPendingSamples * weight);
    has_pending_count_ = true;
  }

  Cause attribute_miss() {
    if (!has_pending_count_) return Cause::kUnknown;
    auto* const largest = std::ranges::max_element(pending_counts_);
    has_pending_count_ = *largest > 0;
    if (!has_pending_count_) return Cause::kUnknown;
    --*largest;
    return static_cast<Cause>(largest - pending_counts_.data());
  }

 private:
  // Absorbs the variance of the sampling, and bounds how long a cause outlasts its misses.
  static constexpr uint32_t kMaxPendingSamples = 16;

  std::array<uint32_t, kMissCauses.size()> pending_counts_{};
  bool has_pending_count_ = false;
};

}  // namespace memtide
