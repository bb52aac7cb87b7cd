// The slots of a tenant's leased pages: which segment holds each, and which pages are being released. It
// chooses the lender of each write and the pages of each release. Not thread-safe.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "cache/log/log.h"

namespace memtide {

// Slot counts are of available lenders, without the pages that are to be released.
struct LeasedSlotCounts {
  uint32_t page_count = 0;
  uint32_t usable_slot_count = 0;
  uint32_t free_slot_count = 0;
  uint32_t releasing_slot_count = 0;    // Occupied, in the pages that are to be released.
  uint32_t unavailable_slot_count = 0;  // Free, at a lender that is not available.
  bool is_link_full = false;            // Item reads leave nothing of a lender's link.
  bool is_link_limited = false;         // A lender lags, and no other has a free slot.
  bool is_throttled = false;            // See Lender::is_throttled.
};

// The lenders whose link is full, or lags and has no space in its window. It is empty unless another lender
// can take uploads.
struct BackloggedLenders {
  absl::InlinedVector<Incarnation, 2> incarnations;
  uint32_t free_slot_count = 0;  // At those.
};

// True for kFreeSlot, and for a segment that has a remote copy.
inline bool is_valid_remote_owner(const Log& log, SlotOwner owner) {
  return owner == kFreeSlot || (owner >= kFirstSegmentId && owner < log.get_end_id() &&
                                log.get_segment(owner).remote_copy_count > 0);
}

class LeasedPages {
 public:
  using LenderPredicate = absl::FunctionRef<bool(const Lender&)>;
  using CopyVisitor = absl::FunctionRef<void(Segment&, RemoteCopy)>;

  // Returns the new generation of a lease, or the same one.
  using LeaseRenewal = absl::FunctionRef<LeaseGeneration(Incarnation, PageIndex, LeaseGeneration)>;

  struct SegmentCopy {
    Segment* segment = nullptr;
    RemoteCopy copy;
  };

  LeasedPages(const Geometry& geometry, Log& log, std::function<void(std::vector<RemotePage>)> return_pages)
      : geometry_(geometry), log_(log), return_pages_(std::move(return_pages)) {}

  // Both call `on_loss` for each copy in a page that they remove, which must pass it to free_slot. add_pages
  // removes an earlier lease of the same page.
  void add_pages(std::span<const RemotePage> pages, CopyVisitor on_loss);
  void drop_pages(Incarnation lender, std::span<const PageIndex> pages, CopyVisitor on_loss);
  // Adds a promoted replica page, in which each slot has one of `owners`. Requires that it is not held.
  void adopt_page(const RemotePage& page, std::span<const SlotOwner> owners);
  // `page_count` is negative to cancel a release.
  void change_release(Incarnation lender, int64_t page_count);

  bool has_pages() const;
  // For the lenders that have a free slot, or one that is being written.
  void set_urgent_until(TimePoint time) const;
  LeasedSlotCounts count_slots(TimePoint now) const;
  BackloggedLenders find_backlogged_lenders(TimePoint now, LenderPredicate has_capacity) const;
  std::vector<RemotePage> list_empty_pages(uint32_t max_count_per_lender) const;
  // Those that hold a segment, the cheapest to lose first.
  std::vector<RemotePage> list_cold_pages(uint32_t max_count_per_lender) const;

  // True if allocate_slot would find a lender that `has_capacity`.
  bool has_writable_slot(TimePoint now, LenderPredicate has_capacity) const;
  // Takes a slot at an available lender for a write of `segment`, preferring one that `has_capacity`. The
  // caller later calls finish_write.
  std::optional<RemoteCopy> allocate_slot(const Segment& segment, TimePoint now,
                                          LenderPredicate has_capacity);
  // Gives the slot to `owner`. Returns false, and frees the slot, if `owner` is null or the page is gone.
  bool finish_write(RemoteCopy copy, const Segment* owner);
  // See RemoteTier::free_segment for `reserve_count`.
  void free_slot(RemoteCopy copy, uint32_t reserve_count = 0);
  void record_outcome(const Lender& lender, bool has_succeeded, TimePoint now);

  // False also shortly after repeated failures.
  bool is_available(RemoteCopy copy, TimePoint now) const;
  bool is_draining(RemoteCopy copy) const;
  bool is_draining(Incarnation lender, PageIndex page) const;
  // Searches the draining pages of the lenders that are available and `is_readable`, latest deadlines first.
  SegmentCopy find_draining_copy(TimePoint now, LenderPredicate is_readable,
                                 absl::FunctionRef<bool(const Segment&)> is_eligible) const;

  // The slots of writes in flight become free. The Log's segments and lenders have been restored.
  void visit_state(auto& visit) {
    visit(visit.construct_values(
        lenders_, [&] { return LenderPages{.slots = SlotAllocator(geometry_.slots_per_page)}; }));
  }
  void finish_restore();
  bool is_slot_owner(const Segment& segment, RemoteCopy copy) const;
  // Returns the pages that a release was waiting for, and that no write occupies any more.
  void resume_releases();
  // After a move. Cancels the releases, takes each Lender from the Log again, and appends all pages to
  // `held`.
  void renew_leases(LeaseRenewal renew, std::vector<RemotePage>& held);

 private:
  static constexpr uint32_t kImmediateRetryCount = 2;

  struct Page {
    void visit_state(auto& visit) { visit(generation, draining_deadline); }

    LeaseGeneration generation = 0;
    EvictionEpoch draining_deadline = 0;  // Its key in draining_order.
  };

  struct LenderPages {
    bool is_available(TimePoint now) const {
      return (failure_count <= kImmediateRetryCount || now >= retry_time) &&
             lender->get_state(now) == LenderState::kAvailable;
    }

    void visit_state(auto& visit) { visit(id, slots, pages, draining_order, release_count); }

    std::shared_ptr<Lender> lender;
    SharedId id = kNoSharedId;  // This object holds a reference, and so does each RemoteCopy.
    SlotAllocator slots;
    absl::flat_hash_map<PageIndex, Page> pages;
    absl::btree_set<std::pair<EvictionEpoch, PageIndex>, std::greater<>> draining_order;
    uint32_t release_count = 0;  // This many pages are draining.
    uint32_t write_count = 0;    // In flight.
    uint32_t failure_count = 0;  // Of consecutive transfers.
    TimePoint retry_time;        // Until then, other lenders are preferred.
  };

  // What a page holds.
  struct PageContents {
    uint32_t segment_count = 0;
    uint32_t remote_count = 0;     // The segments that have no local copy.
    uint32_t only_copy_count = 0;  // Of those, the ones that have no replica.
    EvictionEpoch deadline = 0;    // The mean of the remote ones.
  };

  LenderPages& add_lender(const std::shared_ptr<Lender>& lender);
  // Null unless the page of `copy` is still held under the same lease.
  const LenderPages* find_holder(RemoteCopy copy) const;
  SegmentCopy get_copy(const LenderPages& lender, SlotIndex slot, SegmentId owner) const;
  PageContents get_contents(const LenderPages& lender, PageIndex page) const;
  bool remove_page(LenderPages& lender, PageIndex page, CopyVisitor on_loss);
  void set_draining(LenderPages& lender, PageIndex page, bool is_draining) const;
  // Returns the empty pages beyond `reserve_count` free slots, and makes release_count of the others drain.
  void update_release(LenderPages& lender, uint32_t reserve_count = 0);
  void drain_pages(LenderPages& lender, uint32_t page_count) const;
  void remove_unused_lenders();

  const Geometry geometry_;
  Log& log_;
  const std::function<void(std::vector<RemotePage>)> return_pages_;
  std::map<Incarnation, LenderPages> lenders_;
  Incarnation chunk_lender_ = 0;  // Of the latest segment with chunks.
  uint32_t chunk_run_count_ = 0;  // Such segments in a row that went there.
};

}  // namespace memtide
