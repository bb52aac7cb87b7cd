// The book's few leases must give an auction the same result as all of them.
#include "market/auction/lease_book.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "market/auction/bid_codec.h"

namespace memtide {
namespace {

constexpr Incarnation kBorrowerCount = 200;

std::vector<LentLease> draw_leases(Incarnation borrower, std::mt19937& random) {
  std::vector<LentLease> leases;
  for (TenantId tenant = 1; tenant <= 3; ++tenant) {
    if (random() % 3 == 0) continue;
    LeaseBid bid;
    for (uint32_t end_page = 0, price = 1000; price > 0 && random() % 8 != 0; price = random() % price) {
      end_page += 1 + (random() % 30);
      bid.asks.append_step(end_page, make_live_price(price));
    }
    leases.push_back({.id = {borrower, tenant},
                      .page_count = static_cast<uint32_t>(random() % 20),
                      .bid = encode_bid(bid),
                      .is_silent = random() % 10 == 0});
  }
  return leases;
}

// The asks of the `page_count` pages that an unlimited bid buys, in ascending order.
std::vector<Price> buy_pages(std::vector<Seller>& sellers, uint32_t page_count) {
  PriceSchedule bids;
  bids.append_step(page_count, {PageClass::kReserved});
  run_auction({&bids, 0, page_count, 1}, sellers);
  std::vector<Price> prices;
  for (const Seller& seller : sellers) {
    for (uint32_t count = 1; count <= seller.sold_pages; ++count)
      prices.push_back(seller.asks->get_price(seller.held_pages - count));
  }
  std::ranges::sort(prices, std::less());
  return prices;
}

TEST(LeaseBookTest, CheapestLeasesDecideAnAuctionAndItsRemainingSupply) {
  std::mt19937 random(1);
  LeaseBook book;
  for (int round = 0; round < 600; ++round) {
    const Incarnation borrower = 1 + (random() % kBorrowerCount);
    book.replace_leases(borrower, draw_leases(borrower, random));
    const LeaseId buyer{1 + (random() % kBorrowerCount), 1};
    const uint32_t page_count = 1 + (random() % 800);
    std::vector<Seller> all;
    book.append_all_sellers(all);
    std::erase_if(all, [&](const Seller& seller) { return seller.lease == buyer; });
    std::vector<Seller> cheapest;
    const Supply unlisted = book.append_cheapest_sellers(page_count + 1, buyer, cheapest);

    ASSERT_TRUE(buy_pages(cheapest, page_count) == buy_pages(all, page_count)) << "round " << round;
    const Supply expected = compute_supply(all, 1, 1);
    const Supply supply = compute_supply(cheapest, 1, 1, unlisted);
    ASSERT_EQ(supply.idle_pages, expected.idle_pages);
    ASSERT_EQ(supply.lendable_pages, expected.lendable_pages);
    ASSERT_EQ(supply.price, expected.price);
  }
}

TEST(LeaseBookTest, SmallRequestReadsFewOfManyLeases) {
  LeaseBook book;
  for (Incarnation borrower = 1; borrower <= 2000; ++borrower)
    book.replace_leases(borrower, {{LentLease{.id = {borrower, 1}, .page_count = 100}}});
  std::vector<Seller> sellers;
  EXPECT_EQ(book.append_cheapest_sellers(150, std::nullopt, sellers).idle_pages, 1998 * 100);
  EXPECT_EQ(sellers.size(), 2);
}

}  // namespace
}  // namespace memtide
