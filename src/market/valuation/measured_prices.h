// Prices pages by measured reuse: the slopes of the curve's concave hull, so that a tenant can cross a cliff.
#pragma once

#include "market/curve/miss_curve.h"
#include "market/valuation/market_options.h"
#include "market/valuation/price_schedule.h"
#include "market/valuation/tenant_facts.h"

namespace memtide {

// Distances are sampled and the cache's eviction is not exact LRU, so a reuse may need this much more memory.
inline constexpr double kDistanceSlack = 1.125;

// The lower and the upper confidence bound of each page's weighted hits per second.
struct MeasuredPrices {
  PriceSchedule lower_bounds;
  PriceSchedule upper_bounds;
};

// From the present traffic. The upper bounds also cover the returns in the long window.
MeasuredPrices measure_prices(const MissCurve& curve, const TenantFacts& tenant,
                              const MarketOptions& options);

}  // namespace memtide
