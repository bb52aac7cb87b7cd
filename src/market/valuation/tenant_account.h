// The market's view of one local tenant: how fast it fills pages, and what each page is worth to it.
//
// Its valuation is that of its curve, raised by credit, by an optimistic price for its own share and by
// a reservation, and cut off where pages would stay empty. Not thread-safe.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "cluster/core/policy.h"
#include "market/curve/tenant_report.h"
#include "market/valuation/curve_valuation.h"
#include "market/valuation/fill_rate_estimator.h"
#include "market/valuation/market_options.h"
#include "market/valuation/price_schedule.h"

namespace memtide {

class TenantAccount {
 public:
  void apply_report(const TenantReport& report, TimePoint now);
  // Takes over `state`, and revalues the pages if it or the report calls for that.
  void apply_state(const TenantState& state, uint32_t page_bytes, const MarketOptions& options,
                   TimePoint now);

  const TenantState& get_state() const { return state_; }
  const Valuation& get_valuation() const { return valuation_; }
  // Pages held or on their way: the position of the next page in the valuation.
  uint32_t get_position() const;
  // The positions that earn hits or are under credit or a reservation.
  uint32_t get_valued_pages() const;
  TenantPrices get_prices() const;

  double get_fill_pages_per_second() const;
  // Pages that the cache can fill before it evicts, without those on their way.
  uint32_t get_headroom_pages() const;
  // Pages to acquire now to stay ahead of the fill, replace `noticed_pages` and meet a reservation.
  uint32_t get_demand_pages(uint32_t noticed_pages) const;
  // Those of the `noticed_pages` that are worthless or will stay empty until their replacements arrive.
  uint32_t get_returnable_pages(uint32_t noticed_pages) const;
  float get_bid() const { return valuation_.bids.get_price(get_position()); }
  // The bid for the next remote page. The first ones must also pay for get_opening_pages.
  float get_remote_bid() const;
  // The pages of the next remote request that would hold no items, because it opens the remote tier.
  uint32_t get_opening_pages() const;
  uint32_t get_sellable_local_pages() const;
  // How many more remote pages the tenant may hold and index.
  uint32_t get_remote_allowance_pages() const;
  // Remote pages, and local ones beyond its size.
  uint32_t get_borrowed_pages() const;
  // Borrowed pages that have had no gain for long enough to be returned without a recall.
  uint32_t get_surplus_pages(TimePoint now) const;

 private:
  uint32_t get_held_pages() const { return state_.local_pages + state_.remote_pages; }
  uint32_t get_used_pages() const;
  uint32_t get_tier_overhead_pages() const;
  // Whether the tenant outgrows its local pages by more than a remote tier would cost.
  bool should_open_tier() const;
  uint32_t get_target_headroom_pages() const;
  double get_item_bytes() const { return compute_item_bytes(report_.usage); }
  bool is_filling(double min_new_items_per_get) const;
  PageCapacity compute_capacity() const;
  void update_live_share(double evicted_bytes);
  void update_valuation(const MarketOptions& options);
  void update_borrowing_times(TimePoint now);

  TenantState state_;
  uint32_t page_bytes_ = 1;
  TenantReport report_;
  TimePoint report_time_;
  bool is_valuation_outdated_ = true;
  double live_share_ = 1;       // Of the bytes in its pages, when it evicts.
  bool is_growing_ = false;     // In the last report.
  double shortfall_bytes_ = 0;  // The growth since it last had headroom.
  FillRateEstimator fill_rate_;

  std::shared_ptr<const MissCurve> evaluated_curve_;
  Valuation curve_valuation_;  // Of evaluated_curve_.
  Valuation valuation_;

  std::optional<TimePoint> borrowing_start_time_;
  std::optional<TimePoint> surplus_start_time_;
  std::optional<TimePoint> unused_tier_start_time_;
  // Before reopening_time_, a closed remote tier reopens only for a multiple of closing_bid_.
  TimePoint reopening_time_;
  float closing_bid_ = 0;
};

}  // namespace memtide
