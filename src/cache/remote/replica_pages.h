// The replica pages of a tenant. Each is unused, or mirrors one page of first copies slot by slot, at a
// lender in another rack. So the two copies of a segment have the same offset in their pages, and a promotion
// replaces one page with one. An orphan is a mirror whose first page is gone: it holds only copies, and gets
// no further segment. Not thread-safe.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "cache/remote/leased_pages.h"

namespace memtide {

// In place of the lender of a page of first copies.
inline constexpr Incarnation kLostFirstLender = 0;

// The replica pages at one lender, and those elsewhere that mirror its pages.
struct ReplicaCounts {
  std::shared_ptr<Lender> lender;  // Null if it holds no replica page.
  uint32_t page_count = 0;
  uint32_t unused_count = 0;
  uint32_t mirrored_count = 0;
};

class ReplicaPages {
 public:
  using CopyVisitor = LeasedPages::CopyVisitor;
  using SlotOwners = absl::InlinedVector<SlotOwner, 4>;

  ReplicaPages(const Geometry& geometry, Log& log) : geometry_(geometry), log_(log) {}

  // Requires that the page is not held.
  void add_page(const RemotePage& page);
  // Calls `on_loss` for each copy in the page, which must pass it to free_slot. Ignores an unknown page.
  void drop_page(Incarnation lender, PageIndex page, CopyVisitor on_loss);
  // Removes the page for its promotion, and returns the segment of each slot, or kFreeSlot. The copies stay
  // in their segments. Returns nothing unless the page is held under that lease.
  std::optional<SlotOwners> extract_page(const RemotePage& page);

  // Takes the slot that mirrors `first`, if it is free and its lender `is_writable`. The caller later calls
  // finish_write.
  std::optional<RemoteCopy> allocate_slot(RemoteCopy first, LeasedPages::LenderPredicate is_writable);
  // Gives the slot to `owner`. Returns false, and frees the slot, if `owner` is null or the page is gone.
  bool finish_write(RemoteCopy copy, const Segment* owner);
  void free_slot(RemoteCopy copy);
  // The page that the page of `copy` mirrors has been lost.
  void set_orphan(RemoteCopy copy);

  bool contains_copy(RemoteCopy copy) const { return find_page(copy) != nullptr; }
  uint32_t get_page_count() const { return page_count_; }
  // The orphans are the mirrored_count of kLostFirstLender.
  std::map<Incarnation, ReplicaCounts> count_pages() const;
  // The mirrors of the pages at `first_lender`. Those whose first page `is_urgent` come first, and then the
  // latest deadlines.
  std::vector<RemotePage> list_mirrors(Incarnation first_lender, uint32_t max_count,
                                       absl::FunctionRef<bool(PageIndex)> is_urgent) const;
  std::vector<RemotePage> list_unused_pages(Incarnation lender, uint32_t max_count) const;
  // The cheapest to lose first: unused pages, then mirrors by deadline, and then orphans.
  std::vector<RemotePage> list_cheapest_pages(uint32_t max_count) const;

  // As in LeasedPages.
  void visit_state(auto& visit) { visit(lenders_); }
  void finish_restore();
  bool is_slot_owner(const Segment& segment, RemoteCopy copy) const;
  void renew_leases(LeasedPages::LeaseRenewal renew, std::vector<RemotePage>& held);

 private:
  using PageKey = std::tuple<Incarnation, PageIndex, LeaseGeneration>;

  struct Page {
    void visit_state(auto& visit) { visit(generation, first, owners); }

    LeaseGeneration generation = 0;
    std::optional<PageKey> first;  // While a slot is in use. Its lender is kLostFirstLender for an orphan.
    SlotOwners owners;
  };

  struct LenderPages {
    void visit_state(auto& visit) { visit(id, pages); }

    std::shared_ptr<Lender> lender;
    SharedId id = kNoSharedId;  // This object holds a reference, and so does each RemoteCopy.
    absl::btree_map<PageIndex, Page> pages;
    absl::btree_set<PageIndex> unused_pages;
  };

  PageKey make_key(RemoteCopy copy) const;
  const Page* find_page(RemoteCopy copy) const;
  // Keeps mirrors_, mirrored_counts_ and unused_pages up to date.
  void set_first_page(LenderPages& lender, PageIndex index, const std::optional<PageKey>& first);
  // The latest of the page's segments.
  EvictionEpoch get_deadline(const Page& page) const;

  const Geometry geometry_;
  Log& log_;
  uint32_t page_count_ = 0;
  std::map<Incarnation, LenderPages> lenders_;
  absl::flat_hash_map<PageKey, std::pair<Incarnation, PageIndex>> mirrors_;  // By their first page.
  std::map<Incarnation, uint32_t> mirrored_counts_;                          // By the first page's lender.
};

}  // namespace memtide
