// What each page is worth to one tenant, from its curve and the idle time of its items. docs/trading.md has
// the rules and their reasons.
#pragma once

#include "market/curve/miss_curve.h"
#include "market/valuation/market_options.h"
#include "market/valuation/price_schedule.h"
#include "market/valuation/tenant_facts.h"

namespace memtide {

// No ask is below a bid at its position.
struct Valuation {
  void visit_state(auto& visit) {
    visit(bids, recall_bids, asks, active_pages, credit_pages, protected_pages, protected_write_pages,
          is_surging);
  }

  PriceSchedule bids;  // For any page. They rest on evidence.
  // For the pages of its own size that others hold. They also cover the items that it would evict.
  PriceSchedule recall_bids;
  PriceSchedule asks;
  uint32_t active_pages = 0;  // The items beyond these positions are cold.
  uint32_t credit_pages = 0;  // Nothing justifies the positions beyond these, whatever they hold.
  // The positions with protected items. Within its size they are not sold, and are recalled at any price.
  uint32_t protected_pages = 0;
  uint32_t protected_write_pages = 0;  // The same without fills, and also beyond its size.
  bool is_surging = false;             // For less than idle_age, and with reuses.
};

// The claims to the first `page_count` positions without any evidence. A claim falls with the pages that the
// tenant borrows for each page of its weighted size, so the ordinary auction divides credit fairly.
PriceSchedule compute_credit_prices(uint32_t page_count, uint32_t size_pages, double weight);

// The schedules do not depend on which pages are empty.
Valuation evaluate_pages(const MissCurve& curve, const TenantFacts& tenant, const MarketOptions& options);

}  // namespace memtide
