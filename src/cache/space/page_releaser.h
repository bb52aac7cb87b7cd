// Gives up local pages. The cleaner frees slots wherever the oldest items are, so this assembles a whole page
// by moving its segments and index blocks to the free slots of others. While a writer waits, the two take
// turns.
//
// The methods up to get_page_count are thread-safe. Only the maintenance thread calls the others.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>

#include "cache/space/space_snapshot.h"
#include "cache/store/item_store.h"

namespace memtide {

class PageReleaser {
 public:
  explicit PageReleaser(ItemStore& store)
      : store_(store), target_count_(store.get_log().get_status().page_count) {}

  uint32_t get_target_count() const { return target_count_; }
  void set_target_count(uint32_t page_count) { target_count_ = page_count; }
  // Another tenant is waiting for the next `page_count` pages that are given up.
  void expedite_release(uint32_t page_count) { awaited_count_ = page_count; }
  // How many of `local_page_count` pages are still to be given up.
  uint32_t get_page_count(uint32_t local_page_count) const;

  // Returns how long a tenant has been waiting for a page, or nothing if none is waiting.
  std::optional<Duration> update_owner_wait(const SpaceSnapshot& snapshot);
  MaintenanceStatus run_step(const SpaceSnapshot& snapshot);

  void visit_state(auto& visit) { visit(target_count_, awaited_count_); }

 private:
  MaintenanceStatus vacate_slot(SlotIndex slot, SlotOwner owner, uint32_t retained_slot_count);

  ItemStore& store_;
  std::atomic<uint32_t> target_count_;
  std::atomic<uint32_t> awaited_count_{0};
  std::optional<TimePoint> wait_start_time_;
  bool is_active_ = false;  // The log withholds slots from clients.
};

}  // namespace memtide
