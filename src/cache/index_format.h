// How a key's hash selects an index shard, and how an entry packs into 64 bits:
//
//   tag | segment id | offset | size class (5) | access pattern (4)
//
// The widths follow the tenant's configured size. Buckets are chosen from the tag alone, so a resize places
// every entry without its key. Shard and tag together hold 33 to 35 bits of the hash for tenants of 32 MiB
// and more. Immutable.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "base/types.h"
#include "cache/access_pattern.h"

namespace memtide {

using SegmentId = uint32_t;

// Zero is an empty slot.
using IndexEntry = uint64_t;

// What an entry costs at the usual load factor, with its share of the ghost queue.
inline constexpr uint32_t kIndexBytesPerEntry = 11;

inline constexpr uint32_t kSizeClassCount = 32;

class IndexFormat {
 public:
  IndexFormat(uint32_t page_bytes, uint32_t size_pages) : offset_bits_(std::countr_zero(page_bytes)) {
    const uint64_t size_bytes = std::bit_ceil(uint64_t{page_bytes} * size_pages);
    const uint64_t address_bytes = std::max(8 * size_bytes, std::min(64 * size_bytes, 2 * kGiB));
    tag_shift_ = kAddressShift + std::countr_zero(address_bytes);
    tag_unit_ = uint64_t{1} << tag_shift_;
    offset_mask_ = page_bytes - 1;
    segment_mask_ = static_cast<uint32_t>(address_bytes / page_bytes) - 1;
    // A small tenant's index is one page, which has space for more shards than its size calls for.
    const uint64_t min_shard_count = std::min<uint64_t>(512, page_bytes / kKiB);
    shard_bits_ = std::countr_zero(std::max(size_bytes / kTenantBytesPerShard, min_shard_count));
  }

  uint32_t get_shard_count() const { return uint32_t{1} << shard_bits_; }
  uint32_t get_segment_id_count() const { return segment_mask_ + 1; }

  uint32_t get_shard(uint64_t hash) const { return static_cast<uint32_t>(hash >> (64 - shard_bits_)); }

  // A tag is nonzero and is stored at its position in the entry.
  uint64_t get_hash_tag(uint64_t hash) const {
    return std::max(get_entry_tag(hash << shard_bits_), get_tag_unit());
  }
  uint64_t get_entry_tag(IndexEntry entry) const { return entry & -get_tag_unit(); }
  uint64_t get_tag_unit() const { return tag_unit_; }
  uint64_t get_tag_value(uint64_t tag) const { return tag >> tag_shift_; }

  IndexEntry make_entry(uint64_t hash, SegmentId segment, uint32_t offset, uint32_t record_bytes,
                        AccessPattern pattern) const {
    const uint64_t address = (uint64_t{segment} << offset_bits_) | offset;
    return get_hash_tag(hash) | (address << kAddressShift) |
           (compute_size_class(record_bytes) << kIndexPatternBits) | (pattern & ~kOverwritten);
  }

  SegmentId get_segment(IndexEntry entry) const {
    return static_cast<SegmentId>(entry >> kAddressShift >> offset_bits_) & segment_mask_;
  }
  uint32_t get_offset(IndexEntry entry) const {
    return static_cast<uint32_t>(entry >> kAddressShift) & offset_mask_;
  }
  static AccessPattern get_pattern(IndexEntry entry) { return entry % (1U << kIndexPatternBits); }

  static uint32_t get_size_class(IndexEntry entry) { return (entry >> kIndexPatternBits) % kSizeClassCount; }
  // An upper bound of the record's size: 32, 48, 64, 96, 128 and so on.
  static uint32_t get_size_bound(IndexEntry entry) {
    const uint32_t size_class = get_size_class(entry);
    return (32 + (16 * (size_class & 1))) << (size_class >> 1);
  }

 private:
  static constexpr int kAddressShift = kIndexPatternBits + 5;
  static constexpr uint64_t kTenantBytesPerShard = 128 * kKiB;

  static uint64_t compute_size_class(uint32_t record_bytes) {
    const uint32_t last_byte = std::max(record_bytes, 32U) - 1;
    const int top_bit = 31 - std::countl_zero(last_byte);
    return (2 * top_bit) + ((last_byte >> (top_bit - 1)) & 1) - 9;
  }

  int offset_bits_;
  int tag_shift_ = 0;
  int shard_bits_ = 0;
  uint32_t offset_mask_ = 0;
  uint32_t segment_mask_ = 0;
  uint64_t tag_unit_ = 0;
};

}  // namespace memtide
