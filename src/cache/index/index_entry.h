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
    return {
        .tagged_offset = offset, .segment = segment, .size_class = (4 * shift) + (last_byte >> shift) - 14};
  }
  bool operator==(IndexEntry other) const {
    return std::bit_cast<uint64_t>(*this) == std::bit_cast<uint64_t>(other);
  }

  bool is_empty() const { return *this == IndexEntry{}; }
  bool is_chain() const { return segment < kFirstSegmentId; }
  // Both have the same tag.
  bool has_address_of(IndexEntry other) const {
    return segment == other.segment && tagged_offset == other.tagged_offset && !is_empty();
  }
  // At most a quarter above the record's size: 32, 40, 48, 56, 64, 80 and so on.
  uint32_t get_size_bound() const { return (4U + ((size_class + 3U) % 4)) << (2 + ((size_class + 3U) / 4)); }

  // Returns this entry with the address and size of `target`.
  IndexEntry move_to(IndexEntry target) const {
    IndexEntry moved = *this;
    moved.tagged_offset = target.tagged_offset;
    moved.segment = target.segment;
    moved.size_class = target.size_class;
    return moved;
  }

  // The bits that the offset does not need hold a part of the key's tag, which IndexSlot::store_entry adds.
  uint64_t tagged_offset : kTaggedOffsetBits;
  uint64_t segment : kSegmentIdBits;
  uint64_t size_class : 6;
  uint64_t is_referenced : 1;  // Read since the item was last considered for demotion.
  uint64_t item_class : eviction::kItemClassBits;
  uint64_t access_epoch : kAccessEpochBits;  // The low bits of the eviction epoch of the last access.
};

static_assert(sizeof(IndexEntry) == sizeof(uint64_t) && std::has_unique_object_representations_v<IndexEntry>);

}  // namespace memtide
