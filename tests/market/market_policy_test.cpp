#include <gtest/gtest.h>

#include <algorithm>
#include <chrono>
#include <vector>

#include "tests/market/test_fleet.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kSaleGetsPerSecond = 5000;

// The shop is alone on server 0. Each of the other servers has one donor.
class MarketPolicyTest : public testing::Test {
 protected:
  void start_donors(size_t count) {
    const size_t first_server = competitor_ != nullptr ? 2 : 1;
    for (size_t index = 0; index < count; ++index) donors_.push_back(&fleet_.add_donor(first_server + index));
    fleet_.run_for(10s);
    for (TestTenant* donor : donors_) donor->reset_statistics();
  }
  double measure_miss_ratio(TestTenant& tenant) {
    tenant.reset_statistics();
    fleet_.run_for(2s);
    return tenant.get_miss_ratio();
  }

  TestFleet fleet_;
  TestTenant& shop_ = fleet_.add_tenant(0);
  TestTenant* competitor_ = nullptr;  // On server 1, if there is one.
  std::vector<TestTenant*> donors_;
};

TEST_F(MarketPolicyTest, SaleBorrowsIdleMemoryBeforeItEvicts) {
  shop_.set_traffic(1000, make_uniform_keys(58));
  start_donors(6);
  const uint64_t earlier_moves = fleet_.count_moved_pages();
  shop_.set_traffic(kSaleGetsPerSecond, make_uniform_keys(150));
  fleet_.run_for(100ms);
  EXPECT_GT(shop_.get_remote_pages(), 0);
  shop_.reset_statistics();
  fleet_.run_for(2s);
  EXPECT_LT(shop_.get_evicted_share(), 0.01);
  fleet_.run_for(12s);
  EXPECT_LT(measure_miss_ratio(shop_), 0.01);
  EXPECT_LT(fleet_.count_moved_pages() - earlier_moves, 1.2 * (150 + 10));
  for (const TestTenant* donor : donors_) EXPECT_EQ(donor->get_miss_ratio(), 0);
}

TEST_F(MarketPolicyTest, ANewServerOffersItsIdlePagesAfterItsFirstReport) {
  fleet_.add_empty_tenant(1);
  fleet_.run_for(200ms);
  EXPECT_GT(fleet_.get_status(1).supply.idle_pages, 0);
}

TEST_F(MarketPolicyTest, LoopHitsFromItsSecondPass) {
  start_donors(6);
  shop_.set_traffic(kSaleGetsPerSecond, make_loop_keys(160));
  fleet_.run_for(2200ms);
  EXPECT_LT(measure_miss_ratio(shop_), 0.01);
}

TEST_F(MarketPolicyTest, LoopBeyondTheCreditCrossesItsCliff) {
  start_donors(14);
  shop_.set_traffic(2 * kSaleGetsPerSecond, make_loop_keys(7 * kTestTenantPages));
  fleet_.run_for(12s);
  EXPECT_LT(measure_miss_ratio(shop_), 0.01);
}

TEST_F(MarketPolicyTest, ScanReturnsItsCredit) {
  start_donors(6);
  shop_.set_traffic(kSaleGetsPerSecond, make_scan_keys());
  fleet_.run_for(1s);
  EXPECT_GT(shop_.get_remote_pages(), 0);
  fleet_.run_for(17s);  // It has passed through all the memory that it could hold.
  EXPECT_EQ(shop_.get_remote_pages(), 0);
  for (const TestTenant* donor : donors_) EXPECT_EQ(donor->get_miss_ratio(), 0);
}

TEST_F(MarketPolicyTest, SaleTakesMemoryFromAScan) {
  competitor_ = &fleet_.add_tenant(1);
  start_donors(2);
  competitor_->set_traffic(2500, make_scan_keys());
  fleet_.run_for(7s);
  ASSERT_GT(competitor_->get_remote_pages(), kTestTenantPages);
  const uint32_t lent_pages = kTestTenantPages - shop_.get_local_pages();
  shop_.set_traffic(kSaleGetsPerSecond, make_uniform_keys(200));
  fleet_.run_for(8s);
  EXPECT_EQ(competitor_->get_remote_pages(), 0);
  EXPECT_GT(shop_.get_pages(), 160);
  // Only an owner takes pages without notice.
  EXPECT_LE(competitor_->get_dropped_page_count(), lent_pages);
}

TEST_F(MarketPolicyTest, SurgingDonorRecallsItsShareAndTheBorrowerMoves) {
  start_donors(6);
  shop_.set_traffic(kSaleGetsPerSecond, make_uniform_keys(190));
  fleet_.run_for(15s);
  TestTenant& donor = **std::ranges::min_element(donors_, {}, &TestTenant::get_local_pages);
  ASSERT_LT(donor.get_local_pages(), kTestTenantPages - 20);
  donor.set_traffic(2000, make_uniform_keys(55));
  shop_.reset_statistics();
  fleet_.run_for(10s);
  EXPECT_EQ(donor.get_local_pages(), kTestTenantPages);
  EXPECT_EQ(shop_.get_dropped_page_count(), 0);
  EXPECT_LT(shop_.get_miss_ratio(), 0.01);
}

TEST_F(MarketPolicyTest, OwnerGetsItsShareAheadOfItsFill) {
  start_donors(6);
  shop_.set_traffic(kSaleGetsPerSecond, make_uniform_keys(320));
  fleet_.run_for(15s);
  shop_.set_traffic(kSaleGetsPerSecond, make_uniform_keys(10));
  fleet_.run_for(2s);
  TestTenant& donor = **std::ranges::min_element(donors_, {}, &TestTenant::get_local_pages);
  donor.set_traffic(2000, make_loop_keys(60));
  fleet_.run_for(100ms);
  donor.reset_statistics();
  fleet_.run_for(1s);
  EXPECT_EQ(donor.get_evicted_share(), 0);
}

TEST_F(MarketPolicyTest, ScarceMemoryGoesToTheHigherWeightAndStaysThere) {
  competitor_ = &fleet_.add_tenant(1, /*weight=*/4);
  start_donors(1);
  shop_.set_traffic(kSaleGetsPerSecond, make_uniform_keys(300));
  fleet_.run_for(10s);
  competitor_->set_traffic(kSaleGetsPerSecond, make_uniform_keys(301));
  fleet_.run_for(20s);
  EXPECT_EQ(shop_.get_pages(), kTestFloorPages);
  EXPECT_GT(competitor_->get_pages(), 140);
  const uint64_t earlier_moves = fleet_.count_moved_pages();
  fleet_.run_for(30s);
  EXPECT_LE(fleet_.count_moved_pages() - earlier_moves, 2);
}

TEST_F(MarketPolicyTest, EquallyShortTenantsDoNotTrade) {
  competitor_ = &fleet_.add_tenant(1);
  shop_.set_traffic(kSaleGetsPerSecond, make_uniform_keys(128));
  competitor_->set_traffic(kSaleGetsPerSecond, make_uniform_keys(129));
  fleet_.run_for(10s);
  const uint64_t earlier_moves = fleet_.count_moved_pages();
  fleet_.run_for(30s);
  EXPECT_EQ(fleet_.count_moved_pages(), earlier_moves);
}

TEST_F(MarketPolicyTest, BorrowerReplacesTheMemoryOfACrashedLender) {
  start_donors(6);
  shop_.set_traffic(kSaleGetsPerSecond, make_uniform_keys(110));
  fleet_.run_for(10s);
  fleet_.crash_server(
      (*std::ranges::min_element(donors_, {}, &TestTenant::get_local_pages))->get_server_index());
  fleet_.run_for(15s);
  EXPECT_LT(measure_miss_ratio(shop_), 0.01);
}

TEST_F(MarketPolicyTest, ReservationHoldsIdleMemoryButYieldsToItsOwner) {
  competitor_ = &fleet_.add_tenant(1);
  competitor_->set_traffic(kSaleGetsPerSecond, make_uniform_keys(56));
  start_donors(1);
  fleet_.reserve_pages(shop_, 200);
  fleet_.run_for(3s);
  // The competitor can take back what it has lent, but no more.
  const uint32_t kept_pages =
      shop_.get_pages() - (kTestTenantPages - std::min(kTestTenantPages, competitor_->get_local_pages()));
  EXPECT_GT(kept_pages, kTestTenantPages + 25);
  EXPECT_LT(measure_miss_ratio(*competitor_), 0.001);

  competitor_->set_traffic(kSaleGetsPerSecond, make_uniform_keys(200));
  fleet_.run_for(5s);
  EXPECT_GE(shop_.get_pages(), kept_pages);
  donors_[0]->set_traffic(4 * kSaleGetsPerSecond, make_uniform_keys(58));
  fleet_.run_for(5s);
  EXPECT_GE(donors_[0]->get_local_pages(), 60);
}

TEST(MarketModeTest, ReservationTakesNoItemsYoungerThanTheIdleAge) {
  TestFleet fleet(TradingMode::kFleet, 1min);
  const TestTenant& shop = fleet.add_tenant(0);
  const TestTenant& neighbor = fleet.add_tenant(0);
  const TestTenant& lender = fleet.add_tenant(1);
  fleet.run_for(10s);
  fleet.reserve_pages(shop, 150);
  fleet.run_for(45s);
  EXPECT_EQ(neighbor.get_pages(), kTestTenantPages);
  EXPECT_EQ(lender.get_pages(), kTestTenantPages);
  fleet.run_for(10s);
  EXPECT_EQ(shop.get_pages(), 150);
}

TEST(MarketModeTest, IdleLocalPagesComeFirstAndReplaceRemoteOnes) {
  TestFleet fleet;
  TestTenant& shop = fleet.add_tenant(0);
  TestTenant& neighbor = fleet.add_tenant(0);
  fleet.add_donor(1);
  neighbor.set_traffic(kSaleGetsPerSecond, make_uniform_keys(55));
  fleet.run_for(10s);
  shop.set_traffic(kSaleGetsPerSecond, make_uniform_keys(80));
  fleet.run_for(10s);
  ASSERT_GT(shop.get_remote_pages(), 15);
  neighbor.set_traffic(kSaleGetsPerSecond, make_uniform_keys(8));
  shop.reset_statistics();
  fleet.run_for(200s);  // Its former hits have left the long window.
  EXPECT_LT(shop.get_miss_ratio(), 1e-4);
  EXPECT_EQ(shop.get_remote_pages(), 0);
  EXPECT_GT(shop.get_local_pages(), 80);
}

TEST(MarketModeTest, ScanReturnsLocalPagesToTheirOwner) {
  TestFleet fleet;
  TestTenant& scanner = fleet.add_tenant(0);
  const TestTenant& donor = fleet.add_donor(0);
  fleet.run_for(5s);
  scanner.set_traffic(kSaleGetsPerSecond, make_scan_keys());
  fleet.run_for(2s);
  ASSERT_GT(scanner.get_pages(), kTestTenantPages);
  fleet.run_for(16s);
  EXPECT_EQ(donor.get_pages(), kTestTenantPages);
}

struct Restriction {
  TradingMode mode;
  uint32_t max_remote_pages;
  bool trades_locally;
};

TEST(MarketModeTest, RestrictedTenantBorrowsNothing) {
  for (const auto [mode, max_remote_pages, trades_locally] :
       {Restriction{TradingMode::kOff, kUnlimitedPages, false},
        Restriction{TradingMode::kLocal, kUnlimitedPages, true}, Restriction{TradingMode::kFleet, 0, true}}) {
    TestFleet fleet(mode);
    TestTenant& shop = fleet.add_tenant(0, 1, max_remote_pages);
    fleet.add_donor(0);
    fleet.add_donor(1);
    fleet.run_for(10s);
    shop.set_traffic(kSaleGetsPerSecond, make_uniform_keys(150));
    fleet.run_for(5s);
    EXPECT_EQ(shop.get_remote_pages(), 0);
    EXPECT_EQ(shop.get_local_pages() > kTestTenantPages + 30, trades_locally);
  }
}

}  // namespace
}  // namespace memtide
