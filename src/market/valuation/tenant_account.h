// The market's view of one local tenant: how many pages it needs next, and what each page is worth to it.
//
// Its positions are, in order: the valued items, the pages that it is about to fill, cold items and empty
// pages. A reservation covers the first positions. Not thread-safe.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>

#include "cluster/core/policy.h"
#include "market/curve/tenant_report.h"
#include "market/valuation/fill_rate_estimator.h"
#include "market/valuation/valuation.h"

namespace memtide {

class TenantAccount {
 public:
  void apply_report(const TenantReport& report, TimePoint now);
  // Takes over `state`, and revalues the pages if it or the report calls for that.
  void apply_state(const TenantState& state, uint32_t page_bytes, const MarketOptions& options,
                   TimePoint now);

  const TenantState& get_state() const { return state_; }
  const Valuation& get_valuation() const { return valuation_; }
  const FillRateEstimator& get_fill() const { return fill_; }
  // How long its present demand has lasted.
  double get_demand_seconds() const { return report_.curve ? report_.curve->demand_seconds : 0; }
  // Pages held or on their way: the position of the next page in the valuation.
  uint32_t get_position() const;
  // The positions that are neither cold nor empty.
  uint32_t get_valued_pages() const { return valuation_.asks.count_pages_above(kColdPrice); }
  TenantPrices get_prices() const;

  // Pages to acquire now to stay ahead of the fill, replace `pending_recall_pages` and meet a reservation.
  uint32_t get_demand_pages(uint32_t pending_recall_pages) const;
  // The pages of its size that its protected items and their growth need, and that are not on their way.
  uint32_t get_protected_demand_pages() const;
  // True if its protected items exceed its local pages, and its uploads do not keep up with its writes.
  bool is_limited_by_uploads() const;
  // Those protected demand pages that its lead needs, because remote pages in its position cannot take writes
  // in time.
  uint32_t get_fallback_pages() const;
  // The pages of its size that it needs now, so that their notice must end.
  uint32_t get_urgent_pages() const;
  // The idle pages to buy instead of ending those notices.
  uint32_t get_bridging_pages() const;
  // The arriving pages that its protected items need now.
  uint32_t get_awaited_pages() const;
  // True if it has no cold items to evict, and will get pages of its size without notice once it is full, or
  // has bought pages for unread writes.
  bool should_await_lent_pages() const;
  // True if it has had a miss for over half of the items that it has stored, as a cache of a database has.
  bool is_filled_after_misses() const;
  // How long it can wait for more pages.
  Duration get_affordable_notice() const;
  // Those of the pages under notice that hold no valued items. After an eviction under notice, a tenant
  // without cold items returns none until it can return them all.
  uint32_t get_returnable_pages() const;
  Price get_bid() const { return valuation_.bids.get_price(get_position()); }
  // The bid for the next remote page. The first ones must also pay for get_opening_pages.
  Price get_remote_bid() const;
  // The share of its gets that `page_count` more pages would turn into hits, net of their `price`. Without a
  // measured gain, their share of its pages.
  double estimate_gain_share(uint32_t page_count, const Price& price) const;
  // The pages of the next remote request that would hold no items, because it opens the remote tier.
  uint32_t get_opening_pages() const;
  uint32_t get_sellable_local_pages() const;
  // Those of them that are cold or empty.
  uint32_t get_idle_local_pages() const;
  // How many more remote pages the tenant may hold and index.
  uint32_t get_remote_allowance_pages() const;
  // Remote pages, and local ones beyond its size.
  uint32_t get_borrowed_pages() const;
  // Borrowed pages that have been idle for long enough to be returned without a recall.
  uint32_t get_surplus_pages(TimePoint now) const;
  // The local pages that are not empty, or that it may fill before its next reports could revoke replicas.
  uint32_t get_replica_floor() const;
  const std::map<Incarnation, uint32_t>& get_missing_replicas() const { return report_.missing_replicas; }
  uint32_t get_orphan_pages() const { return report_.orphan_pages; }
  bool has_report() const { return report_.curve != nullptr; }

  void visit_state(auto& visit) {
    bool is_curve_evaluated = evaluated_curve_ == report_.curve;
    visit(state_, page_bytes_, report_, report_time_, writer_wait_start_time_, is_valuation_outdated_, fill_,
          recent_growth_bytes_, recent_evicted_bytes_, recall_seconds_, has_evicted_under_notice_,
          is_curve_evaluated, curve_valuation_, valuation_, needed_pages_, peak_protected_pages_,
          peak_end_time_, unsellable_pages_, surplus_start_time_, has_stored_);
    if (is_curve_evaluated) evaluated_curve_ = report_.curve;
  }

 private:
  uint32_t get_held_pages() const { return state_.local_pages + state_.remote_pages; }
  // The local pages that it is entitled to, and needs now.
  uint32_t get_required_local_pages() const;
  // The positions beyond its local and incoming pages that hold items or can take writes in time.
  uint32_t get_other_usable_pages() const;
  uint32_t get_entitled_pages() const;
  uint32_t get_occupied_pages() const;
  uint32_t get_used_pages() const;
  uint32_t get_garbage_pages() const;
  uint32_t get_tier_overhead_pages() const;
  uint32_t get_lead_pages() const;
  uint32_t compute_lead_pages(double lead_bytes) const;
  uint32_t get_round_trip_pages() const;
  uint32_t count_idle_borrowed_pages() const;
  PageCapacity compute_capacity() const;
  void update_protection(uint32_t spare_pages, TimePoint now);
  void update_valuation(const MarketOptions& options, TimePoint now);

  TenantState state_;
  uint32_t page_bytes_ = 1;
  TenantReport report_;
  TimePoint report_time_;
  // Each report since then has shown a waiting writer and no further page. Otherwise it is report_time_.
  TimePoint writer_wait_start_time_;
  bool is_valuation_outdated_ = true;
  FillRateEstimator fill_;
  // Both decay over twice kLeadTime.
  double recent_growth_bytes_ = 0;
  double recent_evicted_bytes_ = 0;
  double recall_seconds_ = 0;  // The peak of `state_.recall_delay`. It decays over the longest lead.
  bool has_stored_ = false;    // Since the previous report.
  bool has_evicted_under_notice_ = false;  // Since `state_.pending_recall_pages` last rose.

  std::shared_ptr<const MissCurve> evaluated_curve_;
  Valuation curve_valuation_;  // Of evaluated_curve_.
  Valuation valuation_;
  uint32_t needed_pages_ = 0;  // Hold the valued items.
  // The most pages that protected items have had in the present and in the previous period.
  std::array<uint32_t, 2> peak_protected_pages_{};
  TimePoint peak_end_time_;
  uint32_t unsellable_pages_ = 0;
  std::optional<TimePoint> surplus_start_time_;
};

}  // namespace memtide
