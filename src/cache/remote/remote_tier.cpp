// The part of RemoteTier that accounts for leased pages.
#include "cache/remote/remote_tier.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace memtide {

RemoteTier::RemoteTier(const Geometry& geometry, uint32_t size_pages, Log& log, PageTransfer& transfer,
                       std::function<void()> on_completion,
                       std::function<void(std::vector<RemotePage>)> return_pages)
    : geometry_(geometry),
      log_(log),
      transfer_(transfer),
      return_pages_(std::move(return_pages)),
      expiry_budget_(RecordExpiries::make_budget(uint64_t{size_pages} * geometry.page_bytes)) {
  completions_->notify = std::move(on_completion);
}

RemoteTier::~RemoteTier() {
  const std::scoped_lock lock(completions_->mutex);
  completions_->notify = [] {};
}

void RemoteTier::add_remote_pages(std::span<const RemotePage> pages) {
  const std::scoped_lock lock(mutex_);
  for (const RemotePage& page : pages) {
    LenderPages& lender = lenders_
                              .try_emplace(page.lender->get_incarnation(),
                                           LenderPages{.slots = SlotAllocator(geometry_.slots_per_page)})
                              .first->second;
    lender.lender = page.lender;
    drop_page(lender, page.page, Cause::kRecalled);  // From an earlier lease.
    lender.generations[page.page] = page.generation;
    lender.slots.add_page(page.page);
    update_release(lender);
  }
}

void RemoteTier::release_remote_pages(Incarnation lender, uint32_t page_count) {
  const std::scoped_lock lock(mutex_);
  const auto found = lenders_.find(lender);
  if (found == lenders_.end()) return;
  LenderPages& pages = found->second;
  pages.release_count =
      std::min<uint64_t>(uint64_t{pages.release_count} + page_count, pages.generations.size());
  update_release(pages);
}

void RemoteTier::cancel_remote_release(Incarnation lender, uint32_t page_count) {
  const std::scoped_lock lock(mutex_);
  const auto found = lenders_.find(lender);
  if (found == lenders_.end()) return;
  LenderPages& pages = found->second;
  pages.release_count -= std::min(pages.release_count, page_count);
  update_release(pages);
}

void RemoteTier::drop_remote_pages(Incarnation lender, std::span<const PageIndex> pages, Cause cause) {
  const std::scoped_lock lock(mutex_);
  const auto found = lenders_.find(lender);
  if (found == lenders_.end()) return;
  LenderPages& held = found->second;
  for (const PageIndex page : pages) {
    if (drop_page(held, page, cause) && held.release_count > 0) --held.release_count;
  }
  update_release(held);
}

// A segment that is still being uploaded stays local, and is uploaded again.
bool RemoteTier::drop_page(LenderPages& lender, PageIndex page, Cause cause) {
  if (lender.generations.erase(page) == 0) return false;
  for (const SlotOwner owner : lender.slots.get_owners(page)) {
    if (owner < kFirstSegmentId) continue;
    log_.drop_segment(log_.get_segment(owner), cause);
    ++counts_.lost_segment_count;
  }
  lender.slots.remove_page(page);
  return true;
}

void RemoteTier::remove_segment(Segment& segment, bool is_clean, uint32_t reserve_count) {
  const std::scoped_lock lock(mutex_);
  if (segment.state != SegmentState::kRemote) return;
  set_slot_free(lenders_.at(segment.remote_page.lender->get_incarnation()), segment.remote_slot,
                reserve_count);
  if (is_clean) {
    log_.free_segment(segment);
  } else {
    counts_.lost_segment_count += log_.is_live(segment) ? 1 : 0;
    log_.drop_segment(segment, Cause::kCorrupted);
  }
}

void RemoteTier::set_slot_free(LenderPages& lender, SlotIndex slot, uint32_t reserve_count) {
  lender.slots.set_owner(slot, kFreeSlot);
  const PageIndex page = geometry_.get_page(slot);
  if (lender.release_count == 0 || !lender.slots.is_empty(page)) return;
  // The free slots of a draining page are not counted, so the reserve never retains it.
  reserve_count = std::min(reserve_count, lender.slots.get_free_count());
  lender.slots.set_draining(page, false);  // update_release looks for empty pages among the others.
  update_release(lender, reserve_count);
}

void RemoteTier::update_release(LenderPages& lender, uint32_t reserve_count) {
  std::vector<RemotePage> pages;
  for (; lender.release_count > 0; --lender.release_count) {
    const std::optional<PageIndex> page = lender.slots.find_emptiest_page();
    if (!page || !lender.slots.is_empty(*page) ||
        lender.slots.get_free_count() < reserve_count + geometry_.slots_per_page)
      break;
    lender.slots.remove_page(*page);
    pages.push_back({lender.lender, *page, lender.generations.extract(*page).mapped()});
  }
  const auto& draining_pages = lender.slots.get_draining_pages();
  while (draining_pages.size() > lender.release_count)
    lender.slots.set_draining(*draining_pages.rbegin(), false);
  if (draining_pages.size() < lender.release_count)
    drain_pages(lender, lender.release_count - draining_pages.size());
  if (!pages.empty()) return_pages_(std::move(pages));
}

// Chooses the pages with the fewest segments, and of those the ones that are evicted soonest.
void RemoteTier::drain_pages(LenderPages& lender, uint32_t page_count) const {
  std::vector<std::tuple<int64_t, EvictionEpoch, PageIndex>> ranks;
  for (const auto& [page, generation] : lender.generations) {
    if (lender.slots.get_draining_pages().contains(page)) continue;
    EvictionEpoch deadline_sum = 0;
    for (const SlotOwner owner : lender.slots.get_owners(page)) {
      deadline_sum += owner >= kFirstSegmentId ? log_.get_segment(owner).deadline.load() : 0;
    }
    ranks.emplace_back(-int64_t{lender.slots.get_free_count(page)}, deadline_sum, page);
  }
  std::ranges::nth_element(ranks, ranks.begin() + page_count);
  for (const auto& rank : std::span(ranks).first(page_count))
    lender.slots.set_draining(std::get<2>(rank), true);
}

Segment* RemoteTier::find_segment_to_release(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  Segment* flushed_segment = nullptr;
  for (const auto& [incarnation, lender] : lenders_) {
    if (!lender.is_usable(now)) continue;
    for (const PageIndex page : lender.slots.get_draining_pages()) {
      for (const SlotOwner owner : lender.slots.get_owners(page)) {
        if (owner < kFirstSegmentId) continue;
        Segment& segment = log_.get_segment(owner);
        if (segment.maintenance.is_claimed) continue;
        if (log_.is_live(segment)) return &segment;
        if (flushed_segment == nullptr) flushed_segment = &segment;
      }
    }
  }
  return flushed_segment;
}

bool RemoteTier::is_draining(const Segment& segment) const {
  const std::scoped_lock lock(mutex_);
  return segment.state == SegmentState::kRemote && lenders_.at(segment.remote_page.lender->get_incarnation())
                                                       .slots.get_draining_pages()
                                                       .contains(segment.remote_page.page);
}

std::vector<RemotePage> RemoteTier::list_empty_pages(uint32_t max_count_per_lender) const {
  const std::scoped_lock lock(mutex_);
  std::vector<RemotePage> pages;
  for (const auto& [incarnation, lender] : lenders_) {
    for (const PageIndex page : lender.slots.list_empty_pages(max_count_per_lender))
      pages.push_back({lender.lender, page, lender.generations.at(page)});
  }
  return pages;
}

RemoteStatus RemoteTier::get_status(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  RemoteStatus status = counts_;
  bool has_prompt_slot = false;
  for (const auto& [incarnation, lender] : lenders_) {
    status.page_count += lender.generations.size();
    status.upload_count += lender.upload_count;
    if (lender.lender->get_state(now) != LenderState::kAvailable) {
      status.suspect_upload_count += lender.upload_count;
      status.suspect_slot_count += lender.slots.get_free_count();
      continue;
    }
    const bool is_link_limited = lender.lender->is_link_limited(now);
    status.is_link_limited |= is_link_limited;
    if (lender.lender->is_throttled(now)) {
      status.is_throttled = true;
      status.bandwidth_delay_count = std::max<uint64_t>(
          status.bandwidth_delay_count, lender.lender->get_bandwidth_delay_bytes() / geometry_.segment_bytes);
    }
    has_prompt_slot |= !is_link_limited && lender.slots.get_free_count() > 0;
    status.usable_slot_count += (lender.generations.size() - lender.release_count) * geometry_.slots_per_page;
    status.releasing_slot_count +=
        (lender.release_count * geometry_.slots_per_page) - lender.slots.get_draining_count();
    status.free_slot_count += lender.slots.get_free_count();
    if (lender.lender->should_defer_transfers(now))
      status.backlogged_slot_count += lender.slots.get_free_count();
  }
  status.is_link_limited &= !has_prompt_slot;
  return status;
}

}  // namespace memtide
