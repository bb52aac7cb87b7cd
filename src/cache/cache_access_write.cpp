// The part of CacheAccess that changes the log and the index.
#include <algorithm>
#include <utility>

#include "cache/cache_access.h"
#include "cache/cache_parts.h"

namespace memtide {
namespace {

bool returns_value(const Operation& operation) {
  return operation.opcode == Opcode::kGet || operation.opcode == Opcode::kTouch ||
         operation.opcode == Opcode::kIncrement || operation.opcode == Opcode::kDecrement;
}

}  // namespace

void CacheAccess::account_replaced_entries() {
  const std::span entries(replaced_entries_.data(), std::exchange(replaced_count_, 0));
  for (const IndexEntry entry : entries) {
    prefetch_for_write(&storage_.segments.get_segment(storage_.format.get_segment(entry)).dead_bytes);
  }
  for (const IndexEntry entry : entries) storage_.account_removal(entry, state_);
}

bool CacheAccess::wait_for_space(const Operation& operation, WriteStatus status, WriteLimits& limits) {
  if (status == WriteStatus::kSourceDropped) return true;
  bool has_space = true;
  const uint32_t bucket_count = storage_.index.get_shard_bucket_count(operation.hash);
  if (client_ != nullptr) client_->release_values();
  account_replaced_entries();
  storage_.epochs.leave_section(worker_index_);
  if (status == WriteStatus::kNeedsIndexSlot) {
    limits.may_evict_entry =
        !parts_.maintenance.wait_for_index_space(operation.hash, bucket_count, now_, unix_now_);
  } else {
    const std::optional<SpareUse> spare_use =
        parts_.maintenance.wait_for_page(worker_index_, now_, unix_now_);
    has_space = spare_use.has_value();
    limits.may_use_spare_page = spare_use == SpareUse::kAllowed;
  }
  storage_.epochs.enter_section(worker_index_);
  return has_space;
}

CacheAccess::WriteStatus CacheAccess::write_item(const Operation& operation, const Lookup& lookup,
                                                 WriteLimits limits, Decision& decision) {
  Index& index = storage_.index;
  const uint32_t unread_bytes = operation.get_unread_value_bytes();
  IndexSlot* slot = lookup.slot;
  if (slot == nullptr) {
    if (unread_bytes == 0) remove_entries(operation, lookup);  // Otherwise the request may yet be invalid.
    slot = index.find_empty_slot(operation.hash);
    // A sweep takes time in proportion to the index, so the write does not wait for it.
    if (slot == nullptr) {
      slot = index.find_replaceable_slot(operation.hash,
                                         [&](IndexEntry entry) { return storage_.is_dropped(entry); });
    }
    if (slot == nullptr && !limits.may_evict_entry) return WriteStatus::kNeedsIndexSlot;
    if (slot == nullptr) {
      slot = &index.find_coldest_slot(operation.hash);
      state_.add_count(Counter::kEvictedItems);
    }
  }

  Item& item = decision.result.item;
  const size_t value_bytes = item.value.size() + decision.value_suffix.size() + unread_bytes;
  const uint32_t record_bytes = Record::get_encoded_size(item, value_bytes);
  const Reservation space =
      storage_.log.reserve_for_client(worker_index_, record_bytes, item.expiry,
                                      limits.may_use_spare_page ? SpareUse::kAllowed : SpareUse::kForbidden);
  if (!space) return WriteStatus::kNeedsPage;
  if (decision.needs_new_cas) {
    item.cas = index.get_lock(operation.hash)
                   .take_cas_token(parts_.access_times.make_cas_token(worker_index_, unix_now_));
  }
  Record::encode_item(space.address, item, decision.value_suffix, unread_bytes);
  if (lookup.entry != 0 && decision.needs_new_cas) Record::set_overwritten(space.address, true);
  // Decoding the record instead would wait for the stores to it.
  item.key = {space.address + kRecordKeyOffset, item.key.size()};
  item.value = {space.address + record_bytes - value_bytes, value_bytes};
  state_.live_bytes.add(record_bytes);
  state_.entry_count.add(1);

  AccessPattern pattern = IndexFormat::get_pattern(lookup.entry);
  if (lookup.slot == nullptr && index.remove_ghost(operation.hash)) pattern = kReadBeforePass;
  if (lookup.is_found() && returns_value(operation)) pattern |= 1;
  const IndexEntry entry =
      storage_.format.make_entry(operation.hash, space.segment->id, space.offset, record_bytes, pattern);
  if (!admit_mutation(operation)) {
    storage_.account_removal(entry, state_);
    return WriteStatus::kNotAdmitted;
  }
  if (unread_bytes > 0) {
    if (!client_->receive_value({space.address + record_bytes - unread_bytes, unread_bytes})) {
      storage_.account_removal(entry, state_);
      return WriteStatus::kReceiveFailed;
    }
    if (lookup.slot == nullptr) remove_entries(operation, lookup);
  }
  // The source is checked after the reservation: see Log::drop_local_segments.
  if (lookup.is_found() && needs_current_item(operation) && storage_.is_dropped(lookup.entry)) {
    storage_.account_removal(entry, state_);
    return WriteStatus::kSourceDropped;
  }
  if (const IndexEntry replaced = *slot) replaced_entries_[replaced_count_++] = replaced;
  slot->store(entry, std::memory_order_release);
  return WriteStatus::kDone;
}

// Removes the key's entry. If that has not been found, it removes every entry with the key's tag that is not
// local, unread: any of them may be the key's. A key therefore never has two entries.
void CacheAccess::remove_entries(const Operation& operation, const Lookup& lookup) {
  const auto remove_entry = [&](IndexSlot& slot) { storage_.account_removal(slot.exchange(0), state_); };
  if (lookup.slot != nullptr) {
    remove_entry(*lookup.slot);
  } else if (lookup.state == Lookup::State::kUnreadable || lookup.state == Lookup::State::kUnavailable) {
    for (Candidates candidates = storage_.index.find(operation.hash); candidates.find_next();) {
      const SegmentId segment = storage_.format.get_segment(candidates.get_entry());
      if (storage_.segments.get_address(segment) == nullptr) remove_entry(candidates.get_slot());
    }
  }
}

}  // namespace memtide
