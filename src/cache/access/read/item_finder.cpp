#include "cache/access/read/item_finder.h"

#include <mutex>

namespace memtide {

Lookup ItemFinder::search_buckets(const Operation& operation, bool is_locked, Item& item) {
  Cause loss_cause = Cause::kUnknown;
  for (Candidates candidates = store_.get_index().find_candidates(operation.hash); candidates.find_next();) {
    Lookup lookup{.slot = &candidates.get_slot(), .entry = candidates.get_entry()};
    if (const char* segment = store_.get_log().get_address(lookup.entry.segment)) {
      const Record record(segment + store_.get_geometry().get_offset(lookup.entry));
      if (record.get_key() != operation.key) continue;
      if (record.is_mutable()) {
        if (!is_locked) return {.state = Lookup::State::kNeedsLock};
        if (!is_overwrite(operation)) record.freeze_item();
      }
      record.decode_item(item);
      lookup.state = Lookup::State::kFound;
    } else if (!lookup.entry.is_chain()) {
      remote_reader_.examine_remote_record(operation, lookup, item);
      if (lookup.state == Lookup::State::kAbsent) {
        if (lookup.loss_cause != Cause::kUnknown) loss_cause = lookup.loss_cause;
        continue;
      }
    } else if (!is_locked) {
      return {.state = Lookup::State::kNeedsLock};
    } else if (store_.get_chain(lookup.entry).key == operation.key) {
      chain_reader_.examine_chain(operation, lookup, item);
    } else {
      continue;
    }
    if (lookup.is_found() && item.is_expired(context_.unix_now)) lookup.state = Lookup::State::kExpired;
    return lookup;
  }
  return {.loss_cause = loss_cause};
}

Lookup ItemFinder::find_item_unlocked(const Operation& operation, Item& item) {
  const Lookup lookup = find_item(operation, /*is_locked=*/false, item);
  if (lookup.state == Lookup::State::kAbsent ? is_certain_miss(operation)
                                             : lookup.state != Lookup::State::kNeedsLock) {
    return lookup;
  }
  const std::scoped_lock guard(store_.get_index().get_lock(operation.hash));
  return find_item(operation, /*is_locked=*/true, item);
}

}  // namespace memtide
