#include "market/valuation/measured_prices.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace memtide {
namespace {

// A cliff earns nothing until its last page, so the hull starts beyond this share of what the tenant holds.
// A tenant that has most of a loop then outbids its mean price by up to a factor of 2, and finishes it.
constexpr double kSunkShare = 0.5;

enum class Bound : uint8_t { kLower, kUpper };

// A range of reuse distances.
struct Span {
  double first_bytes = 0;
  double end_bytes = 0;
  double hit_rate = 0;
  double sample_count = 0;

  double get_density() const { return hit_rate / (end_bytes - first_bytes); }
};

std::vector<Span> list_spans(const MissCurve& curve) {
  std::vector<Span> spans;
  spans.reserve(kBucketCount + 1);
  for (size_t bucket = 0; bucket < kBucketCount; ++bucket) {
    const double first_bytes = curve.get_bucket_start(bucket);
    const double end_bytes = curve.get_bucket_start(bucket + 1);
    const double hit_rate =
        bucket > 0 ? curve.reuse_rates[bucket] : curve.get_rate * (1 - curve.get_miss_ratio(end_bytes));
    const bool is_last = first_bytes < curve.max_reuse_bytes && curve.max_reuse_bytes < end_bytes;
    spans.push_back({first_bytes, is_last ? curve.max_reuse_bytes : end_bytes, hit_rate,
                     hit_rate / curve.rate_per_sample});
    if (is_last) spans.push_back({curve.max_reuse_bytes, end_bytes});
  }
  return spans;
}

// A page that is taken during a pause may be taken at any time in it, and so earns its buyer half of a pause
// on average. Each return therefore counts twice.
std::vector<Span> list_return_spans(const MissCurve& curve) {
  std::vector<Span> spans;
  spans.reserve(kBucketCount);
  for (size_t bucket = 0; bucket < kBucketCount; ++bucket) {
    const double count = curve.history.returns[bucket];
    spans.push_back({curve.get_bucket_start(bucket), curve.get_bucket_start(bucket + 1),
                     2 * count / curve.history_seconds, count * curve.sampling_rate});
  }
  return spans;
}

// Today's cold misses become reuses beyond the frontier once the workload has run for longer. Assumes that
// the miss rate falls as 1 / (1 + hazard * distance), with the hazard measured just below the frontier.
void extrapolate_spans(const MissCurve& curve, double max_bytes, std::vector<Span>& spans) {
  Span frontier{std::max(curve.observed_bytes * kObservedShare * kObservedShare, curve.get_bucket_start(1)),
                curve.observed_bytes};
  if (frontier.end_bytes <= frontier.first_bytes) return;
  frontier.hit_rate = curve.get_avoided_miss_rate(frontier.first_bytes, frontier.end_bytes);
  frontier.sample_count = frontier.hit_rate / curve.rate_per_sample;
  const double cold_miss_rate = std::min(curve.cold_miss_rate, curve.new_key_rate) * curve.retained_share;
  if (frontier.sample_count < 1 || cold_miss_rate <= 0) return;

  const double origin = (frontier.first_bytes + frontier.end_bytes) / 2;
  const double miss_rate = cold_miss_rate + (frontier.hit_rate / 2);
  const double hazard = frontier.get_density() / miss_rate;
  const auto predict_miss_rate = [&](double bytes) { return miss_rate / (1 + (hazard * (bytes - origin))); };
  // The prediction for a workload with few cold misses must not exceed them.
  const double scale = std::min(1.0, cold_miss_rate / predict_miss_rate(frontier.end_bytes));
  for (Span& span : spans) {
    if (span.end_bytes <= frontier.end_bytes || span.first_bytes > max_bytes) continue;
    const double hit_rate =
        scale * (predict_miss_rate(std::max(span.first_bytes, origin)) - predict_miss_rate(span.end_bytes));
    if (hit_rate <= span.hit_rate) continue;
    span.hit_rate = hit_rate;
    span.sample_count = frontier.sample_count;
  }
}

// Pools adjacent spans until densities decrease, which yields the segments of the concave hull. Omits the
// spans beyond the tenant's limit, since it could never cross a cliff there.
std::vector<Span> compute_hull(const std::vector<Span>& spans, const TenantFacts& tenant) {
  const double max_bytes = tenant.capacity.count_bytes(tenant.capacity.max_pages);
  std::vector<Span> hull;
  hull.reserve(spans.size());
  for (Span span : spans) {
    if (span.first_bytes >= max_bytes) break;
    if (span.end_bytes <= tenant.live_bytes * kSunkShare) continue;
    for (; !hull.empty() && hull.back().get_density() <= span.get_density(); hull.pop_back()) {
      span.first_bytes = hull.back().first_bytes;
      span.hit_rate += hull.back().hit_rate;
      span.sample_count += hull.back().sample_count;
    }
    hull.push_back(span);
  }
  if (!hull.empty() && hull.back().hit_rate <= 0) hull.pop_back();
  return hull;
}

// A segment's price is its weighted gain per page, less or plus one standard error.
PriceSchedule compute_hull_prices(const std::vector<Span>& spans, const TenantFacts& tenant, Bound bound) {
  const PageCapacity& capacity = tenant.capacity;
  const std::vector<Span> hull = compute_hull(spans, tenant);
  const auto compute_prices = [&](double distance_factor, double price_factor) {
    PriceSchedule prices;
    for (const Span& span : hull) {
      const double error_factor = 1 + (1 / std::sqrt(std::max(span.sample_count, 1.0)));
      const double gain = span.get_density() * capacity.bytes_per_page * tenant.weight * price_factor;
      prices.append_step(capacity.count_pages(span.end_bytes * distance_factor),
                         make_live_price(bound == Bound::kUpper ? gain * error_factor : gain / error_factor));
    }
    return prices;
  };
  PriceSchedule prices = compute_prices(1, 1);
  // The slack beyond a distance earns about its own share of that distance's hits.
  prices.raise_prices(compute_prices(kDistanceSlack, kDistanceSlack - 1));
  return prices;
}

}  // namespace

MeasuredPrices measure_prices(const MissCurve& curve, const TenantFacts& tenant,
                              const MarketOptions& options) {
  const PageCapacity& capacity = tenant.capacity;
  MeasuredPrices prices;
  if (curve.rate_per_sample > 0) {
    const auto compute_prices = [&](double extrapolated_bytes, Bound bound) {
      std::vector<Span> spans = list_spans(curve);
      if (options.extrapolates_curve) extrapolate_spans(curve, extrapolated_bytes, spans);
      return compute_hull_prices(spans, tenant, bound);
    };
    // Memory beyond the frontier holds older items, which a surge can evict before it needs another tenant's.
    prices = {compute_prices(curve.frontier_bytes / kObservedShare, Bound::kLower),
              compute_prices(capacity.count_bytes(capacity.max_pages), Bound::kUpper)};
  }
  if (options.values_returns && std::ranges::max(curve.history.returns) > 0)
    prices.upper_bounds.raise_prices(compute_hull_prices(list_return_spans(curve), tenant, Bound::kUpper));
  prices.upper_bounds.raise_prices(prices.lower_bounds);
  return prices;
}

}  // namespace memtide
