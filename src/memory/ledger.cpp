#include "memory/ledger.h"

#include <algorithm>
#include <stdexcept>

#include "base/arithmetic.h"
#include "serialization/state_error.h"

namespace memtide {

OwnerId Ledger::add_owner(bool is_remote) {
  owners_[++last_owner_] = {.is_remote = is_remote};
  return last_owner_;
}

void Ledger::remove_owner(OwnerId owner) {
  if (get_page_count(owner) != 0) {
    throw std::logic_error(fmt::format("owner {} still has {} pages", owner, get_page_count(owner)));
  }
  owners_.erase(owner);
}

std::vector<PageIndex> Ledger::grow_pool(uint32_t page_count, OwnerId owner) {
  if (page_count > get_growth_limit()) {
    throw std::logic_error(fmt::format("page_count {} exceeds the limit {}", page_count, get_growth_limit()));
  }
  pages_.resize(std::max<size_t>(pages_.size(), total_page_count_ + page_count));
  std::vector<PageIndex> added;
  added.reserve(page_count);
  ++last_generation_;
  for (PageIndex page = 0; added.size() < page_count; ++page) {
    if (pages_[page].owner == kNoOwner) {
      pages_[page].owner = owner;
      pages_[page].generation = last_generation_;
      added.push_back(page);
    }
  }
  owners_.at(owner).page_count += page_count;
  total_page_count_ += page_count;
  return added;
}

Result<> Ledger::shrink_pool(std::span<const PageIndex> pages, OwnerId owner) {
  return reassign_pages(pages, owner, kNoOwner).map([&](LeaseGeneration) {
    total_page_count_ -= pages.size();
  });
}

Result<LeaseGeneration> Ledger::transfer_pages(std::span<const PageIndex> pages, OwnerId from, OwnerId to) {
  Owner& receiver = owners_.at(to);
  if (receiver.is_remote) {
    const auto is_blocked = [&](PageIndex page) { return get_owner(page) == from && is_quarantined(page); };
    if (const auto blocked = std::ranges::find_if(pages, is_blocked); blocked != pages.end()) {
      return make_error("page {} is quarantined", *blocked);
    }
    if (owners_.at(from).is_remote) {
      return make_error("owners {} and {} are both remote", from, to);
    }
  }
  auto generation = reassign_pages(pages, from, to);
  if (generation) {
    receiver.page_count += pages.size();
  }
  return generation;
}

Result<LeaseGeneration> Ledger::reassign_pages(std::span<const PageIndex> pages, OwnerId from, OwnerId to) {
  if (from == to) {
    return make_error("owner {} is both the source and the destination", from);
  }
  if (pages.size() > get_spare_page_count(from)) {
    return make_error("owner {} has {} pages and a floor of {}, so it cannot give {}", from,
                      get_page_count(from), get_floor(from), pages.size());
  }
  // Assigning while checking also detects a page that is listed twice.
  for (size_t index = 0; index < pages.size(); ++index) {
    if (get_owner(pages[index]) != from) {
      for (const PageIndex page : pages.first(index)) {
        pages_[page].owner = from;
      }
      return make_error("page {} does not belong to owner {}", pages[index], from);
    }
    pages_[pages[index]].owner = to;
  }
  ++last_generation_;
  for (const PageIndex page : pages) {
    pages_[page].generation = last_generation_;
  }
  owners_.at(from).page_count -= pages.size();
  return last_generation_;
}

void Ledger::set_quarantined(std::span<const PageIndex> pages, bool is_quarantined) {
  for (const PageIndex page : pages) {
    pages_[page].is_quarantined = is_quarantined;
  }
}

uint32_t Ledger::get_spare_page_count(OwnerId owner) const {
  const Owner& record = owners_.at(owner);
  return subtract_saturating(record.page_count, record.floor_pages);
}

std::vector<PageIndex> Ledger::find_pages(OwnerId owner) const {
  std::vector<PageIndex> found;
  for (PageIndex page = 0; page < pages_.size(); ++page) {
    if (pages_[page].owner == owner) {
      found.push_back(page);
    }
  }
  return found;
}

std::vector<Ledger::Extent> Ledger::get_extents() const {
  std::vector<Extent> extents;
  bool is_remote = false;
  for (PageIndex index = 0; index < pages_.size(); ++index) {
    const Page& page = pages_[index];
    if (page.owner == kNoOwner) {
      continue;
    }
    const bool continues_extent = index > 0 && pages_[index - 1].owner == page.owner &&
                                  (!is_remote || extents.back().generation == page.generation);
    if (!continues_extent) {
      extents.push_back({.first_page = index, .owner = page.owner});
      is_remote = owners_.at(extents.back().owner).is_remote;
    }
    ++extents.back().page_count;
    extents.back().generation = std::max(extents.back().generation, page.generation);
  }
  return extents;
}

void Ledger::finish_restore() const {
  require_state(pages_.size() <= max_page_count_, "the ledger has {} pages, and the arena only {}",
                pages_.size(), max_page_count_);
  absl::flat_hash_map<OwnerId, uint32_t> page_counts;
  for (const Page& page : pages_) ++page_counts[OwnerId{page.owner}];
  uint64_t owned_count = 0;
  for (const auto& [id, owner] : owners_) {
    require_state(page_counts[id] == owner.page_count, "owner {} has {} pages of the ledger instead of {}",
                  id, page_counts[id], owner.page_count);
    owned_count += owner.page_count;
  }
  require_state(owned_count == total_page_count_ && owned_count + page_counts[kNoOwner] == pages_.size(),
                "the ledger's owners have {} pages instead of {}", owned_count, total_page_count_);
}

}  // namespace memtide
