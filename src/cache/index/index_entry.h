// What the index holds for one item: its address, a bound of its size and its access history. The format does
// not depend on the tenant's size, so a tenant can grow and borrow without a new index.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "cache/eviction/item_class.h"

namespace memtide {

using SegmentId = uint32_t;
using ChainId = uint32_t;

inline constexpr int kSegmentIdBits = 22;
inline constexpr int kMaxOffsetBits = 20;
inline constexpr int kTaggedOffsetBits = 25;
inline constexpr int kSizeClassBits = 6;
inline constexpr int kAccessEpochBits = 7;

// The addresses in the lower segment ids are chain ids. With the smallest segments, there are enough for a
// tenant that has grown to its page limit and holds only the shortest chains.
inline constexpr SegmentId kFirstSegmentId = 4096;

// What an entry costs at the usual load factor, with its share of the ghosts.
inline constexpr uint32_t kIndexBytesPerEntry = 12;

// All bits are zero in an empty slot.
struct IndexEntry {
  static IndexEntry make_for_record(SegmentId segment, uint32_t offset, uint32_t record_bytes) {
    // Four classes for each power of two, starting with 1 for up to 32 bytes.
    const uint32_t last_byte = std::max(record_bytes, 32U) - 1;
    const int shift = std::bit_width(last_byte) - 3;
    const uint64_t new_class = (4 * shift) + (last_byte >> shift) - 14;
    return from_bits((((new_class << kSegmentIdBits) | segment) << kTaggedOffsetBits) | offset);
  }
  bool operator==(IndexEntry other) const { return get_bits() == other.get_bits(); }

  bool is_empty() const { return get_bits() == 0; }
  bool is_chain() const { return segment < kFirstSegmentId; }
  // Both have the same tag.
  bool has_address_of(IndexEntry other) const {
    return (get_bits() ^ other.get_bits()) % (uint64_t{1} << (kTaggedOffsetBits + kSegmentIdBits)) == 0 &&
           !is_empty();
  }
  // At most a quarter above the record's size: 32, 40, 48, 56, 64, 80 and so on.
  uint32_t get_size_bound() const { return (4U + ((size_class + 3U) % 4)) << (2 + ((size_class + 3U) / 4)); }

  // Returns this entry with the address and size of `target`.
  IndexEntry move_to(IndexEntry target) const {
    return from_bits((get_bits() & ~kAddressMask) | (target.get_bits() & kAddressMask));
  }
  // Returns this entry with another history.
  IndexEntry with_history(bool referenced, eviction::ItemClass new_class, uint64_t epoch) const {
    const uint64_t history = (((epoch << eviction::kItemClassBits) | new_class) << 1) | (referenced ? 1 : 0);
    return from_bits((get_bits() & kAddressMask) | (history << kAddressBits));
  }

  // GCC assigns a bit field through a narrow store to the stack, for which the next load of the entry waits.
  // So the hot paths change entries as whole words.
  static constexpr int kAddressBits = kTaggedOffsetBits + kSegmentIdBits + kSizeClassBits;
  static constexpr uint64_t kAddressMask = (uint64_t{1} << kAddressBits) - 1;
  static IndexEntry from_bits(uint64_t bits) { return std::bit_cast<IndexEntry>(bits); }
  uint64_t get_bits() const { return std::bit_cast<uint64_t>(*this); }

  // The bits that the offset does not need hold a part of the key's tag, which IndexSlot::store_entry adds.
  uint64_t tagged_offset : kTaggedOffsetBits;
  uint64_t segment : kSegmentIdBits;
  uint64_t size_class : kSizeClassBits;
  uint64_t is_referenced : 1;  // Read since the item was last considered for demotion.
  uint64_t item_class : eviction::kItemClassBits;
  uint64_t access_epoch : kAccessEpochBits;  // The low bits of the eviction epoch of the last access.
};

static_assert(sizeof(IndexEntry) == sizeof(uint64_t) && std::has_unique_object_representations_v<IndexEntry>);

}  // namespace memtide
