#include "market/valuation/credit.h"

#include <algorithm>

namespace memtide {
namespace {

// Credit covers kCreditFactor times the tenant's size, until the surge has touched kCreditEndFactor times it.
constexpr double kCreditFactor = 5;
constexpr double kCreditEndFactor = 6;
// Credit is priced by the tenant's turnover, so a surge can displace slow churn but not another surge.
constexpr double kCreditPricePerTurnover = 1e-9;
constexpr double kMaxTurnoverPerSecond = 20;
constexpr float kCreditMargin = 4;
// Items just written to a tenant's own share have had no time to be read. Until its gets begin, it asks
// this multiple of the credit price of its peak fill rate.
constexpr float kUnreadCreditMargin = 16;
static_assert(kMaxTurnoverPerSecond * kCreditPricePerTurnover * kUnreadCreditMargin < kIdlePrice);
// A surge gets an optimistic price for its own share if it is too fast to wait for evidence, until it
// has touched kOptimisticEndFactor times the tenant's size.
constexpr double kMinOptimisticTurnoverPerSecond = 1.0 / 60;
constexpr double kOptimisticEndFactor = 1.5;
// Such a surge bids this share of the most that its borrowed pages could be worth. So pages of a negligible
// measured gain are taken before the first pass of a loop is discarded. If the surge is a scan, it costs
// other tenants at most this share of its own misses.
constexpr double kSpeculativeBidShare = 0.02;

float compute_credit_price(double turnover_per_second) {
  return static_cast<float>(std::min(turnover_per_second, kMaxTurnoverPerSecond) * kCreditPricePerTurnover);
}

}  // namespace

bool is_preloading(const MissCurve& curve) { return curve.cold_miss_rate < curve.new_key_rate / 2; }

void protect_unread_items(const MissCurve& curve, const FillState& fill, Valuation& valuation) {
  if (curve.get_rate >= curve.new_key_rate) return;
  valuation.asks.raise_prices(fill.size_pages,
                              compute_credit_price(fill.peak_turnover_per_second) * kUnreadCreditMargin);
}

void add_credit(const MissCurve& curve, const FillState& fill, const PageCapacity& capacity,
                Valuation& valuation) {
  if (curve.frontier_bytes >= kCreditEndFactor * fill.size_bytes) return;
  const uint32_t credit_pages = capacity.count_pages(kCreditFactor * fill.size_bytes);
  const float credit_price = compute_credit_price(fill.turnover_per_second);
  valuation.bids.raise_prices(credit_pages, credit_price);
  valuation.asks.raise_prices(credit_pages, credit_price * kCreditMargin);
  if (fill.turnover_per_second < kMinOptimisticTurnoverPerSecond || has_frontier_evidence(curve)) return;

  // The most that a page of its own share could be worth: every new item is read again within that share.
  const auto max_price = static_cast<float>(fill.turnover_per_second * fill.weighted_items_per_page);
  // The mean fill rate also counts writes that follow no miss, and outlasts them.
  const double miss_price = std::min<double>(max_price, curve.cold_miss_rate * fill.weight / fill.size_pages);
  const auto speculative_bid = static_cast<float>(miss_price / kCreditFactor * kSpeculativeBidShare);
  valuation.bids.raise_prices(credit_pages, speculative_bid);
  valuation.asks.raise_prices(credit_pages, speculative_bid * kCreditMargin);
  if (curve.observed_bytes >= kOptimisticEndFactor * fill.size_bytes) return;
  valuation.bids.raise_prices(fill.size_pages, max_price);
  valuation.asks.raise_prices(fill.size_pages, max_price);
}

}  // namespace memtide
