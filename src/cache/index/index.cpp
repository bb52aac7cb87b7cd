#include "cache/index/index.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <mutex>
#include <utility>

namespace memtide {
namespace {

constexpr uint32_t kMaxLockCount = 4096;
constexpr int kMaxMovesPerInsertion = 3;
constexpr double kMaxLoadFactor = 0.97;
constexpr double kShardImbalanceSigmas = 4;

// A bucket's ghosts form a FIFO queue of nonzero fingerprints.
constexpr int kGhostBits = 8;
constexpr uint32_t kGhostMask = (1U << kGhostBits) - 1;

uint32_t get_ghost_fingerprint(Tag tag) { return std::max<uint32_t>(1, tag & kGhostMask); }

}  // namespace

uint32_t IndexGeometry::get_required_block_count(double entry_count) const {
  const double mean = entry_count / shard_count;
  const double slot_count = (mean + (kShardImbalanceSigmas * std::sqrt(mean))) / kMaxLoadFactor;
  return count_blocks(
      std::max(kMinBucketsPerShard, static_cast<uint32_t>(std::ceil(slot_count / Bucket::kSlotCount))));
}

Index::Index(IndexGeometry geometry, char* base, std::span<const uint32_t> blocks)
    : geometry_(geometry),
      base_(base),
      shard_bits_(std::countr_zero(geometry.shard_count)),
      block_shift_(std::countr_zero(geometry.block_bytes / sizeof(Bucket))),
      block_mask_((1U << block_shift_) - 1),
      offset_mask_(geometry.block_bytes - 1),
      locks_(std::min(geometry.shard_count, kMaxLockCount)),
      block_count_(blocks.size()),
      table_(make_table(block_count_)) {
  for (const uint32_t block : blocks) append_block(*table_, block);
  published_table_ = table_.get();
}

IndexSlot* Index::find_slot(uint64_t hash, IndexEntry entry) const {
  entry.tagged_offset |= get_tag(hash) >> 16;
  for (Candidates candidates = find(hash); candidates.find_next();) {
    if (candidates.get_entry().has_address_of(entry)) return &candidates.get_slot();
  }
  return nullptr;
}

IndexSlot* Index::find_empty_slot(uint64_t hash) {
  const uint32_t shard = get_shard(hash);
  return find_empty_slot(get_table(shard), shard, get_tag(hash));
}

IndexSlot* Index::find_empty_slot(const Table& table, uint32_t shard, Tag tag) {
  const BucketPair buckets = get_buckets(table, shard, tag);
  const uint32_t mask = match_short_tag(buckets, 0);
  const std::array masks = {mask & 0xFF, mask >> 8};
  const size_t emptier = std::popcount(masks[1]) > std::popcount(masks[0]) ? 1 : 0;
  if (mask != 0) return &buckets[emptier]->slots[std::countr_zero(masks[emptier])];
  for (int move_count = 1; move_count <= kMaxMovesPerInsertion; ++move_count) {
    for (Bucket* bucket : buckets) {
      if (IndexSlot* slot = vacate_slot(table, shard, *bucket, move_count)) return slot;
    }
  }
  return nullptr;
}

// Cuckoo displacement along a path of exactly `move_count` moves. Shorter paths have failed, so a path that
// ends in an empty slot visits no bucket twice.
IndexSlot* Index::vacate_slot(const Table& table, uint32_t shard, Bucket& bucket, int move_count) {
  if (move_count == 0) {
    const uint32_t mask = match_short_tag({&bucket, &bucket}, 0);
    return mask == 0 ? nullptr : &bucket.slots[std::countr_zero(mask)];
  }
  std::array<Bucket*, Bucket::kSlotCount> alternatives{};
  for (uint32_t index = 0; index < Bucket::kSlotCount; ++index) {
    const BucketPair buckets = get_buckets(table, shard, bucket.slots[index].get_tag(offset_mask_));
    alternatives[index] = buckets[0] == &bucket ? buckets[1] : buckets[0];
    __builtin_prefetch(alternatives[index]);
  }
  for (uint32_t index = 0; index < Bucket::kSlotCount; ++index) {
    if (IndexSlot* target = vacate_slot(table, shard, *alternatives[index], move_count - 1)) {
      IndexSlot& source = bucket.slots[index];
      target->store_entry(source.get_tag(offset_mask_), source.load_entry());
      source.clear();
      return &source;
    }
  }
  return nullptr;
}

IndexSlot& Index::find_lowest_slot(uint64_t hash, absl::FunctionRef<int64_t(IndexEntry)> get_rank) const {
  IndexSlot* lowest = nullptr;
  int64_t lowest_rank = 0;
  for (Bucket* bucket : get_buckets(hash)) {
    for (IndexSlot& slot : bucket->slots) {
      const int64_t rank = get_rank(slot.load_entry());
      if (lowest == nullptr || rank < lowest_rank) std::tie(lowest, lowest_rank) = std::pair(&slot, rank);
    }
  }
  return *lowest;
}

void Index::add_ghost(uint64_t hash) const {
  uint32_t& ghosts = get_buckets(hash)[0]->ghosts;
  ghosts = (ghosts << kGhostBits) | get_ghost_fingerprint(get_tag(hash));
}

bool Index::has_ghost(uint64_t hash) const {
  const uint32_t ghosts = get_buckets(hash)[0]->ghosts;
  const uint32_t fingerprint = get_ghost_fingerprint(get_tag(hash));
  for (int shift = 0; shift < 32; shift += kGhostBits) {
    if (((ghosts >> shift) & kGhostMask) == fingerprint) return true;
  }
  return false;
}

void Index::sweep_shard(uint32_t shard, absl::FunctionRef<bool(IndexSlot&)> should_remove) {
  const std::scoped_lock lock(get_shard_lock(shard));
  const Table& table = get_table(shard);
  for (uint32_t index = 0; index < table.buckets_per_shard; ++index) {
    for (IndexSlot& slot : get_bucket(table, shard, index).slots) {
      if (!slot.load_entry().is_empty() && should_remove(slot)) slot.clear();
    }
  }
}

// Workers hold one lock at a time, so taking several cannot deadlock.
void Index::move_block(uint32_t block, uint32_t target) {
  for (Table* table : {table_.get(), next_table_.get()}) {
    if (table == nullptr) continue;
    const auto found = std::find(table->blocks.begin() + static_cast<ptrdiff_t>(table->released_block_count),
                                 table->blocks.end(), block);
    if (found == table->blocks.end()) continue;
    const size_t position = found - table->blocks.begin();
    const uint32_t first_shard = (position << block_shift_) / table->buckets_per_shard;
    const uint32_t lock_count = std::min<size_t>(locks_.size(), (block_mask_ / table->buckets_per_shard) + 2);
    for (uint32_t index = 0; index < lock_count; ++index) get_shard_lock(first_shard + index).lock();
    // Hits update entries without a lock, so the copy reads them atomically.
    Bucket* source = table->block_addresses[position];
    auto* copy = reinterpret_cast<Bucket*>(get_block_address(target));
    for (uint32_t index = 0; index <= block_mask_; ++index) {
      copy[index].ghosts = source[index].ghosts;
      for (uint32_t slot = 0; slot < Bucket::kSlotCount; ++slot) {
        copy[index].slots[slot].store_entry(source[index].slots[slot].get_tag(offset_mask_),
                                            source[index].slots[slot].load_entry());
      }
    }
    *found = target;
    table->block_addresses[position] = copy;
    ++layout_version_;
    for (uint32_t index = 0; index < lock_count; ++index) get_shard_lock(first_shard + index).unlock();
  }
}

std::unique_ptr<Index::Table> Index::make_table(uint32_t block_count) const {
  auto table = std::make_unique<Table>();
  table->buckets_per_shard = geometry_.count_buckets_per_shard(block_count);
  table->block_addresses = std::vector<std::atomic<Bucket*>>(block_count);
  return table;
}

void Index::append_block(Table& table, uint32_t block) const {
  char* address = get_block_address(block);
  std::memset(address, 0, geometry_.block_bytes);
  table.block_addresses[table.blocks.size()] = reinterpret_cast<Bucket*>(address);
  table.blocks.push_back(block);
}

void Index::start_resize(uint32_t block_count) {
  next_table_ = make_table(block_count);
  table_->successor = next_table_.get();
  block_count_ = block_count;
}

uint32_t Index::get_peak_block_count() const {
  const size_t held_count =
      table_->blocks.size() - table_->released_block_count + (is_resizing() ? next_table_->blocks.size() : 0);
  const uint32_t block_count = std::max<uint32_t>(held_count, block_count_);
  // One shard is in both tables at once, and each table has a partly used block.
  return block_count + (block_count / geometry_.shard_count) + 2;
}

bool Index::needs_block() const {
  if (!is_resizing()) return false;
  const uint64_t end = uint64_t{table_->migrated_shard_count + 1} * next_table_->buckets_per_shard;
  return end > next_table_->blocks.size() << block_shift_;
}

std::vector<uint32_t> Index::migrate_shard(absl::FunctionRef<void(IndexEntry)> on_drop) {
  const uint32_t shard = table_->migrated_shard_count;
  {
    const std::scoped_lock lock(get_shard_lock(shard));
    for (uint32_t index = 0; index < table_->buckets_per_shard; ++index) {
      for (IndexSlot& source : get_bucket(*table_, shard, index).slots) {
        const IndexEntry entry = source.load_entry();
        if (entry.is_empty()) continue;
        const Tag tag = source.get_tag(offset_mask_);
        if (IndexSlot* target = find_empty_slot(*next_table_, shard, tag)) {
          target->store_entry(tag, entry);
        } else {
          on_drop(entry);
        }
      }
    }
    table_->migrated_shard_count = shard + 1;
    ++layout_version_;
  }
  const bool is_last = shard + 1 == geometry_.shard_count;
  const size_t end =
      is_last ? table_->blocks.size() : (uint64_t{shard + 1} * table_->buckets_per_shard) >> block_shift_;
  const std::span blocks = std::span(table_->blocks).first(end).subspan(table_->released_block_count);
  table_->released_block_count = end;
  if (is_last) {
    published_table_ = next_table_.get();
    previous_table_ = std::exchange(table_, std::move(next_table_));
  }
  return {blocks.begin(), blocks.end()};
}

}  // namespace memtide
