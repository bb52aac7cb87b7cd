#include "market/valuation/tenant_account.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/arithmetic.h"
#include "market/curve/change_test.h"
#include "market/valuation/measured_prices.h"

namespace memtide {
namespace {

// The least share of the used pages that counts as live. The cache compacts further garbage before it evicts.
constexpr double kMinLiveShare = 1 - CacheUsage::kMaxGarbageShare;
// Expiry and cleaning empty pages in bursts, which the fill takes again within this time.
constexpr Duration kSurplusTime = 2 * kLeadTime;
// A writer's wait after which requested pages no longer count as space. Idle pages arrive sooner, and the
// cache defers eviction for long enough that a recall without notice still arrives.
constexpr Duration kMaxRequestWait = std::chrono::milliseconds(50);
// A half-empty tenant's lead is at most this multiple of its recent growth. One batch of sets has any rate,
// and would otherwise withdraw all of its idle pages from sale for a second.
constexpr double kMaxLeadPerGrowth = 8;

uint32_t round_up_pages(double pages) {
  return static_cast<uint32_t>(std::clamp(std::ceil(pages), 0.0, 1e9));
}

uint32_t add_sale_margin(uint32_t lead_pages) { return lead_pages + std::max(kMarginPages, lead_pages / 2); }

}  // namespace

void TenantAccount::apply_report(const TenantReport& report, TimePoint now) {
  const TenantReport previous = std::exchange(report_, report);
  if (previous.curve && now > report_time_) {
    const double seconds = to_seconds(now - report_time_);
    const double old_growth_bytes = fill_.get_total_growth_bytes();
    fill_.record_interval(previous, report, seconds, page_bytes_, get_used_pages() + get_garbage_pages());
    const double old_share = std::exp(-seconds / to_seconds(2 * kLeadTime));
    recall_seconds_ *= std::exp(-seconds / (kMaxLeadTimes * to_seconds(kLeadTime)));
    recent_growth_bytes_ =
        (recent_growth_bytes_ * old_share) + fill_.get_total_growth_bytes() - old_growth_bytes;
    recent_evicted_bytes_ =
        (recent_evicted_bytes_ * old_share) + static_cast<double>(report.counters[Counter::kEvictedBytes] -
                                                                  previous.counters[Counter::kEvictedBytes]);
  }
  has_stored_ = report.counters[Counter::kStoredBytes] > previous.counters[Counter::kStoredBytes];
  has_evicted_under_notice_ |=
      report.counters[Counter::kEvictedBytes] > previous.counters[Counter::kEvictedBytes];
  const auto count_pages = [](const CacheUsage& usage) { return usage.local_pages + usage.remote_pages; };
  if (!previous.usage.has_waiting_writer || !report.usage.has_waiting_writer ||
      count_pages(report.usage) > count_pages(previous.usage)) {
    writer_wait_start_time_ = now;
  }
  report_time_ = now;
  is_valuation_outdated_ = true;
}

void TenantAccount::apply_state(const TenantState& state, uint32_t page_bytes, const MarketOptions& options,
                                TimePoint now) {
  if ((state.remote_pages > 0) != (state_.remote_pages > 0) ||
      state.settings.weight != state_.settings.weight ||
      state.settings.size_pages != state_.settings.size_pages) {
    evaluated_curve_.reset();
  }
  is_valuation_outdated_ |= !evaluated_curve_ || state.reserved_pages != state_.reserved_pages;
  if (state.pending_recall_pages > state_.pending_recall_pages) has_evicted_under_notice_ = false;
  recall_seconds_ = std::max(recall_seconds_, to_seconds(state.recall_delay));
  state_ = state;
  page_bytes_ = page_bytes;
  if (!report_.curve || !std::exchange(is_valuation_outdated_, false)) return;
  update_valuation(options, now);
  surplus_start_time_ =
      count_idle_borrowed_pages() > 0 ? std::optional(surplus_start_time_.value_or(now)) : std::nullopt;
}

uint32_t TenantAccount::get_position() const {
  return get_held_pages() + state_.incoming_pages + state_.requested_pages;
}

uint32_t TenantAccount::get_borrowed_pages() const {
  return state_.remote_pages + subtract_saturating(state_.local_pages, state_.settings.size_pages);
}

TenantPrices TenantAccount::get_prices() const {
  return {curve_valuation_.bids.get_price(get_held_pages()).hits_per_second,
          curve_valuation_.bids.get_price(subtract_saturating(get_held_pages(), 1U)).hits_per_second,
          report_.curve ? valuation_.active_pages : UINT32_MAX, get_idle_local_pages(),
          curve_valuation_.protected_write_pages};
}

uint32_t TenantAccount::get_demand_pages(uint32_t pending_recall_pages) const {
  const uint32_t replaced_pages = std::min(get_valued_pages(), get_held_pages() + pending_recall_pages);
  uint32_t target_pages = std::max(replaced_pages, state_.reserved_pages);
  // Each request asks for at least a third of the lead.
  const uint32_t filled_pages =
      std::min(needed_pages_ + get_garbage_pages(), get_held_pages() + pending_recall_pages) +
      get_lead_pages();
  if (fill_.is_growing() && filled_pages >= get_position() + (get_lead_pages() / 3))
    target_pages = std::max(target_pages, filled_pages);
  return subtract_saturating(std::min(target_pages, valuation_.bids.get_end_page()), get_position());
}

uint32_t TenantAccount::get_protected_demand_pages() const {
  return subtract_saturating(valuation_.protected_pages, state_.local_pages + state_.incoming_pages);
}

bool TenantAccount::is_limited_by_uploads() const {
  return report_.usage.has_slow_uploads && valuation_.protected_pages > state_.local_pages;
}

uint32_t TenantAccount::get_fallback_pages() const {
  if (!is_limited_by_uploads() && (!fill_.is_growing() || state_.overdue_requested_pages == 0)) return 0;
  const uint32_t usable_pages = state_.local_pages + state_.incoming_pages + get_other_usable_pages();
  return std::min(get_protected_demand_pages(),
                  subtract_saturating(needed_pages_ + get_lead_pages(), usable_pages));
}

uint32_t TenantAccount::get_urgent_pages() const {
  return subtract_saturating(get_required_local_pages(), state_.local_pages + state_.arriving_pages);
}

uint32_t TenantAccount::get_bridging_pages() const {
  const uint32_t urgent_pages = get_urgent_pages();
  if (urgent_pages == 0) return 0;
  return std::min(state_.incoming_pages - state_.arriving_pages, urgent_pages + get_round_trip_pages());
}

uint32_t TenantAccount::get_awaited_pages() const {
  const uint32_t required_pages = std::min(get_required_local_pages(), valuation_.protected_pages);
  return std::min(state_.arriving_pages, subtract_saturating(required_pages, state_.local_pages));
}

bool TenantAccount::is_filled_after_misses() const {
  return 2 * report_.counters.count_misses() > report_.counters[Counter::kStoredItems];
}

// It also holds before a fill starts, since a burst can take the free pages between two reports.
bool TenantAccount::should_await_lent_pages() const {
  const uint32_t used_pages = get_used_pages();
  if (!report_.curve || needed_pages_ + get_round_trip_pages() < used_pages) return false;
  // Writers that have slow uploads have already waited for the lenders.
  const bool awaits_late_lender = state_.has_overdue_request && !report_.usage.has_slow_uploads;
  // A fast fill can overtake the notice of the pages that it has bought. A tenant that evicts in any case
  // does not stall for each purchase.
  if ((state_.incoming_pages + state_.requested_pages > state_.overdue_requested_pages ||
       awaits_late_lender) &&
      2 * curve_valuation_.protected_write_pages > used_pages && recent_evicted_bytes_ < page_bytes_) {
    return true;
  }
  return state_.local_pages < state_.settings.size_pages &&
         std::max(valuation_.protected_pages, state_.incoming_pages > 0 ? get_entitled_pages() : 0) >
             used_pages;
}

uint32_t TenantAccount::get_required_local_pages() const {
  // Blocked writers show no growth.
  if (!fill_.is_growing() && !is_limited_by_uploads()) return 0;
  const bool is_protected = valuation_.protected_pages > state_.local_pages;
  const uint32_t write_pages = round_up_pages(compute_item_bytes(report_.usage) / page_bytes_);
  const uint32_t required_pages = needed_pages_ + get_round_trip_pages() + (is_protected ? write_pages : 0);
  return std::min(subtract_saturating(required_pages, get_other_usable_pages()), get_entitled_pages());
}

uint32_t TenantAccount::get_other_usable_pages() const {
  if (is_limited_by_uploads()) {
    const uint32_t occupied_pages =
        subtract_saturating(report_.usage.local_pages, report_.usage.free_local_pages);
    return subtract_saturating(needed_pages_, occupied_pages) + state_.pending_recall_local_pages;
  }
  // A lender that answers can still take long, if it must first recall the requested pages.
  const bool has_delayed_writer = report_time_ - writer_wait_start_time_ >= kMaxRequestWait;
  return state_.remote_pages + state_.pending_recall_pages +
         (has_delayed_writer ? 0 : state_.requested_pages - state_.overdue_requested_pages);
}

// Protected items also take the pages whose notice is a drain's or a reload's.
uint32_t TenantAccount::get_entitled_pages() const {
  return std::min(std::max(state_.local_pages + state_.incoming_pages, valuation_.protected_pages),
                  state_.settings.size_pages);
}

Duration TenantAccount::get_affordable_notice() const {
  const double free_bytes =
      static_cast<double>(subtract_saturating(get_held_pages(), needed_pages_)) * page_bytes_;
  const double lead_times = free_bytes / std::max(1.0, fill_.get_lead_bytes());
  return to_duration(to_seconds(kLeadTime) * std::clamp(lead_times, 1.0, kMaxLeadTimes));
}

uint32_t TenantAccount::get_returnable_pages() const {
  if (!report_.curve) return 0;
  // A reservation keeps cold items too.
  const uint32_t item_pages = std::max(needed_pages_, std::min(get_used_pages(), state_.reserved_pages));
  // Some free local slots cannot restore a remote tier's reserve, so the cache would evict for it.
  const float tier_pages = item_pages > state_.local_pages + state_.pending_recall_local_pages
                               ? report_.usage.remote_overhead_pages - report_.usage.local_overhead_pages
                               : 0;
  const uint32_t margin_pages =
      kMarginPages + 1 + (2 * get_round_trip_pages()) + static_cast<uint32_t>(std::max(tier_pages, 0.0F));
  const uint32_t retained_pages = std::min(get_valued_pages(), item_pages + margin_pages);
  const uint32_t missing_pages = subtract_saturating(retained_pages, get_held_pages());
  // Evictions lower `needed_pages_`, and a return of the difference would cause further evictions.
  if (has_evicted_under_notice_ && needed_pages_ >= get_used_pages() && missing_pages > 0) return 0;
  return subtract_saturating(state_.pending_recall_pages, missing_pages);
}

Price TenantAccount::get_remote_bid() const {
  return valuation_.bids.compute_best_mean_price(get_position(), get_opening_pages());
}

double TenantAccount::estimate_gain_share(uint32_t page_count, const Price& price) const {
  const Price bid = get_remote_bid();
  if (!report_.curve || bid <= kMaxCreditPrice) return page_count / std::max(1.0, 1.0 * get_position());
  return page_count * double{bid.hits_per_second - price.hits_per_second} /
         (state_.settings.weight * std::max<double>(1, report_.curve->get_rate));
}

uint32_t TenantAccount::get_opening_pages() const {
  const uint32_t pending_recall_remote_pages =
      state_.pending_recall_pages - state_.pending_recall_local_pages;
  const bool opens_tier = state_.remote_pages + pending_recall_remote_pages + state_.requested_pages == 0 &&
                          get_position() >= state_.reserved_pages;
  return opens_tier ? get_tier_overhead_pages() : 0;
}

uint32_t TenantAccount::get_sellable_local_pages() const {
  if (!report_.curve) return 0;
  return subtract_saturating(
      state_.local_pages,
      std::max({state_.settings.floor_pages, report_.usage.min_local_pages, unsellable_pages_}));
}

uint32_t TenantAccount::get_idle_local_pages() const {
  return std::min(get_sellable_local_pages(), subtract_saturating(state_.local_pages, get_valued_pages()));
}

uint32_t TenantAccount::get_remote_allowance_pages() const {
  return subtract_saturating(std::min(state_.settings.max_remote_pages, report_.usage.max_remote_pages),
                             state_.remote_pages + state_.requested_pages);
}

uint32_t TenantAccount::get_surplus_pages(TimePoint now) const {
  return surplus_start_time_ && now - *surplus_start_time_ >= kSurplusTime ? count_idle_borrowed_pages() : 0;
}

uint32_t TenantAccount::get_replica_floor() const {
  if (!report_.curve || state_.remote_pages + state_.requested_pages + state_.pending_recall_pages > 0)
    return kUnlimitedPages;
  const CacheUsage& usage = report_.usage;
  const uint32_t occupied_pages = subtract_saturating(usage.local_pages, usage.free_local_pages);
  return std::max({occupied_pages + add_sale_margin(get_lead_pages()),
                   state_.local_pages - get_idle_local_pages(), usage.min_local_pages});
}

uint32_t TenantAccount::get_occupied_pages() const {
  const CacheUsage& usage = report_.usage;
  return subtract_saturating(usage.local_pages + usage.remote_pages,
                             usage.free_local_pages + usage.free_remote_pages);
}

// Pages that are not empty, less the garbage that the cache would compact before evicting.
uint32_t TenantAccount::get_used_pages() const {
  const CacheUsage& usage = report_.usage;
  const double compacted_pages = ((usage.live_bytes / kMinLiveShare) + usage.index_bytes) / page_bytes_;
  return std::min(get_occupied_pages(), round_up_pages(compacted_pages + usage.remote_overhead_pages));
}

// The other occupied pages of a borrower. Only transfers free them, so no write can count on them.
uint32_t TenantAccount::get_garbage_pages() const {
  const uint32_t used_pages = get_used_pages();
  return used_pages > report_.usage.local_pages ? get_occupied_pages() - used_pages : 0;
}

// The pages that a remote tier adds to the overhead.
uint32_t TenantAccount::get_tier_overhead_pages() const {
  return round_up_pages(report_.usage.remote_overhead_pages - report_.usage.local_overhead_pages);
}

uint32_t TenantAccount::compute_lead_pages(double lead_bytes) const {
  const double pages = lead_bytes / page_bytes_;
  double item_pages = compute_item_bytes(report_.usage) / page_bytes_;
  // Protected items have room for a notice at any fill rate, and for a burst too small to raise that rate.
  if (curve_valuation_.protected_pages > 0) {
    item_pages = std::max(item_pages, std::min(kMarginPages + (kChangeLogLikelihood * item_pages),
                                               state_.settings.size_pages / 4.0));
  }
  // Within its size, an owner recalls twice as far ahead as its latest recalls have taken.
  const double recall_pages =
      std::min<double>(pages * 2 * recall_seconds_ / to_seconds(kLeadTime),
                       subtract_saturating(state_.settings.size_pages, needed_pages_));
  const double ahead_pages = std::max(state_.settings.size_pages * kBatchSizeShare, recall_pages);
  return 1 + static_cast<uint32_t>(
                 std::lround(item_pages + std::clamp(ahead_pages, pages, pages * kMaxLeadTimes)));
}

uint32_t TenantAccount::get_lead_pages() const {
  const bool is_half_empty = 2 * report_.usage.free_local_pages > state_.local_pages;
  return compute_lead_pages(is_half_empty
                                ? std::min(fill_.get_lead_bytes(), kMaxLeadPerGrowth * recent_growth_bytes_)
                                : fill_.get_lead_bytes());
}

uint32_t TenantAccount::get_round_trip_pages() const {
  return static_cast<uint32_t>(std::lround(fill_.get_lead_bytes() / page_bytes_ * kRoundTripLeadShare));
}

uint32_t TenantAccount::count_idle_borrowed_pages() const {
  const uint32_t idle_pages = subtract_saturating(get_held_pages(), get_valued_pages());
  // A remote tier that adds no capacity closes.
  if (state_.remote_pages > 0 && state_.reserved_pages == 0 &&
      state_.remote_pages <= get_tier_overhead_pages() + idle_pages) {
    return state_.remote_pages;
  }
  // Pages within the slack of its needs stay until another tenant takes them.
  const uint32_t retained_pages =
      std::max(get_valued_pages() + (has_stored_ ? get_garbage_pages() : 0),
               std::min(round_up_pages(get_valued_pages() * kDistanceSlack), valuation_.credit_pages));
  return std::min(get_borrowed_pages(), subtract_saturating(get_held_pages(), retained_pages));
}

PageCapacity TenantAccount::compute_capacity() const {
  const CacheUsage& usage = report_.usage;
  const double overhead_pages =
      state_.remote_pages > 0 ? usage.remote_overhead_pages : usage.local_overhead_pages;
  const double live_pages = static_cast<double>(usage.live_bytes + usage.index_bytes) / page_bytes_;
  const double live_share =
      std::clamp(live_pages / std::max(1.0, get_used_pages() - overhead_pages), kMinLiveShare, 1.0);
  return {live_share * page_bytes_, overhead_pages, report_.page_limit};
}

void TenantAccount::update_protection(uint32_t spare_pages, TimePoint now) {
  const auto add_spare_pages = [&](uint32_t page_count) {
    return page_count > 0 ? std::min(page_count + spare_pages, state_.settings.size_pages) : 0;
  };
  const uint32_t item_pages = std::min(valuation_.protected_pages, std::max(1U, needed_pages_));
  if (now >= peak_end_time_) {
    peak_protected_pages_ = {0, peak_protected_pages_[0]};
    peak_end_time_ = now + kSurplusTime;
  }
  peak_protected_pages_[0] = std::max(peak_protected_pages_[0], item_pages);
  valuation_.protected_pages = add_spare_pages(item_pages);
  unsellable_pages_ = add_spare_pages(std::ranges::max(peak_protected_pages_));
}

void TenantAccount::update_valuation(const MarketOptions& options, TimePoint now) {
  const CacheUsage& usage = report_.usage;
  const PageCapacity capacity = compute_capacity();
  if (evaluated_curve_ != report_.curve) {
    evaluated_curve_ = report_.curve;
    curve_valuation_ =
        evaluate_pages(*report_.curve,
                       {.capacity = capacity,
                        .size_pages = state_.settings.size_pages,
                        .weight = state_.settings.weight,
                        .idle_age = state_.settings.idle_age,
                        .item_bytes = compute_item_bytes(usage),
                        .live_bytes = static_cast<double>(usage.live_bytes + usage.index_bytes),
                        .lead_bytes = fill_.get_lead_bytes()},
                       options);
  }
  valuation_ = curve_valuation_;
  const uint32_t used_pages = get_used_pages();
  needed_pages_ = std::min({used_pages, valuation_.active_pages, valuation_.credit_pages});
  // It buys one lead ahead and sells only beyond a further margin, so that no page moves back and forth.
  const uint32_t lead_pages = get_lead_pages();
  const uint32_t spare_pages = add_sale_margin(lead_pages);
  const uint32_t valued_pages = std::min(needed_pages_ + spare_pages, valuation_.credit_pages);
  update_protection(spare_pages, now);
  const uint32_t reserved_pages = std::min(state_.reserved_pages, report_.page_limit);
  const PriceSchedule claims =
      compute_credit_prices(valued_pages, state_.settings.size_pages, state_.settings.weight);
  // A burst may end at once, so the lead beyond its growth so far takes idle pages, and no other tenant's
  // credit.
  const uint32_t claimed_pages =
      std::min(valued_pages, needed_pages_ + add_sale_margin(compute_lead_pages(recent_growth_bytes_)));
  valuation_.bids.raise_prices(
      compute_credit_prices(claimed_pages, state_.settings.size_pages, state_.settings.weight));
  valuation_.recall_bids.raise_prices(claims);
  for (PriceSchedule* bids : {&valuation_.bids, &valuation_.recall_bids})
    bids->raise_prices(std::max(valued_pages, reserved_pages), kCreditPrice);
  // Idle pages may stand in for garbage, and for those under notice.
  const uint32_t garbage_pages = get_garbage_pages();
  const uint32_t noticed_pages =
      state_.local_pages < state_.settings.size_pages ? state_.incoming_pages - state_.arriving_pages : 0;
  valuation_.bids.raise_prices(valued_pages + garbage_pages + noticed_pages, kCreditPrice);
  valuation_.asks.truncate_prices(valued_pages);
  valuation_.asks.raise_prices(claims);
  // A surge would recall the cold pages of its own size as soon as it has sold them.
  if (valuation_.is_surging)
    valuation_.asks.raise_prices(std::min(used_pages, state_.settings.size_pages), kMaxCreditPrice);
  valuation_.asks.raise_prices(std::max(used_pages, valued_pages) + garbage_pages, kColdPrice);
  valuation_.asks.raise_prices(reserved_pages, {PageClass::kReserved});
}

}  // namespace memtide
