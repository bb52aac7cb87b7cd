// The fields of the item that a very long `replace` or `cas` is about to overwrite. The upload can evict that
// item, since both values may not fit. Until a command changes the key or reports it absent, nobody can tell
// that eviction from one after the update, so the update still applies to the item.
//
// It has one item, since a tenant has no space for several such updates. Thread-safe. Each method requires
// the lock of the key with `hash`.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <string>

#include "cache/command/operation.h"

namespace memtide {

class UpdateTarget {
 public:
  // `first_live_sequence` is the Log's, from before the item was found.
  void record_item(uint64_t hash, const Item& item, uint64_t first_live_sequence) {
    const std::scoped_lock lock(mutex_);
    hash_ = hash;
    key_ = item.key;
    item_ = {.cas = item.cas, .expiry = item.expiry, .has_recache_winner = item.has_recache_winner};
    first_live_sequence_ = first_live_sequence;
  }

  bool has_hash(uint64_t hash) const { return hash_.load(std::memory_order_relaxed) == hash; }

  // Sets `item`, without a value, if the operation's key has the recorded one and no flush has followed.
  bool find_item(const Operation& operation, uint64_t first_live_sequence, UnixSeconds now,
                 Item& item) const {
    const std::scoped_lock lock(mutex_);
    if (key_ != operation.key || first_live_sequence_ != first_live_sequence || item_.is_expired(now))
      return false;
    item = item_;
    return true;
  }

  void remove_item(uint64_t hash) {
    if (!has_hash(hash)) return;
    const std::scoped_lock lock(mutex_);
    if (!has_hash(hash)) return;
    hash_ = 0;
    key_.clear();
  }

 private:
  std::atomic<uint64_t> hash_{0};  // Every mutation reads it.
  mutable std::mutex mutex_;
  std::string key_;  // Empty if there is no item.
  Item item_;
  uint64_t first_live_sequence_ = 0;
};

}  // namespace memtide
