// Exact byte-weighted LRU stack distances, in logarithmic time and in space linear in the keys. An LRU cache
// of C bytes holds a key if its distance is at most C. Not thread-safe.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "tools/workload/request.h"

namespace memtide::bench {

class LruStack {
 public:
  // Returns the bytes of `key` and of all keys used after it, or nullopt if `key` is absent.
  std::optional<uint64_t> get_distance(KeyId key) const;
  // Makes `key` the most recently used key. `item_bytes` is positive.
  void push_key(KeyId key, uint32_t item_bytes);
  // Ignores an absent key.
  void erase_key(KeyId key);
  // Erases least recently used keys until at most `capacity_bytes` remain.
  void evict_to_capacity(uint64_t capacity_bytes);
  bool contains(KeyId key) const { return key < slot_by_key_.size() && slot_by_key_[key] != 0; }
  uint64_t get_total_bytes() const { return total_bytes_; }

 private:
  struct Slot {
    KeyId key = 0;
    uint32_t item_bytes = 0;  // Zero if the slot is vacant.
  };

  void compact_slots();
  void add_to_tree(size_t slot, int64_t bytes);

  std::vector<uint32_t> slot_by_key_;  // Zero for an absent key.
  std::vector<Slot> slots_{1};         // In order of last use. Slot 0 is never used.
  std::vector<int64_t> tree_;          // Fenwick tree of item_bytes over slots_.
  size_t oldest_slot_ = 1;             // All earlier slots are vacant.
  uint64_t total_bytes_ = 0;
};

}  // namespace memtide::bench
