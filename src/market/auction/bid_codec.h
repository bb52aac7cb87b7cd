// Builds and parses the bids and quotes that the tracker carries between policies.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "cluster/core/policy.h"
#include "market/valuation/price_schedule.h"

namespace memtide {

// A tenant's valuation as one lender sees it. Positions in `asks` count the pages leased there, and
// positions in `bids` the pages requested.
struct LeaseBid {
  PriceSchedule asks;
  PriceSchedule bids;
  Price price_limit;
  double demand_seconds = 0;
};

// The asks for a lease of `lease_pages`, without their one-off cost. Each lease gets its share of the
// tenant's cheapest pages, so that several lenders do not all take the same ones.
PriceSchedule slice_asks(const PriceSchedule& asks, const TenantState& tenant, uint32_t lease_pages);
// The bids for `page_count` pages from `position` on.
PriceSchedule slice_bids(const PriceSchedule& bids, uint32_t position, uint32_t page_count);

std::string encode_bid(const LeaseBid& bid);
// A malformed bid is empty: it buys nothing and keeps nothing.
LeaseBid decode_bid(std::string_view bytes);

std::string encode_quote(const Price& price);
// The price of a malformed quote is kUnavailablePrice.
Price decode_quote(std::string_view bytes);

}  // namespace memtide
