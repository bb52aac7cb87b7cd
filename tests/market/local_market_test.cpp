#include "market/auction/local_market.h"

#include <gtest/gtest.h>

#include <utility>
#include <vector>

#include "market/auction/bid_codec.h"

namespace memtide {
namespace {

constexpr uint32_t kLeasePages = 20;

// A server whose only pages for sale are those of one lease.
class SingleLeaseView final : public MarketView {
 public:
  explicit SingleLeaseView(PriceSchedule asks) : asks_(std::move(asks)) {}

  TimePoint get_time() const override { return {}; }
  const NodeIdentity& get_node() const override { return node_; }
  TradingMode get_mode() const override { return TradingMode::kFleet; }
  bool can_lend() const override { return true; }
  uint32_t get_member_count() const override { return 3; }
  std::vector<TenantState> get_tenants() const override { return {}; }
  std::vector<LentLease> get_lent_leases() const override {
    return {{.id = {1, 1}, .page_count = kLeasePages, .bid = encode_bid({{.asks = asks_}})}};
  }
  std::vector<BorrowedLease> get_borrowed_leases() const override { return {}; }
  std::vector<Offer> get_offers() const override { return {}; }

 private:
  NodeIdentity node_;
  PriceSchedule asks_;
};

// The notice for a lease whose best page is worth `highest_ask`, and whose other pages are worth nothing.
Duration measure_notice(float highest_ask, float bid, float buyer_ask = 0) {
  PriceSchedule asks;
  asks.append_step(1, highest_ask);
  LeaseBid lease_bid;
  lease_bid.valuation.bids.append_step(kLeasePages, bid);
  lease_bid.valuation.asks.append_step(kLeasePages, buyer_ask);
  const PageRequest request{.lease = {2, 1}, .page_count = 4, .bid = encode_bid(lease_bid)};
  return LocalMarket({}).answer_request(request, SingleLeaseView(asks)).preemptions.at(0).notice;
}

TEST(LocalMarketTest, OnlyALeaseOfNegligibleGainIsPreemptedWithoutNotice) {
  EXPECT_EQ(measure_notice(1, 100), Duration::zero());
  EXPECT_GT(measure_notice(10, 100), Duration::zero());
}

TEST(LocalMarketTest, SurgeWithALowBidPreemptsWithoutNoticeIfItsItemsEarnMuchMore) {
  EXPECT_EQ(measure_notice(10, 12, /*buyer_ask=*/400), Duration::zero());
  EXPECT_GT(measure_notice(10, 12, /*buyer_ask=*/100), Duration::zero());
}

TEST(LocalMarketTest, CreditPreemptsWithNotice) {
  EXPECT_GT(measure_notice(0, kIdlePrice / 10), Duration::zero());
}

}  // namespace
}  // namespace memtide
