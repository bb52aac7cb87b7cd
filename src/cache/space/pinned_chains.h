// The chains that are kept beyond their deadline because a client is still reading or writing them. Only the
// maintenance thread uses it.
#pragma once

#include <cstdint>
#include <utility>

#include "cache/log/chain.h"

namespace memtide {

class PinnedChains {
 public:
  static constexpr double kMaxShare = 0.25;  // Of the slots that can hold them.
  // Active uploads, and items that are being read, may take this many times that share.
  static constexpr uint32_t kActiveChainFactor = 3;

  void pin_chain(Chain& chain, Chain::Pin pin) {
    unpin_chain(chain);
    chain.pin = pin;
    get_byte_count(pin) += pin.byte_count;
  }
  void unpin_chain(Chain& chain) {
    const Chain::Pin pin = std::exchange(chain.pin, {});
    get_byte_count(pin) -= pin.byte_count;
  }

  // The pinned bytes that count towards the limit of `pin`. Remote chains take no local slot. Read items
  // yield to other chains when they are next due.
  uint64_t count_competing_bytes(Chain::Pin pin) const {
    const auto count_tier_bytes = [&](const Tier& tier) {
      return tier.other_bytes + (pin.is_read_item ? tier.read_item_bytes : 0);
    };
    return count_tier_bytes(local_) + (pin.is_remote ? count_tier_bytes(remote_) : 0);
  }

  uint64_t max_byte_count = 0;  // kMaxShare, for the tier that is being cleaned.

 private:
  struct Tier {
    uint64_t read_item_bytes = 0;
    uint64_t other_bytes = 0;
  };

  uint64_t& get_byte_count(Chain::Pin pin) {
    Tier& tier = pin.is_remote ? remote_ : local_;
    return pin.is_read_item ? tier.read_item_bytes : tier.other_bytes;
  }

  Tier local_;
  Tier remote_;
};

}  // namespace memtide
