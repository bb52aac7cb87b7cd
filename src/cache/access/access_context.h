// What all parts of one CacheAccess share: its tenant, its worker, its connection and one reading of the
// clocks. Like those parts, it is used by one thread, inside one read section.
#pragma once

#include <atomic>
#include <memory>

#include "base/waiter_list.h"
#include "cache/access/access_state.h"
#include "cache/store/item_store.h"

namespace memtide {

class SpaceManager;

struct AccessContext {
  ItemStore& store;
  SpaceManager& space;
  CopyLocks& copy_locks;
  const std::shared_ptr<WaiterList>& waiters;
  std::atomic<bool>& has_lender_waiter;

  uint32_t worker_index = 0;
  ThreadState& thread;

  RemoteItems& remote_items;
  WriteState& write_state;
  bool is_shedding = false;  // See AccessState::set_shedding.

  TimePoint now;
  UnixSeconds unix_now = 0;
  EvictionTime time;
  uint64_t layout_version = 0;  // Of the index when the read section began.
};

}  // namespace memtide
