// A spin lock whose version is odd while it is held. It also orders the CAS tokens of its keys, since a write
// already owns its cache line. No other lock shares that line, so a prefetch of it lasts until the write.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "base/types.h"

namespace memtide {

class alignas(kCacheLineBytes) ShardLock {
 public:
  void lock() {
    if (!try_lock()) wait_and_lock();
  }
  bool try_lock() { return (version_.fetch_or(1) & 1) == 0; }
  void unlock() { version_.store(version_.load(std::memory_order_relaxed) + 1, std::memory_order_release); }
  uint32_t get_version() const { return version_; }

  // Requires the lock. Returns at least `min_token`, and more than any earlier call.
  uint64_t take_cas_token(uint64_t min_token) {
    return last_cas_token_ = std::max(min_token, last_cas_token_ + 1);
  }
  uint64_t get_last_cas_token() const { return last_cas_token_; }

 private:
  void wait_and_lock();

  std::atomic<uint32_t> version_{0};
  uint64_t last_cas_token_ = 0;
};

}  // namespace memtide
