// The part of CacheAccess that changes the log and the index.
#include <algorithm>
#include <mutex>
#include <utility>

#include "cache/cache_access.h"
#include "cache/space/space_manager.h"

namespace memtide {

CacheAccess::WriteStatus CacheAccess::write_item(Write& write) {
  const Operation& operation = write.operation;
  const Lookup& lookup = write.lookup;
  IndexSlot* slot = lookup.slot != nullptr ? lookup.slot : find_slot(write);
  if (slot == nullptr) return WriteStatus::kNeedsIndexSlot;
  // A write in place keeps the item's history.
  IndexEntry entry = write.decision.is_in_place || write.is_promotion
                         ? lookup.entry
                         : classify_write(operation, lookup.entry);
  if (operation.opcode <= Opcode::kTouch) {
    if (operation.options == nullptr || !operation.options->skips_access_update)
      entry = time_.apply_hit(entry);
  } else if (lookup.is_found() && is_conditional_update(operation)) {
    entry = apply_update(entry);
  }
  const Item& item = write.decision.result.item;
  const ValueView& suffix = write.decision.value_suffix;
  const size_t record_bytes = Record::get_encoded_size(item, item.get_value_bytes() + suffix.size());
  if (record_bytes > store_.get_geometry().max_record_bytes || item.chain != nullptr ||
      suffix.chain != nullptr) {
    return write_chain(write, *slot, entry);
  }
  write.record_bytes = record_bytes;
  return write_record(write, *slot, entry);
}

// Returns a slot for a key that has none. If it is not empty, commit_entry replaces another key's entry.
IndexSlot* CacheAccess::find_slot(const Write& write) {
  const uint64_t hash = write.operation.hash;
  if (IndexSlot* slot = store_.get_index().find_empty_slot(hash)) return slot;
  // A sweep takes time in proportion to the index, so the write does not wait for it.
  IndexSlot& slot = store_.get_index().find_lowest_slot(hash, [&](IndexEntry entry) {
    return entry.has_address_of(write.lookup.entry) || store_.is_lost(entry) ? INT64_MIN
                                                                             : time_.get_last_access(entry);
  });
  const IndexEntry entry = slot.load_entry();
  return write.may_evict_entry || entry.has_address_of(write.lookup.entry) || store_.is_lost(entry) ? &slot
                                                                                                    : nullptr;
}

IndexEntry CacheAccess::classify_write(const Operation& operation, IndexEntry replaced_entry) const {
  eviction::WriteHistory history;
  if (replaced_entry.is_empty()) {
    history.was_evicted = store_.get_index().has_ghost(operation.hash);
    history.follows_miss = store_.get_recent_misses().has_key(operation.hash);
  } else {
    history.replaced_class = static_cast<eviction::ItemClass>(replaced_entry.item_class);
  }
  return {.item_class = eviction::classify_write(history), .access_epoch = time_.get_access_epoch()};
}

IndexEntry CacheAccess::apply_update(IndexEntry entry) const {
  IndexEntry updated = time_.apply_hit(entry);
  if (entry.item_class < eviction::kReadAtOnce) updated.item_class = eviction::kUpdated;
  return updated;
}

CacheAccess::WriteStatus CacheAccess::write_record(Write& write, IndexSlot& slot, IndexEntry entry) {
  const Operation& operation = write.operation;
  const uint32_t record_bytes = write.record_bytes;
  write.placement =
      time_.place_write(store_.get_deadline(time_, entry, record_bytes, operation.hash), worker_index_);
  const Reservation space = store_.get_log().try_reserve(write.placement, record_bytes, record_bytes);
  if (!space) return WriteStatus::kNeedsSegment;
  assign_cas_token(write);
  Item& item = write.decision.result.item;
  const std::string_view suffix = write.decision.value_suffix.bytes;
  Record::encode_item(space.address, item, suffix);
  if (item.expiry != 0) space.segment->schedule_expiry_scan(item.expiry);
  // Decoding the record instead would wait for the stores to it.
  const size_t value_bytes = item.value.size() + suffix.size();
  item.key = {space.address + kRecordKeyOffset, item.key.size()};
  item.value = {space.address + record_bytes - value_bytes, value_bytes};
  thread_.live_bytes.add(record_bytes);

  if (reservation_hook_ != nullptr) (*reservation_hook_)();
  // The source is checked after the reservation: see Log::flush_segments.
  if (write.lookup.is_found() && needs_current_item(operation) && store_.is_lost(write.lookup.entry)) {
    ItemStore::account_garbage(*space.segment, record_bytes, thread_);
    return WriteStatus::kRepeat;
  }
  if (item.is_compressed) {
    if (has_flushed_dictionary(operation)) {
      ItemStore::account_garbage(*space.segment, record_bytes, thread_);
      return WriteStatus::kNeedsWait;
    }
    store_.get_log().add_compressed_value(*space.segment, summarize_frame(item.value));
  }
  commit_entry(write, slot,
               entry.move_to(IndexEntry::make_for_record(space.segment->id, space.offset, record_bytes)));
  return WriteStatus::kDone;
}

uint64_t CacheAccess::take_cas_token(uint64_t hash) {
  return store_.get_index().get_lock(hash).take_cas_token(
      store_.get_access_times().make_cas_token(worker_index_, now_));
}

void CacheAccess::assign_cas_token(const Write& write) {
  if (write.decision.needs_new_cas) write.decision.result.item.cas = take_cas_token(write.operation.hash);
}

void CacheAccess::commit_entry(const Write& write, IndexSlot& slot, IndexEntry entry) {
  if (write.lookup.slot == nullptr) remove_entries(write.operation, write.lookup, Cause::kReplaced);
  const uint64_t hash = write.operation.hash;
  if (&slot != write.lookup.slot) {
    store_.insert_entry(slot, hash, entry, thread_);
  } else if (write.is_promotion || write.decision.is_in_place) {
    store_.replace_entry(slot, hash, entry, std::nullopt, thread_);
  } else {
    const Cause cause = write.lookup.get_cause();
    store_.replace_entry(slot, hash, entry, cause == Cause::kUnknown ? Cause::kReplaced : cause, thread_);
  }
  written_entry_ = entry;
}

// Removes the key's entry. If that has not been found, it removes every remote record with the key's tag,
// unread: any of them may be the key's. A key therefore never has two entries.
void CacheAccess::remove_entries(const Operation& operation, const Lookup& lookup, Cause cause) {
  if (lookup.get_cause() != Cause::kUnknown) cause = lookup.get_cause();
  const auto remove_entry = [&](IndexSlot& slot) {
    const Cause loss_cause = store_.find_loss_cause(slot.load_entry());
    store_.remove_entry(slot, operation.hash, loss_cause == Cause::kUnknown ? cause : loss_cause, thread_);
  };
  if (lookup.slot != nullptr) {
    remove_entry(*lookup.slot);
  } else if (lookup.state != Lookup::State::kAbsent) {
    for (Candidates candidates = store_.get_index().find_candidates(operation.hash);
         candidates.find_next();) {
      const IndexEntry entry = candidates.get_entry();
      if (!entry.is_chain() && store_.get_log().get_address(entry.segment) == nullptr)
        remove_entry(candidates.get_slot());
    }
  }
}

WriterKind CacheAccess::classify_writer(const Operation& operation) const {
  if (operation.opcode <= Opcode::kAdd && store_.get_recent_misses().has_key(operation.hash))
    return WriterKind::kFill;
  return state_.write_run_.is_load(store_.get_geometry().segment_bytes, now_) ? WriterKind::kLoader
                                                                              : WriterKind::kOther;
}

Status CacheAccess::prepare_retry(Write& write, WriteStatus status) {
  SlotWaitQueue& wait_queue = cache_.space_->get_wait_queue();
  // A promotion is optional, so it leaves the loaders' margin too.
  const WriterKind kind = write.is_promotion ? WriterKind::kLoader : classify_writer(write.operation);
  const Duration start = state_.wait_start_.value_or(wait_queue.get_clock());
  switch (status) {
    case WriteStatus::kNeedsSegment:
      if (wait_queue.try_open_segment(write.placement, write.record_bytes, kind, start)) return Status::kOk;
      break;
    case WriteStatus::kNeedsIndexSlot:
      write.may_evict_entry = !cache_.space_->request_index_growth();
      if (write.may_evict_entry) return Status::kOk;
      break;
    case WriteStatus::kNeedsCopy:
      if (const Status copy_status = copy_value(write.operation, write.decision);
          copy_status == Status::kWouldBlock || (copy_status != Status::kOk && write.is_promotion)) {
        return copy_status;
      } else if (copy_status == Status::kOutOfMemory) {
        return fail_write(write.operation);
      }
      return Status::kOk;
    case WriteStatus::kNeedsRead:
      return Status::kNeedsRemoteRead;
    case WriteStatus::kNeedsWait:
      break;
    default:
      return Status::kOk;
  }
  if (write.is_promotion) return Status::kWouldBlock;  // It gives up instead of waiting.
  state_.wait_start_ = start;
  wait_queue.add_writer(kind, start);
  return Status::kWouldBlock;
}

Status CacheAccess::fail_write(const Operation& operation) {
  const std::scoped_lock guard(store_.get_index().get_lock(operation.hash));
  Item item;
  remove_entries(operation, search_buckets(operation, /*is_locked=*/true, item), Cause::kDeleted);
  thread_.add_count(Counter::kStoreFailures);
  thread_.add_count(Counter::kOutOfMemoryStores);
  return Status::kOutOfMemory;
}

}  // namespace memtide
