// One cache line of the index, and the search for a tag in a key's two buckets. A search takes no lock.
//
// A slot's entry and its short tag are separate words. A search that overlaps a write can therefore return an
// entry of another key, which its caller rejects by comparing keys, or miss one, which the shard's version
// shows.
#pragma once

#include <absl/base/config.h>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

#include "base/types.h"
#include "cache/index/index_entry.h"

namespace memtide {

// Bits of a key's hash. The low 16, the short tag, are not all zero. The others are those of
// IndexEntry::tagged_offset, with zeros for the offset.
using Tag = uint64_t;

class IndexSlot {
 public:
  IndexEntry load_entry() const { return entry_.load(); }
  // Needs no lock. Fails if the slot no longer holds `expected`.
  bool try_update_entry(IndexEntry expected, IndexEntry entry) {
    return entry_.compare_exchange_strong(expected, entry);
  }

  // These require the shard's lock.
  Tag get_tag(uint32_t offset_mask) {
    return (Tag{load_entry().tagged_offset & ~offset_mask} << 16) | get_short_tag();
  }
  // `entry` has this tag or none.
  void store_entry(Tag tag, IndexEntry entry) {
    entry_.store(IndexEntry::from_bits(entry.get_bits() | (tag >> 16)), std::memory_order_release);
    get_short_tag().store(static_cast<uint16_t>(tag), std::memory_order_release);
  }
  void clear() { store_entry(0, {}); }

 private:
  std::atomic<uint16_t>& get_short_tag();

  std::atomic<IndexEntry> entry_;
};

struct alignas(kCacheLineBytes) Bucket {
  static constexpr uint32_t kSlotCount = 6;

  std::array<std::atomic<uint16_t>, kSlotCount> short_tags;  // 0 for an empty slot.
  uint32_t ghosts;                                           // Guarded by the shard's lock.
  std::array<IndexSlot, kSlotCount> slots;
};

static_assert(sizeof(Bucket) == kCacheLineBytes);

inline std::atomic<uint16_t>& IndexSlot::get_short_tag() {
  char* address = reinterpret_cast<char*>(this);
  auto* bucket = reinterpret_cast<Bucket*>(address - (reinterpret_cast<uintptr_t>(address) % sizeof(Bucket)));
  return bucket->short_tags[this - bucket->slots.data()];
}

// The two buckets that can hold an entry.
using BucketPair = std::array<Bucket*, 2>;

// Returns a byte for each bucket, with a bit for each slot that has `short_tag`.
[[gnu::always_inline]] inline uint32_t match_short_tag(BucketPair buckets, uint16_t short_tag) {
#if defined(__SSE2__) && !defined(ABSL_HAVE_THREAD_SANITIZER)
  const auto compare_bucket = [pattern =
                                   _mm_set1_epi16(static_cast<int16_t>(short_tag))](const Bucket* bucket) {
    return _mm_cmpeq_epi16(_mm_load_si128(reinterpret_cast<const __m128i*>(bucket)), pattern);
  };
  constexpr uint32_t kSlotMask = 0x0101 * ((1U << Bucket::kSlotCount) - 1);
  return _mm_movemask_epi8(_mm_packs_epi16(compare_bucket(buckets[0]), compare_bucket(buckets[1]))) &
         kSlotMask;
#else
  uint32_t mask = 0;
  for (uint32_t index = 0; index < Bucket::kSlotCount; ++index) {
    mask |= static_cast<uint32_t>(buckets[0]->short_tags[index] == short_tag) << index;
    mask |= static_cast<uint32_t>(buckets[1]->short_tags[index] == short_tag) << (8 + index);
  }
  return mask;
#endif
}

// The slots of two buckets whose tag matched when they were read.
class Candidates {
 public:
  [[gnu::always_inline]] Candidates(BucketPair buckets, Tag tag, uint32_t offset_mask)
      : first_bucket_(buckets[0]),
        second_bucket_(buckets[1]),
        entry_tag_(tag >> 16),
        offset_mask_(offset_mask),
        mask_(match_short_tag(buckets, static_cast<uint16_t>(tag))) {}

  // Advances to the next candidate. Returns false if there is none.
  bool find_next() {
    while (mask_ != 0) {
      const int bit = std::countr_zero(mask_);
      mask_ &= mask_ - 1;
      slot_ = &(bit < 8 ? first_bucket_ : second_bucket_)->slots[bit & 7];
      entry_bits_ = slot_->load_entry().get_bits();
      if (((entry_bits_ % (1U << kTaggedOffsetBits)) ^ entry_tag_) <= offset_mask_ && entry_bits_ != 0)
        return true;
    }
    return false;
  }

  IndexSlot& get_slot() const { return *slot_; }
  IndexEntry get_entry() const { return IndexEntry::from_bits(entry_bits_); }

 private:
  Bucket* first_bucket_;
  Bucket* second_bucket_;
  uint32_t entry_tag_;
  uint32_t offset_mask_;
  uint32_t mask_;
  IndexSlot* slot_ = nullptr;
  uint64_t entry_bits_ = 0;
};

}  // namespace memtide
