// The sizes that a tenant fixes when it starts. Pages of both tiers are divided into equal slots, each of
// which holds one segment or one block of the index. A tenant that is resized keeps its geometry.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "base/types.h"
#include "cache/index/index.h"

namespace memtide {

// A page's index times slots_per_page, plus the slot's position in the page.
using SlotIndex = uint32_t;

struct Geometry {
  static constexpr uint32_t kMaxSlotsPerPage = 64;

  // Several slots are open or free at any time, so a tenant has 256 to 1,024 of them or more. Small
  // segments cost more metadata, and chain smaller values.
  Geometry(uint32_t page_size, uint32_t size_pages) : page_bytes(page_size) {
    const uint64_t size_bytes = std::bit_floor(uint64_t{page_bytes} * size_pages);
    const uint64_t preferred_bytes = std::max(size_bytes / 1024, std::min(size_bytes / 256, 128 * kKiB));
    segment_bytes =
        std::clamp<uint64_t>(preferred_bytes, std::max<uint64_t>(4 * kKiB, page_bytes / kMaxSlotsPerPage),
                             std::min(page_bytes, 1U << kMaxOffsetBits));
    slots_per_page = page_bytes / segment_bytes;
    max_record_bytes = std::max<uint32_t>(segment_bytes / 16, kKiB);
    min_chunk_bytes = segment_bytes / 64;
    // A shard is small enough to migrate under its lock. One block has space for 256 shards or more.
    const uint64_t min_shard_count =
        std::min<uint64_t>(256, segment_bytes / (IndexGeometry::kMinBucketsPerShard * sizeof(Bucket)));
    index = {.shard_count = static_cast<uint32_t>(std::max(size_bytes / (128 * kKiB), min_shard_count)),
             .block_bytes = segment_bytes};
  }

  PageIndex get_page(SlotIndex slot) const { return slot / slots_per_page; }
  uint32_t get_page_offset(SlotIndex slot) const { return slot % slots_per_page * segment_bytes; }

  uint32_t get_offset(IndexEntry entry) const { return entry.tagged_offset & (segment_bytes - 1); }
  uint32_t get_chain_id_count() const {
    return kFirstSegmentId * std::min<uint32_t>(segment_bytes, 16 * kKiB);
  }
  ChainId get_chain(IndexEntry entry) const { return (entry.segment * segment_bytes) + get_offset(entry); }
  IndexEntry make_chain_entry(ChainId chain) const {
    return {.tagged_offset = chain % segment_bytes, .segment = chain / segment_bytes, .size_class = 1};
  }

  uint32_t page_bytes;
  uint32_t segment_bytes;
  uint32_t slots_per_page;
  uint32_t max_record_bytes;  // A larger item is a chain. Bounds the unused tail of a segment.
  uint32_t min_chunk_bytes;   // A value is not split to fill a shorter tail.
  IndexGeometry index;
};

}  // namespace memtide
