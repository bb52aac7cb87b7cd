#include "market/auction/lender_selector.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <chrono>
#include <vector>

#include "market/auction/bid_codec.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

constexpr TenantId kTenant = 1;
constexpr Supply kIdleSupply{.idle_pages = 100, .lendable_pages = 100};

class LenderSelectorTest : public testing::Test {
 protected:
  // Returns 0 if no lender is chosen.
  Incarnation choose_lender() {
    const std::vector<LenderCandidate> candidates =
        selector_.list_candidates(kTenant, leases_, offers_, 1, now_);
    const TenantState tenant{.id = kTenant, .settings = {.size_pages = 1000}};
    return selector_.choose_lender(candidates, make_live_price(1), tenant, random_)
        .value_or(LenderCandidate{})
        .lender;
  }

  // Enough for the longest backoff.
  void record_timeouts(Incarnation lender) {
    for (int attempt = 0; attempt < 4; ++attempt)
      selector_.record_outcome({.lender = lender, .has_timed_out = true}, now_, random_);
  }

  LenderSelector selector_;
  std::mt19937_64 random_{1};
  TimePoint now_{1h};
  std::vector<BorrowedLease> leases_{
      {.tenant = kTenant, .lender = 1, .page_count = 10, .lender_supply = kIdleSupply}};
  std::vector<Offer> offers_{{.lender = 1000, .supply = kIdleSupply}};
};

TEST_F(LenderSelectorTest, WaitsForACurrentLenderAndAvoidsItAfterARefusal) {
  EXPECT_EQ(choose_lender(), 1);
  selector_.record_request(1, make_live_price(1));
  EXPECT_EQ(choose_lender(), 0);
  selector_.record_outcome({.lender = 1, .quote = encode_quote(make_live_price(5))}, now_, random_);
  EXPECT_EQ(choose_lender(), 1000);
  now_ += 2s;
  EXPECT_EQ(choose_lender(), 1);
}

TEST(ReturnedPagesTest, EmptyPagesGoFirstAndTheLargestLeasesShrink) {
  const std::vector<BorrowedLease> leases{{.lender = 1, .page_count = 100},
                                          {.lender = 2, .page_count = 60, .empty_pages = 50},
                                          {.lender = 3, .page_count = 40, .empty_pages = 40},
                                          {.lender = 4, .page_count = 5, .empty_pages = 1}};
  using Counts = std::map<Incarnation, uint32_t>;
  EXPECT_EQ(choose_returned_pages(leases, 40), (Counts{{2, 30}, {3, 10}}));
  EXPECT_EQ(choose_returned_pages(leases, 101), (Counts{{1, 10}, {2, 50}, {3, 40}, {4, 1}}));
  EXPECT_EQ(choose_returned_pages(leases, 1000), (Counts{{1, 100}, {2, 60}, {3, 40}, {4, 5}}));
}

TEST_F(LenderSelectorTest, NewOfferEndsTheBackoffAfterTimeoutsOnlyIfNoOtherLenderHasIdlePages) {
  record_timeouts(1000);
  now_ += 1s;
  const auto count_candidates = [&] {
    selector_.list_candidates(kTenant, leases_, offers_, 1, now_);  // Ends backoffs for the next call.
    return selector_.list_candidates(kTenant, leases_, offers_, 1, now_).size();
  };
  offers_[0].time = now_;
  EXPECT_EQ(count_candidates(), 1);
  leases_.clear();
  offers_[0].time = now_ - 2s;
  EXPECT_EQ(count_candidates(), 0);
  offers_[0].time = now_;
  EXPECT_EQ(count_candidates(), 1);

  // The next failure has the shortest backoff, and no offer ends that of a refusal.
  selector_.record_outcome({.lender = 1000}, now_, random_);
  offers_[0].time = now_ += 501ms;
  EXPECT_EQ(count_candidates(), 0);
  now_ += 1s;
  EXPECT_EQ(count_candidates(), 1);
}

TEST_F(LenderSelectorTest, RefusalDoesNotInheritTheBackoffOfTimeouts) {
  record_timeouts(1);
  selector_.record_outcome({.lender = 1}, now_, random_);
  EXPECT_EQ(choose_lender(), 1000);
  now_ += 1600ms;
  EXPECT_EQ(choose_lender(), 1);
}

TEST_F(LenderSelectorTest, AvoidsALenderThatIsRecallingOrHoldsTooMuch) {
  leases_[0].pending_recall_pages = 1;
  EXPECT_EQ(choose_lender(), 1000);
  leases_[0].pending_recall_pages = 0;
  leases_[0].page_count = 2000;
  offers_.push_back({.lender = 1001, .supply = kIdleSupply});
  int concentrated_count = 0;
  for (int attempt = 0; attempt < 100; ++attempt) concentrated_count += choose_lender() == 1 ? 1 : 0;
  EXPECT_LT(concentrated_count, 25);
}

TEST_F(LenderSelectorTest, AddsNoLenderBeyondTheLimit) {
  leases_.clear();
  for (Incarnation lender = 1; lender < kMaxLendersPerTenant; ++lender)
    leases_.push_back({kTenant, lender, 10});
  EXPECT_EQ(choose_lender(), 1000);
  leases_.push_back({kTenant, kMaxLendersPerTenant, 10});
  EXPECT_EQ(choose_lender(), 0);
}

TEST_F(LenderSelectorTest, ReplacesADrainingLenderAtTheLimit) {
  leases_ = {{.tenant = kTenant, .lender = 1, .pending_recall_pages = 10}};
  for (Incarnation lender = 2; lender <= kMaxLendersPerTenant; ++lender)
    leases_.push_back({kTenant, lender, 10});
  EXPECT_EQ(choose_lender(), 1000);
}

// Expected to fail: N133.
TEST_F(LenderSelectorTest, SmallOffersLeaveALenderForALargeOneThatGossipShowsLater) {
  leases_ = {{.tenant = kTenant, .lender = 1, .pending_recall_pages = 100}};
  for (Incarnation lender = 2; lender < 2 * kMaxLendersPerTenant; ++lender) {
    offers_ = {{.lender = lender, .supply = {.idle_pages = 1, .lendable_pages = 1}}};
    if (choose_lender() != lender) continue;
    leases_.push_back({kTenant, lender, 1});
    --leases_[0].pending_recall_pages;
  }
  offers_ = {{.lender = 1000, .supply = kIdleSupply}};
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(choose_lender(), 1000), "choose_lender");
}

}  // namespace
}  // namespace memtide
