// The chains that are kept beyond their deadline because a client is still reading or writing them.
// Thread-safe. Its methods require the lock of the chain's key.
#pragma once

#include <cstdint>
#include <mutex>
#include <utility>

#include "cache/log/chain.h"

namespace memtide {

class PinnedChains {
 public:
  static constexpr double kMaxShare = 0.25;  // Of the slots that can hold them.
  // Active uploads, and items that are being read, may take this many times that share.
  static constexpr uint32_t kActiveChainFactor = 3;

  // Fails if the pinned bytes that count towards the limit of `pin` would exceed `max_byte_count`. Remote
  // chains take no local slot. Read items yield to other chains when they are next due.
  bool try_pin_chain(Chain& chain, Chain::Pin pin, uint64_t max_byte_count) {
    unpin_chain(chain);
    const auto count_tier_bytes = [&](const Tier& tier) {
      return tier.other_bytes + (pin.is_read_item ? tier.read_item_bytes : 0);
    };
    const std::scoped_lock lock(mutex_);
    if (count_tier_bytes(local_) + (pin.is_remote ? count_tier_bytes(remote_) : 0) + pin.byte_count >
        max_byte_count)
      return false;
    chain.pin = pin;
    get_byte_count(pin) += pin.byte_count;
    return true;
  }
  void unpin_chain(Chain& chain) {
    const Chain::Pin pin = std::exchange(chain.pin, {});
    if (pin.byte_count == 0) return;
    const std::scoped_lock lock(mutex_);
    get_byte_count(pin) -= pin.byte_count;
  }

 private:
  struct Tier {
    uint64_t read_item_bytes = 0;
    uint64_t other_bytes = 0;
  };

  uint64_t& get_byte_count(Chain::Pin pin) {
    Tier& tier = pin.is_remote ? remote_ : local_;
    return pin.is_read_item ? tier.read_item_bytes : tier.other_bytes;
  }

  std::mutex mutex_;
  Tier local_;
  Tier remote_;
};

}  // namespace memtide
