#include "cache/store/item_store.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/arithmetic.h"
#include "market/curve/curve_estimator.h"

namespace memtide {
namespace {

uint64_t sum_over_threads(const std::vector<ThreadState>& states, auto get_thread_counter) {
  int64_t sum = 0;
  for (const ThreadState& state : states) sum += std::invoke(get_thread_counter, state).get_value();
  return std::max<int64_t>(sum, 0);  // The threads' values are not read at one instant.
}

// The workers, and the threads that run maintenance jobs.
uint32_t count_threads(const CacheOptions& options, const Geometry& geometry) {
  return options.worker_count +
         std::clamp(options.size_pages * geometry.slots_per_page / options.slots_per_job_thread, 1U,
                    options.maintenance_thread_count);
}

std::vector<SlotIndex> allocate_empty_index(const Geometry& geometry, Log& log) {
  std::vector<SlotIndex> blocks(log.get_status().page_count > 0 ? geometry.index.get_min_block_count() : 0);
  for (SlotIndex& block : blocks) block = log.allocate_index_block(0).value();
  return blocks;
}

}  // namespace

ItemStore::ItemStore(CacheOptions cache_options, std::span<const PageIndex> local_pages,
                     const PageArena& arena, CurveEstimator& curve_estimator)
    : options_(std::move(cache_options)),
      geometry_(arena.get_page_bytes(), options_.size_pages),
      epochs_(count_threads(options_, geometry_)),
      log_(geometry_, arena, epochs_, local_pages, options_.worker_count),
      index_(geometry_.index, log_.get_slot_address(0), allocate_empty_index(geometry_, log_)),
      chains_(geometry_.get_chain_id_count()),
      estimator_(curve_estimator),
      access_times_(uint64_t{options_.size_pages} * geometry_.page_bytes, options_.worker_count,
                    options_.secret),
      removals_(uint64_t{options_.size_pages} * geometry_.page_bytes),
      thread_states_(count_threads(options_, geometry_) + 1) {}

uint64_t ItemStore::get_counter(Counter counter) const {
  return sum_over_threads(thread_states_, [counter](const ThreadState& state) -> auto& {
    return state.counters[static_cast<size_t>(counter)];
  });
}

CacheCounters ItemStore::get_counters() const {
  CacheCounters counters;
  for (size_t index = 0; index < counters.values.size(); ++index)
    counters.values[index] = get_counter(static_cast<Counter>(index));
  return counters;
}

uint64_t ItemStore::get_entry_count() const {
  return sum_over_threads(thread_states_, &ThreadState::entry_count);
}

uint64_t ItemStore::get_live_bytes() const {
  return sum_over_threads(thread_states_, &ThreadState::live_bytes);
}

uint64_t ItemStore::get_local_data_bytes() const {
  const uint32_t slot_count = log_.get_status().page_count * geometry_.slots_per_page;
  return uint64_t{subtract_saturating(slot_count, count_metadata_slots())} * geometry_.segment_bytes;
}

bool ItemStore::is_lost(IndexEntry entry) const {
  if (entry.is_chain()) return is_lost(get_chain(entry));
  return log_.get_address(entry.segment) == nullptr && !log_.is_live(log_.get_segment(entry.segment));
}

bool ItemStore::is_lost(const Chain& chain) const {
  return chain.is_evicted || std::ranges::any_of(chain.chunks, [&](const Chunk& chunk) {
           return log_.find_live_segment(chunk.get_segment()) == nullptr;
         });
}

Cause ItemStore::find_loss_cause(IndexEntry entry) const {
  if (entry.is_chain()) return find_loss_cause(get_chain(entry));
  return is_lost(entry) ? log_.get_segment(entry.segment).get_loss_cause() : Cause::kUnknown;
}

Cause ItemStore::find_loss_cause(const Chain& chain) const {
  for (const Chunk& chunk : chain.chunks) {
    if (log_.find_live_segment(chunk.get_segment()) == nullptr)
      return log_.get_segment(chunk.segment).get_loss_cause();
  }
  return chain.is_evicted ? Cause::kEvicted : Cause::kUnknown;
}

size_t ItemStore::get_record_bytes(IndexEntry entry) const {
  if (entry.is_chain()) return get_chain(entry).get_record_bytes();
  if (const char* address = log_.get_address(entry.segment))
    return Record::decode_size(address + geometry_.get_offset(entry));
  const std::optional<DirectoryRecord> record =
      log_.get_directories().find_record(log_.get_segment(entry.segment), geometry_.get_offset(entry));
  return record ? record->stored_bytes - kSealTagBytes : 0;
}

ChainReference ItemStore::create_chain(std::string_view key, uint64_t hash) {
  ChainReference chain = chains_.create_chain(key, hash);
  if (chain) unindexed_chain_ids_.add_id(chain->id);
  return chain;
}

void ItemStore::insert_entry(IndexSlot& slot, uint64_t hash, IndexEntry entry, ThreadState& state) {
  if (const IndexEntry evicted = slot.load_entry(); !evicted.is_empty())
    count_eviction(evicted, index_.get_key_id(index_.get_shard(hash), slot), state);
  exchange_entry(slot, hash, entry, state);
}

void ItemStore::update_entry(IndexSlot& slot, uint64_t hash, IndexEntry entry) const {
  const IndexEntry source = slot.load_entry();
  if (source.segment != entry.segment) {
    change_entry_count(source, -1);
    change_entry_count(entry, 1);
  }
  slot.store_entry(index_.get_tag(hash), entry);
}

bool ItemStore::try_set_expiry(IndexEntry entry, UnixSeconds expiry) {
  if (entry.is_chain()) {
    set_chain_expiry(get_chain(entry), expiry);
    return true;
  }
  Segment& segment = log_.get_segment(entry.segment);
  const uint32_t offset = geometry_.get_offset(entry);
  const SegmentState state = segment.state;
  if (state == SegmentState::kLocal) return log_.try_update_expiry(segment, offset, expiry);
  if (state == SegmentState::kRemote) log_.get_directories().set_expiry(segment, offset, expiry);
  return true;  // A dropped item needs none.
}

void ItemStore::remove_entry(IndexSlot& slot, uint64_t hash, Cause cause, ThreadState& state) {
  const IndexEntry entry = slot.load_entry();
  slot.clear();
  count_removal(entry, cause, index_.get_key_id(hash), state);
  account_removal(entry, state);
}

void ItemStore::evict_entry(IndexSlot& slot, uint64_t hash, ThreadState& state) {
  const IndexEntry entry = slot.load_entry();
  count_eviction(entry, index_.get_key_id(hash), state);
  slot.clear();
  index_.add_ghost(hash);
  if (entry.is_chain()) {
    account_removal(entry, state);
  } else {
    state.entry_count.add(-1);
    change_entry_count(entry, -1);
  }
}

void ItemStore::account_replaced_entries(ThreadState& state) const {
  for (const IndexEntry entry : state.replaced_entries) {
    if (!entry.is_chain()) prefetch_for_write(&log_.get_segment(entry.segment).dead_bytes);
  }
  for (const IndexEntry entry : state.replaced_entries) account_removal(entry, state);
  state.replaced_entries.clear();
}

void ItemStore::remove_lost_entries(uint32_t shard, ThreadState& state) {
  index_.sweep_shard(shard, [&](IndexSlot& slot) {
    const IndexEntry entry = slot.load_entry();
    const Cause cause = find_loss_cause(entry);
    if (cause == Cause::kUnknown) return false;
    count_removal(entry, cause, index_.get_key_id(shard, slot), state);
    // Without a local copy or a directory, the record's size is unknown. Log::reclaim_slots accounts for it.
    const bool has_size = entry.is_chain() || log_.get_segment(entry.segment).kind == SegmentKind::kOverflow;
    has_size ? account_removal(entry, state) : state.entry_count.add(-1);
    return true;
  });
}

void ItemStore::account_dropped_entry(IndexEntry entry, ThreadState& state) {
  count_eviction(entry, /*key_id=*/0, state);
  account_removal(entry, state);
}

void ItemStore::account_removal(IndexEntry entry, ThreadState& state) const {
  state.entry_count.add(-1);
  if (entry.is_chain()) {
    Chain& chain = get_chain(entry);
    if (chain.reference_count > 1) unindexed_chain_ids_.add_id(chain.id);
    return intrusive_ptr_release(&chain);
  }
  Segment& segment = log_.get_segment(entry.segment);
  uint32_t stored_bytes = 0;
  if (segment.kind == SegmentKind::kOverflow) {
    change_entry_count(entry, -1);
    stored_bytes = log_.get_directories().mark_dead(segment, geometry_.get_offset(entry));
  }
  if (stored_bytes == 0) stored_bytes = get_record_bytes(entry) + segment.get_tag_bytes();
  account_garbage(segment, stored_bytes, state);
}

void ItemStore::count_eviction(IndexEntry entry, uint64_t key_id, ThreadState& state) {
  if (const Cause cause = find_loss_cause(entry); cause != Cause::kUnknown)
    return count_removal(entry, cause, key_id, state);
  count_removal(entry, Cause::kEvicted, key_id, state);
  state.add_count(Counter::kEvictedBytes, static_cast<int64_t>(get_record_bytes(entry)));
}

void ItemStore::account_garbage(Segment& segment, uint32_t byte_count, ThreadState& state) {
  segment.dead_bytes.fetch_add(byte_count, std::memory_order_relaxed);
  state.live_bytes.add(-int64_t{byte_count});
}

void ItemStore::set_chain_expiry(Chain& chain, UnixSeconds expiry) const {
  chain.expiry = expiry;
  if (expiry == 0) return;
  for (const Chunk& chunk : chain.chunks) log_.get_segment(chunk.segment).schedule_expiry_scan(expiry);
}

void ItemStore::erase_chunks(Chain& chain, uint32_t value_offset, ThreadState& state) const {
  const auto* first = chain.find_chunk(value_offset);
  for (const Chunk& chunk : std::span(first, chain.chunks.cend())) {
    if (Segment* segment = log_.find_live_segment(chunk.get_segment())) {
      if (segment->kind == SegmentKind::kOverflow) log_.get_directories().mark_dead(*segment, chunk.offset);
      account_garbage(*segment, kChunkHeaderBytes + chunk.value_bytes + segment->get_tag_bytes(), state);
    }
  }
  chain.chunks.erase(first, chain.chunks.end());
}

void ItemStore::replace_last_chunks(Chain& chain, const Chunk& chunk, ThreadState& state) const {
  erase_chunks(chain, chunk.value_offset, state);
  chain.chunks.push_back(chunk);
  chain.value_bytes = chunk.value_offset + chunk.value_bytes;
}

void ItemStore::set_chain_fields(Chain& chain, const Item& item) const {
  chain.cas = item.cas;
  chain.client_flags = item.client_flags;
  set_chain_expiry(chain, item.expiry);
  chain.is_stale = item.is_stale;
  chain.has_recache_winner = item.has_recache_winner;
}

void ItemStore::discard_chunks(Chain& chain, ThreadState& state) const {
  erase_chunks(chain, 0, state);
  chain.chunks.clear();  // Frees their memory.
  chain.is_evicted = true;
}

std::string_view ItemStore::find_local_value(const Chunk& chunk) const {
  const Segment& segment = log_.get_segment(chunk.segment);
  if (segment.state != SegmentState::kLocal) return {};
  const char* address = log_.get_slot_address(segment.slot);
  // Read last: a reused id gets its sequence first.
  if (segment.sequence != chunk.sequence) return {};
  return {address + chunk.offset + kChunkHeaderBytes, chunk.value_bytes};
}

void ItemStore::replace_chunk(Chain& chain, std::span<const Chunk> copies) {
  const auto* next = chain.chunks.erase(chain.find_chunk(copies.front().value_offset));
  chain.chunks.insert(next, copies.begin(), copies.end());
  if (chain.compression.is_compressed()) add_compressed_chunks(chain, copies);
}

void ItemStore::add_compressed_chunks(const Chain& chain, std::span<const Chunk> chunks) {
  for (const Chunk& chunk : chunks) {
    const uint32_t saved_bytes =
        uint64_t{chain.compression.saved_bytes} * chunk.value_bytes / chain.value_bytes;
    log_.add_compressed_value(log_.get_segment(chunk.segment),
                              {saved_bytes, chain.compression.dictionary_mask});
  }
}

bool ItemStore::copy_value(const Chain& chain, char* destination,
                           absl::FunctionRef<std::string_view(const Chunk&)> find_remote_value) const {
  return !chain.is_evicted && std::ranges::all_of(chain.chunks, [&](const Chunk& chunk) {
    std::string_view bytes = find_local_value(chunk);
    if (bytes.empty()) bytes = find_remote_value(chunk);
    return bytes.copy(destination + chunk.value_offset, chunk.value_bytes) == chunk.value_bytes;
  });
}

void ItemStore::schedule_flush(UnixSeconds time, UnixSeconds now) {
  const std::scoped_lock lock(flush_mutex_);
  flush_time_ = time;
  flush_if_due(now);
}

void ItemStore::flush_if_due(UnixSeconds now) {
  if (flush_time_ > now) return;
  // Before, so that no later segment gets a value under an old dictionary. After, so that no training goes on
  // with samples of flushed values.
  compressor_.get_dictionaries().start_generation();
  log_.flush_segments();
  compressor_.get_dictionaries().start_generation();
  flush_time_ = kNoFlush;
  estimator_.clear();
  policy_.clear();
  options_.callbacks.request_maintenance();
}

std::vector<ChainId> ItemStore::list_unindexed_chains(ChainId first_id, ChainId end_id) const {
  constexpr ChainId kPrefetchDistance = 16;
  std::vector<ChainId> ids;
  for (ChainId id = first_id; id < end_id; ++id) {
    if (id + kPrefetchDistance < end_id) {
      for (const Bucket* bucket : index_.get_buckets(chains_.get_chain(id + kPrefetchDistance).hash))
        prefetch_line(bucket);
    }
    const Chain& chain = chains_.get_chain(id);
    if (chain.reference_count > 0 && find_chain_slot(chain) == nullptr) ids.push_back(id);
  }
  return ids;
}

void ItemStore::restore_chains(ChainId first_id, ChainId end_id, std::span<const ChainId> unindexed_ids) {
  chains_.restore_chains(first_id, end_id, log_.get_end_id());
  for (ChainId min_id = first_id; const ChainId id : unindexed_ids) {
    require_state(id >= min_id && id < end_id && chains_.get_chain(id).reference_count > 0,
                  "the unindexed chain {} is missing", id);
    min_id = id + 1;
    restored_chain_ids_.add_id(id);
    unindexed_chain_ids_.add_id(id);
  }
}

void ItemStore::release_restored_chains() {
  for (const ChainId id : restored_chain_ids_.take_ids()) intrusive_ptr_release(&chains_.get_chain(id));
}

void ItemStore::restore_totals(const CacheCounters& counters, uint64_t entry_count) {
  index_.renumber_blocks([&](SlotIndex block) { return log_.translate_slot(block); });
  log_.set_page_map({});
  log_.verify_index_blocks(index_.list_held_blocks());
  ThreadState& state = get_maintenance_state();
  for (size_t index = 0; index < counters.values.size(); ++index)
    state.counters[index].add(static_cast<int64_t>(counters.values[index]));
  state.entry_count.add(static_cast<int64_t>(entry_count));
  for (SegmentId id = kFirstSegmentId; id < log_.get_end_id(); ++id) {
    const Segment& segment = log_.get_segment(id);
    if (segment.state != SegmentState::kFree)
      state.live_bytes.add(int64_t{segment.get_used_bytes()} - segment.dead_bytes);
  }
}

}  // namespace memtide
