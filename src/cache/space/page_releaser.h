// Gives up local pages. The cleaner frees slots wherever the oldest items are, so this assembles a whole page
// by moving its segments and index blocks to the free slots of others. While a writer waits, the two take
// turns.
//
// request_release and get_page_count are thread-safe. Only the maintenance thread calls run_step.
#pragma once

#include <atomic>
#include <cstdint>

#include "cache/space/space_status.h"
#include "cache/store/item_store.h"

namespace memtide {

class PageReleaser {
 public:
  explicit PageReleaser(ItemStore& store) : store_(store) {}

  void request_release(uint32_t page_count) { requested_count_ += page_count; }
  // How many of `local_page_count` pages are still to be given up.
  uint32_t get_page_count(uint32_t local_page_count) const;

  MaintenanceStatus run_step(const SpaceStatus& status);

 private:
  MaintenanceStatus vacate_slot(SlotIndex slot, SlotOwner owner, uint32_t retained_slot_count);

  ItemStore& store_;
  std::atomic<uint32_t> requested_count_{0};
  bool is_active_ = false;  // The log withholds slots from clients.
};

}  // namespace memtide
