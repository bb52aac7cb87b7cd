// One tenant's items: the index, the log and the chains, and the accounting that ties them together. Workers
// use it through CacheAccess, and the SpaceManager removes and moves items. It decides nothing about space.
//
// A key has at most one entry. An entry refers to a record or holds a reference to a chain, and a record that
// no entry or chain refers to is counted in its segment's dead_bytes. Thread-safe as its members are.
#pragma once

#include <atomic>
#include <mutex>
#include <span>
#include <vector>

#include "base/hash.h"
#include "cache/codec/value_compressor.h"
#include "cache/command/access_times.h"
#include "cache/eviction/eviction_policy.h"
#include "cache/index/index.h"
#include "cache/log/chain.h"
#include "cache/log/log.h"
#include "cache/log/record.h"
#include "cache/remote/deferred_updates.h"
#include "cache/store/cache_options.h"
#include "cache/store/chain_id_queue.h"
#include "cache/store/eviction_clock.h"
#include "cache/store/recent_misses.h"
#include "cache/store/thread_state.h"

namespace memtide {

class CurveEstimator;

class ItemStore {
 public:
  ItemStore(CacheOptions cache_options, std::span<const PageIndex> local_pages, const PageArena& arena,
            CurveEstimator& curve_estimator);

  uint64_t hash_key(std::string_view key) const { return hash_bytes(key, options.secret); }

  ThreadState& get_worker_state(uint32_t worker_index) { return thread_states_[worker_index]; }
  ThreadState& get_maintenance_state() { return thread_states_.back(); }
  uint64_t get_counter(Counter counter) const;
  uint64_t get_entry_count() const;
  uint64_t get_live_bytes() const;

  Chain& get_chain(IndexEntry entry) const { return chains.get_chain(geometry.get_chain(entry)); }

  // When the item of `entry` is due for eviction.
  EvictionEpoch get_deadline(EvictionTime time, IndexEntry entry, size_t record_bytes, uint64_t hash) const {
    return time.get_last_access(entry) +
           policy.get_lifetime_offset(entry.item_class, record_bytes + kIndexBytesPerEntry, hash);
  }

  // These require a read section or the maintenance thread, and for a chain its key's lock.

  // Null unless `chain` is in the index.
  IndexSlot* find_chain_slot(const Chain& chain) const {
    return index.find_slot(chain.hash, geometry.make_chain_entry(chain.id));
  }
  // True if a part of the item is in a segment that has been dropped or flushed.
  bool is_lost(IndexEntry entry) const;
  bool is_lost(const Chain& chain) const;
  // kUnknown if the item is not lost.
  Cause find_loss_cause(IndexEntry entry) const;
  Cause find_loss_cause(const Chain& chain) const;
  // The size of the item's record, as if its value were not chained. An estimate for a remote one.
  size_t get_record_bytes(IndexEntry entry) const;
  // Accounts for an entry that has left the index: its record becomes garbage. Needs no lock.
  void account_removal(IndexEntry entry, ThreadState& state) const;
  // Counts an item that leaves the cache. Each stored item is counted here once.
  void count_removal(IndexEntry entry, Cause cause, uint64_t key_id, ThreadState& state) {
    state.add_count(get_removal_counter(cause));
    if (cause == Cause::kReplaced) return;
    removals.record_removal(key_id, cause);
    if (entry.item_class >= eviction::kReadAtOnce) return;
    if (cause == Cause::kEvicted) state.add_count(Counter::kEvictedUnreadItems);
    if (cause == Cause::kExpired) state.add_count(Counter::kExpiredUnreadItems);
  }
  // As count_removal, for an entry that is evicted unless it is lost. `key_id` is 0 if it is not known.
  void count_eviction(IndexEntry entry, uint64_t key_id, ThreadState& state);
  static void account_garbage(Segment& segment, uint32_t byte_count, ThreadState& state);
  // Makes the chunks of `chain` garbage, so that its holders can no longer read it.
  void discard_chunks(Chain& chain, ThreadState& state) const;

  // The chunk's part of the value. Empty unless it is in a live local segment.
  std::string_view find_local_value(const Chunk& chunk) const;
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

  const CacheOptions options;
  const Geometry geometry;
  ReclamationEpochs epochs;
  Log log;
  Index index;
  ChainTable chains;
  mutable ChainIdQueue
      unindexed_chain_ids;  // Of new chains, and of those that clients hold at their removal.
  DeferredUpdates deferred_updates;
  eviction::EvictionPolicy policy;
  EvictionClock clock;
  CurveEstimator& estimator;
  AccessTimes access_times;
  RecentMisses recent_misses;
  RemovalSample removals;
  ValueCompressor compressor;  // Its threads are the workers, and then maintenance.
  std::atomic<uint32_t> max_value_bytes{0};

 private:
  static constexpr UnixSeconds kNoFlush = UINT32_MAX;

  // Requires the flush mutex.
  void flush_if_due(UnixSeconds now);

  std::vector<ThreadState> thread_states_;  // The workers', then maintenance's.
  std::mutex flush_mutex_;
  std::atomic<UnixSeconds> flush_time_{kNoFlush};
};

}  // namespace memtide
