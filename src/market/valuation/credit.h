// Prices for pages whose gain cannot have been measured yet. A shadow hit proves a gain only after its miss
// has been paid, so a tenant that fills fast may take idle memory, and its own share, before that.
#pragma once

#include <cstdint>

#include "market/curve/miss_curve.h"
#include "market/valuation/curve_valuation.h"
#include "market/valuation/price_schedule.h"

namespace memtide {

// Turnover is the fill rate divided by the tenant's size.
struct FillState {
  uint32_t size_pages = 0;
  double size_bytes = 0;
  double weight = 1;
  double weighted_items_per_page = 0;
  double turnover_per_second = 0;
  double peak_turnover_per_second = 0;  // Decays within seconds.
};

// Whether most new items are written without a preceding miss.
bool is_preloading(const MissCurve& curve);

// Keeps other tenants' credit from displacing a share that has just been loaded and is not being read yet.
void protect_unread_items(const MissCurve& curve, const FillState& fill, Valuation& valuation);

// Raises `valuation` for a tenant that is filling, unless its surge has already disproved any gain.
void add_credit(const MissCurve& curve, const FillState& fill, const PageCapacity& capacity,
                Valuation& valuation);

}  // namespace memtide
