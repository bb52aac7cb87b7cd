// The part of CacheAccess that finds items and executes commands.
#include "cache/cache_access.h"

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <algorithm>
#include <mutex>
#include <utility>

#include "cache/command/unavailable_item.h"
#include "cache/space/space_manager.h"
#include "cache/store/item_store.h"
#include "market/curve/curve_estimator.h"

namespace memtide {
namespace {

// A get that changes nothing unless it finds a stale item.
bool is_plain_get(const Operation& operation) {
  const OperationOptions* options = operation.options;
  return operation.opcode == Opcode::kGet &&
         (options == nullptr ||
          !(options->new_expiry || options->autovivify_expiry || options->recache_below_ttl ||
            options->reports_idle_time || options->skips_access_update));
}

// Such a command stores its result uncompressed, so a value that grows by appends is not compressed each
// time.
bool modifies_value(const Operation& operation) {
  return operation.opcode >= Opcode::kAppend && operation.opcode <= Opcode::kDecrement;
}

// Saves the call of memcmp for keys of the usual lengths.
[[gnu::always_inline]] inline bool are_keys_equal(std::string_view first, std::string_view second) {
#ifdef __SSE2__
  if (const size_t size = first.size(); size == second.size() && size >= 16 && size <= 32) {
    const auto compare_at = [&](size_t offset) {
      return _mm_cmpeq_epi8(_mm_loadu_si128(reinterpret_cast<const __m128i*>(first.data() + offset)),
                            _mm_loadu_si128(reinterpret_cast<const __m128i*>(second.data() + offset)));
    };
    return _mm_movemask_epi8(_mm_and_si128(compare_at(0), compare_at(size - 16))) == 0xFFFF;
  }
#endif
  return first == second;
}

bool was_read(IndexEntry entry) { return entry.item_class >= eviction::kReadAtOnce; }

}  // namespace

CacheAccess::CacheAccess(Cache& cache, uint32_t worker_index, AccessState& state, TimePoint now,
                         UnixSeconds unix_now)
    : cache_(cache),
      store_(*cache.store_),
      thread_(store_.get_worker_state(worker_index)),
      state_(state),
      remote_items_(state.remote_items_),
      worker_index_(worker_index),
      now_(now),
      unix_now_(unix_now),
      time_(store_.get_clock().get_time()) {
  store_.apply_due_flush(unix_now);
  remote_items_.finish_round(thread_.sealer, now);
  store_.get_epochs().enter_section(worker_index);
  layout_version_ = store_.get_index().get_layout_version();
}

CacheAccess::~CacheAccess() {
  if (!thread_.replaced_entries.empty()) store_.account_replaced_entries(thread_);
  store_.get_epochs().leave_section(worker_index_);
  thread_.chains.clear();
  if (!thread_.key_events.empty()) store_.get_estimator().record_events(thread_.key_events, unix_now_);
  if (!thread_.access_events.empty()) store_.get_policy().record_events(thread_.access_events, unix_now_);
  thread_.key_events.clear();
  thread_.access_events.clear();
}

OperationResult CacheAccess::execute_operation(const Operation& operation) {
  OperationResult result;
  if (operation.opcode >= Opcode::kSet && operation.opcode <= Opcode::kReplace) {
    execute_store(operation, result);
  } else if (!try_plain_get(operation, result)) {
    execute_command(operation, result);
  }
  if (operation.opcode <= Opcode::kTouch) state_.write_run_ = {.retrieval_time = now_};
  if (result.status != Status::kNeedsRemoteRead && result.status != Status::kWouldBlock) {
    if (state_.wait_start_) cache_.space_->get_wait_queue().end_turn(*state_.wait_start_);
    state_.finish_operation();
  }
  return result;
}

size_t CacheAccess::execute_plain_gets(std::span<const Operation> operations,
                                       std::span<OperationResult> results, size_t max_bytes) {
  const size_t max_count = std::min(operations.size(), results.size());
  size_t count = 0;
  for (size_t byte_count = 0; count < max_count && byte_count < max_bytes; ++count) {
    if (!try_plain_get(operations[count], results[count])) break;
    byte_count += operations[count].key.size() + results[count].item.value.size();
  }
  if (count == 0) return 0;
  state_.write_run_ = {.retrieval_time = now_};
  state_.finish_operation();
  return count;
}

void CacheAccess::flush_items(ClientExpiry delay) {
  thread_.add_count(Counter::kFlushCommands);
  store_.schedule_flush(resolve_expiry(delay, unix_now_), unix_now_);
}

// Returns the entry in the operation's `likely_slot` and sets `item`, if it is a local record with the
// operation's key. Otherwise returns an empty entry.
[[gnu::always_inline]] inline IndexEntry CacheAccess::find_likely_item(const Operation& operation,
                                                                       Item& item) const {
  if (operation.likely_slot == nullptr || store_.get_index().get_layout_version() != layout_version_)
    return {};
  const IndexEntry entry = operation.likely_slot->load_entry();
  const char* segment = store_.get_log().get_address(entry.segment);  // Null also for an empty entry.
  if (segment == nullptr) return {};
  const Record record(segment + store_.get_geometry().get_offset(entry));
  if (!are_keys_equal(record.get_key(), operation.key)) return {};
  record.decode_item(item);
  return entry;
}

[[gnu::always_inline]] inline CacheAccess::Lookup CacheAccess::find_item(const Operation& operation,
                                                                         bool is_locked, Item& item) {
  const IndexEntry entry = find_likely_item(operation, item);
  if (entry.is_empty()) return search_buckets(operation, is_locked, item);
  return {.state = item.is_expired(unix_now_) ? Lookup::State::kExpired : Lookup::State::kFound,
          .slot = operation.likely_slot,
          .entry = entry};
}

CacheAccess::Lookup CacheAccess::search_buckets(const Operation& operation, bool is_locked, Item& item) {
  Lookup result;
  for (Candidates candidates = store_.get_index().find_candidates(operation.hash); candidates.find_next();) {
    Lookup lookup{.slot = &candidates.get_slot(), .entry = candidates.get_entry()};
    if (const char* segment = store_.get_log().get_address(lookup.entry.segment)) {
      const Record record(segment + store_.get_geometry().get_offset(lookup.entry));
      if (record.get_key() != operation.key) continue;
      record.decode_item(item);
      lookup.state = Lookup::State::kFound;
    } else if (!lookup.entry.is_chain()) {
      examine_remote_record(operation, lookup, item);
      if (!lookup.is_found()) lookup.slot = nullptr;
    } else if (!is_locked) {
      return {.state = Lookup::State::kNeedsLock};
    } else if (store_.get_chain(lookup.entry).key == operation.key) {
      examine_chain(operation, lookup, item);
    } else {
      continue;
    }
    if (lookup.is_found() && item.is_expired(unix_now_)) lookup.state = Lookup::State::kExpired;
    if (lookup.slot != nullptr) return lookup;
    if (lookup.state > result.state) result = lookup;
    if (result.state == Lookup::State::kAbsent) result.loss_cause = lookup.loss_cause;
  }
  return result;
}

// True if no entry has the key's tag, and no writer can have moved one past the search.
bool CacheAccess::is_certain_miss(const Operation& operation) const {
  const ShardLock& lock = store_.get_index().get_lock(operation.hash);
  const uint32_t version = lock.get_version();
  return version % 2 == 0 && !store_.get_index().find_candidates(operation.hash).find_next() &&
         lock.get_version() == version;
}

inline CacheAccess::Lookup CacheAccess::find_item_unlocked(const Operation& operation, Item& item) {
  const Lookup lookup = find_item(operation, /*is_locked=*/false, item);
  if (lookup.state == Lookup::State::kAbsent ? is_certain_miss(operation)
                                             : lookup.state != Lookup::State::kNeedsLock) {
    return lookup;
  }
  const std::scoped_lock guard(store_.get_index().get_lock(operation.hash));
  return find_item(operation, /*is_locked=*/true, item);
}

// `item` is null for a miss or a delete. `entry` is empty if the operation has not changed its class or
// epoch.
[[gnu::always_inline]] inline void CacheAccess::record_event(const Operation& operation, KeyEvent::Kind kind,
                                                             const Item* item, IndexEntry entry,
                                                             bool is_overwrite) {
  const bool is_curve_sample =
      store_.get_estimator().is_sampled(operation.hash) ||
      (item != nullptr && store_.get_estimator().is_sampled_by_size(operation.hash, item->get_value_bytes()));
  const bool concerns_policy = item == nullptr || !entry.is_empty();
  if (!is_curve_sample && !concerns_policy) return;
  const uint32_t item_bytes =
      item != nullptr ? Record::get_encoded_size(*item, item->get_value_bytes()) + kIndexBytesPerEntry : 0;
  const UnixSeconds expiry = item != nullptr ? item->expiry : 0;
  if (is_curve_sample) {
    const bool follows_miss =
        kind == KeyEvent::Kind::kStore && !is_overwrite && store_.get_recent_misses().has_key(operation.hash);
    thread_.key_events.push_back({.hash = operation.hash,
                                  .item_bytes = item_bytes,
                                  .expiry = expiry,
                                  .kind = kind,
                                  .is_update = operation.opcode > Opcode::kTouch,
                                  .follows_miss = follows_miss});
  }
  const eviction::AccessEvent event{.hash = operation.hash,
                                    .item_bytes = item_bytes,
                                    .expiry = expiry,
                                    .kind = static_cast<eviction::AccessEvent::Kind>(kind),
                                    .item_class = static_cast<eviction::ItemClass>(entry.item_class)};
  if (concerns_policy && store_.get_policy().is_sampled(event)) thread_.access_events.push_back(event);
}

// Only the first hit in an epoch writes to the index.
[[gnu::always_inline]] inline void CacheAccess::record_hit(const Operation& operation, const Lookup& lookup,
                                                           const Item& item) {
  const IndexEntry entry = time_.apply_hit(lookup.entry);
  const bool has_changed = entry != lookup.entry;
  if (has_changed) lookup.slot->try_update_entry(lookup.entry, entry);
  record_event(operation, KeyEvent::Kind::kHit, &item, has_changed ? entry : IndexEntry{});
  store_.get_access_times().record_read(operation.hash, unix_now_);
}

inline void CacheAccess::record_miss(const Operation& operation) {
  store_.get_recent_misses().add_key(operation.hash);
  record_event(operation, KeyEvent::Kind::kMiss, nullptr, {});
}

// The miss of an update is not among the recent ones, since no database refills its item.
void CacheAccess::record_update(const Operation& operation, const Lookup& lookup, const Decision& decision) {
  if (!lookup.is_found()) {
    const bool repeats_miss =
        operation.opcode == Opcode::kAdd && store_.get_recent_misses().has_key(operation.hash);
    if (!repeats_miss) record_event(operation, KeyEvent::Kind::kMiss, nullptr, {});
  } else if (decision.action != Decision::Action::kWrite) {
    const IndexEntry entry = apply_update(lookup.entry);
    const bool has_changed = entry != lookup.entry;
    if (has_changed && decision.action == Decision::Action::kKeep)
      lookup.slot->try_update_entry(lookup.entry, entry);
    Item item = decision.result.item;
    item.set_value(decision.found_value);
    record_event(operation, KeyEvent::Kind::kHit, &item, has_changed ? entry : IndexEntry{});
  }
}

void CacheAccess::record_write(const Operation& operation, const Lookup& lookup, const Decision& decision) {
  const Item& item = decision.result.item;
  if (!decision.is_in_place) thread_.add_count(Counter::kStoredItems);
  const size_t record_bytes = Record::get_encoded_size(item, item.get_value_bytes());
  thread_.add_count(Counter::kStoredBytes, record_bytes);
  state_.write_run_.byte_count += record_bytes;
  // As with hits, the policy needs one of a hot key's equal writes in an epoch.
  const bool is_repeated = lookup.is_found() && item.expiry == 0 && !lookup.entry.is_chain() &&
                           written_entry_.size_class == lookup.entry.size_class &&
                           written_entry_.item_class == lookup.entry.item_class &&
                           written_entry_.access_epoch == lookup.entry.access_epoch;
  const IndexEntry entry = is_repeated ? IndexEntry{} : written_entry_;
  if (lookup.is_found() && is_conditional_update(operation))
    record_event(operation, KeyEvent::Kind::kHit, &item, entry);
  record_event(operation, KeyEvent::Kind::kStore, &item, entry, /*is_overwrite=*/lookup.is_found());
}

[[gnu::always_inline]] inline void CacheAccess::count_miss_cause(const Operation& operation,
                                                                 Cause known_cause) {
  if (known_cause != Cause::kUnknown) return thread_.add_count(get_miss_counter(known_cause));
  const RemovalSample& removals = store_.get_removals();
  if (removals.is_sampled(operation.hash)) [[unlikely]] {
    thread_.miss_attributor.add_sample(removals.find_cause(store_.get_index().get_key_id(operation.hash)),
                                       removals.get_weight());
  }
  thread_.add_count(get_miss_counter(thread_.miss_attributor.attribute_miss()));
}

// The common cases, without the general path's branches. Returns false to leave the operation to that path.
[[gnu::always_inline]] inline bool CacheAccess::try_plain_get(const Operation& operation,
                                                              OperationResult& result) {
  if (!is_plain_get(operation)) return false;
  Item& item = result.item;
  result.has_won_recache = result.was_autovivified = false;
  if (operation.read_size_bound == 0) {
    if (!is_certain_miss(operation)) return false;
    result.status = Status::kNotFound;
    item.set_value({});
    thread_.add_count(Counter::kGetMisses);
    count_miss_cause(operation, Cause::kUnknown);
    record_miss(operation);
    return true;
  }
  const IndexEntry entry = find_likely_item(operation, item);
  if (entry.is_empty() || item.is_stale || item.is_expired(unix_now_)) return false;
  result.status = Status::kOk;
  result.was_accessed = was_read(entry);
  thread_.add_count(Counter::kGetHits);
  record_hit(operation, {.slot = operation.likely_slot, .entry = entry}, item);
  if (item.is_compressed && !decompress_item(nullptr, item)) result.status = Status::kNotFound;
  return true;
}

inline void CacheAccess::decide_command(const Operation& operation, const Lookup& lookup,
                                        Decision& decision) {
  if (lookup.state == Lookup::State::kUnavailable) return decide_without_item(operation, decision);
  decide_action(operation, lookup.is_found(), unix_now_, store_.get_max_value_bytes(), number_buffer_,
                decision);
}

bool CacheAccess::would_miss(const Operation& operation) {
  Item item;
  const Lookup lookup = find_item_unlocked(operation, item);
  const bool may_create_item = operation.options != nullptr && operation.options->autovivify_expiry;
  if (lookup.is_found()) return !may_create_item && !item.is_compressed && item.value == kPendingMarker;
  return lookup.state != Lookup::State::kNeedsRead;
}

TimePoint CacheAccess::find_write_time(const Operation& operation) {
  static_assert(AccessTimes::kMaxLead <= kMaxWriteTimeError);
  Item item;
  const Lookup lookup =
      find_item_unlocked({.opcode = Opcode::kGet, .key = operation.key, .hash = operation.hash}, item);
  if (!lookup.is_found()) return TimePoint::min();
  return store_.get_access_times().get_write_time(item.cas, now_).value_or(TimePoint::min());
}

[[gnu::noinline]] void CacheAccess::execute_command(const Operation& operation, OperationResult& result) {
  result.status = Status::kNeedsRemoteRead;
  if (!is_mutation(operation)) {  // Most gets with options change nothing, and so need no lock.
    Lookup lookup = find_item_unlocked(operation, result.item);
    if (lookup.state == Lookup::State::kNeedsRead) return;
    if (lookup.state == Lookup::State::kUnavailable && invalidates_unavailable_item(operation)) {
      lookup.state = Lookup::State::kUnreadable;
    }
    Decision decision{result};
    decide_command(operation, lookup, decision);
    if (decision.action == Decision::Action::kKeep) return finish_command(operation, lookup, decision);
  }
  for (bool may_evict_entry = false;;) {
    result.status = Status::kNeedsRemoteRead;
    std::unique_lock guard(store_.get_index().get_lock(operation.hash));
    Lookup lookup = find_item(operation, /*is_locked=*/true, result.item);
    if (needs_copy_lock(operation, lookup)) {  // Before any remote read, which a waiter could not use.
      guard.unlock();
      if (try_acquire_copy_lock(operation)) continue;
      result = {.status = Status::kWouldBlock};
      return;
    }
    if (lookup.state == Lookup::State::kNeedsRead) return;
    if (modifies_value(operation) && lookup.is_found() && result.item.is_compressed &&
        !decompress_item(lookup.chain_copy, result.item)) {
      lookup.state = Lookup::State::kUnreadable;
    }
    if (lookup.state == Lookup::State::kUnavailable &&
        (invalidates_unavailable_item(operation) || !try_defer_update(operation, lookup))) {
      lookup.state = Lookup::State::kUnreadable;
      lookup.loss_cause = Cause::kLenderLost;
    }
    const bool is_unavailable = lookup.state == Lookup::State::kUnavailable;
    Decision decision{result};
    decide_command(operation, lookup, decision);
    if (decision.action != Decision::Action::kWrite) {
      // A value that this operation has reported as absent must not return later.
      if (decision.action == Decision::Action::kRemove || (!lookup.is_found() && !is_unavailable)) {
        remove_entries(operation, lookup, Cause::kDeleted);
      }
      guard.unlock();
      return finish_command(operation, lookup, decision);
    }
    Write write{operation, lookup, decision, may_evict_entry};
    const WriteStatus write_status = write_item(write);
    // A concatenation examines only the chunk that its copy needs next. The copy of the operand has replaced
    // that copy, so the next attempt would find the chain again at its first chunk.
    if (write_status != WriteStatus::kDone && is_concatenation(operation) &&
        lookup.state == Lookup::State::kUnreadable && lookup.slot != nullptr) {
      remove_entries(operation, lookup, Cause::kLenderLost);
    }
    guard.unlock();
    if (thread_.replaced_entries.size() == thread_.replaced_entries.capacity())
      store_.account_replaced_entries(thread_);
    if (write_status == WriteStatus::kDone) return finish_command(operation, lookup, decision);
    if (const Status status = prepare_retry(write, write_status); status != Status::kOk) {
      result = {.status = status};
      return;
    }
    may_evict_entry = write.may_evict_entry;
  }
}

void CacheAccess::finish_command(const Operation& operation, const Lookup& lookup, const Decision& decision) {
  OperationResult& result = decision.result;
  const Opcode opcode = operation.opcode;
  const bool is_write = decision.action == Decision::Action::kWrite;
  if (decision.counter && !operation.is_invalidation) thread_.add_count(*decision.counter);
  const bool is_get_and_touch =
      opcode == Opcode::kTouch && (operation.options == nullptr || !operation.options->is_touch_only);
  if (is_get_and_touch)
    thread_.add_count(lookup.is_found() ? Counter::kGetAndTouchHits : Counter::kGetAndTouchMisses);
  if ((opcode == Opcode::kGet || is_get_and_touch) && !lookup.is_found()) {
    count_miss_cause(operation,
                     lookup.state == Lookup::State::kUnavailable ? Cause::kUnavailable : lookup.get_cause());
  }
  if (opcode >= Opcode::kSet && opcode <= Opcode::kPrepend) thread_.add_count(Counter::kSetCommands);
  result.was_accessed = lookup.is_found() && was_read(lookup.entry);
  const OperationOptions* options = operation.options;
  if (options != nullptr && options->reports_idle_time && lookup.is_found()) {
    result.idle_seconds =
        store_.get_access_times().get_idle_seconds(operation.hash, result.item.cas, now_, unix_now_);
  }
  if (options != nullptr && options->new_cas && is_write)
    store_.get_access_times().record_write(operation.hash, now_, unix_now_);

  if ((opcode == Opcode::kGet || opcode == Opcode::kTouch) &&
      (options == nullptr || !options->skips_access_update)) {
    if (lookup.state == Lookup::State::kExpired) thread_.add_count(Counter::kGetExpired);
    if (!lookup.is_found()) {
      record_miss(operation);
    } else if (result.status == Status::kOk) {
      record_hit(operation, lookup, result.item);
      if (lookup.is_remote) thread_.add_count(Counter::kRemoteHits);
      if (lookup.is_remote && !is_write) promote_item(operation, lookup, result.item);
    }
  }
  if (is_conditional_update(operation)) record_update(operation, lookup, decision);
  if (is_conditional_update(operation) || (opcode == Opcode::kTouch && !is_get_and_touch)) {
    thread_.add_count(Counter::kUpdateLookups);
  }
  if (is_write) {
    record_write(operation, lookup, decision);
  } else if (decision.action == Decision::Action::kRemove ||
             (opcode == Opcode::kDelete && !lookup.is_found() &&
              lookup.state != Lookup::State::kUnavailable)) {
    record_event(operation, KeyEvent::Kind::kDelete, nullptr, {});
  }
  if (result.has_won_recache) result.item.has_recache_winner = false;
  // Last, since the events and a promotion concern the stored bytes.
  if (result.item.is_compressed && !operation.get_value().is_compressed && result.status == Status::kOk &&
      !decompress_item(lookup.chain_copy, result.item)) {
    result.status = Status::kNotFound;
  }
}

}  // namespace memtide
