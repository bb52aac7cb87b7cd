#include "cache/index.h"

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
constexpr uint32_t kMinBucketsPerShard = 2;
constexpr int kMaxMovesPerInsertion = 2;
constexpr double kMaxLoadFactor = 0.97;
constexpr double kShardImbalanceSigmas = 4;

// A bucket's ghosts form a FIFO queue of nonzero fingerprints.
constexpr int kGhostBits = 10;
constexpr int kGhostsPerBucket = 6;
constexpr uint64_t kGhostMask = (uint64_t{1} << kGhostBits) - 1;

uint32_t get_empty_slot_mask(const Bucket& bucket) {
  uint32_t mask = 0;
#pragma GCC unroll 7
  for (uint32_t index = 0; index < Bucket::kSlotCount; ++index) {
    mask |= static_cast<uint32_t>(bucket.slots[index].load(std::memory_order_relaxed) == 0) << index;
  }
  return mask;
}

uint32_t count_extents(uint64_t bucket_count, uint32_t extent_bytes) {
  return static_cast<uint32_t>(((bucket_count * sizeof(Bucket)) + extent_bytes - 1) / extent_bytes);
}

}  // namespace

Index::Index(const IndexFormat& format, const PageArena& arena, std::span<const PageIndex> pages)
    : format_(format),
      arena_(arena),
      block_bucket_count_(arena.get_page_bytes() / kBlocksPerPage / sizeof(Bucket)),
      locks_(std::min(format.get_shard_count(), kMaxLockCount)),
      block_count_(static_cast<uint32_t>(pages.size()) * kBlocksPerPage),
      table_(make_table(block_count_)) {
  for (const PageIndex page : pages) append_extent(*table_, {.page = page});
  published_table_ = table_.get();
}

uint32_t Index::get_min_page_count(const IndexFormat& format, uint32_t page_bytes) {
  return count_extents(uint64_t{format.get_shard_count()} * kMinBucketsPerShard, page_bytes);
}

uint32_t Index::get_required_block_count(uint64_t entry_count) const {
  const double mean = static_cast<double>(entry_count) / format_.get_shard_count();
  const double slot_count = (mean + (kShardImbalanceSigmas * std::sqrt(mean))) / kMaxLoadFactor;
  const auto bucket_count =
      std::max<uint64_t>(kMinBucketsPerShard, std::llround(std::ceil(slot_count / Bucket::kSlotCount)));
  return count_extents(bucket_count * format_.get_shard_count(), arena_.get_page_bytes() / kBlocksPerPage);
}

IndexSlot* Index::find_empty_slot(uint64_t hash) {
  const uint32_t shard = format_.get_shard(hash);
  return find_empty_slot(get_table(shard), shard, format_.get_hash_tag(hash));
}

IndexSlot* Index::find_empty_slot(const Table& table, uint32_t shard, uint64_t tag) {
  const std::array buckets = get_buckets(table, shard, tag);
  const std::array masks = {get_empty_slot_mask(*buckets[0]), get_empty_slot_mask(*buckets[1])};
  const size_t emptier = std::popcount(masks[1]) > std::popcount(masks[0]) ? 1 : 0;
  if (masks[emptier] != 0) return &buckets[emptier]->slots[std::countr_zero(masks[emptier])];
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
    const uint32_t mask = get_empty_slot_mask(bucket);
    return mask == 0 ? nullptr : &bucket.slots[std::countr_zero(mask)];
  }
  std::array<Bucket*, Bucket::kSlotCount> alternatives{};
  for (uint32_t index = 0; index < Bucket::kSlotCount; ++index) {
    const std::array buckets = get_buckets(table, shard, format_.get_entry_tag(bucket.slots[index]));
    alternatives[index] = buckets[0] == &bucket ? buckets[1] : buckets[0];
    __builtin_prefetch(alternatives[index]);
  }
  for (uint32_t index = 0; index < Bucket::kSlotCount; ++index) {
    if (IndexSlot* target = vacate_slot(table, shard, *alternatives[index], move_count - 1)) {
      target->store(bucket.slots[index], std::memory_order_release);
      bucket.slots[index].store(0, std::memory_order_release);
      return &bucket.slots[index];
    }
  }
  return nullptr;
}

IndexSlot* Index::find_replaceable_slot(uint64_t hash,
                                        absl::FunctionRef<bool(IndexEntry)> is_replaceable) const {
  for (Bucket* bucket : get_buckets(hash)) {
    for (IndexSlot& slot : bucket->slots) {
      if (is_replaceable(slot)) return &slot;
    }
  }
  return nullptr;
}

// NOLINTNEXTLINE(readability-make-member-function-const): the caller modifies the slot.
IndexSlot& Index::find_coldest_slot(uint64_t hash) {
  return *std::ranges::min_element(get_buckets(hash)[0]->slots, {}, [](const IndexSlot& slot) {
    return std::popcount(IndexFormat::get_pattern(slot));
  });
}

uint64_t Index::get_ghost_fingerprint(uint64_t hash) const {
  return std::max<uint64_t>(1, format_.get_tag_value(format_.get_hash_tag(hash)) & kGhostMask);
}

void Index::add_ghost(uint64_t hash) {
  uint64_t& ghosts = get_buckets(hash)[0]->ghosts;
  ghosts = (ghosts << kGhostBits) | get_ghost_fingerprint(hash);
}

bool Index::remove_ghost(uint64_t hash) {
  uint64_t& ghosts = get_buckets(hash)[0]->ghosts;
  const uint64_t fingerprint = get_ghost_fingerprint(hash);
  for (int shift = 0; shift < kGhostsPerBucket * kGhostBits; shift += kGhostBits) {
    if (((ghosts >> shift) & kGhostMask) == fingerprint) {
      ghosts &= ~(kGhostMask << shift);
      return true;
    }
  }
  return false;
}

void Index::sweep_shard(uint32_t shard, absl::FunctionRef<bool(IndexEntry)> should_remove) {
  const std::scoped_lock lock(get_shard_lock(shard));
  const Table& table = get_table(shard);
  for (uint32_t index = 0; index < table.buckets_per_shard; ++index) {
    for (IndexSlot& slot : get_bucket(table, shard, index).slots) {
      const IndexEntry entry = slot;
      if (entry != 0 && should_remove(entry)) slot.store(0, std::memory_order_release);
    }
  }
}

std::unique_ptr<Index::Table> Index::make_table(uint32_t block_count) const {
  auto table = std::make_unique<Table>();
  table->buckets_per_shard = uint64_t{block_count} * block_bucket_count_ / format_.get_shard_count();
  table->extent_size = block_count < kBlocksPerPage ? ExtentSize::kBlock : ExtentSize::kPage;
  const uint32_t extent_block_count = count_blocks(table->extent_size);
  table->extent_shift = std::countr_zero(extent_block_count * block_bucket_count_);
  table->extent_mask = (1U << table->extent_shift) - 1;
  table->extent_addresses.resize(block_count / extent_block_count);
  return table;
}

void Index::append_extent(Table& table, Extent extent) const {
  char* address = get_extent_address(arena_, extent);
  std::memset(address, 0, sizeof(Bucket) << table.extent_shift);
  table.extent_addresses[table.extents.size()] = reinterpret_cast<Bucket*>(address);
  table.extents.push_back(extent);
}

void Index::start_resize(uint32_t block_count) {
  next_table_ = make_table(block_count);
  table_->successor = next_table_.get();
  block_count_ = block_count;
}

uint32_t Index::get_peak_page_count() const {
  // A block counts as a page, since it keeps that page from being released.
  const size_t held_count = table_->extents.size() - table_->released_extent_count +
                            (is_resizing() ? next_table_->extents.size() : 0);
  const uint32_t page_count = std::max<uint32_t>(held_count, get_page_count());
  // One shard is in both tables at once, and each table has a partly used page.
  return page_count + (page_count / format_.get_shard_count()) + 2;
}

std::optional<ExtentSize> Index::get_needed_extent() const {
  if (!is_resizing()) return std::nullopt;
  const uint64_t end = uint64_t{table_->migrated_shard_count + 1} * next_table_->buckets_per_shard;
  if (end <= next_table_->extents.size() << next_table_->extent_shift) return std::nullopt;
  return next_table_->extent_size;
}

std::vector<Extent> Index::migrate_shard(absl::FunctionRef<void(IndexEntry)> on_drop) {
  const uint32_t shard = table_->migrated_shard_count;
  {
    const std::scoped_lock lock(get_shard_lock(shard));
    for (uint32_t index = 0; index < table_->buckets_per_shard; ++index) {
      for (const IndexEntry entry : get_bucket(*table_, shard, index).slots) {
        if (entry == 0) continue;
        if (IndexSlot* slot = find_empty_slot(*next_table_, shard, format_.get_entry_tag(entry))) {
          slot->store(entry, std::memory_order_relaxed);
        } else {
          on_drop(entry);
        }
      }
    }
    table_->migrated_shard_count = shard + 1;
    ++layout_version_;
  }
  const bool is_last = shard + 1 == format_.get_shard_count();
  const size_t end = is_last ? table_->extents.size()
                             : (uint64_t{shard + 1} * table_->buckets_per_shard) >> table_->extent_shift;
  const std::span extents = std::span(table_->extents).first(end).subspan(table_->released_extent_count);
  table_->released_extent_count = end;
  if (is_last) {
    published_table_ = next_table_.get();
    previous_table_ = std::exchange(table_, std::move(next_table_));
  }
  return {extents.begin(), extents.end()};
}

}  // namespace memtide
