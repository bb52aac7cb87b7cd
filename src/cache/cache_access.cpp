#include "cache/cache_access.h"

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <algorithm>
#include <mutex>
#include <utility>

#include "cache/cache_parts.h"
#include "cache/unavailable_item.h"

namespace memtide {
namespace {

// An item that keeps moving between remote pages is unreadable after this many round trips.
constexpr uint32_t kMaxReadRounds = 3;

// One in this many repeated hits on a remote item moves it home. Promotion leaves garbage in
// a leased page, so only items that are read very often should get it.
constexpr uint32_t kHitsPerPromotion = 128;

// A get that changes nothing unless it finds a stale item.
bool is_plain_get(const Operation& operation) {
  const OperationOptions* options = operation.options;
  return operation.opcode == Opcode::kGet &&
         (options == nullptr ||
          !(options->new_expiry || options->autovivify_expiry || options->recache_below_ttl ||
            options->reports_idle_time || options->skips_access_update));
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

}  // namespace

// NOLINTNEXTLINE(*-member-init): replaced_count_ bounds the use of replaced_entries_.
CacheAccess::CacheAccess(Cache& cache, uint32_t worker_index, RemoteItems& remote_items, TimePoint now,
                         UnixSeconds unix_now, AccessClient* client)
    : parts_(*cache.parts_),
      storage_(parts_.storage),
      state_(storage_.thread_states[worker_index]),
      remote_items_(remote_items),
      client_(client),
      worker_index_(worker_index),
      now_(now),
      unix_now_(unix_now) {
  parts_.apply_due_flush(unix_now);
  storage_.epochs.enter_section(worker_index);
  layout_version_ = storage_.index.get_layout_version();
}

CacheAccess::~CacheAccess() {
  if (replaced_count_ > 0) account_replaced_entries();
  storage_.epochs.leave_section(worker_index_);
  if (state_.key_events.empty()) return;
  parts_.estimator.record_events(state_.key_events, unix_now_);
  state_.key_events.clear();
}

OperationResult CacheAccess::execute_operation(const Operation& operation) {
  OperationResult result;
  if (!try_plain_get(operation, result)) execute_command(operation, result);
  if (result.status != Status::kNeedsRemoteRead && result.status != Status::kWouldBlock) {
    remote_items_.reset_round_count();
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
  if (count > 0) remote_items_.reset_round_count();
  return count;
}

void CacheAccess::start_remote_reads(std::span<const Operation> operations, PageReader& reader,
                                     std::function<void()> on_complete) {
  const IndexFormat& format = storage_.format;
  remote_items_.start_round();
  for (const Operation& operation : operations) {
    if (remote_items_.is_full()) break;
    if (!needs_current_item(operation)) continue;
    for (Candidates candidates = storage_.index.find(operation.hash); candidates.find_next();) {
      const IndexEntry entry = candidates.get_entry();
      if (storage_.segments.get_address(format.get_segment(entry)) != nullptr) continue;
      const Segment& segment = storage_.segments.get_segment(format.get_segment(entry));
      if (segment.state != SegmentState::kRemote || !segment.remote_page.lender->is_usable(now_)) continue;
      const uint32_t offset = format.get_offset(entry);
      remote_items_.add_read(segment.get_position(offset),
                             {.lender = segment.remote_page.lender.get(),
                              .page = segment.remote_page.page,
                              .epoch = segment.remote_page.epoch,
                              .offset = offset,
                              .length = segment.get_read_length(entry, offset),
                              .is_required = waits_for_unavailable_item(operation)});
    }
  }
  reader.read(remote_items_.allocate_destinations(), std::move(on_complete));
}

void CacheAccess::flush_items(ClientExpiry delay) {
  state_.add_count(Counter::kFlushCommands);
  parts_.schedule_flush(resolve_expiry(delay, unix_now_), unix_now_);
}

// Returns the entry in the operation's `likely_slot` and sets `item`, if it is local and has the operation's
// key. Otherwise returns 0.
[[gnu::always_inline]] inline IndexEntry CacheAccess::find_likely_item(const Operation& operation,
                                                                       Item& item) const {
  const IndexFormat& format = storage_.format;
  if (operation.likely_slot == nullptr || storage_.index.get_layout_version() != layout_version_) return 0;
  const IndexEntry entry = *operation.likely_slot;
  if (entry == 0) return 0;
  const char* page = storage_.segments.get_address(format.get_segment(entry));
  if (page == nullptr) return 0;
  const Record record(page + format.get_offset(entry));
  if (!are_keys_equal(record.get_key(), operation.key)) return 0;
  record.decode_item(item);
  return entry;
}

[[gnu::always_inline]] inline CacheAccess::Lookup CacheAccess::find_item(const Operation& operation,
                                                                         bool may_read_remote, Item& item) {
  const IndexEntry entry = find_likely_item(operation, item);
  if (entry == 0) return search_buckets(operation, may_read_remote, item);
  return {.state = item.is_expired(unix_now_) ? Lookup::State::kExpired : Lookup::State::kFound,
          .slot = operation.likely_slot,
          .entry = entry};
}

CacheAccess::Lookup CacheAccess::search_buckets(const Operation& operation, bool may_read_remote,
                                                Item& item) {
  const IndexFormat& format = storage_.format;
  Lookup result;
  for (Candidates candidates = storage_.index.find(operation.hash); candidates.find_next();) {
    Lookup lookup{.slot = &candidates.get_slot(), .entry = candidates.get_entry()};
    if (const char* page = storage_.segments.get_address(format.get_segment(lookup.entry))) {
      const Record record(page + format.get_offset(lookup.entry));
      if (record.get_key() != operation.key) continue;
      record.decode_item(item);
      lookup.state = Lookup::State::kFound;
    } else {
      examine_remote_candidate(operation, may_read_remote, lookup, item);
    }
    if (lookup.is_found()) {
      if (item.is_expired(unix_now_)) lookup.state = Lookup::State::kExpired;
      return lookup;
    }
    if (lookup.state > result.state) result = {.state = lookup.state, .entry = lookup.entry};
  }
  return result;
}

void CacheAccess::examine_remote_candidate(const Operation& operation, bool may_read_remote, Lookup& lookup,
                                           Item& item) {
  const Segment& segment = storage_.segments.get_segment(storage_.format.get_segment(lookup.entry));
  if (segment.state != SegmentState::kRemote) return;
  lookup.is_remote = true;
  lookup.state = Lookup::State::kUnreadable;
  if (!may_read_remote) return;
  const uint32_t offset = storage_.format.get_offset(lookup.entry);
  const PageRead* read = remote_items_.find_read(segment.get_position(offset));
  if (read == nullptr || !read->has_succeeded) {
    const Lender& lender = *segment.remote_page.lender;
    const bool is_lost = !lender.has_lease(now_) || (read != nullptr && read->was_fenced);
    if (!is_lost && (read == nullptr || waits_for_unavailable_item(operation)) && !lender.is_suspect() &&
        remote_items_.get_round_count() < kMaxReadRounds) {
      lookup.state = Lookup::State::kNeedsRead;
      return;
    }
    if (!is_lost) lookup.state = Lookup::State::kUnavailable;
    state_.add_count(Counter::kRemoteReadFailures);
  } else if (const auto plaintext = state_.sealer.open(
                 *segment.sealing_key, segment.sequence, offset, {read->destination, read->length},
                 get_record_framing(), remote_items_.get_plaintext_buffer(*read))) {
    const Record record(plaintext->data());
    lookup.state = record.get_key() == operation.key ? Lookup::State::kFound : Lookup::State::kAbsent;
    record.decode_item(item);
  } else {
    state_.add_count(Counter::kChecksumFailures);
  }
}

// True if no entry has the key's tag, and no writer can have moved one past the search.
bool CacheAccess::is_certain_miss(const Operation& operation) const {
  const ShardLock& lock = storage_.index.get_lock(operation.hash);
  const uint32_t version = lock.get_version();
  return version % 2 == 0 && !storage_.index.find(operation.hash).find_next() &&
         lock.get_version() == version;
}

inline CacheAccess::Lookup CacheAccess::find_item_unlocked(const Operation& operation, Item& item) {
  const Lookup lookup = find_item(operation, /*may_read_remote=*/true, item);
  if (lookup.state != Lookup::State::kAbsent || is_certain_miss(operation)) return lookup;
  const std::scoped_lock guard(storage_.index.get_lock(operation.hash));
  return find_item(operation, /*may_read_remote=*/true, item);
}

[[gnu::always_inline]] inline void CacheAccess::record_key_event(const Operation& operation,
                                                                 KeyEvent::Kind kind, const Item* item) {
  if (parts_.estimator.is_sampled(operation.hash)) add_key_event(operation, kind, item);
}

void CacheAccess::add_key_event(const Operation& operation, KeyEvent::Kind kind, const Item* item) {
  state_.key_events.push_back(
      {.hash = operation.hash,
       .item_bytes =
           item != nullptr ? Record::get_encoded_size(*item, item->value.size()) + kIndexBytesPerEntry : 0,
       .expiry = item != nullptr ? item->expiry : 0,
       .kind = kind});
}

// Marks the hit in the entry. Only the first hit in each phase of a pass writes.
[[gnu::always_inline]] inline void CacheAccess::record_hit(const Operation& operation, const Lookup& lookup,
                                                           const Item& item) {
  record_key_event(operation, KeyEvent::Kind::kHit, &item);
  parts_.access_times.record_read(operation.hash, unix_now_);
  if (lookup.is_remote) state_.add_count(Counter::kRemoteHits);
  IndexEntry entry = lookup.entry;
  const AccessPattern bit = 1U << storage_.segments.get_phase(storage_.format.get_segment(entry));
  if ((entry & bit) == 0) {
    lookup.slot->compare_exchange_strong(entry, entry | bit);
  } else if (lookup.is_remote && ++state_.promotion_candidate_count % kHitsPerPromotion == 0) {
    promote_item(operation, lookup, item);
  }
}

void CacheAccess::promote_item(const Operation& operation, const Lookup& lookup, const Item& item) {
  const std::scoped_lock guard(storage_.index.get_lock(operation.hash));
  Item current;
  const Lookup locked = find_item(operation, /*may_read_remote=*/true, current);
  if (!locked.is_found() || locked.entry != lookup.entry) return;
  OperationResult result{.item = item};
  Decision decision{.result = result, .action = Decision::Action::kWrite};
  if (write_item(operation, locked, {}, decision) == WriteStatus::kDone) {
    state_.add_count(Counter::kPromotedItems);
    account_replaced_entries();
  }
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
    item.value = {};
    state_.add_count(Counter::kGetMisses);
    record_key_event(operation, KeyEvent::Kind::kMiss, nullptr);
    return true;
  }
  const IndexEntry entry = find_likely_item(operation, item);
  if (entry == 0 || item.is_stale || item.is_expired(unix_now_)) return false;
  result.status = Status::kOk;
  result.was_accessed = IndexFormat::get_pattern(entry) != 0;
  state_.add_count(Counter::kGetHits);
  record_hit(operation, {.slot = operation.likely_slot, .entry = entry}, item);
  return true;
}

[[gnu::noinline]] void CacheAccess::execute_command(const Operation& operation, OperationResult& result) {
  const auto decide_for = [&](const Lookup& lookup, Decision& decision) {
    if (lookup.state == Lookup::State::kUnavailable) return decide_without_item(operation, decision);
    decide_action(operation, lookup.is_found(), unix_now_, parts_.max_value_bytes, number_buffer_, decision);
  };
  result.status = Status::kNeedsRemoteRead;
  if (!is_mutation(operation)) {  // Most gets with options change nothing, and so need no lock.
    const Lookup lookup = find_item_unlocked(operation, result.item);
    if (lookup.state == Lookup::State::kNeedsRead) return;
    Decision decision{result};
    decide_for(lookup, decision);
    if (decision.action == Decision::Action::kKeep) return finish_command(operation, lookup, decision);
  }
  WriteLimits limits;
  for (bool has_space = true, has_waited = false;;) {
    result.status = Status::kNeedsRemoteRead;
    std::unique_lock guard(storage_.index.get_lock(operation.hash));
    const Lookup lookup = find_item(operation, needs_current_item(operation), result.item);
    if (lookup.state == Lookup::State::kNeedsRead) return;
    const bool is_unavailable = lookup.state == Lookup::State::kUnavailable;
    if (is_unavailable && waits_for_unavailable_item(operation) && !has_waited) {
      guard.unlock();
      result.status = wait_for_lender(lookup);
      if (result.status != Status::kUnavailable) return;
      has_waited = true;
      continue;
    }
    Decision decision{result};
    decide_for(lookup, decision);
    if (decision.action == Decision::Action::kWrite && !has_space) {
      result = {.status = Status::kOutOfMemory};
      decision.action = Decision::Action::kRemove;
      decision.counter = Counter::kStoreFailures;
    }
    WriteStatus status = WriteStatus::kDone;
    if (decision.action == Decision::Action::kWrite) {
      status = write_item(operation, lookup, limits, decision);
    } else {
      admit_mutation(operation);
      // A value that this operation has reported as absent must not return later.
      if (decision.action == Decision::Action::kRemove || (!lookup.is_found() && !is_unavailable)) {
        remove_entries(operation, lookup);
      }
    }
    guard.unlock();
    if (replaced_count_ == replaced_entries_.size()) account_replaced_entries();
    if (status == WriteStatus::kDone) return finish_command(operation, lookup, decision);
    if (status == WriteStatus::kReceiveFailed || status == WriteStatus::kNotAdmitted) {
      result = {.status =
                    status == WriteStatus::kNotAdmitted ? Status::kNotAdmitted : Status::kReceiveFailed};
      return;
    }
    has_space = wait_for_space(operation, status, limits);
  }
}

Status CacheAccess::wait_for_lender(const Lookup& lookup) {
  if (remote_items_.get_round_count() >= kMaxReadRounds) return Status::kUnavailable;
  Lender& lender =
      *storage_.segments.get_segment(storage_.format.get_segment(lookup.entry)).remote_page.lender;
  if (lender.get_outage_wait().try_subscribe(parts_.waiters)) return Status::kWouldBlock;
  return lender.is_suspect() ? Status::kUnavailable : Status::kNeedsRemoteRead;
}

void CacheAccess::finish_command(const Operation& operation, const Lookup& lookup, const Decision& decision) {
  OperationResult& result = decision.result;
  const Opcode opcode = operation.opcode;
  if (decision.counter) state_.add_count(*decision.counter);
  if (opcode >= Opcode::kSet && opcode <= Opcode::kPrepend) state_.add_count(Counter::kSetCommands);
  result.was_accessed = lookup.is_found() && IndexFormat::get_pattern(lookup.entry) != 0;
  if (const OperationOptions* options = operation.options) {
    if (options->reports_idle_time && lookup.is_found())
      result.idle_seconds = parts_.access_times.get_idle_seconds(operation.hash, result.item.cas, unix_now_);
    if (options->new_cas && decision.action == Decision::Action::kWrite)
      parts_.access_times.record_write(operation.hash, unix_now_);
  }

  const bool skips_access = operation.options != nullptr && operation.options->skips_access_update;
  if ((opcode == Opcode::kGet || opcode == Opcode::kTouch) && !skips_access) {
    if (lookup.state == Lookup::State::kExpired) state_.add_count(Counter::kGetExpired);
    if (!lookup.is_found()) {
      record_key_event(operation, KeyEvent::Kind::kMiss, nullptr);
    } else if (result.status == Status::kOk) {
      record_hit(operation, lookup, result.item);
    }
  }
  if (decision.action == Decision::Action::kWrite) {
    state_.add_count(Counter::kStoredItems);
    state_.add_count(Counter::kStoredBytes, Record::get_encoded_size(result.item, result.item.value.size()));
    record_key_event(operation, KeyEvent::Kind::kStore, &result.item);
  } else if (decision.action == Decision::Action::kRemove ||
             (opcode == Opcode::kDelete && !lookup.is_found())) {
    record_key_event(operation, KeyEvent::Kind::kDelete, nullptr);
  }
  if (result.has_won_recache) result.item.has_recache_winner = false;
}

}  // namespace memtide
