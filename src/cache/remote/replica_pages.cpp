#include "cache/remote/replica_pages.h"

#include <algorithm>

#include "serialization/state_error.h"

namespace memtide {
namespace {

struct RankedPage {
  std::pair<int, EvictionEpoch> rank;
  RemotePage page;
};

std::vector<RemotePage> select_lowest_ranks(std::vector<RankedPage> candidates, uint32_t max_count) {
  const std::span lowest = std::span(candidates).first(std::min<size_t>(max_count, candidates.size()));
  std::ranges::partial_sort(candidates, candidates.begin() + std::ssize(lowest), {}, &RankedPage::rank);
  std::vector<RemotePage> pages;
  for (RankedPage& candidate : lowest) pages.push_back(std::move(candidate.page));
  return pages;
}

}  // namespace

void ReplicaPages::add_page(const RemotePage& page) {
  LenderPages& lender = lenders_[page.lender->get_incarnation()];
  if (lender.lender != page.lender) {
    if (lender.lender) log_.get_lenders().release_reference(lender.id);
    lender.lender = page.lender;
    lender.id = log_.get_lenders().add_object(page.lender);
  }
  lender.pages[page.page] = {.generation = page.generation,
                             .owners = SlotOwners(geometry_.slots_per_page, kFreeSlot)};
  lender.unused_pages.insert(page.page);
  ++page_count_;
}

void ReplicaPages::drop_page(Incarnation lender, PageIndex page, CopyVisitor on_loss) {
  const auto holder = lenders_.find(lender);
  if (holder == lenders_.end() || !holder->second.pages.contains(page)) return;
  const SlotOwners owners =
      extract_page({holder->second.lender, page, holder->second.pages.at(page).generation}).value();
  for (const SlotOwner owner : owners) {
    if (owner == kFreeSlot) continue;
    Segment& segment = log_.get_segment(owner);
    on_loss(segment, segment.remote_copies.at(segment.remote_copy_count - 1));
  }
}

std::optional<ReplicaPages::SlotOwners> ReplicaPages::extract_page(const RemotePage& page) {
  const auto holder = lenders_.find(page.lender->get_incarnation());
  if (holder == lenders_.end()) return std::nullopt;
  LenderPages& lender = holder->second;
  const auto found = lender.pages.find(page.page);
  if (found == lender.pages.end() || found->second.generation != page.generation) return std::nullopt;
  set_first_page(lender, page.page, std::nullopt);
  SlotOwners owners = std::move(found->second.owners);
  // Writes to a page take effect in order or never, so the slot of one in flight can be reused at once.
  std::ranges::replace(owners, kPendingSlot, kFreeSlot);
  lender.pages.erase(found);
  lender.unused_pages.erase(page.page);
  --page_count_;
  if (lender.pages.empty()) {
    log_.get_lenders().release_reference(lender.id);
    lenders_.erase(holder);
  }
  return owners;
}

std::optional<RemoteCopy> ReplicaPages::allocate_slot(RemoteCopy first,
                                                      LeasedPages::LenderPredicate is_writable) {
  const PageKey key = make_key(first);
  if (!mirrors_.contains(key)) {
    LenderPages* target = nullptr;
    for (auto& [incarnation, lender] : lenders_) {
      if (lender.unused_pages.size() > (target != nullptr ? target->unused_pages.size() : 0) &&
          !lender.lender->shares_rack(log_.get_lender(first)) && is_writable(*lender.lender)) {
        target = &lender;
      }
    }
    if (target == nullptr) return std::nullopt;
    set_first_page(*target, *target->unused_pages.begin(), key);
  } else if (!is_writable(*lenders_.at(mirrors_.at(key).first).lender)) {
    return std::nullopt;
  }
  const auto [incarnation, index] = mirrors_.at(key);
  LenderPages& lender = lenders_.at(incarnation);
  Page& page = lender.pages.at(index);
  const uint32_t position = first.slot % geometry_.slots_per_page;
  if (page.owners[position] != kFreeSlot) return std::nullopt;
  page.owners[position] = kPendingSlot;
  log_.get_lenders().add_reference(lender.id);
  return RemoteCopy{lender.id, (index * geometry_.slots_per_page) + position, page.generation};
}

bool ReplicaPages::finish_write(RemoteCopy copy, const Segment* owner) {
  if (owner == nullptr || !contains_copy(copy)) {
    free_slot(copy);
    return false;
  }
  const auto [lender, index, generation] = make_key(copy);
  lenders_.at(lender).pages.at(index).owners[copy.slot % geometry_.slots_per_page] = owner->id;
  return true;
}

void ReplicaPages::free_slot(RemoteCopy copy) {
  if (contains_copy(copy)) {
    const auto [incarnation, index, generation] = make_key(copy);
    LenderPages& lender = lenders_.at(incarnation);
    SlotOwners& owners = lender.pages.at(index).owners;
    owners[copy.slot % geometry_.slots_per_page] = kFreeSlot;
    if (std::ranges::count(owners, kFreeSlot) == std::ssize(owners))
      set_first_page(lender, index, std::nullopt);
  }
  log_.get_lenders().release_reference(copy.lender);
}

void ReplicaPages::set_orphan(RemoteCopy copy) {
  const auto [lender, index, generation] = make_key(copy);
  set_first_page(lenders_.at(lender), index, PageKey{kLostFirstLender, 0, 0});
}

std::map<Incarnation, ReplicaCounts> ReplicaPages::count_pages() const {
  std::map<Incarnation, ReplicaCounts> counts;
  for (const auto& [incarnation, lender] : lenders_) {
    counts[incarnation] = {.lender = lender.lender,
                           .page_count = static_cast<uint32_t>(lender.pages.size()),
                           .unused_count = static_cast<uint32_t>(lender.unused_pages.size())};
  }
  for (const auto& [incarnation, count] : mirrored_counts_) counts[incarnation].mirrored_count = count;
  return counts;
}

std::vector<RemotePage> ReplicaPages::list_mirrors(Incarnation first_lender, uint32_t max_count,
                                                   absl::FunctionRef<bool(PageIndex)> is_urgent) const {
  if (!mirrored_counts_.contains(first_lender)) return {};
  std::vector<RankedPage> candidates;
  for (const auto& [incarnation, lender] : lenders_) {
    for (const auto& [index, page] : lender.pages) {
      if (!page.first || std::get<0>(*page.first) != first_lender) continue;
      candidates.push_back({{is_urgent(std::get<1>(*page.first)) ? 0 : 1, -get_deadline(page)},
                            {lender.lender, index, page.generation}});
    }
  }
  return select_lowest_ranks(std::move(candidates), max_count);
}

std::vector<RemotePage> ReplicaPages::list_unused_pages(Incarnation lender, uint32_t max_count) const {
  std::vector<RemotePage> pages;
  const auto holder = lenders_.find(lender);
  if (holder == lenders_.end()) return pages;
  for (const PageIndex index : holder->second.unused_pages) {
    if (pages.size() == max_count) break;
    pages.push_back({holder->second.lender, index, holder->second.pages.at(index).generation});
  }
  return pages;
}

std::vector<RemotePage> ReplicaPages::list_cheapest_pages(uint32_t max_count) const {
  std::vector<RankedPage> candidates;
  for (const auto& [incarnation, lender] : lenders_) {
    for (const auto& [index, page] : lender.pages) {
      const int page_class = page.first ? 1 + (std::get<0>(*page.first) == kLostFirstLender ? 1 : 0) : 0;
      candidates.push_back({{page_class, get_deadline(page)}, {lender.lender, index, page.generation}});
    }
  }
  return select_lowest_ranks(std::move(candidates), max_count);
}

ReplicaPages::PageKey ReplicaPages::make_key(RemoteCopy copy) const {
  return {log_.get_lender(copy).get_incarnation(), geometry_.get_page(copy.slot), copy.generation};
}

const ReplicaPages::Page* ReplicaPages::find_page(RemoteCopy copy) const {
  const auto [incarnation, index, generation] = make_key(copy);
  const auto holder = lenders_.find(incarnation);
  if (holder == lenders_.end()) return nullptr;
  const auto found = holder->second.pages.find(index);
  const bool is_held = found != holder->second.pages.end() && found->second.generation == generation;
  return is_held ? &found->second : nullptr;
}

void ReplicaPages::set_first_page(LenderPages& lender, PageIndex index, const std::optional<PageKey>& first) {
  if (const std::optional<PageKey> previous = std::exchange(lender.pages.at(index).first, first)) {
    mirrors_.erase(*previous);
    if (--mirrored_counts_.at(std::get<0>(*previous)) == 0) mirrored_counts_.erase(std::get<0>(*previous));
  }
  if (!first) {
    lender.unused_pages.insert(index);
    return;
  }
  lender.unused_pages.erase(index);
  ++mirrored_counts_[std::get<0>(*first)];
  if (std::get<0>(*first) != kLostFirstLender) mirrors_[*first] = {lender.lender->get_incarnation(), index};
}

EvictionEpoch ReplicaPages::get_deadline(const Page& page) const {
  EvictionEpoch deadline = -INT64_MAX;
  for (const SlotOwner owner : page.owners) {
    if (owner >= kFirstSegmentId) deadline = std::max(deadline, log_.get_segment(owner).deadline.load());
  }
  return deadline;
}

void ReplicaPages::finish_restore() {
  for (auto& [incarnation, lender] : lenders_) {
    log_.get_lenders().restore_reference(lender.id);
    lender.lender = log_.get_lenders().get_object(lender.id);
    page_count_ += lender.pages.size();
    for (auto& [index, page] : lender.pages) {
      std::ranges::replace(page.owners, kPendingSlot, kFreeSlot);
      require_state(lender.lender->get_incarnation() == incarnation &&
                        page.owners.size() == geometry_.slots_per_page &&
                        std::ranges::all_of(
                            page.owners, [&](SlotOwner owner) { return is_valid_remote_owner(log_, owner); }),
                    "the replica page {} of lender {:x} is inconsistent", index, incarnation);
      const std::optional<PageKey> first = std::exchange(page.first, std::nullopt);
      const bool is_unused = std::ranges::count(page.owners, kFreeSlot) == std::ssize(page.owners);
      set_first_page(lender, index, is_unused ? std::nullopt : first);
    }
  }
}

void ReplicaPages::renew_leases(LeasedPages::LeaseRenewal renew, std::vector<RemotePage>& held) {
  for (auto& [incarnation, lender] : lenders_) {
    lender.lender = log_.get_lenders().get_object(lender.id);
    for (auto& [index, page] : lender.pages) {
      page.generation = renew(incarnation, index, page.generation);
      held.push_back({lender.lender, index, page.generation});
      if (!page.first) continue;
      PageKey first = *page.first;
      std::get<2>(first) = std::apply(renew, first);
      set_first_page(lender, index, first);
    }
  }
}

bool ReplicaPages::is_slot_owner(const Segment& segment, RemoteCopy copy) const {
  const Page* page = find_page(copy);
  return page != nullptr && page->owners[copy.slot % geometry_.slots_per_page] == segment.id;
}

}  // namespace memtide
