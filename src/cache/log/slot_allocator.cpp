#include "cache/log/slot_allocator.h"

#include <algorithm>

#include "serialization/state_error.h"

namespace memtide {

void SlotAllocator::add_page(PageIndex page) {
  pages_[page] = {.owners = absl::InlinedVector<SlotOwner, 4>(slots_per_page_, kFreeSlot),
                  .free_count = slots_per_page_};
  all_free_count_ += slots_per_page_;
  set_allocatable(page, true);
}

void SlotAllocator::remove_page(PageIndex page) {
  set_allocatable(page, false);
  all_free_count_ -= get_free_count(page);
  draining_pages_.erase(page);
  pages_.erase(page);
}

void SlotAllocator::set_draining(PageIndex page, bool is_draining) {
  if (is_draining) {
    draining_pages_.insert(page);
  } else {
    draining_pages_.erase(page);
  }
  set_allocatable(page, !is_draining);
}

std::optional<SlotIndex> SlotAllocator::allocate_slot(SlotOwner owner) {
  if (allocatable_pages_.empty()) return std::nullopt;
  const PageIndex page = allocatable_pages_.begin()->second;
  const std::span owners = get_owners(page);
  const SlotIndex slot = (page * slots_per_page_) + (std::ranges::find(owners, kFreeSlot) - owners.begin());
  set_owner(slot, owner);
  return slot;
}

void SlotAllocator::set_owner(SlotIndex slot, SlotOwner owner) {
  const PageIndex index = slot / slots_per_page_;
  Page& page = pages_.at(index);
  set_allocatable(index, false);
  page.owners[slot % slots_per_page_] = owner;
  all_free_count_ -= page.free_count;
  page.free_count = std::ranges::count(page.owners, kFreeSlot);
  all_free_count_ += page.free_count;
  set_allocatable(index, !draining_pages_.contains(index));
}

std::optional<PageIndex> SlotAllocator::find_emptiest_page() const {
  if (allocatable_pages_.empty()) return std::nullopt;
  return allocatable_pages_.rbegin()->second;
}

std::vector<PageIndex> SlotAllocator::list_empty_pages(uint32_t max_count) const {
  std::vector<PageIndex> pages;
  for (auto entry = allocatable_pages_.rbegin();
       entry != allocatable_pages_.rend() && entry->first == slots_per_page_ && pages.size() < max_count;
       ++entry) {
    pages.push_back(entry->second);
  }
  return pages;
}

void SlotAllocator::set_allocatable(PageIndex page, bool is_allocatable) {
  const uint32_t count = get_free_count(page);
  if (!is_allocatable) {
    free_count_ -= allocatable_pages_.erase({count, page}) * count;
  } else if (count > 0 && allocatable_pages_.emplace(count, page).second) {
    free_count_ += count;
  }
}

void SlotAllocator::finish_restore() {
  for (const PageIndex page : draining_pages_)
    require_state(pages_.contains(page), "the draining page {} is missing", page);
  for (auto& [index, page] : pages_) {
    require_state(page.owners.size() == slots_per_page_ && index < UINT32_MAX / slots_per_page_,
                  "page {} does not have {} slots", index, slots_per_page_);
    std::ranges::replace(page.owners, kPendingSlot, kFreeSlot);
    page.free_count = std::ranges::count(page.owners, kFreeSlot);
    all_free_count_ += page.free_count;
    if (page.free_count > 0 && !draining_pages_.contains(index)) set_allocatable(index, true);
  }
}

void SlotAllocator::renumber_pages(const PageMap& page_map) {
  SlotAllocator renumbered(slots_per_page_);
  for (auto& [index, page] : pages_) {
    const auto target = page_map.find(index);
    require_state(
        target != page_map.end() && renumbered.pages_.emplace(target->second, std::move(page)).second,
        "page {} has no page of its own at this server", index);
  }
  renumbered.finish_restore();
  *this = std::move(renumbered);
}

std::optional<SlotOwner> SlotAllocator::find_owner(SlotIndex slot) const {
  const auto page = pages_.find(slot / slots_per_page_);
  return page == pages_.end() ? std::nullopt : std::optional(page->second.owners[slot % slots_per_page_]);
}

void SlotAllocator::visit_slots(absl::FunctionRef<void(SlotIndex, SlotOwner)> visit) const {
  for (const auto& [index, page] : pages_) {
    for (SlotIndex slot = index * slots_per_page_; const SlotOwner owner : page.owners) visit(slot++, owner);
  }
}

}  // namespace memtide
