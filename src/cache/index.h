// The hash index over both tiers. It holds no keys: callers compare the key of each candidate.
//
// The table is stored in the tenant's own pages, or in blocks if it is smaller than one, and is divided into
// equal shards. An entry is in one of two cache-line buckets of its shard. Each bucket also remembers
// fingerprints of its latest evicted keys (the ghost queue), so that they cost no further cache miss. A
// resize migrates one shard at a time and needs about two spare pages, whatever the table's size.
//
// Readers take no lock, and run in a read section (see ReadEpochs). Writers hold the shard's lock. A writer
// can move an entry past a reader, so a reader confirms a miss with the shard's version.
#pragma once

#include <absl/base/config.h>
#include <absl/functional/function_ref.h>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/prefetch.h"
#include "cache/extent_allocator.h"
#include "cache/index_format.h"
#include "memory/page_arena.h"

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
      : buckets_(buckets),
        tag_(tag),
        tag_unit_(tag_unit),
        mask_(filter_slots(*buckets[0]) | (filter_slots(*buckets[1]) << 8)) {}

  // Advances to the next candidate. Returns false if there is none.
  bool find_next() {
    while (mask_ != 0) {
      const int bit = std::countr_zero(mask_);
      mask_ &= mask_ - 1;
      slot_ = &buckets_[bit >> 3]->slots[bit & 7];
      entry_ = *slot_;
      if (matches(entry_)) return true;
    }
    return false;
  }

  IndexSlot& get_slot() const { return *slot_; }
  IndexEntry get_entry() const { return entry_; }

 private:
  bool matches(IndexEntry entry) const { return (entry ^ tag_) < tag_unit_; }

  // Returns a bit for each slot that may match. find_next reads the slot again, atomically.
  [[gnu::always_inline]] uint32_t filter_slots(const Bucket& bucket) const {
#if defined(__SSE2__) && !defined(ABSL_HAVE_THREAD_SANITIZER)
    // Compares the upper halves of four slots at a time.
    const auto* words = reinterpret_cast<const float*>(&bucket);
    const __m128i tag = _mm_set1_epi32(static_cast<int>(tag_ >> 32));
    const __m128i tag_mask = _mm_set1_epi32(static_cast<int>(-tag_unit_ >> 32));
    const auto compare = [&](int first) {
      const __m128 halves = _mm_shuffle_ps(_mm_load_ps(words + first), _mm_load_ps(words + first + 4), 0xDD);
      return _mm_movemask_ps(
          _mm_castsi128_ps(_mm_cmpeq_epi32(_mm_and_si128(_mm_castps_si128(halves), tag_mask), tag)));
    };
    return (compare(0) | (compare(8) << 4)) & ((1U << Bucket::kSlotCount) - 1);
#else
    uint32_t mask = 0;
    for (uint32_t index = 0; index < Bucket::kSlotCount; ++index) {
      mask |= static_cast<uint32_t>(matches(bucket.slots[index])) << index;
    }
    return mask;
#endif
  }

  BucketPair buckets_;
  uint64_t tag_;
  uint64_t tag_unit_;
  uint32_t mask_;
  IndexSlot* slot_ = nullptr;
  IndexEntry entry_ = 0;
};

// A spin lock whose version is odd while it is held. It also orders the CAS tokens of its keys, since a write
// already owns its cache line. No other lock shares that line, so a prefetch of it lasts until the write.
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

 private:
  void wait_and_lock();

  std::atomic<uint32_t> version_{0};
  uint64_t last_cas_token_ = 0;
};

class Index {
 public:
  // `pages` has get_min_page_count pages.
  Index(const IndexFormat& format, const PageArena& arena, std::span<const PageIndex> pages);

  static uint32_t get_min_page_count(const IndexFormat& format, uint32_t page_bytes);

  // The blocks in which `entry_count` entries fit with almost no failed insertion.
  uint32_t get_required_block_count(uint64_t entry_count) const;
  uint32_t get_min_page_count() const { return get_min_page_count(format_, arena_.get_page_bytes()); }

  // The size of a table of whole pages is a multiple of this, since all shards have the same size.
  uint32_t get_block_count_step() const {
    return std::max(kBlocksPerPage, format_.get_shard_count() / block_bucket_count_);
  }

  // The size of the table, or during a resize that of the new one.
  uint32_t get_block_count() const { return block_count_; }
  uint32_t get_page_count() const { return (block_count_ + kBlocksPerPage - 1) / kBlocksPerPage; }

  uint32_t get_shard_bucket_count(uint64_t hash) const {
    return get_table(format_.get_shard(hash)).buckets_per_shard;
  }

  ShardLock& get_lock(uint64_t hash) { return get_shard_lock(format_.get_shard(hash)); }

  [[gnu::always_inline]] BucketPair get_buckets(uint64_t hash) const {
    const uint32_t shard = format_.get_shard(hash);
    return get_buckets(get_table(shard), shard, format_.get_hash_tag(hash));
  }

  // Prefetches both buckets and the shard's lock.
  [[gnu::always_inline]] BucketPair prefetch_for_update(uint64_t hash) {
    const BucketPair buckets = get_buckets(hash);
    prefetch_for_write(buckets[0]);
    prefetch_for_write(buckets[1]);
    prefetch_for_write(&get_lock(hash));
    return buckets;
  }

  [[gnu::always_inline]] Candidates find(uint64_t hash, BucketPair buckets) const {
    return {buckets, format_.get_hash_tag(hash), format_.get_tag_unit()};
  }
  [[gnu::always_inline]] Candidates find(uint64_t hash) const { return find(hash, get_buckets(hash)); }

  // A bucket or slot that was found after this call is current for as long as the result stays the same.
  uint64_t get_layout_version() const { return layout_version_; }

  // The next five methods require the shard's lock.

  // Returns an empty slot for `hash`, or null if moving other entries cannot make one.
  IndexSlot* find_empty_slot(uint64_t hash);
  // Returns a slot for `hash` whose entry `is_replaceable` accepts, or null. Requires that none is empty.
  IndexSlot* find_replaceable_slot(uint64_t hash, absl::FunctionRef<bool(IndexEntry)> is_replaceable) const;
  IndexSlot& find_coldest_slot(uint64_t hash);
  void add_ghost(uint64_t hash);
  // Returns true if the key was evicted recently.
  bool remove_ghost(uint64_t hash);

  // One thread at a time calls the remaining methods.

  // Removes the entries of one shard for which `should_remove` returns true.
  void sweep_shard(uint32_t shard, absl::FunctionRef<bool(IndexEntry)> should_remove);

  // Requires that a grace period has elapsed since the previous resize ended.
  void start_resize(uint32_t block_count);
  bool is_resizing() const { return next_table_ != nullptr; }
  // An upper bound of the pages held at once by the rest of this resize, or by one that shrinks the table.
  uint32_t get_peak_page_count() const;
  // The size of the extent that migrate_shard needs first, if any.
  std::optional<ExtentSize> get_needed_extent() const;
  void add_extent(Extent extent) { append_extent(*next_table_, extent); }
  // Moves the next shard to the new table, and calls `on_drop` for entries that do not fit. Returns the
  // extents that are free after a grace period.
  std::vector<Extent> migrate_shard(absl::FunctionRef<void(IndexEntry)> on_drop);

 private:
  struct Table {
    uint32_t buckets_per_shard = 0;
    std::atomic<uint32_t> migrated_shard_count{0};  // These shards are in `successor`.
    const Table* successor = nullptr;
    int extent_shift = 0;  // log2 of the buckets in an extent.
    uint32_t extent_mask = 0;
    std::vector<Bucket*> extent_addresses;  // Sized once; filled as extents are added.
    ExtentSize extent_size = ExtentSize::kPage;
    std::vector<Extent> extents;
    size_t released_extent_count = 0;
  };

  ShardLock& get_shard_lock(uint32_t shard) { return locks_[shard & (locks_.size() - 1)]; }

  const Table& get_table(uint32_t shard) const {
    const Table* table = published_table_;
    return shard < table->migrated_shard_count ? *table->successor : *table;
  }

  Bucket& get_bucket(const Table& table, uint32_t shard, uint32_t index) const {
    const uint64_t position = (uint64_t{shard} * table.buckets_per_shard) + index;
    return table.extent_addresses[position >> table.extent_shift][position & table.extent_mask];
  }

  // Returns two different buckets.
  [[gnu::always_inline]] BucketPair get_buckets(const Table& table, uint32_t shard, uint64_t tag) const {
    const uint64_t count = table.buckets_per_shard;
    const uint64_t first = ((tag >> 32) * count) >> 32;
    const uint64_t mixed_tag = (format_.get_tag_value(tag) * 0x9E3779B97F4A7C15) >> 32;
    uint64_t second = first + 1 + ((mixed_tag * (count - 1)) >> 32);
    second -= second >= count ? count : 0;
    return {&get_bucket(table, shard, first), &get_bucket(table, shard, second)};
  }

  std::unique_ptr<Table> make_table(uint32_t block_count) const;
  void append_extent(Table& table, Extent extent) const;
  uint64_t get_ghost_fingerprint(uint64_t hash) const;
  IndexSlot* find_empty_slot(const Table& table, uint32_t shard, uint64_t tag);
  IndexSlot* vacate_slot(const Table& table, uint32_t shard, Bucket& bucket, int move_count);

  const IndexFormat format_;
  const PageArena& arena_;
  const uint32_t block_bucket_count_;
  std::vector<ShardLock> locks_;
  std::atomic<const Table*> published_table_;
  std::atomic<uint64_t> layout_version_{0};
  std::atomic<uint32_t> block_count_;
  std::unique_ptr<Table> table_;
  std::unique_ptr<Table> next_table_;
  std::unique_ptr<Table> previous_table_;  // Readers may still hold it.
};

}  // namespace memtide
