#include "cache/remote/leased_pages.h"

#include <algorithm>
#include <tuple>

#include "serialization/state_error.h"

namespace memtide {
namespace {

// Transfers that keep failing usually meet a page that has been recalled, and the notice is on its way.
constexpr Duration kRetryDelay = std::chrono::milliseconds(20);

// A chain is lost with any of its chunks, so segments with chunks go to one lender in runs. A run has this
// many segments, or this share of the lender's.
constexpr uint32_t kMinChunkRunCount = 64;
constexpr uint32_t kChunkRunDivisor = 4;

}  // namespace

void LeasedPages::add_pages(std::span<const RemotePage> pages, CopyVisitor on_loss) {
  for (const RemotePage& page : pages) {
    LenderPages& lender = add_lender(page.lender);
    remove_page(lender, page.page, on_loss);
    lender.pages[page.page] = {page.generation};
    lender.slots.add_page(page.page);
    update_release(lender);
  }
  remove_unused_lenders();
}

void LeasedPages::adopt_page(const RemotePage& page, std::span<const SlotOwner> owners) {
  LenderPages& lender = add_lender(page.lender);
  lender.pages[page.page] = {page.generation};
  lender.slots.add_page(page.page);
  for (SlotIndex slot = page.page * geometry_.slots_per_page; const SlotOwner owner : owners)
    lender.slots.set_owner(slot++, owner);
  update_release(lender);
}

void LeasedPages::drop_pages(Incarnation lender, std::span<const PageIndex> pages, CopyVisitor on_loss) {
  const auto found = lenders_.find(lender);
  if (found == lenders_.end()) return;
  LenderPages& held = found->second;
  for (const PageIndex page : pages) {
    if (remove_page(held, page, on_loss) && held.release_count > 0) --held.release_count;
  }
  update_release(held);
  remove_unused_lenders();
}

void LeasedPages::change_release(Incarnation lender, int64_t page_count) {
  const auto found = lenders_.find(lender);
  if (found == lenders_.end()) return;
  LenderPages& held = found->second;
  held.release_count = std::clamp<int64_t>(held.release_count + page_count, 0, std::ssize(held.pages));
  update_release(held);
}

bool LeasedPages::has_pages() const {
  return std::ranges::any_of(lenders_, [](const auto& entry) { return !entry.second.pages.empty(); });
}

void LeasedPages::set_urgent_until(TimePoint time) const {
  for (const auto& [incarnation, lender] : lenders_) {
    if (lender.slots.get_free_count() + lender.write_count > 0) lender.lender->set_urgent_until(time);
  }
}

LeasedSlotCounts LeasedPages::count_slots(TimePoint now) const {
  LeasedSlotCounts counts;
  bool has_prompt_slot = false;
  for (const auto& [incarnation, lender] : lenders_) {
    counts.is_link_full |= lender.lender->is_link_full(now);
    counts.page_count += lender.pages.size();
    if (lender.lender->get_state(now) != LenderState::kAvailable) {
      counts.unavailable_slot_count += lender.slots.get_free_count();
      continue;
    }
    const bool is_link_limited = lender.lender->is_link_limited(now);
    counts.is_link_limited |= is_link_limited;
    counts.is_throttled |= lender.lender->is_throttled(now);
    has_prompt_slot |= !is_link_limited && lender.slots.get_free_count() > 0;
    counts.usable_slot_count += (lender.pages.size() - lender.release_count) * geometry_.slots_per_page;
    counts.releasing_slot_count +=
        (lender.release_count * geometry_.slots_per_page) - lender.slots.get_draining_count();
    counts.free_slot_count += lender.slots.get_free_count();
  }
  counts.is_link_limited &= !has_prompt_slot;
  return counts;
}

BackloggedLenders LeasedPages::find_backlogged_lenders(TimePoint now, LenderPredicate has_capacity) const {
  BackloggedLenders backlogged;
  bool has_other_lender = false;
  for (const auto& [incarnation, lender] : lenders_) {
    if (lender.lender->get_state(now) != LenderState::kAvailable) continue;
    if ((lender.lender->is_link_full(now) || lender.lender->is_link_limited(now)) &&
        !has_capacity(*lender.lender)) {
      backlogged.incarnations.push_back(incarnation);
      backlogged.free_slot_count += lender.slots.get_free_count();
    } else {
      has_other_lender |= lender.pages.size() > lender.release_count;
    }
  }
  return has_other_lender ? backlogged : BackloggedLenders();
}

std::vector<RemotePage> LeasedPages::list_empty_pages(uint32_t max_count_per_lender) const {
  std::vector<RemotePage> pages;
  for (const auto& [incarnation, lender] : lenders_) {
    for (const PageIndex page : lender.slots.list_empty_pages(max_count_per_lender))
      pages.push_back({lender.lender, page, lender.pages.at(page).generation});
  }
  return pages;
}

std::vector<RemotePage> LeasedPages::list_cold_pages(uint32_t max_count_per_lender) const {
  std::vector<RemotePage> pages;
  for (const auto& [incarnation, lender] : lenders_) {
    std::vector<std::tuple<bool, EvictionEpoch, uint32_t, PageIndex>> ranks;
    for (const auto& [page, fields] : lender.pages) {
      const PageContents contents = get_contents(lender, page);
      if (contents.segment_count > 0)
        ranks.emplace_back(contents.only_copy_count > 0, contents.deadline, contents.only_copy_count, page);
    }
    const std::span coldest = std::span(ranks).first(std::min<size_t>(max_count_per_lender, ranks.size()));
    std::ranges::partial_sort(ranks, ranks.begin() + std::ssize(coldest));
    for (const auto& [has_only_copy, deadline, only_copy_count, page] : coldest)
      pages.push_back({lender.lender, page, lender.pages.at(page).generation});
  }
  return pages;
}

bool LeasedPages::has_writable_slot(TimePoint now, LenderPredicate has_capacity) const {
  return std::ranges::any_of(lenders_, [&](const auto& entry) {
    const LenderPages& lender = entry.second;
    return lender.slots.get_free_count() > 0 && lender.is_available(now) && has_capacity(*lender.lender);
  });
}

std::optional<RemoteCopy> LeasedPages::allocate_slot(const Segment& segment, TimePoint now,
                                                     LenderPredicate has_capacity) {
  LenderPages* target = nullptr;
  std::tuple<bool, bool, bool, bool, uint32_t, uint32_t> min_rank;
  for (auto& [incarnation, lender] : lenders_) {
    if (lender.slots.get_free_count() == 0 || !lender.is_available(now)) continue;
    const uint32_t used_count =
        (lender.pages.size() * geometry_.slots_per_page) - lender.slots.get_free_count();
    const bool is_link_limited = lender.lender->is_link_limited(now);
    const bool continues_run = segment.has_chunk && incarnation == chunk_lender_ && !is_link_limited &&
                               chunk_run_count_ < std::max(kMinChunkRunCount, used_count / kChunkRunDivisor);
    const std::tuple rank(now < lender.retry_time, !continues_run, !has_capacity(*lender.lender),
                          is_link_limited, lender.write_count, used_count);
    if (target == nullptr || rank < min_rank) std::tie(target, min_rank) = std::pair(&lender, rank);
  }
  if (target == nullptr) return std::nullopt;
  if (segment.has_chunk) {
    const Incarnation incarnation = target->lender->get_incarnation();
    chunk_run_count_ = std::exchange(chunk_lender_, incarnation) == incarnation ? chunk_run_count_ + 1 : 1;
  }
  ++target->write_count;
  log_.get_lenders().add_reference(target->id);
  const SlotIndex slot = target->slots.allocate_slot(kPendingSlot).value();
  return RemoteCopy{target->id, slot, target->pages.at(geometry_.get_page(slot)).generation};
}

bool LeasedPages::finish_write(RemoteCopy copy, const Segment* owner) {
  LenderPages& lender = lenders_.at(log_.get_lender(copy).get_incarnation());
  --lender.write_count;
  if (owner == nullptr || find_holder(copy) == nullptr) {
    free_slot(copy);
    return false;
  }
  lender.slots.set_owner(copy.slot, owner->id);
  return true;
}

void LeasedPages::free_slot(RemoteCopy copy, uint32_t reserve_count) {
  if (find_holder(copy) != nullptr) {
    LenderPages& lender = lenders_.at(log_.get_lender(copy).get_incarnation());
    lender.slots.set_owner(copy.slot, kFreeSlot);
    if (const PageIndex page = geometry_.get_page(copy.slot);
        lender.release_count > 0 && lender.slots.is_empty(page)) {
      // The free slots of a draining page are not counted, so the reserve never retains it.
      reserve_count = std::min(reserve_count, lender.slots.get_free_count());
      set_draining(lender, page, false);  // update_release looks for empty pages among the others.
      update_release(lender, reserve_count);
    }
  }
  log_.get_lenders().release_reference(copy.lender);
}

void LeasedPages::record_outcome(const Lender& lender, bool has_succeeded, TimePoint now) {
  const auto found = lenders_.find(lender.get_incarnation());
  if (found == lenders_.end()) return;
  LenderPages& held = found->second;
  held.failure_count = has_succeeded ? 0 : held.failure_count + 1;
  if (!has_succeeded) held.retry_time = now + kRetryDelay;
}

bool LeasedPages::is_available(RemoteCopy copy, TimePoint now) const {
  const LenderPages* lender = find_holder(copy);
  return lender != nullptr && lender->is_available(now);
}

bool LeasedPages::is_draining(RemoteCopy copy) const {
  const LenderPages* lender = find_holder(copy);
  return lender != nullptr && lender->slots.get_draining_pages().contains(geometry_.get_page(copy.slot));
}

bool LeasedPages::is_draining(Incarnation lender, PageIndex page) const {
  const auto found = lenders_.find(lender);
  return found != lenders_.end() && found->second.slots.get_draining_pages().contains(page);
}

LeasedPages::SegmentCopy LeasedPages::find_draining_copy(
    TimePoint now, LenderPredicate is_readable, absl::FunctionRef<bool(const Segment&)> is_eligible) const {
  SegmentCopy latest;
  EvictionEpoch latest_deadline = INT64_MIN;
  for (const auto& [incarnation, lender] : lenders_) {
    if (lender.release_count == 0 || !lender.is_available(now) || !is_readable(*lender.lender)) continue;
    for (const auto& [deadline, page] : lender.draining_order) {
      if (deadline <= latest_deadline) break;
      const std::span owners = lender.slots.get_owners(page);
      const auto found = std::ranges::find_if(owners, [&](SlotOwner owner) {
        return owner >= kFirstSegmentId && is_eligible(log_.get_segment(owner));
      });
      if (found == owners.end()) continue;
      latest = get_copy(lender, (page * geometry_.slots_per_page) + (found - owners.begin()), *found);
      latest_deadline = deadline;
    }
  }
  return latest;
}

LeasedPages::LenderPages& LeasedPages::add_lender(const std::shared_ptr<Lender>& lender) {
  LenderPages& held = lenders_
                          .try_emplace(lender->get_incarnation(),
                                       LenderPages{.slots = SlotAllocator(geometry_.slots_per_page)})
                          .first->second;
  if (held.lender != lender) {
    if (held.lender) log_.get_lenders().release_reference(held.id);
    held.lender = lender;
    held.id = log_.get_lenders().add_object(lender);
  }
  return held;
}

const LeasedPages::LenderPages* LeasedPages::find_holder(RemoteCopy copy) const {
  const auto lender = lenders_.find(log_.get_lender(copy).get_incarnation());
  if (lender == lenders_.end()) return nullptr;
  const auto page = lender->second.pages.find(geometry_.get_page(copy.slot));
  const bool is_held = page != lender->second.pages.end() && page->second.generation == copy.generation;
  return is_held ? &lender->second : nullptr;
}

LeasedPages::SegmentCopy LeasedPages::get_copy(const LenderPages& lender, SlotIndex slot,
                                               SegmentId owner) const {
  Segment& segment = log_.get_segment(owner);
  return {&segment, *std::ranges::find_if(segment.remote_copies, [&](RemoteCopy copy) {
            return copy.slot == slot && find_holder(copy) == &lender;
          })};
}

LeasedPages::PageContents LeasedPages::get_contents(const LenderPages& lender, PageIndex page) const {
  PageContents contents;
  for (const SlotOwner owner : lender.slots.get_owners(page)) {
    if (owner < kFirstSegmentId) continue;
    const Segment& segment = log_.get_segment(owner);
    ++contents.segment_count;
    if (segment.state != SegmentState::kRemote) continue;
    ++contents.remote_count;
    contents.only_copy_count += segment.remote_copy_count == 1 ? 1 : 0;
    contents.deadline += segment.deadline;
  }
  contents.deadline /= std::max(1U, contents.remote_count);
  return contents;
}

bool LeasedPages::remove_page(LenderPages& lender, PageIndex page, CopyVisitor on_loss) {
  if (!lender.pages.contains(page)) return false;
  std::vector<SegmentCopy> copies;
  for (SlotIndex slot = page * geometry_.slots_per_page;
       const SlotOwner owner : lender.slots.get_owners(page)) {
    if (owner >= kFirstSegmentId) copies.push_back(get_copy(lender, slot, owner));
    ++slot;
  }
  set_draining(lender, page, false);
  lender.slots.remove_page(page);
  lender.pages.erase(page);
  for (const auto& [segment, copy] : copies) on_loss(*segment, copy);
  return true;
}

void LeasedPages::set_draining(LenderPages& lender, PageIndex page, bool is_draining) const {
  EvictionEpoch& deadline = lender.pages.at(page).draining_deadline;
  lender.draining_order.erase({deadline, page});
  lender.slots.set_draining(page, is_draining);
  if (!is_draining) return;
  deadline = get_contents(lender, page).deadline;
  lender.draining_order.emplace(deadline, page);
}

void LeasedPages::update_release(LenderPages& lender, uint32_t reserve_count) {
  std::vector<RemotePage> pages;
  for (; lender.release_count > 0; --lender.release_count) {
    const std::optional<PageIndex> page = lender.slots.find_emptiest_page();
    if (!page || !lender.slots.is_empty(*page) ||
        lender.slots.get_free_count() < reserve_count + geometry_.slots_per_page)
      break;
    lender.slots.remove_page(*page);
    pages.push_back({lender.lender, *page, lender.pages.extract(*page).mapped().generation});
  }
  while (lender.draining_order.size() > lender.release_count)
    set_draining(lender, lender.draining_order.begin()->second, false);
  if (lender.draining_order.size() < lender.release_count)
    drain_pages(lender, lender.release_count - lender.draining_order.size());
  if (!pages.empty()) return_pages_(std::move(pages));
}

// Chooses the pages with the fewest segments to move, and of those the ones that are evicted soonest.
void LeasedPages::drain_pages(LenderPages& lender, uint32_t page_count) const {
  std::vector<std::tuple<uint32_t, EvictionEpoch, PageIndex>> ranks;
  for (const auto& [page, fields] : lender.pages) {
    if (lender.slots.get_draining_pages().contains(page)) continue;
    const PageContents contents = get_contents(lender, page);
    const uint32_t written_count =
        geometry_.slots_per_page - lender.slots.get_free_count(page) - contents.segment_count;
    ranks.emplace_back(contents.remote_count + written_count, contents.deadline, page);
  }
  std::ranges::nth_element(ranks, ranks.begin() + page_count);
  for (const auto& [moved_count, deadline, page] : std::span(ranks).first(page_count))
    set_draining(lender, page, true);
}

void LeasedPages::remove_unused_lenders() {
  std::erase_if(lenders_, [&](const auto& entry) {
    const LenderPages& lender = entry.second;
    if (!lender.pages.empty() || lender.write_count > 0) return false;
    log_.get_lenders().release_reference(lender.id);
    return true;
  });
}

void LeasedPages::finish_restore() {
  for (auto& [incarnation, held] : lenders_) {
    LenderPages& lender = held;
    log_.get_lenders().restore_reference(lender.id);
    lender.lender = log_.get_lenders().get_object(lender.id);
    require_state(lender.lender->get_incarnation() == incarnation &&
                      lender.pages.size() == lender.slots.get_page_count() &&
                      lender.draining_order.size() == lender.slots.get_draining_pages().size() &&
                      lender.release_count <= lender.pages.size(),
                  "the pages of lender {:x} are inconsistent", incarnation);
    lender.slots.visit_slots([&](SlotIndex slot, SlotOwner owner) {
      require_state(lender.pages.contains(geometry_.get_page(slot)) && is_valid_remote_owner(log_, owner),
                    "the leased slot {} has no lease, or the unknown segment {}", slot, owner);
    });
  }
}

bool LeasedPages::is_slot_owner(const Segment& segment, RemoteCopy copy) const {
  const LenderPages* lender = find_holder(copy);
  return lender != nullptr && lender->slots.find_owner(copy.slot) == segment.id;
}

void LeasedPages::renew_leases(LeaseRenewal renew, std::vector<RemotePage>& held) {
  for (auto& [incarnation, lender] : lenders_) {
    lender.lender = log_.get_lenders().get_object(lender.id);
    lender.release_count = 0;
    update_release(lender);
    for (auto& [index, page] : lender.pages) {
      page.generation = renew(incarnation, index, page.generation);
      held.push_back({lender.lender, index, page.generation});
    }
  }
}

void LeasedPages::resume_releases() {
  for (auto& [incarnation, lender] : lenders_) {
    const absl::btree_set<PageIndex> draining_pages = lender.slots.get_draining_pages();
    for (const PageIndex page : draining_pages) {
      if (lender.slots.is_empty(page)) set_draining(lender, page, false);
    }
    update_release(lender);
  }
}

}  // namespace memtide
