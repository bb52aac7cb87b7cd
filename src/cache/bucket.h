// One cache line of the index, and the search for a tag in a key's two buckets. A search takes no lock.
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
#include "cache/index_format.h"

namespace memtide {

using IndexSlot = std::atomic<IndexEntry>;

struct alignas(kCacheLineBytes) Bucket {
  static constexpr uint32_t kSlotCount = 7;

  std::array<IndexSlot, kSlotCount> slots;
  uint64_t ghosts;  // Guarded by the shard's lock.
};

// The two buckets that can hold an entry.
using BucketPair = std::array<Bucket*, 2>;

// The slots of two buckets whose tag matched when they were read.
class Candidates {
 public:
  [[gnu::always_inline]] Candidates(BucketPair buckets, uint64_t tag, uint64_t tag_unit)
      : first_bucket_(buckets[0]),
        second_bucket_(buckets[1]),
        tag_(tag),
        tag_unit_(tag_unit),
        mask_(filter_slots()) {}

  // Advances to the next candidate. Returns false if there is none.
  bool find_next() {
    while (mask_ != 0) {
      const int bit = std::countr_zero(mask_);
      mask_ &= mask_ - 1;
      slot_ = &(bit < 8 ? first_bucket_ : second_bucket_)->slots[bit & 7];
      entry_ = *slot_;
      if (has_tag(entry_)) return true;
    }
    return false;
  }

  IndexSlot& get_slot() const { return *slot_; }
  IndexEntry get_entry() const { return entry_; }

 private:
  bool has_tag(IndexEntry entry) const { return (entry ^ tag_) < tag_unit_; }

  // Returns a byte for each bucket, with a bit for each slot that may match. find_next reads the slot again,
  // atomically.
  [[gnu::always_inline]] uint32_t filter_slots() const {
#if defined(__SSE2__) && !defined(ABSL_HAVE_THREAD_SANITIZER)
    // Compares the upper halves of four slots at a time.
    const __m128i tag = _mm_set1_epi32(static_cast<int>(tag_ >> 32));
    const __m128i tag_mask = _mm_set1_epi32(static_cast<int>(-tag_unit_ >> 32));
    const auto compare_four = [&](const float* words) {
      const __m128 halves = _mm_shuffle_ps(_mm_load_ps(words), _mm_load_ps(words + 4), 0xDD);
      return _mm_cmpeq_epi32(_mm_and_si128(_mm_castps_si128(halves), tag_mask), tag);
    };
    const auto compare_bucket = [&](const Bucket* bucket) {
      const auto* words = reinterpret_cast<const float*>(bucket);
      return _mm_packs_epi32(compare_four(words), compare_four(words + 8));
    };
    constexpr uint32_t kSlotMask = 0x0101 * ((1U << Bucket::kSlotCount) - 1);
    return _mm_movemask_epi8(_mm_packs_epi16(compare_bucket(first_bucket_), compare_bucket(second_bucket_))) &
           kSlotMask;
#else
    uint32_t mask = 0;
    for (uint32_t index = 0; index < Bucket::kSlotCount; ++index) {
      mask |= static_cast<uint32_t>(has_tag(first_bucket_->slots[index])) << index;
      mask |= static_cast<uint32_t>(has_tag(second_bucket_->slots[index])) << (8 + index);
    }
    return mask;
#endif
  }

  Bucket* first_bucket_;
  Bucket* second_bucket_;
  uint64_t tag_;
  uint64_t tag_unit_;
  uint32_t mask_;
  IndexSlot* slot_ = nullptr;
  IndexEntry entry_ = 0;
};

}  // namespace memtide
