#include "cache/index/index.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <functional>
#include <mutex>
#include <ranges>
#include <utility>

#include "serialization/state_error.h"

namespace memtide {
namespace {

constexpr uint32_t kMaxLockCount = 4096;
constexpr uint32_t kBucketsPerStep = 2048;
constexpr int kMaxMovesPerInsertion = 3;
constexpr double kMaxLoadFactor = 0.97;
constexpr double kEnlargedLoadFactor = 0.85;
// An enlarged shard has at most this many times its previous buckets.
constexpr uint32_t kMaxEnlargement = 2;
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
      table_(make_table(block_count_, block_count_)) {
  for (const uint32_t block : blocks) append_block(*table_, block);
  published_table_ = table_.get();
}

IndexSlot* Index::find_slot(uint64_t hash, IndexEntry entry) const {
  entry = IndexEntry::from_bits(entry.get_bits() | (get_tag(hash) >> 16));
  for (Candidates candidates = find_candidates(hash); candidates.find_next();) {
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
    if (move_count == kMaxMovesPerInsertion) has_crowded_shard_.store(true, std::memory_order_relaxed);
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
    prefetch_line(alternatives[index]);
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

uint32_t Index::get_shards_per_step() const {
  return 1 + (kBucketsPerStep /
              geometry_.count_buckets_per_shard(std::max(get_held_block_count(), get_block_count())));
}

void Index::sweep_shard(uint32_t shard, absl::FunctionRef<bool(IndexSlot&)> should_remove) {
  const std::scoped_lock lock(get_shard_lock(shard));
  visit_slots(get_table(shard), shard, [&](IndexSlot& slot) {
    if (should_remove(slot)) slot.clear();
  });
}

void Index::append_hashes(uint32_t shard, std::vector<uint64_t>& hashes) {
  const auto first_index = static_cast<ptrdiff_t>(hashes.size());
  sweep_shard(shard, [&](IndexSlot& slot) {
    hashes.push_back((uint64_t{shard} << (64 - shard_bits_)) |
                     ((slot.get_tag(offset_mask_) << (64 - 16 - kTaggedOffsetBits)) >> shard_bits_));
    return false;
  });
  std::sort(hashes.begin() + first_index, hashes.end());
  hashes.erase(std::unique(hashes.begin() + first_index, hashes.end()), hashes.end());
}

// Skips the empty slots.
void Index::visit_slots(const Table& table, uint32_t shard, absl::FunctionRef<void(IndexSlot&)> visit) const {
  const BucketRange range = table.get_range(shard);
  for (uint64_t position = range.first; position < range.get_end(); ++position) {
    for (IndexSlot& slot : get_bucket(table, position).slots) {
      if (!slot.load_entry().is_empty()) visit(slot);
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
    const auto shards = std::views::iota(
        0U, table == table_.get() ? geometry_.shard_count : table_->migrated_shard_count + 1);
    const uint32_t first_shard =
        std::ranges::partition_point(
            shards,
            [&](uint32_t shard) { return table->get_range(shard).get_end() <= position << block_shift_; }) -
        shards.begin();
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

std::unique_ptr<Index::Table> Index::make_table(uint32_t block_count, uint32_t max_block_count) const {
  auto table = std::make_unique<Table>();
  table->buckets_per_shard = geometry_.count_buckets_per_shard(block_count);
  table->regular_shard_count = geometry_.shard_count;
  table->first_buckets.resize(geometry_.shard_count + 1);
  table->first_buckets[1] = table->buckets_per_shard;
  table->block_addresses = std::vector<std::atomic<Bucket*>>(max_block_count);
  return table;
}

void Index::append_block(Table& table, uint32_t block) const {
  char* address = get_block_address(block);
  std::memset(address, 0, geometry_.block_bytes);
  table.block_addresses[table.blocks.size()] = reinterpret_cast<Bucket*>(address);
  table.blocks.push_back(block);
}

void Index::start_resize(uint32_t block_count) {
  next_table_ = make_table(block_count, block_count + (kMaxEnlargement * block_count_));
  table_->successor = next_table_.get();
  block_count_ = block_count;
}

uint32_t Index::get_held_block_count() const {
  return table_->blocks.size() - table_->released_block_count +
         (is_resizing() ? next_table_->blocks.size() : 0);
}

uint32_t Index::get_peak_block_count() const {
  const uint32_t block_count = std::max<uint32_t>(get_held_block_count(), block_count_);
  // One shard is in both tables at once, and each table has a partly used block.
  return block_count + (block_count / geometry_.shard_count) + 2;
}

bool Index::needs_block() const {
  if (!is_resizing()) return false;
  return next_table_->get_range(table_->migrated_shard_count).get_end() > next_table_->blocks.size()
                                                                              << block_shift_;
}

// It counts the used slots apart from the buckets, since a search of a bucket would wait for the last store
// to it.
std::vector<IndexSlot*> Index::distribute_entries() {
  const uint32_t shard = table_->migrated_shard_count;
  const BucketRange source = table_->get_range(shard);
  const BucketRange target = next_table_->get_range(shard);
  std::vector<uint16_t> used_counts(target.count);
  std::vector<IndexSlot*> remaining_slots;
  for (uint64_t position = source.first; position < source.get_end(); ++position) {
    Bucket& bucket = get_bucket(*table_, position);
    for (uint32_t mask = ~match_short_tag({&bucket, &bucket}, 0) % (1U << Bucket::kSlotCount); mask != 0;
         mask &= mask - 1) {
      IndexSlot& slot = bucket.slots[std::countr_zero(mask)];
      const Tag tag = slot.get_tag(offset_mask_);
      const auto [first, second] = get_positions(tag, target.count);
      // The emptier bucket, without a branch that would be mispredicted half of the time.
      const uint64_t choice = std::min((uint64_t{used_counts[first]} << 32) | first,
                                       (uint64_t{used_counts[second]} << 32) | second);
      const uint64_t used_count = choice >> 32;
      const auto chosen = static_cast<uint32_t>(choice);
      if (used_count == Bucket::kSlotCount) [[unlikely]] {
        remaining_slots.push_back(&slot);
        continue;
      }
      ++used_counts[chosen];
      get_bucket(*next_table_, target.first + chosen).slots[used_count].store_entry(tag, slot.load_entry());
    }
  }
  return remaining_slots;
}

size_t Index::copy_entries(std::span<IndexSlot* const> slots) {
  const auto first_failure = std::ranges::find_if(slots, [&](IndexSlot* source) {
    const Tag tag = source->get_tag(offset_mask_);
    IndexSlot* target = find_empty_slot(*next_table_, table_->migrated_shard_count, tag);
    if (target != nullptr) target->store_entry(tag, source->load_entry());
    return target == nullptr;
  });
  return first_failure - slots.begin();
}

bool Index::enlarge_shard(size_t entry_count) {
  Table& table = *next_table_;
  const uint32_t shard = table_->migrated_shard_count;
  const BucketRange range = table.get_range(shard);
  const auto required_count =
      static_cast<uint64_t>(static_cast<double>(entry_count) / kEnlargedLoadFactor / Bucket::kSlotCount);
  const uint64_t count =
      std::min(std::max(range.count, required_count) + 1, kMaxEnlargement * table_->get_range(shard).count);
  if (count <= range.count) return false;
  table.first_buckets[shard + 1] = range.first + count;
  table.regular_shard_count = std::min<uint32_t>(table.regular_shard_count, shard);
  const uint64_t end =
      range.first + count + (uint64_t{geometry_.shard_count - shard - 1} * table.buckets_per_shard);
  block_count_ = std::max<uint32_t>(block_count_, (end + block_mask_) >> block_shift_);
  return true;
}

std::vector<uint32_t> Index::migrate_shard(uint32_t max_block_count,
                                           absl::FunctionRef<int64_t(IndexEntry)> get_rank,
                                           absl::FunctionRef<void(IndexEntry)> on_drop) {
  const uint32_t shard = table_->migrated_shard_count;
  const bool is_last = shard + 1 == geometry_.shard_count;
  {
    const std::scoped_lock lock(get_shard_lock(shard));
    if (const std::vector<IndexSlot*> displacing = distribute_entries();
        copy_entries(displacing) < displacing.size()) {
      std::vector<IndexSlot*> slots;
      visit_slots(*table_, shard, [&](IndexSlot& slot) { slots.push_back(&slot); });
      visit_slots(*next_table_, shard, [](IndexSlot& slot) { slot.clear(); });
      if (block_count_ < max_block_count && enlarge_shard(slots.size())) return {};
      // Hits change ranks without the lock, so each is read once.
      std::vector<std::pair<int64_t, IndexSlot*>> ranks;
      ranks.reserve(slots.size());
      for (IndexSlot* slot : slots) ranks.emplace_back(get_rank(slot->load_entry()), slot);
      std::ranges::stable_sort(ranks, std::greater(), &std::pair<int64_t, IndexSlot*>::first);
      std::ranges::copy(std::views::values(ranks), slots.begin());
      for (const IndexSlot* slot : std::span(slots).subspan(copy_entries(slots))) on_drop(slot->load_entry());
    }
    if (!is_last) {
      next_table_->first_buckets[shard + 2] =
          next_table_->first_buckets[shard + 1] + next_table_->buckets_per_shard;
    }
    table_->migrated_shard_count = shard + 1;
    ++layout_version_;
  }
  const size_t end = is_last ? table_->blocks.size() : table_->get_range(shard).get_end() >> block_shift_;
  const std::span blocks = std::span(table_->blocks).first(end).subspan(table_->released_block_count);
  table_->released_block_count = end;
  if (is_last) {
    has_crowded_shard_ = false;
    published_table_ = next_table_.get();
    previous_table_ = std::exchange(table_, std::move(next_table_));
  }
  return {blocks.begin(), blocks.end()};
}

std::vector<uint32_t> Index::list_held_blocks() const {
  const std::span held_blocks = std::span(table_->blocks).subspan(table_->released_block_count);
  std::vector<uint32_t> blocks(held_blocks.begin(), held_blocks.end());
  if (is_resizing()) blocks.insert(blocks.end(), next_table_->blocks.begin(), next_table_->blocks.end());
  return blocks;
}

uint64_t Index::find_last_cas_token() const {
  return std::ranges::max(locks_ | std::views::transform(&ShardLock::get_last_cas_token));
}

void Index::restore_tables(uint64_t last_cas_token) {
  for (ShardLock& lock : locks_) lock.take_cas_token(last_cas_token);
  const uint32_t migrated_count = table_->migrated_shard_count;
  require_state(migrated_count < (is_resizing() ? geometry_.shard_count : 1) &&
                    block_count_ < (1U << kSegmentIdBits) &&
                    (!is_resizing() ||
                     (next_table_->migrated_shard_count == 0 && next_table_->released_block_count == 0)),
                "the index has {} migrated shards and {} blocks", migrated_count, block_count_.load());
  restore_table(*table_, migrated_count, geometry_.shard_count, 0);
  if (!is_resizing()) return;
  restore_table(*next_table_, 0, migrated_count, block_count_ + (kMaxEnlargement * table_->blocks.size()));
  table_->successor = next_table_.get();
}

void Index::renumber_blocks(absl::FunctionRef<uint32_t(uint32_t)> get_new_block) {
  for (Table* table : {table_.get(), next_table_.get()}) {
    for (size_t index = 0; table != nullptr && index < table->blocks.size(); ++index) {
      table->blocks[index] = get_new_block(table->blocks[index]);
      table->block_addresses[index] = reinterpret_cast<Bucket*>(get_block_address(table->blocks[index]));
    }
  }
}

void Index::restore_table(Table& table, uint32_t first_shard, uint32_t end_shard,
                          size_t max_block_count) const {
  require_state(table.first_buckets.size() == geometry_.shard_count + 1 &&
                    table.released_block_count <= table.blocks.size(),
                "a table of the index does not have {} shards", geometry_.shard_count);
  const uint64_t bucket_count = table.blocks.size() << block_shift_;
  for (uint32_t shard = first_shard; shard < end_shard; ++shard) {
    const auto [first, count] = table.get_range(shard);
    require_state(count >= IndexGeometry::kMinBucketsPerShard && count <= bucket_count &&
                      first >= table.released_block_count << block_shift_ && first <= bucket_count - count,
                  "shard {} of the index lies outside its blocks", shard);
  }
  table.block_addresses = std::vector<std::atomic<Bucket*>>(std::max(max_block_count, table.blocks.size()));
  for (size_t index = 0; index < table.blocks.size(); ++index)
    table.block_addresses[index] = reinterpret_cast<Bucket*>(get_block_address(table.blocks[index]));
}

}  // namespace memtide
