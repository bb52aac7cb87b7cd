#include "market/valuation/tenant_account.h"

#include <algorithm>
#include <cmath>

#include "base/arithmetic.h"
#include "market/valuation/credit.h"

namespace memtide {
namespace {

// A tenant that fills more slowly has almost no misses to save, and acquires nothing.
constexpr double kMinFillPagesPerSecond = 1.0 / 600;
constexpr double kMinNewItemsPerGet = 0.001;
// Below its size it recalls pages long before its miss ratio has risen by 0.1 points.
constexpr double kMinOwnerNewItemsPerGet = 0.0002;
constexpr double kMinCreditNewItemsPerGet = 0.05;
// Pages are acquired ahead of the fill. The minimum covers a recall's notice. A large tenant can afford more,
// and so sends fewer requests.
constexpr double kMinLeadSeconds = 0.5;
constexpr double kMaxLeadSeconds = 4;
constexpr double kLeadSizeShare = 0.01;
// Writes that follow no miss are often a short burst. Credit leads them by this share of the used pages.
constexpr double kMaxCreditLeadShare = 0.0625;
// Empty pages that the tenant would not fill within this time are idle, whatever its curve says.
constexpr double kEmptyPageHorizonSeconds = 5;

// A remote tier is closed once it has added no needed capacity for this long.
constexpr Duration kMaxUnusedTierDuration = std::chrono::seconds(1);
// A tenant whose remote tier has closed reopens it after this time, or once its bid has risen by this factor.
constexpr Duration kReopeningDelay = std::chrono::seconds(5);
constexpr float kReopeningBidFactor = 2;
// The least share of the used pages that counts as live. The cache compacts further garbage before it evicts.
constexpr double kMinLiveShare = 0.875;
// The live share is averaged over the eviction of this share of the cache.
constexpr double kLiveShareTurnovers = 0.1;

// A curve with a shorter window is no proof that pages are idle.
constexpr double kMinIdleWindowSeconds = 0.5;

// Idle pages up to this multiple of the valued ones are sold last, so that donors keep a safety margin above
// their working sets while others have more to spare.
constexpr double kSafetyFactor = 1.5;
constexpr float kSafetyPrice = 1e-15F;
// The used pages vary by this many, with the open segments. A tenant whose last page earns hits retains that
// margin while other pages are idle.
constexpr uint32_t kMarginPages = 2;
constexpr float kMarginPrice = 2 * kSafetyPrice;
// A tenant under notice retains the empty pages that it fills in this time, until replacements arrive.
constexpr double kReplacementSeconds = 0.1;
// Zero-gain borrowed pages are returned soon if they are empty or cause traffic. Otherwise a second surge may
// need their items.
constexpr Duration kMinSurplusDelay = std::chrono::seconds(1);
constexpr Duration kMinQuietSurplusDelay = std::chrono::seconds(60);

uint32_t round_up_pages(double pages) {
  return static_cast<uint32_t>(std::clamp(std::ceil(pages), 0.0, 1e9));
}

}  // namespace

void TenantAccount::apply_report(const TenantReport& report, TimePoint now) {
  const double seconds = to_seconds(now - report_time_);
  if (report_.curve && seconds > 0) {
    const double growth_bytes = fill_rate_.record_interval(report_, report, seconds, page_bytes_);
    is_growing_ = growth_bytes > 0;
    shortfall_bytes_ = get_headroom_pages() == 0 ? shortfall_bytes_ + growth_bytes : 0;
  }
  const uint64_t evicted_bytes =
      report.counters[Counter::kEvictedBytes] - report_.counters[Counter::kEvictedBytes];
  report_ = report;
  report_time_ = now;
  update_live_share(static_cast<double>(evicted_bytes));
  is_valuation_outdated_ = true;
}

void TenantAccount::apply_state(const TenantState& state, uint32_t page_bytes, const MarketOptions& options,
                                TimePoint now) {
  const bool changes_overhead = (state.remote_pages > 0) != (state_.remote_pages > 0);
  if (changes_overhead && unused_tier_start_time_) {
    reopening_time_ = now + kReopeningDelay;
    closing_bid_ = get_bid();
  }
  if (changes_overhead || state.settings.weight != state_.settings.weight) evaluated_curve_.reset();
  is_valuation_outdated_ |= !evaluated_curve_ || state.reserved_pages != state_.reserved_pages;
  state_ = state;
  page_bytes_ = page_bytes;
  if (!is_valuation_outdated_) return;
  is_valuation_outdated_ = false;
  update_valuation(options);
  update_borrowing_times(now);
}

uint32_t TenantAccount::get_position() const {
  return get_held_pages() + state_.incoming_pages + state_.requested_pages;
}

uint32_t TenantAccount::get_borrowed_pages() const {
  return state_.remote_pages + subtract_saturating(state_.local_pages, state_.settings.size_pages);
}

uint32_t TenantAccount::get_valued_pages() const { return valuation_.asks.count_pages_above(kSafetyPrice); }

TenantPrices TenantAccount::get_prices() const {
  const auto get_price = [&](uint32_t position) { return curve_valuation_.bids.get_price(position); };
  return {get_price(get_held_pages()), get_price(subtract_saturating(get_held_pages(), 1U))};
}

double TenantAccount::get_fill_pages_per_second() const {
  const double rate = fill_rate_.get_bytes_per_second() / page_bytes_;
  return rate >= kMinFillPagesPerSecond ? rate : 0;
}

uint32_t TenantAccount::get_headroom_pages() const {
  return subtract_saturating(get_held_pages(), get_used_pages());
}

uint32_t TenantAccount::get_demand_pages(uint32_t noticed_pages) const {
  uint32_t target_pages = get_target_headroom_pages();
  if (target_pages > 0 && is_preloading(*report_.curve)) {
    const uint32_t earning_pages =
        subtract_saturating(valuation_.bids.count_pages_above(kIdlePrice), get_used_pages());
    target_pages = std::min(
        target_pages, std::max(earning_pages, 1 + round_up_pages(get_used_pages() * kMaxCreditLeadShare)));
  }
  uint32_t demand_pages = 0;
  if (target_pages > 0 || noticed_pages > 0) {
    // Used pages include those under notice, and the position does not.
    const uint32_t base_pages = std::min(get_used_pages(), get_held_pages() + noticed_pages);
    const uint32_t retained_pages =
        std::min(get_used_pages() + kMarginPages, get_held_pages() + noticed_pages);
    demand_pages = subtract_saturating(std::max(base_pages + target_pages, retained_pages), get_position());
    if (noticed_pages == 0 && demand_pages < target_pages / 3) demand_pages = 0;  // Batches requests.
  }
  demand_pages = std::max(demand_pages, subtract_saturating(state_.reserved_pages, get_position()));
  return std::min(demand_pages, subtract_saturating(valuation_.bids.count_pages_above(0), get_position()));
}

uint32_t TenantAccount::get_returnable_pages(uint32_t noticed_pages) const {
  const uint32_t required_pages =
      get_used_pages() + kMarginPages + round_up_pages(get_fill_pages_per_second() * kReplacementSeconds);
  const uint32_t retained_pages =
      std::min(get_valued_pages(), std::max(required_pages, state_.reserved_pages));
  return subtract_saturating(noticed_pages, subtract_saturating(retained_pages, get_held_pages()));
}

float TenantAccount::get_remote_bid() const {
  if (get_opening_pages() > 0 && !should_open_tier()) return 0;
  return valuation_.bids.compute_best_mean_price(get_position(), get_opening_pages());
}

uint32_t TenantAccount::get_opening_pages() const {
  const bool opens_tier = state_.remote_pages + state_.noticed_pages + state_.requested_pages == 0 &&
                          get_position() >= state_.reserved_pages;
  return opens_tier ? get_tier_overhead_pages() : 0;
}

uint32_t TenantAccount::get_sellable_local_pages() const {
  if (!report_.curve) return 0;
  return subtract_saturating(state_.local_pages,
                             std::max(state_.settings.floor_pages, report_.usage.min_local_pages));
}

uint32_t TenantAccount::get_remote_allowance_pages() const {
  return subtract_saturating(std::min(state_.settings.max_remote_pages, report_.usage.max_remote_pages),
                             state_.remote_pages + state_.requested_pages);
}

uint32_t TenantAccount::get_surplus_pages(TimePoint now) const {
  if (unused_tier_start_time_ && now - *unused_tier_start_time_ >= kMaxUnusedTierDuration)
    return state_.remote_pages;
  if (!surplus_start_time_) return 0;
  const Duration elapsed = now - *surplus_start_time_;
  if (elapsed < kMinSurplusDelay) return 0;
  const uint32_t surplus_pages =
      std::min(get_borrowed_pages(), subtract_saturating(get_held_pages(), get_valued_pages()));
  const bool is_churning =
      is_filling(kMinCreditNewItemsPerGet) && get_headroom_pages() <= get_target_headroom_pages();
  const bool has_waited =
      elapsed >= std::max(kMinQuietSurplusDelay, *surplus_start_time_ - *borrowing_start_time_);
  return is_churning || has_waited
             ? surplus_pages
             : std::min(surplus_pages,
                        subtract_saturating(get_headroom_pages(), get_target_headroom_pages()));
}

// Pages that are not empty, less the garbage that the cache would compact before evicting.
uint32_t TenantAccount::get_used_pages() const {
  const CacheUsage& usage = report_.usage;
  const uint32_t occupied_pages = subtract_saturating(usage.local_pages + usage.remote_pages,
                                                      usage.free_local_pages + usage.free_remote_pages);
  const double compacted_pages = ((usage.live_bytes / kMinLiveShare) + usage.index_bytes) / page_bytes_;
  return std::min(occupied_pages, round_up_pages(compacted_pages + usage.remote_overhead_pages));
}

// The pages that a remote tier adds to the overhead.
uint32_t TenantAccount::get_tier_overhead_pages() const {
  return round_up_pages(report_.usage.remote_overhead_pages - report_.usage.local_overhead_pages);
}

bool TenantAccount::should_open_tier() const {
  if (report_time_ < reopening_time_ && get_bid() <= closing_bid_ * kReopeningBidFactor) return false;
  // The mean fill rate outlasts a burst of writes, so the growth must be a present one.
  const double growth_pages =
      (shortfall_bytes_ / page_bytes_) + (get_fill_pages_per_second() * kEmptyPageHorizonSeconds);
  return is_growing_ && is_filling(kMinNewItemsPerGet) && growth_pages >= get_tier_overhead_pages();
}

uint32_t TenantAccount::get_target_headroom_pages() const {
  const double fill_rate = get_fill_pages_per_second();
  const bool is_short_owner = is_growing_ && get_held_pages() < state_.settings.size_pages;
  if (!is_filling(is_short_owner ? kMinOwnerNewItemsPerGet : kMinNewItemsPerGet)) return 0;
  return 1 + round_up_pages(std::clamp(state_.settings.size_pages * kLeadSizeShare,
                                       fill_rate * kMinLeadSeconds, fill_rate * kMaxLeadSeconds));
}

bool TenantAccount::is_filling(double min_new_items_per_get) const {
  const double items_per_second = get_fill_pages_per_second() * page_bytes_ / get_item_bytes();
  return report_.curve && items_per_second > report_.curve->get_rate * min_new_items_per_get;
}

PageCapacity TenantAccount::compute_capacity() const {
  const double overhead_pages =
      state_.remote_pages > 0 ? report_.usage.remote_overhead_pages : report_.usage.local_overhead_pages;
  return {live_share_ * page_bytes_, overhead_pages, report_.page_limit, get_item_bytes()};
}

// Garbage accumulates while memory suffices, so only an evicting cache shows how much of it is unavoidable.
void TenantAccount::update_live_share(double evicted_bytes) {
  const CacheUsage& usage = report_.usage;
  const double live_pages = static_cast<double>(usage.live_bytes + usage.index_bytes) / page_bytes_;
  const double data_pages = std::max(1.0, get_used_pages() - compute_capacity().overhead_pages);
  const double weight = std::min(1.0, evicted_bytes / page_bytes_ / data_pages / kLiveShareTurnovers);
  live_share_ = std::lerp(live_share_, std::clamp(live_pages / data_pages, kMinLiveShare, 1.0), weight);
}

void TenantAccount::update_valuation(const MarketOptions& options) {
  if (!report_.curve) return;
  const MissCurve& curve = *report_.curve;
  const PageCapacity capacity = compute_capacity();
  const uint32_t used_pages = get_used_pages();
  if (evaluated_curve_ != report_.curve) {
    evaluated_curve_ = report_.curve;
    curve_valuation_ = evaluate_curve(curve, capacity, used_pages, state_.settings.weight, options);
  }
  valuation_ = curve_valuation_;
  if (curve.get_rate > 0 && curve.window_seconds < kMinIdleWindowSeconds) {
    const double price_of_one_sample = curve.rate_per_sample * state_.settings.weight / get_held_pages();
    valuation_.asks.raise_prices(get_held_pages(), static_cast<float>(price_of_one_sample));
  }
  const double size_bytes = static_cast<double>(state_.settings.size_pages) * page_bytes_;
  const FillState fill{.size_pages = state_.settings.size_pages,
                       .size_bytes = size_bytes,
                       .weight = state_.settings.weight,
                       .weighted_items_per_page = page_bytes_ / get_item_bytes() * state_.settings.weight,
                       .turnover_per_second = fill_rate_.get_bytes_per_second() / size_bytes,
                       .peak_turnover_per_second = fill_rate_.get_peak_bytes_per_second() / size_bytes};
  protect_unread_items(curve, fill, valuation_);
  if (options.uses_credit && is_filling(kMinCreditNewItemsPerGet))
    add_credit(curve, fill, capacity, valuation_);
  valuation_.asks.raise_prices(round_up_pages(curve_valuation_.asks.count_pages_above(0) * kSafetyFactor),
                               kSafetyPrice);

  // A loop that does not fit fills in bursts, and the pages that its last burst has emptied are not idle.
  const double peak_pages = fill_rate_.get_peak_bytes_per_second() / page_bytes_ * kEmptyPageHorizonSeconds;
  const uint32_t fillable_pages =
      used_pages + get_target_headroom_pages() +
      std::max(round_up_pages(get_fill_pages_per_second() * kEmptyPageHorizonSeconds),
               std::min(kMarginPages, static_cast<uint32_t>(peak_pages)));
  valuation_.bids.truncate_prices(fillable_pages);
  valuation_.asks.truncate_prices(fillable_pages);
  if (valuation_.bids.count_pages_above(kIdlePrice) >= used_pages) {
    valuation_.bids.raise_prices(used_pages + kMarginPages, kMarginPrice);
    valuation_.asks.raise_prices(used_pages + kMarginPages, kMarginPrice);
  }
  const uint32_t reserved_pages = std::min(state_.reserved_pages, report_.page_limit);
  valuation_.bids.raise_prices(reserved_pages, kIdlePrice);
  valuation_.asks.raise_prices(reserved_pages, kReservedPrice);
}

void TenantAccount::update_borrowing_times(TimePoint now) {
  const auto track_start = [&](bool is_active, std::optional<TimePoint>& start_time) {
    start_time = is_active ? std::optional(start_time.value_or(now)) : std::nullopt;
  };
  const bool is_borrowing = get_borrowed_pages() > 0;
  // A small excess is within the valuation's noise.
  const uint32_t valued_pages = get_valued_pages();
  track_start(is_borrowing, borrowing_start_time_);
  track_start(is_borrowing && get_held_pages() > valued_pages + (valued_pages / 4), surplus_start_time_);
  const uint32_t spare_pages = subtract_saturating(get_headroom_pages(), get_target_headroom_pages());
  track_start(state_.remote_pages > 0 && state_.reserved_pages == 0 &&
                  state_.remote_pages <= get_tier_overhead_pages() + spare_pages,
              unused_tier_start_time_);
}

}  // namespace memtide
