// The part of Log that frees segments and slots after their grace periods, and gives up pages.
#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "cache/log/log.h"

namespace memtide {

Log::Changes Log::take_changes() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(changes_, {});
}

void Log::drop_local_copy(Segment& segment) {
  const std::scoped_lock lock(mutex_);
  // A touch that sees the new state changes only the directory. It waits here until no get can find the copy.
  const std::scoped_lock segment_lock(segment.mutex);
  segment.state = SegmentState::kRemote;
  get_slot_number(segment.id) = 0;
  defer_reclamation(segment.slot.load(), nullptr);
}

void Log::report_uncleaned_segment(const Segment& segment) {
  const std::scoped_lock lock(mutex_);
  changes_.uncleaned.push_back(make_handle(segment));
}

void Log::drop_segment(Segment& segment, Cause cause) {
  const std::scoped_lock lock(mutex_);
  close_head(segment);
  if (segment.state == SegmentState::kDropped) return;
  segment.drop_cause = is_live(segment) ? cause : Cause::kFlushed;
  const SegmentState state = segment.state.exchange(SegmentState::kDropped);
  get_slot_number(segment.id) = 0;
  if (state == SegmentState::kLocal) defer_reclamation(segment.slot.load(), nullptr);
  changes_.dropped.push_back(&segment);
}

// A reader that has found an entry before its removal can still use the segment, so its state stays.
void Log::free_segment(Segment& segment) {
  const std::scoped_lock lock(mutex_);
  segment.is_freed = true;
  defer_reclamation(segment.state == SegmentState::kLocal ? std::optional(segment.slot.load()) : std::nullopt,
                    &segment);
}

void Log::defer_reclamation(std::optional<SlotIndex> slot, Segment* segment) {
  deferred_.push_back({epochs_.start_grace_period(), slot, segment});
  if (!slot) return;
  allocator_.set_owner(*slot, kPendingSlot);
  ++reclaiming_slot_count_;
}

void Log::add_compressed_value(Segment& segment, CompressionSummary summary) {
  const DictionaryMask mask = summary.dictionary_mask;
  segment.saved_bytes.fetch_add(summary.saved_bytes, std::memory_order_relaxed);
  if ((segment.dictionary_mask & mask) != mask && (segment.dictionary_mask.fetch_or(mask) & mask) == 0) {
    ++segment_counts_by_dictionary_[std::countr_zero(mask)];
  }
}

DictionaryMask Log::get_referenced_dictionaries() const {
  DictionaryMask mask = 0;
  for (DictionaryId id = 0; id < kDictionaryIdCount; ++id) {
    if (segment_counts_by_dictionary_[id] > 0) mask |= 1U << id;
  }
  return mask;
}

int64_t Log::reclaim_slots() {
  const std::optional<SlotIndex> directory_slot = directories_.take_surplus_slot();
  const std::scoped_lock lock(mutex_);
  if (directory_slot) allocator_.set_owner(*directory_slot, kFreeSlot);
  int64_t live_bytes = 0;
  for (; !deferred_.empty() && epochs_.has_elapsed(deferred_.front().grace_period); deferred_.pop_front()) {
    if (Segment* segment = deferred_.front().segment) {
      live_bytes += int64_t{segment->get_used_bytes()} - segment->dead_bytes;
      segment->state = SegmentState::kFree;
      if (segment->key != kNoSharedId) keys_.release_reference(std::exchange(segment->key, kNoSharedId));
      if (segment->kind == SegmentKind::kOverflow) directories_.free_directory(*segment);
      segment->saved_bytes = 0;
      for (uint32_t mask = segment->dictionary_mask.exchange(0); mask != 0; mask &= mask - 1) {
        --segment_counts_by_dictionary_[std::countr_zero(mask)];
      }
      get_slot_number(segment->id) = 0;
      free_segments_.push_back(segment);
    }
    if (const std::optional<SlotIndex> slot = deferred_.front().slot) {
      allocator_.set_owner(*slot, kFreeSlot);
      --reclaiming_slot_count_;
    }
  }
  lenders_.reclaim_objects();
  keys_.reclaim_objects();
  return live_bytes;
}

void Log::set_directory_reserve(bool is_enabled) {
  const std::scoped_lock lock(mutex_);
  has_directory_reserve_ = is_enabled;
}

bool Log::try_allocate_directory(Segment& segment, uint32_t max_record_count) {
  while (!directories_.try_allocate_directory(segment, max_record_count)) {
    const std::scoped_lock lock(mutex_);
    const std::optional<SlotIndex> slot = allocator_.allocate_slot(kDirectorySlot);
    if (!slot) return false;
    directories_.add_slot(*slot);
  }
  return true;
}

int64_t Log::get_directory_surplus(uint32_t released_slot_count) const {
  std::unique_lock lock(mutex_);
  const int64_t slot_count =
      (int64_t{allocator_.get_page_count()} * geometry_.slots_per_page) - released_slot_count;
  const int64_t max_count =
      std::min(static_cast<int64_t>(kMaxMetadataShare * static_cast<double>(slot_count)),
               slot_count - kMinDataSlotCount) -
      index_slot_count_;
  lock.unlock();
  return directories_.count_further_directories(std::max<int64_t>(max_count, 0));
}

std::optional<SlotIndex> Log::allocate_index_block(uint32_t retained_slot_count) {
  const std::scoped_lock lock(mutex_);
  if (!can_allocate_slot(retained_slot_count)) return std::nullopt;
  ++index_slot_count_;
  return allocator_.allocate_slot(kIndexSlot);
}

void Log::free_index_block(SlotIndex slot) {
  const std::scoped_lock lock(mutex_);
  --index_slot_count_;
  defer_reclamation(slot, nullptr);
}

void Log::withhold_slots(uint32_t slot_count, uint32_t credit) {
  const std::scoped_lock lock(mutex_);
  withheld_slot_count_ = slot_count;
  client_credit_ = credit;
}

std::vector<PageIndex> Log::take_empty_pages(uint32_t max_count, uint32_t retained_slot_count) {
  const std::scoped_lock lock(mutex_);
  std::vector<PageIndex> pages;
  while (pages.size() < max_count) {
    const auto& draining_pages = allocator_.get_draining_pages();
    std::optional<PageIndex> page = allocator_.find_emptiest_page();
    if (!draining_pages.empty() && allocator_.is_empty(*draining_pages.begin())) {
      page = *draining_pages.begin();
    } else if (!page || !allocator_.is_empty(*page) ||
               get_free_count() < retained_slot_count + geometry_.slots_per_page ||
               pages.size() + draining_pages.size() == max_count) {
      break;
    }
    allocator_.remove_page(*page);
    pages.push_back(*page);
  }
  update_head_limit();
  return pages;
}

std::vector<std::pair<SlotIndex, SlotOwner>> Log::drain_page(uint32_t retained_slot_count) {
  const std::scoped_lock lock(mutex_);
  if (allocator_.get_draining_pages().empty()) {
    const std::optional<PageIndex> page = allocator_.find_emptiest_page();
    if (!page || get_free_count() < retained_slot_count + allocator_.get_free_count(*page)) return {};
    allocator_.set_draining(*page, true);
  }
  const PageIndex page = *allocator_.get_draining_pages().begin();
  std::vector<std::pair<SlotIndex, SlotOwner>> slots;
  for (SlotIndex slot = page * geometry_.slots_per_page;
       const SlotOwner owner : allocator_.get_owners(page)) {
    if (owner != kFreeSlot && owner != kPendingSlot) slots.emplace_back(slot, owner);
    ++slot;
  }
  return slots;
}

void Log::cancel_drain() {
  const std::scoped_lock lock(mutex_);
  while (!allocator_.get_draining_pages().empty())
    allocator_.set_draining(*allocator_.get_draining_pages().begin(), false);
}

bool Log::try_update_expiry(Segment& segment, uint32_t offset, UnixSeconds expiry) const {
  const std::scoped_lock lock(segment.mutex);
  if (segment.kind == SegmentKind::kOverflow || segment.is_moving) return false;
  if (!Record::try_update_expiry(get_slot_address(segment.slot) + offset, expiry)) return false;
  segment.schedule_expiry_scan(expiry);
  return true;
}

bool Log::move_segment(Segment& segment, uint32_t retained_slot_count) {
  std::unique_lock lock(mutex_);
  if (!can_allocate_slot(retained_slot_count)) return false;
  const SlotIndex target = allocator_.allocate_slot(segment.id).value();
  lock.unlock();
  const auto set_moving = [&segment](bool is_moving) {
    const std::scoped_lock segment_lock(segment.mutex);
    segment.is_moving = is_moving;
  };
  set_moving(true);
  std::memcpy(get_slot_address(target), get_slot_address(segment.slot), segment.get_used_bytes());
  lock.lock();
  if (is_live(segment)) get_slot_number(segment.id) = target + 1;
  defer_reclamation(segment.slot.exchange(target), nullptr);
  set_moving(false);
  return true;
}

bool Log::move_directory_slot(SlotIndex slot, uint32_t retained_slot_count) {
  std::unique_lock lock(mutex_);
  if (!can_allocate_slot(retained_slot_count)) return false;
  const SlotIndex target = allocator_.allocate_slot(kDirectorySlot).value();
  lock.unlock();
  const bool has_moved = directories_.replace_slot(slot, target);
  lock.lock();
  allocator_.set_owner(has_moved ? slot : target, kFreeSlot);
  return has_moved;
}

bool Log::is_draining(const Segment& segment) const {
  const std::scoped_lock lock(mutex_);
  return allocator_.get_draining_pages().contains(geometry_.get_page(segment.slot));
}

}  // namespace memtide
