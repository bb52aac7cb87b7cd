// One tenant's items: the index, the log and the chains, and the accounting that ties them together. Workers
// use it through CacheAccess, and maintenance removes and moves items. It decides nothing about space.
//
// Entries change only through this class, which keeps these invariants:
// - An entry refers to a record, or holds a reference to a chain.
// - A record that no entry or chain refers to is counted in its segment's dead_bytes.
// - Each item that leaves the cache is counted once, under its cause.
//
// Thread-safe. `state` is always the calling thread's.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/hash.h"
#include "cache/codec/value_compressor.h"
#include "cache/command/access_times.h"
#include "cache/eviction/eviction_policy.h"
#include "cache/index/index.h"
#include "cache/log/cache_options.h"
#include "cache/log/chain.h"
#include "cache/log/log.h"
#include "cache/log/record.h"
#include "cache/store/chain_id_queue.h"
#include "cache/store/eviction_clock.h"
#include "cache/store/promotion_budget.h"
#include "cache/store/recent_misses.h"
#include "cache/store/thread_state.h"
#include "cache/store/update_target.h"

namespace memtide {

class CurveEstimator;

class ItemStore {
 public:
  ItemStore(CacheOptions cache_options, std::span<const PageIndex> local_pages, const PageArena& arena,
            CurveEstimator& curve_estimator);

  const CacheOptions& get_options() const { return options_; }
  const Geometry& get_geometry() const { return geometry_; }
  // Each of these is thread-safe as its header states.
  ReclamationEpochs& get_epochs() { return epochs_; }
  Log& get_log() { return log_; }
  const Log& get_log() const { return log_; }
  Index& get_index() { return index_; }
  const Index& get_index() const { return index_; }
  ChainTable& get_chains() { return chains_; }
  const ChainTable& get_chains() const { return chains_; }
  eviction::EvictionPolicy& get_policy() { return policy_; }
  EvictionClock& get_clock() { return clock_; }
  const EvictionClock& get_clock() const { return clock_; }
  CurveEstimator& get_estimator() { return estimator_; }
  AccessTimes& get_access_times() { return access_times_; }
  RecentMisses& get_recent_misses() { return recent_misses_; }
  UpdateTarget& get_update_target() { return update_target_; }
  PromotionBudget& get_promotion_budget() { return promotion_budget_; }
  const RemovalSample& get_removals() const { return removals_; }
  ValueCompressor& get_compressor() { return compressor_; }
  const ValueCompressor& get_compressor() const { return compressor_; }

  uint32_t get_max_value_bytes() const { return max_value_bytes_.load(std::memory_order_relaxed); }
  void set_max_value_bytes(uint32_t byte_count) { max_value_bytes_ = byte_count; }

  uint64_t hash_key(std::string_view key) const { return hash_bytes(key, options_.secret); }
  KeyDigest make_key_digest(std::string_view key, uint64_t hash) const {
    return KeyDigest::make_for_key(key, hash, options_.secret);
  }

  ThreadState& get_worker_state(uint32_t worker_index) { return thread_states_[worker_index]; }
  // Maintenance jobs run as workers do. Their indexes follow the workers', also in the ReclamationEpochs.
  uint32_t get_job_thread_count() const { return thread_states_.size() - options_.worker_count - 1; }
  ThreadState& get_maintenance_state() { return thread_states_.back(); }
  uint64_t get_counter(Counter counter) const;
  CacheCounters get_counters() const;
  uint64_t get_entry_count() const;
  uint64_t get_live_bytes() const;
  // The size of the local slots that hold no metadata.
  uint64_t get_local_data_bytes() const;
  // Of the index and the directories.
  uint32_t count_metadata_slots() const {
    return index_.get_block_count() + log_.get_directories().get_slot_count();
  }

  // Returns null if all chain ids are in use.
  ChainReference create_chain(std::string_view key, uint64_t hash);
  // The ids of new chains, and of those that clients held at their removal, since the last call.
  std::vector<ChainId> take_unindexed_chain_ids() { return unindexed_chain_ids_.take_ids(); }
  Chain& get_chain(IndexEntry entry) const { return chains_.get_chain(geometry_.get_chain(entry)); }

  // When the item of `entry` is due for eviction.
  EvictionEpoch get_deadline(EvictionTime time, IndexEntry entry, size_t record_bytes, uint64_t hash) const {
    return time.get_last_access(entry) +
           policy_.get_lifetime_offset(entry.item_class, record_bytes + kIndexBytesPerEntry, hash);
  }

  // These require a read section or the maintenance thread, and for a chain its key's lock.

  // Null unless `chain` is in the index.
  IndexSlot* find_chain_slot(const Chain& chain) const {
    return index_.find_slot(chain.hash, geometry_.make_chain_entry(chain.id));
  }
  // True if a part of the item is in a segment that has been dropped or flushed.
  bool is_lost(IndexEntry entry) const;
  bool is_lost(const Chain& chain) const;
  // kUnknown if the item is not lost.
  Cause find_loss_cause(IndexEntry entry) const;
  Cause find_loss_cause(const Chain& chain) const;
  // The size of the item's record, as if its value were not chained.
  size_t get_record_bytes(IndexEntry entry) const;

  // These require the lock of the key with `hash`. `slot` is in one of its buckets.

  // For a key that has no entry. Evicts the slot's present entry, if any.
  void insert_entry(IndexSlot& slot, uint64_t hash, IndexEntry entry, ThreadState& state);
  // Gives the slot's key another record or chain. `cause` is absent if that holds the same item.
  void replace_entry(IndexSlot& slot, uint64_t hash, IndexEntry entry, std::optional<Cause> cause,
                     ThreadState& state) {
    if (cause) count_removal(slot.load_entry(), *cause, index_.get_key_id(hash), state);
    exchange_entry(slot, hash, entry, state);
  }
  // Changes the history of the slot's item, or its address if the caller frees the source segment. A copy
  // must have the expiry that the item has now, under this lock.
  void update_entry(IndexSlot& slot, uint64_t hash, IndexEntry entry) const;
  // Returns false if the item needs a new record instead, which only a local one can.
  bool try_set_expiry(IndexEntry entry, UnixSeconds expiry);
  void remove_entry(IndexSlot& slot, uint64_t hash, Cause cause, ThreadState& state);
  // For a chain, or a record whose segment the caller frees. That record counts as live until then, which
  // saves an atomic operation.
  void evict_entry(IndexSlot& slot, uint64_t hash, ThreadState& state);

  // Makes garbage of the records that insert_entry and replace_entry have replaced. That takes a cache line
  // from the thread that wrote each, which a hot key's lock should not wait for. Call it under no lock, when
  // ThreadState::replaced_entries is full and before the read section ends.
  void account_replaced_entries(ThreadState& state) const;
  // Takes the shard's lock.
  void remove_lost_entries(uint32_t shard, ThreadState& state);
  // For an entry that a resize of the index has dropped.
  void account_dropped_entry(IndexEntry entry, ThreadState& state);
  static void account_garbage(Segment& segment, uint32_t byte_count, ThreadState& state);
  void set_chain_expiry(Chain& chain, UnixSeconds expiry) const;
  // Gives the chain all fields of `item` but its key and value.
  void set_chain_fields(Chain& chain, const Item& item) const;
  // Ends the value with `chunk`, which has the bytes of the chunks from its value_offset on, and further
  // ones.
  void replace_last_chunks(Chain& chain, const Chunk& chunk, ThreadState& state) const;
  // Makes the chunks of `chain` garbage, so that its holders can no longer read it.
  void discard_chunks(Chain& chain, ThreadState& state) const;

  // The chunk's part of the value. Empty unless it is in a live local segment.
  std::string_view find_local_value(const Chunk& chunk) const;
  // Replaces the chunk that starts with the first of `copies`, which are live. The caller makes it garbage.
  void replace_chunk(Chain& chain, std::span<const Chunk> copies);
  // Calls Log::add_compressed_value for `chunks`, which are live and of the compressed `chain`.
  void add_compressed_chunks(const Chain& chain, std::span<const Chunk> chunks);
  // Copies the whole value of `chain`. `find_remote_value` returns at least the bytes of a chunk that is not
  // local, or none. Returns false if a part is missing.
  bool copy_value(const Chain& chain, char* destination,
                  absl::FunctionRef<std::string_view(const Chunk&)> find_remote_value) const;

  // Sets the time of the next flush, and carries it out if that time has come.
  void schedule_flush(UnixSeconds time, UnixSeconds now);
  // Every batch calls this first, so none sees an item after the time of its flush.
  void apply_due_flush(UnixSeconds now) {
    if (flush_time_ > now) return;
    const std::scoped_lock lock(flush_mutex_);
    flush_if_due(now);
  }

  // Without the tables of segments and chains. The segments have been restored.
  void visit_state(auto& visit) {
    CacheCounters counters = get_counters();
    uint64_t entry_count = get_entry_count();
    visit(log_, index_, counters, entry_count, flush_time_, max_value_bytes_, compressor_, access_times_,
          clock_, policy_, removals_, recent_misses_);
    visit.run_if_reading([&] { restore_totals(counters, entry_count); });
  }
  // A range of the chains, as in StableTable. Those that only clients held stay until
  // release_restored_chains.
  void visit_chains(auto& visit, ChainId first_id, ChainId end_id) {
    std::vector<ChainId> unindexed_ids;
    visit.run_if_writing([&] { unindexed_ids = list_unindexed_chains(first_id, end_id); });
    bool has_table = false;
    const auto visit_table = [&](auto& table) {
      chains_.get_table().visit_range(table, first_id, end_id);
      has_table = true;
    };
    visit(visit_table, unindexed_ids);
    require_state(has_table, "the chains from {} on are missing", first_id);
    visit.run_if_reading([&] { restore_chains(first_id, end_id, unindexed_ids); });
  }
  void release_restored_chains();

 private:
  static constexpr UnixSeconds kNoFlush = UINT32_MAX;

  void exchange_entry(IndexSlot& slot, uint64_t hash, IndexEntry entry, ThreadState& state) const {
    if (const IndexEntry replaced = slot.load_entry(); !replaced.is_empty())
      state.replaced_entries.push_back(replaced);
    slot.store_entry(index_.get_tag(hash), entry);
    state.entry_count.add(1);
  }
  // Makes garbage of the chunks from `value_offset` on.
  void erase_chunks(Chain& chain, uint32_t value_offset, ThreadState& state) const;
  // Only update_entry may give an item a record in an overflow segment.
  void change_entry_count(IndexEntry entry, int change) const {
    Segment& segment = log_.get_segment(entry.segment);
    if (segment.kind == SegmentKind::kOverflow)
      segment.entry_count.fetch_add(change, std::memory_order_relaxed);
  }
  // Accounts for an entry that has left the index: its record becomes garbage. Needs no lock.
  void account_removal(IndexEntry entry, ThreadState& state) const;
  void count_removal(IndexEntry entry, Cause cause, uint64_t key_id, ThreadState& state) {
    state.add_count(get_removal_counter(cause));
    if (cause == Cause::kReplaced) return;
    removals_.record_removal(key_id, cause);
    if (entry.item_class >= eviction::kReadAtOnce) return;
    if (cause == Cause::kEvicted) state.add_count(Counter::kEvictedUnreadItems);
    if (cause == Cause::kExpired) state.add_count(Counter::kExpiredUnreadItems);
  }
  // As count_removal, for an entry that is evicted unless it is lost. `key_id` is 0 if it is not known.
  void count_eviction(IndexEntry entry, uint64_t key_id, ThreadState& state);
  // Those that have a reference, in ascending order.
  std::vector<ChainId> list_unindexed_chains(ChainId first_id, ChainId end_id) const;
  void restore_chains(ChainId first_id, ChainId end_id, std::span<const ChainId> unindexed_ids);
  void restore_totals(const CacheCounters& counters, uint64_t entry_count);
  // Requires the flush mutex.
  void flush_if_due(UnixSeconds now);

  const CacheOptions options_;
  const Geometry geometry_;
  ReclamationEpochs epochs_;
  Log log_;
  Index index_;
  ChainTable chains_;
  ChainIdQueue restored_chain_ids_;  // Each with a reference.
  mutable ChainIdQueue unindexed_chain_ids_;
  eviction::EvictionPolicy policy_;
  EvictionClock clock_;
  CurveEstimator& estimator_;
  AccessTimes access_times_;
  RecentMisses recent_misses_;
  PromotionBudget promotion_budget_;
  RemovalSample removals_;
  ValueCompressor compressor_;
  std::atomic<uint32_t> max_value_bytes_{0};
  std::vector<ThreadState> thread_states_;  // The workers', the jobs', and then maintenance's.
  UpdateTarget update_target_;
  std::mutex flush_mutex_;
  std::atomic<UnixSeconds> flush_time_{kNoFlush};
};

}  // namespace memtide
