// When a tenant opens and closes its remote tier.
#include "market/valuation/tenant_account.h"

#include <gtest/gtest.h>

#include <chrono>
#include <memory>
#include <utility>

namespace memtide {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kSizePages = 32;
constexpr uint32_t kOpeningPages = 3;
constexpr Duration kReportInterval = 100ms;

// A full tenant whose loop over 4 times its size earns the same for each page.
class RemoteTierAccountTest : public testing::Test {
 protected:
  RemoteTierAccountTest() {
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

TEST_F(RemoteTierAccountTest, FirstRemotePagesPayForTheOverheadOfTheTier) {
  run_for(20s, 0.1);
  EXPECT_EQ(account_.get_opening_pages(), kOpeningPages);
  EXPECT_GT(account_.get_remote_bid().hits_per_second, 0);
  EXPECT_LT(account_.get_remote_bid(), account_.get_bid());
  set_remote_pages(1, 0);
  run_for(kReportInterval, 0.1);
  EXPECT_EQ(account_.get_opening_pages(), 0);
  EXPECT_FLOAT_EQ(account_.get_remote_bid().hits_per_second, account_.get_bid().hits_per_second);
}

TEST_F(RemoteTierAccountTest, TierBelowItsOverheadClosesAfterADelay) {
  set_remote_pages(kOpeningPages - 1, 0);
  run_for(500ms, 1);
  EXPECT_EQ(account_.get_surplus_pages(now_), 0);
  run_for(1s, 1);
  EXPECT_EQ(account_.get_surplus_pages(now_), kOpeningPages - 1);
}

TEST_F(RemoteTierAccountTest, TierStaysOpenWhileAllOfItsPagesAreUnderNotice) {
  set_remote_pages(20, 0);
  report_.usage.live_bytes = 48 * kMiB;
  run_for(2s, 0);
  state_.pending_recall_pages = std::exchange(state_.remote_pages, 0);
  run_for(kReportInterval, 0);
  EXPECT_EQ(account_.get_opening_pages(), 0);
  EXPECT_GT(account_.get_remote_bid().hits_per_second, 0);
  EXPECT_EQ(account_.get_returnable_pages(), 0);
}

TEST_F(RemoteTierAccountTest, TierClosesOnlyIfItsItemsFitLocally) {
  set_remote_pages(kOpeningPages + 2, 1);
  run_for(2s, 0);
  EXPECT_EQ(account_.get_surplus_pages(now_), 0);
  report_.usage.live_bytes = 20 * kMiB;
  run_for(2s, 0);
  EXPECT_EQ(account_.get_surplus_pages(now_), kOpeningPages + 2);
}

}  // namespace
}  // namespace memtide
