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
      remove_expired_entry(store, *slot, hash);
    }
  }
  return records.size() < initial_count;
}

// If a chain's id has been reused, its present item is examined without harm.
bool remove_expired_chains(ItemStore& store, Segment& segment, UnixSeconds now) {
  if (segment.expiry_scan_time > now) return false;
  segment.expiry_scan_time = kNeverExpires;
  for (const ChainId id : segment.chain_ids) {
    Chain& chain = store.get_chains().get_chain(id);
    if (chain.reference_count == 0) continue;
    const std::scoped_lock lock(store.get_index().get_lock(chain.hash));
    IndexSlot* slot = store.find_chain_slot(chain);
    if (slot == nullptr || chain.expiry == 0) continue;
    if (has_expired(chain.expiry, now)) {
      remove_expired_entry(store, *slot, chain.hash);
    } else {
      segment.schedule_expiry_scan(chain.expiry);
    }
  }
  return true;
}

}  // namespace memtide
