// Removes expired items without a scan of their segment. Only the maintenance thread calls these.
#pragma once

#include "cache/store/item_store.h"

namespace memtide {

// These two require the key's lock.
void remove_lost_entry(ItemStore& store, IndexSlot& slot, uint64_t hash, Cause cause);
void remove_expired_entry(ItemStore& store, IndexSlot& slot, uint64_t hash);

// Of a local segment: the records that expire before its next scan. Returns true if any was due.
bool remove_expired_records(ItemStore& store, Segment& segment, UnixSeconds now);

}  // namespace memtide
