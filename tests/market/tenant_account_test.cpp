#include "market/valuation/tenant_account.h"

#include <gtest/gtest.h>

#include <chrono>
#include <memory>

namespace memtide {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kSizePages = 32;
constexpr uint32_t kOpeningPages = 3;
constexpr Duration kReportInterval = 100ms;

// A full tenant whose loop over 4 times its size earns the same for each page.
class TenantAccountTest : public testing::Test {
 protected:
  TenantAccountTest() {
    curve_.get_rate = curve_.reuse_rates[find_bucket(3.99)] = 1000;
    report_.page_limit = 1024;
    report_.usage = {.local_pages = kSizePages,
                     .max_remote_pages = 512,
                     .local_overhead_pages = 0.7F,
                     .remote_overhead_pages = 3.5F,
                     .item_count = 31 * 1024,
                     .live_bytes = 31 * kMiB};
  }

  // Each new item evicts another.
  void run_for(Duration duration, double fill_pages_per_second) {
    const auto bytes = static_cast<uint64_t>(fill_pages_per_second * kMiB * to_seconds(kReportInterval));
    for (const TimePoint end = now_ + duration; now_ < end;) {
      now_ += kReportInterval;
      report_.counters[Counter::kStoredBytes] += bytes;
      report_.counters[Counter::kEvictedBytes] += bytes;
      report_.curve = std::make_shared<MissCurve>(curve_);
      account_.apply_report(report_, now_);
      account_.apply_state(state_, kMiB, {}, now_);
    }
  }

  void set_remote_pages(uint32_t page_count, uint32_t free_page_count) {
    state_.remote_pages = report_.usage.remote_pages = page_count;
    report_.usage.free_remote_pages = free_page_count;
  }

  MissCurve curve_{.tenant_bytes = kSizePages * kMiB, .window_seconds = 10, .rate_per_sample = 0.01};
  TenantReport report_;
  TenantState state_{.id = 1, .settings = {.size_pages = kSizePages}, .local_pages = kSizePages};
  TenantAccount account_;
  TimePoint now_;
};

TEST_F(TenantAccountTest, FirstRemotePagesPayForTheOverheadOfTheTier) {
  run_for(20s, 0.1);
  EXPECT_GT(account_.get_bid(), 0);
  EXPECT_EQ(account_.get_remote_bid(), 0);  // It has lost less than the overhead so far.
  run_for(10s, 0.1);
  EXPECT_EQ(account_.get_opening_pages(), kOpeningPages);
  EXPECT_NEAR(account_.get_remote_bid() / account_.get_bid(), 0.5, 0.01);  // It would fill 3 pages.
  run_for(2s, 20);
  EXPECT_GT(account_.get_remote_bid() / account_.get_bid(), 0.95);
  set_remote_pages(1, 0);
  run_for(kReportInterval, 20);
  EXPECT_EQ(account_.get_opening_pages(), 0);
  EXPECT_FLOAT_EQ(account_.get_remote_bid(), account_.get_bid());
}

TEST_F(TenantAccountTest, SurgeWithoutReusesBidsASmallShareOfItsMisses) {
  constexpr double kMissRate = 20 * 1024;
  curve_.reuse_rates = {};
  curve_.get_rate = curve_.cold_miss_rate = curve_.new_key_rate = kMissRate;
  run_for(2s, 20);
  EXPECT_GT(account_.get_bid(), kIdlePrice);
  EXPECT_NEAR(account_.get_bid() * 5 * kSizePages / kMissRate, 0.02, 0.001);
  curve_.cold_miss_rate = 0;  // Writes that follow no miss get only credit.
  run_for(kReportInterval, 20);
  EXPECT_LT(account_.get_bid(), kIdlePrice);
  curve_.new_key_rate = 0;  // Nor does the fill rate that they leave behind get more.
  run_for(kReportInterval, 0);
  EXPECT_LT(account_.get_bid(), kIdlePrice);
}

TEST_F(TenantAccountTest, FinishedBurstOfWritesOpensNoRemoteTier) {
  run_for(1s, 20);
  run_for(kReportInterval, 0);
  ASSERT_GT(account_.get_demand_pages(0), 0);
  EXPECT_EQ(account_.get_remote_bid(), 0);
}

TEST_F(TenantAccountTest, TierBelowItsOverheadClosesAndReopensAfterADelay) {
  set_remote_pages(kOpeningPages - 1, 0);
  run_for(500ms, 1);
  EXPECT_EQ(account_.get_surplus_pages(now_), 0);
  run_for(1s, 1);
  EXPECT_EQ(account_.get_surplus_pages(now_), kOpeningPages - 1);
  set_remote_pages(0, 0);
  run_for(4s, 1);
  EXPECT_EQ(account_.get_remote_bid(), 0);
  run_for(2s, 1);
  EXPECT_GT(account_.get_remote_bid(), 0);
}

TEST_F(TenantAccountTest, SurgeReopensAClosedTierAtOnce) {
  set_remote_pages(1, 0);
  run_for(2s, 1);
  set_remote_pages(0, 0);
  run_for(kReportInterval, 1);
  curve_.get_rate = curve_.reuse_rates[find_bucket(3.99)] = 5000;
  run_for(kReportInterval, 5);
  EXPECT_GT(account_.get_remote_bid(), 0);
}

TEST_F(TenantAccountTest, ReplacementRetainsAMarginAboveTheUsedPages) {
  constexpr uint32_t kNoticedPages = 10;
  set_remote_pages(20, 5);
  report_.usage.live_bytes = 43 * kMiB;
  run_for(2s, 0);
  state_.remote_pages -= kNoticedPages;
  run_for(kReportInterval, 0);
  EXPECT_EQ(account_.get_returnable_pages(kNoticedPages), 3);
  EXPECT_EQ(account_.get_demand_pages(kNoticedPages - 3), kNoticedPages - 3);
  EXPECT_EQ(account_.get_demand_pages(0), 0);
}

TEST_F(TenantAccountTest, TierStaysOpenWhileAllOfItsPagesAreUnderNotice) {
  set_remote_pages(20, 0);
  report_.usage.live_bytes = 48 * kMiB;
  run_for(2s, 0);
  state_.noticed_pages = std::exchange(state_.remote_pages, 0);
  run_for(kReportInterval, 0);
  EXPECT_EQ(account_.get_opening_pages(), 0);
  EXPECT_GT(account_.get_remote_bid(), 0);
}

TEST_F(TenantAccountTest, SurgeUnderNoticeReturnsThePagesThatItWillNotFillMeanwhile) {
  set_remote_pages(20, 15);
  run_for(2s, 19);
  state_.remote_pages = 0;
  run_for(kReportInterval, 19);
  EXPECT_EQ(account_.get_returnable_pages(20), 15 - 2 - 2);  // Less its margin and the fill of 100 ms.
}

TEST_F(TenantAccountTest, PeakOfLiveBytesDuringCleaningDoesNotHideASlowFill) {
  run_for(20s, 0.05);
  report_.usage.live_bytes += kMiB;
  run_for(kReportInterval, 0.05);
  report_.usage.live_bytes -= kMiB;
  run_for(10s, 0.05);
  EXPECT_NEAR(account_.get_fill_pages_per_second(), 0.05, 0.005);
}

TEST_F(TenantAccountTest, OwnerBelowItsSizeAcquiresPagesForFewerMisses) {
  constexpr double kFillPagesPerSecond = 0.01;  // 0.05% of its gets.
  curve_.get_rate = 20'000;
  run_for(20s, kFillPagesPerSecond);
  EXPECT_EQ(account_.get_demand_pages(0), 0);
  state_.settings.size_pages += 8;
  run_for(kReportInterval, kFillPagesPerSecond);
  EXPECT_GT(account_.get_demand_pages(0), 0);
}

TEST_F(TenantAccountTest, TierClosesOnlyIfItsItemsFitLocally) {
  set_remote_pages(kOpeningPages + 2, 1);
  run_for(2s, 0);
  EXPECT_EQ(account_.get_surplus_pages(now_), 0);
  set_remote_pages(kOpeningPages + 2, 2);
  run_for(2s, 0);
  EXPECT_EQ(account_.get_surplus_pages(now_), kOpeningPages + 2);
}

}  // namespace
}  // namespace memtide
