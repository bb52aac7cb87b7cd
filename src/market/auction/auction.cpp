#include "market/auction/auction.h"

#include <algorithm>
#include <limits>
#include <tuple>

#include "base/arithmetic.h"
#include "market/valuation/pacing.h"

namespace memtide {
namespace {

// The next pages that a seller offers at one price.
struct Lot {
  Price ask = kUnavailablePrice;
  Price price = kUnavailablePrice;  // The ask with its cost amortized.
  uint32_t page_count = 0;
};

Lot get_next_lot(const Seller& seller, double demand_seconds) {
  const uint32_t remaining_pages = seller.sellable_pages - seller.sold_pages;
  if (remaining_pages == 0) return {};
  const uint32_t held_pages = seller.held_pages - seller.sold_pages;
  const PriceSchedule::Step step = seller.asks->find_step(held_pages - 1);
  const Price price = step.price.amortize_cost(demand_seconds);
  if (seller.sold_pages < seller.capped_pages && price > seller.price_cap) {
    return {seller.price_cap, seller.price_cap,
            std::min(remaining_pages, seller.capped_pages - seller.sold_pages)};
  }
  return {step.price, price, std::min(remaining_pages, held_pages - step.first_page)};
}

// `sellers` is not empty.
Seller& find_cheapest_seller(std::span<Seller> sellers, double demand_seconds) {
  return *std::ranges::min_element(sellers, {}, [&](const Seller& seller) {
    const Lot lot = get_next_lot(seller, demand_seconds);
    return std::tuple(lot.price, seller.lease.has_value(), -int64_t{lot.page_count});
  });
}

}  // namespace

uint32_t run_auction(const Order& order, std::span<Seller> sellers) {
  uint32_t bought_pages = 0;
  while (bought_pages < order.page_count && !sellers.empty()) {
    Seller& seller = find_cheapest_seller(sellers, order.demand_seconds);
    const Lot lot = get_next_lot(seller, order.demand_seconds);
    const uint32_t position = order.position + bought_pages;
    const PriceSchedule::Step bid = order.bids->find_step(position);
    if ((order.wins_ties ? lot.price > bid.price : lot.price >= bid.price) || lot.price > order.price_limit)
      break;
    const uint32_t page_count =
        std::min({order.page_count - bought_pages, lot.page_count, bid.end_page - position});
    seller.sold_pages += page_count;
    seller.sold_price = lot.price;
    bought_pages += page_count;
  }
  return bought_pages;
}

Supply count_supply(const Seller& seller) {
  const auto count_pages_up_to = [&](const Price& price) {
    return std::min(
        seller.sellable_pages - seller.sold_pages,
        subtract_saturating(seller.held_pages - seller.sold_pages, seller.asks->count_pages_above(price)));
  };
  return {.idle_pages = count_pages_up_to(kColdPrice),
          .lendable_pages = count_pages_up_to(make_live_price(std::numeric_limits<float>::infinity()))};
}

Supply compute_supply(std::vector<Seller> sellers, uint32_t lot_pages, double demand_seconds,
                      const Supply& unlisted) {
  Supply supply = unlisted;
  for (const Seller& seller : sellers) {
    const Supply share = count_supply(seller);
    supply.idle_pages += share.idle_pages;
    supply.lendable_pages += share.lendable_pages;
  }
  if (supply.idle_pages >= std::max(lot_pages, kMarginPages + 1)) return supply;
  if (supply.idle_pages < lot_pages) supply.idle_pages = 0;
  lot_pages = std::max(lot_pages, supply.idle_pages + 1);
  for (uint32_t page_count = 0; page_count < std::min(lot_pages, supply.lendable_pages);) {
    Seller& seller = find_cheapest_seller(sellers, demand_seconds);
    const Lot lot = get_next_lot(seller, demand_seconds);
    if (lot.page_count == 0) break;
    supply.price = lot.ask.hits_per_second;
    supply.refill_misses = lot.ask.refill_misses;
    seller.sold_pages += lot.page_count;
    page_count += lot.page_count;
  }
  return supply;
}

Price get_supply_price(const Supply& supply) {
  if (supply.idle_pages > 0) return kColdPrice;
  return supply.lendable_pages > 0 ? make_live_price(supply.price, supply.refill_misses) : kUnavailablePrice;
}

}  // namespace memtide
