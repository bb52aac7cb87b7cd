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

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/prefetch.h"
#include "cache/bucket.h"
#include "cache/extent_allocator.h"
#include "cache/index_format.h"
#include "cache/shard_lock.h"
#include "memory/page_arena.h"

namespace memtide {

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

  [[gnu::always_inline]] Candidates find(uint64_t hash) const {
    return {get_buckets(hash), format_.get_hash_tag(hash), format_.get_tag_unit()};
  }

  // A bucket or slot that was found after this call is current for as long as the result stays the same.
  uint64_t get_layout_version() const { return layout_version_; }

  // These require the shard's lock.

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

  static Bucket& get_bucket(const Table& table, uint32_t shard, uint32_t index) {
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
