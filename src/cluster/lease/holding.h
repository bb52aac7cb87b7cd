// The pages that one tenant holds at one lender, and when it must vacate them. Not thread-safe.
#pragma once

#include <absl/container/btree_map.h>

#include <span>
#include <vector>

#include "cluster/core/wire.h"

namespace memtide {

struct Holding {
  struct NoticeStep {
    void visit_state(auto& visit) { visit(keep_pages, release_time, start_time, end_time); }

    uint32_t keep_pages = kUnlimitedPages;
    TimePoint release_time = TimePoint::max();
    TimePoint start_time;  // Of a lender's notice.
    TimePoint end_time;
  };

  std::vector<LeasedPage> list_pages() const;
  // Removes those of `candidates` that it holds with the same generation, and returns them.
  std::vector<LeasedPage> remove_pages(std::span<const LeasedPage> candidates);

  // Without the pages that the cache is vacating, or that have been replaced.
  uint32_t get_retained_page_count() const { return pages.size() - releasing_pages - replaced_pages; }
  // Retained pages that are vacated even without a replacement.
  uint32_t get_due_page_count() const;
  // Retained pages that the tenant should replace: the due ones, or all if it leaves the lender.
  uint32_t get_pending_recall_page_count() const {
    return is_leaving ? get_retained_page_count() : get_due_page_count();
  }
  // The pages that count against max_remote. Those under notice do not, so they can be replaced.
  uint32_t get_limited_page_count() const;
  // Those of `unreplaced_pages` that the lender's latest notice does not require.
  uint32_t get_cancelable_page_count() const;

  // Call schedule_evacuation afterwards.
  void apply_notice(const wire::Notice& notice, TimePoint now);
  // Sets the release times of the notice steps. The first rate has a margin, and the second has none.
  void schedule_evacuation(double safe_pages_per_second, double measured_pages_per_second);
  // Postpones the due steps of an owner's notice briefly, but not far beyond their end.
  void postpone_evacuation(TimePoint now);
  // Advances past the deadlines up to `now`, and returns how many pages the caller must vacate.
  uint32_t expire_notice_steps(TimePoint now);
  TimePoint get_next_deadline() const;

  void visit_state(auto& visit) {
    visit(pages, empty_pages, releasing_pages, unreplaced_pages, replaced_pages, notice_steps,
          final_keep_pages, limit_step, is_notice_for_owner, awaits_cold_pages, is_leaving, last_grant_time);
  }

  absl::btree_map<PageIndex, LeaseGeneration> pages;
  std::vector<LeasedPage> empty_pages;  // As of the cache's latest report since the last grant.
  uint32_t releasing_pages = 0;
  uint32_t unreplaced_pages = 0;  // Those of `releasing_pages` that have no replacement.
  uint32_t replaced_pages = 0;    // While the lender is unreachable. They keep their items.
  std::vector<NoticeStep> notice_steps;
  uint32_t final_keep_pages = kUnlimitedPages;  // Of the last notice step, also after it has expired.
  NoticeStep limit_step;  // For the pages beyond a max_remote that a reload has lowered.
  bool is_notice_for_owner = false;
  bool awaits_cold_pages = false;  // effect::ListColdPages has been emitted for this lender.
  bool is_leaving = false;         // The lender is slow or unreachable.
  TimePoint last_grant_time;
};

}  // namespace memtide
