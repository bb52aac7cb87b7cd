// The sole authority on who owns each page of this server.
//
// Invariants: each page of the pool has exactly one owner. Every change of owner gives the page a generation
// that no page has had before. No transfer takes an owner below its floor, and no quarantined page goes
// to a remote owner. Operations cost time in proportion to the pages that they name.
//
// Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <span>
#include <vector>

#include "base/result.h"
#include "base/types.h"

namespace memtide {

// Never reused.
using OwnerId = uint64_t;
inline constexpr OwnerId kNoOwner = 0;

class Ledger {
 public:
  // Consecutive pages with one owner. Those of a remote owner also share their generation.
  struct Extent {
    PageIndex first_page = 0;
    uint32_t page_count = 0;
    OwnerId owner = kNoOwner;
    LeaseGeneration generation = 0;  // The highest in the extent.
  };

  // The pool starts empty. Page indexes stay below `max_page_count`.
  explicit Ledger(uint32_t max_page_count) : max_page_count_(max_page_count) {}

  // An owner starts with no pages and a floor of 0.
  OwnerId add_local_owner() { return add_owner(false); }
  OwnerId add_remote_owner() { return add_owner(true); }
  // Requires that `owner` has no pages.
  void remove_owner(OwnerId owner);
  // Takes effect at once, also if `owner` has fewer pages: it then gives none away.
  void set_floor(OwnerId owner, uint32_t floor_pages) { owners_.at(owner).floor_pages = floor_pages; }

  // Adds pages to the pool, lowest indexes first. Requires `page_count` <= get_growth_limit().
  std::vector<PageIndex> grow_pool(uint32_t page_count, OwnerId owner);
  // Removes pages from the pool, under the conditions of transfer_pages.
  Result<> shrink_pool(std::span<const PageIndex> pages, OwnerId owner);
  // Moves all of `pages` or none, and returns their new generation.
  Result<LeaseGeneration> transfer_pages(std::span<const PageIndex> pages, OwnerId from, OwnerId to);

  // A page is quarantined while a former borrower may still record it as its own.
  void set_quarantined(std::span<const PageIndex> pages, bool is_quarantined);
  bool is_quarantined(PageIndex page) const { return pages_[page].is_quarantined; }

  // kNoOwner for an index outside the pool.
  OwnerId get_owner(PageIndex page) const { return page < pages_.size() ? pages_[page].owner : kNoOwner; }
  LeaseGeneration get_epoch(PageIndex page) const { return pages_[page].generation; }
  uint32_t get_page_count(OwnerId owner) const { return owners_.at(owner).page_count; }
  uint32_t get_floor(OwnerId owner) const { return owners_.at(owner).floor_pages; }
  // The pages above the floor: the most that a transfer can take.
  uint32_t get_spare_page_count(OwnerId owner) const;
  uint32_t get_total_page_count() const { return total_page_count_; }
  uint32_t get_growth_limit() const { return max_page_count_ - total_page_count_; }

  // These two scan the pool.
  std::vector<PageIndex> find_pages(OwnerId owner) const;
  std::vector<Extent> get_extents() const;

  void visit_state(auto& visit) { visit(total_page_count_, last_generation_, last_owner_, pages_, owners_); }
  void finish_restore() const;

 private:
  struct Page {
    void visit_state(auto& visit) {
      OwnerId owner_field = owner;
      bool quarantine_field = is_quarantined;
      visit(generation, owner_field, quarantine_field);
      owner = owner_field;
      is_quarantined = quarantine_field;
    }

    LeaseGeneration generation = 0;
    OwnerId owner : 63 = kNoOwner;
    bool is_quarantined : 1 = false;
  };
  struct Owner {
    void visit_state(auto& visit) { visit(page_count, floor_pages, is_remote); }

    uint32_t page_count = 0;
    uint32_t floor_pages = 0;
    bool is_remote = false;
  };

  OwnerId add_owner(bool is_remote);
  // The common part of a transfer and a removal, for which `to` is kNoOwner.
  Result<LeaseGeneration> reassign_pages(std::span<const PageIndex> pages, OwnerId from, OwnerId to);

  uint32_t max_page_count_;
  uint32_t total_page_count_ = 0;
  LeaseGeneration last_generation_ = 0;
  OwnerId last_owner_ = kNoOwner;
  std::vector<Page> pages_;
  absl::flat_hash_map<OwnerId, Owner> owners_;
};

}  // namespace memtide
