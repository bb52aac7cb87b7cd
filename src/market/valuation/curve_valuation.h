// Derives a tenant's bids and asks from its miss ratio curve: the slopes of the curve's concave hull, so
// that a tenant can cross a cliff, less or plus their sampling error.
#pragma once

#include <cstdint>

#include "market/curve/miss_curve.h"
#include "market/valuation/market_options.h"
#include "market/valuation/price_schedule.h"

namespace memtide {

// Converts between a tenant's pages and the curve's bytes.
struct PageCapacity {
  double bytes_per_page = 0;  // Live bytes that a page holds.
  double overhead_pages = 0;  // Hold no live bytes.
  uint32_t max_pages = 0;     // The most that the tenant could hold.
  double item_bytes = 0;      // The mean.

  // The pages that hold `bytes`.
  uint32_t count_pages(double bytes) const;
};

// `used_pages` are those that the tenant has filled.
Valuation evaluate_curve(const MissCurve& curve, const PageCapacity& capacity, uint32_t used_pages,
                         double weight, const MarketOptions& options);

// Whether enough reuses were sampled near curve.observed_bytes to extrapolate from.
bool has_frontier_evidence(const MissCurve& curve);

}  // namespace memtide
