#include "market/valuation/curve_valuation.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <concepts>
#include <vector>

namespace memtide {
namespace {

// The end of the curve is idle as far as it earns at most this share of the tenant's gets.
constexpr double kIdleGetShare = 0.0002;
// The density at the frontier is the mean from this share of observed_bytes up to all of them.
constexpr double kFrontierStartShare = 0.6;
constexpr double kMinFrontierSamples = 30;
// Fewer cold misses are no surge. Extrapolating them would put a price on all of a donor's cold pages.
constexpr double kMinExtrapolatedGetShare = 0.01;
// Memory beyond the frontier holds older items, which a surge can evict before it needs another tenant's. So
// its bids are extrapolated only to this multiple of the frontier, plus its advance in this time.
constexpr double kExtrapolationFactor = 1.1;
constexpr double kExtrapolationSeconds = 0.5;
// Distances and the cache's eviction are both approximate. So memory up to distance_factor times a distance
// keeps price_share of that distance's price.
struct Slack {
  double distance_factor;
  float price_share;
};
constexpr std::array<Slack, 2> kSlacks{{{1.04, 0.25F}, {1.15, 0.05F}}};

// Beyond the end of the curve, slack covers only the used pages and this many more.
constexpr uint32_t kMinSlackLeadPages = 3;
constexpr double kSlackLeadShare = 0.01;
// A hull segment is a cliff that the tenant has nearly crossed if the part that it lacks is this many times
// denser than the whole. That part includes everything beyond kCliffStartShare of the segment's end.
constexpr double kCliffDensityFactor = 3;
constexpr double kCliffStartShare = 0.85;
// A cache that nearly holds a loop misses two to three times the share that does not fit.
constexpr float kCliffGainFactor = 2;

// Pages get the slow margin if it takes this long until each of their items has been hit once.
constexpr double kSlowPaybackSeconds = 120;

// A range of reuse distances.
struct Span {
  double first_bytes = 0;
  double end_bytes = 0;
  double hit_rate = 0;
  double sample_count = 0;
  bool is_crossed_cliff = false;

  double get_density() const { return hit_rate / (end_bytes - first_bytes); }
};

Span measure_frontier(const MissCurve& curve) {
  const double first_measured_bytes = get_bucket_limit(0) * static_cast<double>(curve.tenant_bytes);
  Span span{std::max(curve.observed_bytes * kFrontierStartShare, first_measured_bytes), curve.observed_bytes};
  if (span.end_bytes > span.first_bytes) {
    span.hit_rate = curve.get_avoided_miss_rate(span.first_bytes, span.end_bytes);
    span.sample_count = span.hit_rate / curve.rate_per_sample;
  }
  return span;
}

std::vector<Span> get_measured_spans(const MissCurve& curve, double max_bytes) {
  std::vector<Span> spans;
  spans.reserve(kBucketCount);
  double first_bytes = 0;
  for (size_t bucket = 0; bucket < kBucketCount && first_bytes < max_bytes; ++bucket) {
    const double end_bytes = get_bucket_limit(bucket) * static_cast<double>(curve.tenant_bytes);
    const double hit_rate =
        bucket > 0 ? curve.reuse_rates[bucket] : curve.get_rate * (1 - curve.get_miss_ratio(end_bytes));
    const bool is_last = first_bytes < curve.max_reuse_bytes && curve.max_reuse_bytes < end_bytes;
    spans.push_back({first_bytes, is_last ? curve.max_reuse_bytes : end_bytes, hit_rate,
                     hit_rate / curve.rate_per_sample});
    if (is_last) spans.push_back({curve.max_reuse_bytes, end_bytes});
    first_bytes = end_bytes;
  }
  return spans;
}

// Today's cold misses become reuses beyond the frontier once the workload has run for longer. Assumes that
// the miss rate falls as 1 / (1 + hazard * distance), with the hazard measured at the frontier.
void extrapolate_spans(const MissCurve& curve, double max_bytes, std::vector<Span>& spans) {
  const Span frontier = measure_frontier(curve);
  const double origin = (frontier.first_bytes + frontier.end_bytes) / 2;
  const double cold_miss_rate = std::min(curve.cold_miss_rate, curve.new_key_rate) * curve.retained_share;
  const double miss_rate = cold_miss_rate + (frontier.hit_rate / 2);
  if (frontier.sample_count < 1 || cold_miss_rate <= curve.get_rate * kMinExtrapolatedGetShare) return;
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

void erase_idle_spans(double get_rate, std::vector<Span>& spans) {
  for (double budget = get_rate * kIdleGetShare; !spans.empty() && spans.back().hit_rate <= budget;) {
    budget -= spans.back().hit_rate;
    spans.pop_back();
  }
}

// Pools adjacent spans until densities decrease, which yields the segments of the concave hull.
std::vector<Span> compute_hull(const std::vector<Span>& spans) {
  std::vector<Span> hull;
  hull.reserve(spans.size());
  for (Span span : spans) {
    for (; !hull.empty() && hull.back().get_density() <= span.get_density(); hull.pop_back()) {
      span.first_bytes = hull.back().first_bytes;
      span.hit_rate += hull.back().hit_rate;
      span.sample_count += hull.back().sample_count;
    }
    hull.push_back(span);
  }
  return hull;
}

// The hull assumes that a cache with a share of a loop has that share of its hits. A real one has fewer, so
// the last pages of a loop earn more than its mean. Marks the segments that are nearly or fully held.
void mark_crossed_cliffs(const std::vector<Span>& spans, double used_bytes, std::vector<Span>& hull) {
  auto span = spans.begin();
  for (Span& segment : hull) {
    Span remainder{
        .first_bytes = segment.first_bytes, .end_bytes = segment.end_bytes, .hit_rate = segment.hit_rate};
    for (; span != spans.end() && span->end_bytes <= segment.end_bytes; ++span) {
      if (span->end_bytes > std::min(used_bytes, segment.end_bytes * kCliffStartShare)) continue;
      remainder.first_bytes = span->end_bytes;
      remainder.hit_rate -= span->hit_rate;
    }
    segment.is_crossed_cliff = remainder.get_density() >= segment.get_density() * kCliffDensityFactor;
  }
}

double compute_error_factor(const Span& span) {
  return 1 + (1 / std::sqrt(std::max(span.sample_count, 1.0)));
}

double compute_margin(const Span& span, double item_bytes, const MarketOptions& options) {
  const double payback_seconds = 1 / (span.get_density() * item_bytes);
  return std::lerp(options.margin, options.slow_margin, std::min(1.0, payback_seconds / kSlowPaybackSeconds));
}

// A segment's price is its gain per page, times `get_factor` of it.
PriceSchedule compute_hull_prices(const std::vector<Span>& hull, const PageCapacity& capacity,
                                  uint32_t max_slack_pages,
                                  const std::invocable<const Span&> auto& get_factor) {
  const auto get_price = [&](const Span& span) {
    return static_cast<float>(span.get_density() * capacity.bytes_per_page * get_factor(span));
  };
  PriceSchedule prices;
  for (const Span& span : hull) prices.append_step(capacity.count_pages(span.end_bytes), get_price(span));
  for (const Span& span : hull) {
    const float price = get_price(span);
    if (span.is_crossed_cliff)
      prices.raise_prices(capacity.count_pages(span.end_bytes), price * kCliffGainFactor);
    for (const auto [distance_factor, price_share] : kSlacks)
      prices.raise_prices(std::min(max_slack_pages, capacity.count_pages(span.end_bytes * distance_factor)),
                          price * price_share);
  }
  return prices;
}

}  // namespace

uint32_t PageCapacity::count_pages(double bytes) const {
  return static_cast<uint32_t>(
      std::min<double>(std::ceil((bytes / bytes_per_page) + overhead_pages), max_pages));
}

Valuation evaluate_curve(const MissCurve& curve, const PageCapacity& capacity, uint32_t used_pages,
                         double weight, const MarketOptions& options) {
  if (curve.rate_per_sample == 0) return {};
  const double max_bytes = capacity.bytes_per_page * capacity.max_pages;
  const auto compute_extended_hull = [&](double end_bytes) {
    std::vector<Span> spans = get_measured_spans(curve, max_bytes);
    if (options.extrapolates_curve) extrapolate_spans(curve, end_bytes, spans);
    erase_idle_spans(curve.get_rate, spans);
    std::vector<Span> hull = compute_hull(spans);
    mark_crossed_cliffs(spans, (used_pages - capacity.overhead_pages) * capacity.bytes_per_page, hull);
    return hull;
  };
  const double advance_rate = (curve.frontier_bytes - curve.observed_bytes) / curve.window_seconds;
  const double bid_end_bytes =
      (curve.frontier_bytes * kExtrapolationFactor) + (advance_rate * kExtrapolationSeconds);
  const std::vector<Span> ask_hull = compute_extended_hull(max_bytes);
  // A loop that has just closed still has a high fill rate, and would buy all of its slack and leave it
  // empty.
  const uint32_t max_slack_pages =
      std::max(capacity.count_pages(ask_hull.empty() ? 0 : ask_hull.back().end_bytes),
               used_pages + kMinSlackLeadPages + static_cast<uint32_t>(used_pages * kSlackLeadShare));
  const auto get_bid_factor = [&](const Span& span) { return weight / compute_error_factor(span); };
  const auto get_ask_factor = [&](const Span& span) {
    return weight * compute_error_factor(span) * compute_margin(span, capacity.item_bytes, options);
  };
  Valuation valuation{
      compute_hull_prices(compute_extended_hull(bid_end_bytes), capacity, max_slack_pages, get_bid_factor),
      compute_hull_prices(ask_hull, capacity, max_slack_pages, get_ask_factor)};
  // The hulls can differ, and no ask may be below its bid.
  for (const PriceSchedule::Step& step : valuation.bids.get_steps())
    valuation.asks.raise_prices(step.end_page, step.price);
  return valuation;
}

bool has_frontier_evidence(const MissCurve& curve) {
  return measure_frontier(curve).sample_count >= kMinFrontierSamples;
}

}  // namespace memtide
