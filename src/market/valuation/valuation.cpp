#include "market/valuation/valuation.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>
#include <vector>

#include "market/valuation/measured_prices.h"
#include "market/valuation/pacing.h"
#include "market/valuation/protected_items.h"

namespace memtide {
namespace {

// Claims are the same steps for all tenants, so that those within one step do not trade.
constexpr double kClaimStepsPerOctave = 4;
constexpr double kMaxClaim = 0x1p20;  // Has kMaxCreditPrice.

// The end of the last bucket that has a count.
double find_end_bytes(const MissCurve& curve, const BucketValues& counts) {
  size_t end_bucket = kBucketCount;
  while (end_bucket > 0 && counts[end_bucket - 1] == 0) --end_bucket;
  return curve.get_bucket_start(end_bucket);
}

// Whether a surge that began within the long window reuses all of its keys, and has earlier items behind
// them.
bool is_displacing(const MissCurve& curve, const TenantFacts& tenant) {
  return curve.surge_seconds < curve.history_seconds && curve.frontier_bytes < tenant.live_bytes &&
         curve.max_reuse_bytes > kObservedShare * curve.observed_bytes;
}

// The largest distance of any items that have had hits. Those of a surge that has ended do not keep its
// borrowed pages.
double find_reused_bytes(const MissCurve& curve, const TenantFacts& tenant) {
  const double own_bytes =
      std::min<double>(tenant.capacity.count_bytes(tenant.size_pages), curve.history.max_reuse_bytes);
  return std::max({curve.get_bucket_start(1), curve.max_reuse_bytes,
                   find_end_bytes(curve, curve.history.returns),
                   own_bytes + (is_displacing(curve, tenant) ? curve.frontier_bytes : 0)});
}

// The idle time of the items at `distance_bytes`: now, or when further pages could arrive if that is less.
double predict_idle_seconds(const MissCurve& curve, const TenantFacts& tenant, double distance_bytes) {
  const auto get_idle_seconds = [&](double bytes) -> double {
    const size_t bucket =
        find_bucket(std::min(bytes, tenant.live_bytes) / static_cast<double>(curve.tenant_bytes));
    return curve.idle_seconds[std::min(bucket, kBucketCount - 1)];
  };
  return std::max(curve.interval_seconds,
                  std::min(get_idle_seconds(distance_bytes),
                           get_idle_seconds(distance_bytes - tenant.lead_bytes) + to_seconds(kLeadTime)));
}

// Items that have been idle for some time are read again within about as long again, if at all. So a page
// with N such items is worth N / idle time, and a buyer that pays this has gained N hits when they are due.
// `read_share` of the items that reached `bucket` in the long window were read before the tenant would have
// evicted them.
Price price_bucket(const MissCurve& curve, const TenantFacts& tenant, size_t bucket, double read_share,
                   const MarketOptions& options) {
  const double first_bytes = curve.get_bucket_start(bucket);
  const double end_bytes = curve.get_bucket_start(bucket + 1);
  const double item_count = tenant.weight * tenant.capacity.bytes_per_page / tenant.item_bytes;
  const double idle_seconds = predict_idle_seconds(curve, tenant, std::midpoint(first_bytes, end_bytes));
  // A first return after more than idle_age is not provided for.
  const double aged_share =
      options.values_idle_time ? std::min(1.0, idle_seconds / to_seconds(tenant.idle_age)) : 1;
  const double measured_misses = item_count * read_share * (1 - aged_share);
  // Traffic that has been steady for longer than the idle time has shown its rate.
  const double measured_rate = measured_misses / std::max(idle_seconds, curve.demand_seconds);
  // The loss of a borrowed page leaves the tenant no worse off than without trading.
  if (first_bytes >= tenant.capacity.count_bytes(tenant.size_pages)) return make_live_price(measured_rate);

  // Without evidence every item is read again. Each turnover in which none was lowers that bound.
  const double turnovers = std::max(1.0, curve.surge_stored_bytes / end_bytes);
  const double unproven_misses = item_count * std::max(0.0, (1 / turnovers) - aged_share);
  // Older items count as far as such items have been read after a pause.
  const double page_count = (end_bytes - first_bytes) / tenant.capacity.bytes_per_page;
  const double recurring_misses =
      std::min(item_count * read_share, tenant.weight * curve.history.returns[bucket] / page_count);
  return make_live_price(
      std::max(measured_rate, unproven_misses / idle_seconds),
      options.charges_refill ? std::max({measured_misses, unproven_misses, recurring_misses}) : 0);
}

// The prices that the items themselves justify, whatever the present rate of hits.
PriceSchedule price_items(const MissCurve& curve, const TenantFacts& tenant, const MarketOptions& options) {
  if (curve.interval_seconds == 0) return {};
  const PageCapacity& capacity = tenant.capacity;
  const double size_bytes = capacity.count_bytes(tenant.size_pages);
  std::vector<std::pair<uint32_t, Price>> steps;  // The last one first.
  double item_count = curve.history.new_keys;
  double hit_count = 0;
  Price price;
  for (size_t bucket = kBucketCount; bucket-- > 0;) {
    const double first_bytes = curve.get_bucket_start(bucket);
    item_count += curve.history.reuses[bucket];
    if (first_bytes >= std::max(size_bytes, tenant.live_bytes)) continue;
    hit_count += curve.history.reuses[bucket];
    price = join_prices(price,
                        price_bucket(curve, tenant, bucket, hit_count / std::max(1.0, item_count), options));
    const uint32_t end_page = capacity.count_pages(curve.get_bucket_start(bucket + 1));
    steps.emplace_back(first_bytes < size_bytes ? std::min(end_page, tenant.size_pages) : end_page, price);
  }
  PriceSchedule schedule;
  for (auto step = steps.rbegin(); step != steps.rend(); ++step)
    schedule.append_step(step->first, step->second);
  return schedule;
}

}  // namespace

PriceSchedule compute_credit_prices(uint32_t page_count, uint32_t size_pages, double weight) {
  PriceSchedule schedule;
  schedule.append_step(std::min(page_count, size_pages), kMaxCreditPrice);
  const double weighted_pages = std::max(1U, size_pages) * weight;
  for (auto step = std::lround(kClaimStepsPerOctave * std::log2(weight / kFirstBucketLimit));
       schedule.get_end_page() < page_count; --step) {
    const double claim = std::exp2(static_cast<double>(step) / kClaimStepsPerOctave);
    const double end_page = std::min<double>(page_count, size_pages + (weighted_pages / claim));
    schedule.append_step(static_cast<uint32_t>(end_page),
                         make_live_price(kMaxCreditPrice.hits_per_second * std::min(1.0, claim / kMaxClaim)));
  }
  return schedule;
}

Valuation evaluate_pages(const MissCurve& curve, const TenantFacts& tenant, const MarketOptions& options) {
  MeasuredPrices measured = measure_prices(curve, tenant, options);
  const PriceSchedule item_prices = price_items(curve, tenant, options);
  const PageCapacity& capacity = tenant.capacity;
  const double reused_bytes = find_reused_bytes(curve, tenant);
  const double protected_bytes = find_protected_bytes(curve, tenant.idle_age);
  const double write_bytes = find_protected_write_bytes(curve, tenant.idle_age);
  // Credit ends once a surge has run through all the memory that it could hold.
  const bool has_credit =
      options.uses_credit && curve.credit_frontier_bytes < std::min(capacity.count_bytes(capacity.max_pages),
                                                                    curve.get_bucket_start(kBucketCount - 1));
  Valuation valuation{
      .active_pages = capacity.count_pages(kDistanceSlack * std::max(reused_bytes, curve.active_bytes)),
      .credit_pages = has_credit ? capacity.max_pages
                                 : std::max({tenant.size_pages, measured.lower_bounds.get_end_page(),
                                             capacity.count_pages(kDistanceSlack * reused_bytes)}),
      .protected_pages = protected_bytes > 0 ? capacity.count_pages(kDistanceSlack * protected_bytes) : 0,
      .protected_write_pages = write_bytes > 0 ? capacity.count_pages(write_bytes) : 0,
      .is_surging = is_displacing(curve, tenant) && curve.surge_seconds < to_seconds(tenant.idle_age)};
  for (const PriceSchedule::Step& step : item_prices.get_steps())
    valuation.recall_bids.append_step(step.end_page, make_live_price(step.price.hits_per_second));
  valuation.recall_bids.raise_prices(measured.lower_bounds);
  valuation.bids = std::move(measured.lower_bounds);

  measured.upper_bounds.raise_prices(item_prices);
  for (const auto& [first_page, end_page, price] : measured.upper_bounds.get_steps())
    valuation.asks.append_step(end_page,
                               make_live_price(price.hits_per_second * options.margin, price.refill_misses));
  return valuation;
}

}  // namespace memtide
