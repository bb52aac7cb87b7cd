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
  float price_factor = 1;  // Multiplies `asks`.
  // Its first capped_pages sales cost at most price_cap, whatever it asks.
  uint32_t capped_pages = 0;
  float price_cap = kInfinitePrice;
  uint32_t sold_pages = 0;  // The auction's result.
  float sold_price = 0;     // Of the last page sold.
};

struct Order {
  const PriceSchedule* bids = nullptr;
  uint32_t position = 0;  // Of the first page to buy, in `bids`.
  uint32_t page_count = 0;
  float price_limit = kInfinitePrice;  // What the pages would cost elsewhere.
};

// Buys each page whose ask is below the bid and at most the limit, cheapest first. At equal prices it takes
// from local tenants before leases, and from the seller with the most pages at that price. Returns the count.
uint32_t run_auction(const Order& order, std::span<Seller> sellers);

// What the sellers have left. The price is that of the last of `lot_pages` pages, and infinite if there are
// none. Fewer idle pages than that count as none, so that a small remainder attracts no requests.
Supply compute_supply(std::vector<Seller> sellers, uint32_t lot_pages);

}  // namespace memtide
