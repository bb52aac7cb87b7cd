#include "market/auction/auction.h"

#include <algorithm>
#include <tuple>

#include "base/arithmetic.h"

namespace memtide {
namespace {

// An order is filled in at least this many parts, which spreads it over sellers with equal prices.
constexpr uint32_t kMinPartCount = 4;

// The next pages that a seller offers at one price.
struct Lot {
  float price = kInfinitePrice;
  uint32_t page_count = 0;
};

Lot get_next_lot(const Seller& seller) {
  const uint32_t remaining_pages = seller.sellable_pages - seller.sold_pages;
  if (remaining_pages == 0) return {};
  const uint32_t held_pages = seller.held_pages - seller.sold_pages;
  const PriceSchedule::Step step = seller.asks->find_step(held_pages - 1);
  const float price = step.price * seller.price_factor;
  if (seller.sold_pages < seller.capped_pages && price > seller.price_cap) {
    return {seller.price_cap, std::min(remaining_pages, seller.capped_pages - seller.sold_pages)};
  }
  return {price, std::min(remaining_pages, held_pages - step.first_page)};
}

}  // namespace

uint32_t run_auction(const Order& order, std::span<Seller> sellers) {
  const auto get_rank = [](const Seller& seller) {
    const Lot lot = get_next_lot(seller);
    return std::tuple(lot.price, seller.lease.has_value(), -int64_t{lot.page_count});
  };
  const uint32_t max_part_pages = std::max(1U, order.page_count / kMinPartCount);
  uint32_t bought_pages = 0;
  while (bought_pages < order.page_count && !sellers.empty()) {
    Seller& seller = *std::ranges::min_element(sellers, {}, get_rank);
    const Lot lot = get_next_lot(seller);
    const uint32_t position = order.position + bought_pages;
    const PriceSchedule::Step bid = order.bids->find_step(position);
    if (lot.price >= bid.price || lot.price > order.price_limit) break;
    const uint32_t page_count =
        std::min({order.page_count - bought_pages, max_part_pages, lot.page_count, bid.end_page - position});
    seller.sold_pages += page_count;
    seller.sold_price = lot.price;
    bought_pages += page_count;
  }
  return bought_pages;
}

Supply compute_supply(std::vector<Seller> sellers, uint32_t lot_pages) {
  Supply supply{.price = kInfinitePrice};
  for (const Seller& seller : sellers) {
    const auto count_pages_up_to = [&](float price) {
      return std::min(
          seller.sellable_pages - seller.sold_pages,
          subtract_saturating(seller.held_pages - seller.sold_pages, seller.asks->count_pages_above(price)));
    };
    supply.idle_pages += count_pages_up_to(kIdlePrice);
    supply.lendable_pages += count_pages_up_to(kReservedPrice / 2);
  }
  if (supply.idle_pages < lot_pages) supply.idle_pages = 0;
  for (uint32_t page_count = 0; page_count < std::min(lot_pages, supply.lendable_pages);) {
    Seller& seller =
        *std::ranges::min_element(sellers, {}, [](const Seller& other) { return get_next_lot(other).price; });
    const Lot lot = get_next_lot(seller);
    supply.price = lot.price;
    seller.sold_pages += lot.page_count;
    page_count += lot.page_count;
  }
  return supply;
}

}  // namespace memtide
