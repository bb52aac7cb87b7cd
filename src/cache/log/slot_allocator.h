// The slots of one server's pages: which are free, and what holds the others. It fills the fullest pages
// first, so that others become empty. A draining page is on its way out, and its free slots are not
// allocated. Not thread-safe.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "cache/log/geometry.h"

namespace memtide {

// A segment id, or one of the following.
using SlotOwner = uint32_t;
inline constexpr SlotOwner kFreeSlot = 0;
inline constexpr SlotOwner kIndexSlot = 1;
inline constexpr SlotOwner kPendingSlot = 2;  // Waits for an upload or a grace period.
inline constexpr SlotOwner kDirectorySlot = 3;

// The pages that hold a tenant's bytes after its move to this server, by the pages that held them before.
using PageMap = absl::flat_hash_map<PageIndex, PageIndex>;

class SlotAllocator {
 public:
  explicit SlotAllocator(uint32_t slots_per_page) : slots_per_page_(slots_per_page) {}

  void add_page(PageIndex page);
  // Also if slots of the page are in use.
  void remove_page(PageIndex page);
  void set_draining(PageIndex page, bool is_draining);

  // Returns nothing if get_free_count is 0.
  std::optional<SlotIndex> allocate_slot(SlotOwner owner);
  // kFreeSlot frees the slot.
  void set_owner(SlotIndex slot, SlotOwner owner);

  uint32_t get_page_count() const { return pages_.size(); }
  uint32_t get_free_count() const { return free_count_; }                        // Without draining pages.
  uint32_t get_draining_count() const { return all_free_count_ - free_count_; }  // Free, in draining pages.
  const absl::btree_set<PageIndex>& get_draining_pages() const { return draining_pages_; }
  std::span<const SlotOwner> get_owners(PageIndex page) const { return pages_.at(page).owners; }
  uint32_t get_free_count(PageIndex page) const { return pages_.at(page).free_count; }
  bool is_empty(PageIndex page) const { return get_free_count(page) == slots_per_page_; }
  // The page with the most free slots, if one that is not draining has any.
  std::optional<PageIndex> find_emptiest_page() const;
  // Up to `max_count` empty pages that are not draining, starting with the last that would be filled.
  std::vector<PageIndex> list_empty_pages(uint32_t max_count) const;

  // The pending slots become free.
  void visit_state(auto& visit) { visit(pages_, draining_pages_); }
  void finish_restore();
  // Also cancels the drains. Throws StateError unless `page_map` gives each page another.
  void renumber_pages(const PageMap& page_map);
  // Nothing for a slot of another page.
  std::optional<SlotOwner> find_owner(SlotIndex slot) const;
  void visit_slots(absl::FunctionRef<void(SlotIndex, SlotOwner)> visit) const;

 private:
  struct Page {
    void visit_state(auto& visit) { visit(owners); }

    absl::InlinedVector<SlotOwner, 4> owners;
    uint32_t free_count = 0;
  };

  // Adds the page's free slots to those that can be allocated, or removes them.
  void set_allocatable(PageIndex page, bool is_allocatable);

  uint32_t slots_per_page_;
  uint32_t free_count_ = 0;
  uint32_t all_free_count_ = 0;
  absl::btree_map<PageIndex, Page> pages_;  // A hash table takes up to twice the memory.
  absl::btree_set<std::pair<uint32_t, PageIndex>> allocatable_pages_;  // By their nonzero free_count.
  absl::btree_set<PageIndex> draining_pages_;
};

}  // namespace memtide
