// The hash index over both tiers. It holds no keys: callers compare the key of each candidate.
//
// The table is stored in equal blocks of the tenant's own pages, and is divided into equal shards. An entry
// is in one of two cache-line buckets of its shard, chosen from its tag alone, so a resize needs no key. Each
// bucket also remembers fingerprints of its latest evicted keys (ghosts), which so cost no further cache
// miss. A resize migrates one shard at a time and needs about two spare blocks, whatever the table's size.
// A shard whose entries do not fit the new table gets more buckets than the others.
//
// Readers take no lock, and run in a read section (see ReclamationEpochs). Writers hold the shard's lock. A
// writer can move an entry past a reader, so a reader confirms a miss with the shard's version.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/prefetch.h"
#include "cache/index/bucket.h"
#include "cache/index/shard_lock.h"

namespace memtide {

struct IndexGeometry {
  static constexpr uint32_t kMinBucketsPerShard = 2;

  // The blocks of a table with `buckets_per_shard`, and the inverse.
  uint32_t count_blocks(uint32_t buckets_per_shard) const {
    return ((uint64_t{buckets_per_shard} * shard_count * sizeof(Bucket)) + block_bytes - 1) / block_bytes;
  }
  uint32_t count_buckets_per_shard(uint32_t block_count) const {
    return uint64_t{block_count} * block_bytes / sizeof(Bucket) / shard_count;
  }
  uint32_t get_min_block_count() const { return count_blocks(kMinBucketsPerShard); }
  // The blocks in which `entry_count` entries fit with almost no failed insertion.
  uint32_t get_required_block_count(double entry_count) const;

  uint32_t shard_count = 0;  // Both are powers of two.
  uint32_t block_bytes = 0;  // Also the size of a segment.
};

class Index {
 public:
  // Block number n is at `base` + n * block_bytes. `blocks` has get_min_block_count elements, or none
  // if the state is restored next.
  Index(IndexGeometry geometry, char* base, std::span<const uint32_t> blocks);

  const IndexGeometry& get_geometry() const { return geometry_; }
  // The size of the table, or during a resize that of the new one. It includes the enlarged shards.
  uint32_t get_block_count() const { return block_count_; }

  uint32_t get_shard(uint64_t hash) const { return static_cast<uint32_t>(hash >> (64 - shard_bits_)); }
  Tag get_tag(uint64_t hash) const {
    const Tag tag = ((hash << shard_bits_) >> (64 - 16 - kTaggedOffsetBits)) & ~(Tag{offset_mask_} << 16);
    return tag | static_cast<Tag>(static_cast<uint16_t>(tag) == 0);
  }
  // All that the index keeps of a key's hash, mixed. Its highest bits are the shard, as in the hash.
  uint64_t get_key_id(uint64_t hash) const { return make_key_id(get_shard(hash), get_tag(hash)); }
  // Requires the shard's lock.
  uint64_t get_key_id(uint32_t shard, IndexSlot& slot) const {
    return make_key_id(shard, slot.get_tag(offset_mask_));
  }
  ShardLock& get_lock(uint64_t hash) { return get_shard_lock(get_shard(hash)); }

  [[gnu::always_inline]] BucketPair get_buckets(uint64_t hash) const {
    const uint32_t shard = get_shard(hash);
    return get_buckets(get_table(shard), shard, get_tag(hash));
  }

  // Prefetches both buckets and the shard's lock.
  [[gnu::always_inline]] BucketPair prefetch_for_update(uint64_t hash) {
    const BucketPair buckets = get_buckets(hash);
    prefetch_line(buckets[0]);
    prefetch_line(buckets[1]);
    prefetch_for_write(&get_lock(hash));
    return buckets;
  }

  [[gnu::always_inline]] Candidates find_candidates(uint64_t hash) const {
    return find_candidates(hash, get_buckets(hash));
  }
  [[gnu::always_inline]] Candidates find_candidates(uint64_t hash, BucketPair buckets) const {
    return {buckets, get_tag(hash), offset_mask_};
  }

  // A bucket or slot that was found after this call is current for as long as the result stays the same.
  uint64_t get_layout_version() const { return layout_version_; }

  // Appends a hash for each distinct tag in `shard`, for which find_candidates returns the entries with that
  // tag. Takes the shard's lock.
  void append_hashes(uint32_t shard, std::vector<uint64_t>& hashes);

  // These require the shard's lock.

  // Returns the slot for `hash` whose entry has the address of `entry`, or null.
  IndexSlot* find_slot(uint64_t hash, IndexEntry entry) const;
  // Returns an empty slot for `hash`, or null if moving other entries cannot make one.
  IndexSlot* find_empty_slot(uint64_t hash);
  // Returns the slot for `hash` whose entry has the lowest rank. Requires that none is empty.
  IndexSlot& find_lowest_slot(uint64_t hash, absl::FunctionRef<int64_t(IndexEntry)> get_rank) const;
  void add_ghost(uint64_t hash) const;
  // Returns true if the key was evicted recently.
  bool has_ghost(uint64_t hash) const;

  // One thread at a time calls the remaining methods. A block that they give up is free after a grace period.

  // How many shards make a short step of a sweep or a resize.
  uint32_t get_shards_per_step() const;
  // Removes the entries of one shard for which `should_remove` returns true.
  void sweep_shard(uint32_t shard, absl::FunctionRef<bool(IndexSlot&)> should_remove);
  // Copies a block of the table to `target`, which takes its place.
  void move_block(uint32_t block, uint32_t target);

  // True if an insertion since the last call or resize has needed the longest path of moves. Its shard is
  // then about 1% short of failed insertions.
  bool take_crowded_flag() { return has_crowded_shard_ && has_crowded_shard_.exchange(false); }
  // Requires that a grace period has elapsed since the previous resize ended.
  void start_resize(uint32_t block_count);
  bool is_resizing() const { return next_table_ != nullptr; }
  // Of both tables.
  uint32_t get_held_block_count() const;
  // An upper bound of the blocks held at once by the rest of this resize, or by one that shrinks the table.
  uint32_t get_peak_block_count() const;
  // True if migrate_shard needs add_block first.
  bool needs_block() const;
  void add_block(uint32_t block) { append_block(*next_table_, block); }
  // Moves the next shard to the new table, and returns the blocks that it gives up. If the entries do not
  // fit, it only enlarges the shard for the next call. Once the table has `max_block_count` blocks, it calls
  // `on_drop` for the entries with the lowest rank instead.
  std::vector<uint32_t> migrate_shard(uint32_t max_block_count,
                                      absl::FunctionRef<int64_t(IndexEntry)> get_rank,
                                      absl::FunctionRef<void(IndexEntry)> on_drop);

  // The buckets stay where they are, and a resize continues.
  void visit_state(auto& visit) {
    uint64_t last_cas_token = find_last_cas_token();
    visit(*table_, next_table_, block_count_, last_cas_token);
    visit.run_if_reading([&] { restore_tables(last_cas_token); });
  }
  // After a restoration, for blocks that have been copied to others.
  void renumber_blocks(absl::FunctionRef<uint32_t(uint32_t)> get_new_block);
  // Of both tables.
  std::vector<uint32_t> list_held_blocks() const;

 private:
  // The buckets of one shard.
  struct BucketRange {
    uint64_t get_end() const { return first + count; }

    uint64_t first = 0;
    uint64_t count = 0;
  };

  struct Table {
    [[gnu::always_inline]] BucketRange get_range(uint32_t shard) const {
      if (shard < regular_shard_count.load(std::memory_order_relaxed)) [[likely]] {
        return {uint64_t{shard} * buckets_per_shard, buckets_per_shard};
      }
      return {first_buckets[shard], first_buckets[shard + 1] - first_buckets[shard]};
    }

    void visit_state(auto& visit) {
      visit(buckets_per_shard, regular_shard_count, first_buckets, migrated_shard_count, blocks,
            released_block_count);
    }

    uint32_t buckets_per_shard = 0;
    std::atomic<uint32_t> regular_shard_count{0};  // These precede the first enlarged shard.
    std::vector<uint64_t> first_buckets;  // By shard. Set up to the end of the one that migrates next.
    std::atomic<uint32_t> migrated_shard_count{0};  // These shards are in `successor`.
    const Table* successor = nullptr;
    std::vector<std::atomic<Bucket*>> block_addresses;  // Sized once; filled as blocks are added.
    std::vector<uint32_t> blocks;
    size_t released_block_count = 0;
  };

  uint64_t make_key_id(uint32_t shard, Tag tag) const {
    return (uint64_t{shard} << (64 - shard_bits_)) | ((tag * 0x9E3779B97F4A7C15) >> shard_bits_);
  }
  ShardLock& get_shard_lock(uint32_t shard) { return locks_[shard & (locks_.size() - 1)]; }

  const Table& get_table(uint32_t shard) const {
    const Table* table = published_table_;
    return shard < table->migrated_shard_count ? *table->successor : *table;
  }

  Bucket& get_bucket(const Table& table, uint64_t position) const {
    return table.block_addresses[position >> block_shift_].load()[position & block_mask_];
  }

  // Returns two different positions below `bucket_count`.
  [[gnu::always_inline]] static std::array<uint64_t, 2> get_positions(Tag tag, uint64_t bucket_count) {
    const uint64_t first = (((tag * 0xD6E8FEB86659FD93) >> 32) * bucket_count) >> 32;
    const uint64_t mixed_tag = (tag * 0x9E3779B97F4A7C15) >> 32;
    const uint64_t second = first + 1 + ((mixed_tag * (bucket_count - 1)) >> 32);
    return {first, second - (second >= bucket_count ? bucket_count : 0)};
  }

  [[gnu::always_inline]] BucketPair get_buckets(const Table& table, uint32_t shard, Tag tag) const {
    const auto [start, count] = table.get_range(shard);
    const auto [first, second] = get_positions(tag, count);
    return {&get_bucket(table, start + first), &get_bucket(table, start + second)};
  }

  char* get_block_address(uint32_t block) const { return base_ + (uint64_t{block} * geometry_.block_bytes); }
  std::unique_ptr<Table> make_table(uint32_t block_count, uint32_t max_block_count) const;
  void visit_slots(const Table& table, uint32_t shard, absl::FunctionRef<void(IndexSlot&)> visit) const;
  // Copies the entries of the next shard to the new table, and returns those whose two buckets were full.
  std::vector<IndexSlot*> distribute_entries();
  // Inserts `slots` in the next shard of the new table until one does not fit. Returns how many did.
  size_t copy_entries(std::span<IndexSlot* const> slots);
  // Returns false if that shard is large enough for any likely set of tags.
  bool enlarge_shard(size_t entry_count);
  uint64_t find_last_cas_token() const;
  void restore_tables(uint64_t last_cas_token);
  // The shards from `first_shard` up to `end_shard` are in `table`.
  void restore_table(Table& table, uint32_t first_shard, uint32_t end_shard, size_t max_block_count) const;
  void append_block(Table& table, uint32_t block) const;
  IndexSlot* find_empty_slot(const Table& table, uint32_t shard, Tag tag);
  IndexSlot* vacate_slot(const Table& table, uint32_t shard, Bucket& bucket, int move_count);

  const IndexGeometry geometry_;
  char* const base_;
  const int shard_bits_;
  const int block_shift_;  // log2 of the buckets in a block.
  const uint32_t block_mask_;
  const uint32_t offset_mask_;
  std::vector<ShardLock> locks_;
  std::atomic<const Table*> published_table_;
  std::atomic<uint64_t> layout_version_{0};
  std::atomic<uint32_t> block_count_;
  std::atomic<bool> has_crowded_shard_{false};
  std::unique_ptr<Table> table_;
  std::unique_ptr<Table> next_table_;
  std::unique_ptr<Table> previous_table_;  // Readers may still hold it.
};

}  // namespace memtide
