// The keys whose get has missed lately, so that the eviction policy can tell a fill from another write. A
// direct-mapped table of fingerprints: it can forget a key, and rarely reports another. Thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace memtide {

class RecentMisses {
 public:
  void add_key(uint64_t hash) {
    entries_[get_index(hash)].store(get_fingerprint(hash), std::memory_order_relaxed);
  }
  bool has_key(uint64_t hash) const {
    return entries_[get_index(hash)].load(std::memory_order_relaxed) == get_fingerprint(hash);
  }

 private:
  // Far more than the fills that a tenant's clients have in progress.
  static constexpr size_t kEntryCount = 4096;

  static size_t get_index(uint64_t hash) { return hash % kEntryCount; }
  static uint16_t get_fingerprint(uint64_t hash) { return static_cast<uint16_t>(hash >> 32); }

  std::array<std::atomic<uint16_t>, kEntryCount> entries_{};
};

}  // namespace memtide
