// Matches one buyer with the cheapest holders of a server's pages. It only computes; the caller moves pages.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "cluster/core/policy.h"
#include "market/valuation/price_schedule.h"

namespace memtide {

// A local tenant or a lease.
struct Seller {
  TenantId tenant = kNoTenant;
  std::optional<LeaseId> lease;
  const PriceSchedule* asks = nullptr;
  uint32_t held_pages = 0;  // Its position in `asks`.
  uint32_t sellable_pages = 0;
  // Its first capped_pages sales cost at most price_cap, whatever it asks.
  uint32_t capped_pages = 0;
  Price price_cap = kUnavailablePrice;
  uint32_t sold_pages = 0;  // The auction's result.
  Price sold_price{};       // Of the last page sold.
};

struct Order {
  const PriceSchedule* bids = nullptr;
  uint32_t position = 0;  // Of the first page to buy, in `bids`.
  uint32_t page_count = 0;
  double demand_seconds = 0;              // The time within which the buyer must pay a one-off cost.
  Price price_limit = kUnavailablePrice;  // What the pages would cost elsewhere.
  bool wins_ties = false;
};

// Buys each page whose ask is below the bid and at most the limit, cheapest first. At equal prices it takes
// from local tenants before leases, and from the seller with the most pages at that price. Returns the count.
uint32_t run_auction(const Order& order, std::span<Seller> sellers);

// The page counts that `seller` has left.
Supply count_supply(const Seller& seller);
// What the sellers have left, with the page counts of the `unlisted` ones, which are not cheaper.
// The price is that of the last of `lot_pages` pages, in the order in which a
// buyer with `demand_seconds` would take them. Fewer idle pages than that count as none, so that a small
// remainder attracts no requests. Beside up to kMarginPages idle ones, the price is that of the next page.
Supply compute_supply(std::vector<Seller> sellers, uint32_t lot_pages, double demand_seconds,
                      const Supply& unlisted = {});

Price get_supply_price(const Supply& supply);

}  // namespace memtide
