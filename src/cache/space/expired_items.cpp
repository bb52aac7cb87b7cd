#include "cache/space/expired_items.h"

#include <mutex>

namespace memtide {

void remove_lost_entry(ItemStore& store, IndexSlot& slot, uint64_t hash, Cause cause) {
  store.remove_entry(slot, hash, cause, store.get_maintenance_state());
}

void remove_expired_entry(ItemStore& store, IndexSlot& slot, uint64_t hash) {
  remove_lost_entry(store, slot, hash, Cause::kExpired);
}

bool remove_expired_records(ItemStore& store, Segment& segment, UnixSeconds now) {
  std::vector<ExpiringRecord>& records = segment.maintenance.expiring_records;
  const size_t initial_count = records.size();
  for (; !records.empty() && has_expired(records.back().expiry, now); records.pop_back()) {
    const uint32_t offset = records.back().offset;
    const uint64_t hash =
        store.hash_key(Record(store.get_log().get_slot_address(segment.slot) + offset).get_key());
    const std::scoped_lock lock(store.get_index().get_lock(hash));
    if (IndexSlot* slot =
            store.get_index().find_slot(hash, {.tagged_offset = offset, .segment = segment.id})) {
      // A touch can have changed it.
      const UnixSeconds expiry = Record(store.get_log().get_slot_address(segment.slot) + offset).get_expiry();
      if (has_expired(expiry, now)) remove_expired_entry(store, *slot, hash);
    }
  }
  return records.size() < initial_count;
}

}  // namespace memtide
