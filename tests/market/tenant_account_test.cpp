// What a tenant asks for, given its cache's reports.
#include "market/valuation/tenant_account.h"

#include <gtest/gtest.h>

#include "base/hash.h"

namespace memtide {
namespace {

TEST(TenantAccountTest, BuysPagesForTheGarbageOfOverwritesAndPromotions) {
  constexpr uint32_t kItemBytes = 4 * kKiB;
  constexpr uint64_t kItemsPerPage = kMiB / kItemBytes;
  constexpr uint32_t kLivePages = 200;
  constexpr Duration kIdleAge = std::chrono::hours(1);
  for (const Counter counter : {Counter::kStoredBytes, Counter::kPromotedItems}) {
    CurveEstimator estimator(64 * kMiB);
    for (uint64_t key = 0; key < kLivePages * kItemsPerPage; ++key) {
      const KeyEvent event{
          .hash = hash_integer(key, 1), .item_bytes = kItemBytes, .kind = KeyEvent::Kind::kStore};
      if (estimator.is_sampled(event.hash)) estimator.record_events({&event, 1}, 0);
    }
    TenantAccount account;
    TenantState state{
        .settings = {.size_pages = 64, .idle_age = kIdleAge}, .local_pages = 64, .remote_pages = 140};
    CacheCounters counters;
    TimePoint now;
    // Each report follows a page of writes, which leave less garbage than the cache compacts.
    for (uint32_t used_pages = kLivePages; used_pages < kLivePages + 15; ++used_pages) {
      ASSERT_LE(used_pages, state.local_pages + state.remote_pages);
      counters[counter] += counter == Counter::kStoredBytes ? kMiB : kItemsPerPage;
      now += std::chrono::milliseconds(100);
      const CacheUsage usage{.local_pages = state.local_pages,
                             .remote_pages = state.remote_pages,
                             .free_remote_pages = state.local_pages + state.remote_pages - used_pages,
                             .max_remote_pages = 1000,
                             .item_count = kLivePages * kItemsPerPage,
                             .live_bytes = kLivePages * kMiB};
      account.apply_report(make_tenant_report(estimator, counters, usage, 2000, kIdleAge, now), now);
      account.apply_state(state, kMiB, {}, now);
      state.remote_pages += account.get_demand_pages(0);
    }
  }
}

TEST(TenantAccountTest, OneBatchOfSetsLeavesMostIdlePagesOnSaleAndASurgeNone) {
  constexpr uint32_t kItemBytes = 4 * kKiB;
  constexpr uint64_t kItemsPerReport = 2 * kMiB / kItemBytes;
  constexpr Duration kIdleAge = std::chrono::hours(1);
  CurveEstimator estimator(80 * kMiB);
  const TenantState state{.settings = {.size_pages = 80, .idle_age = kIdleAge}, .local_pages = 80};
  TenantAccount account;
  for (uint32_t index = 0; index <= 4; ++index) {
    const uint64_t item_count = index * kItemsPerReport;
    for (uint64_t key = item_count - std::min(item_count, kItemsPerReport); key < item_count; ++key) {
      const KeyEvent event{
          .hash = hash_integer(key, 1), .item_bytes = kItemBytes, .kind = KeyEvent::Kind::kStore};
      if (estimator.is_sampled(event.hash)) estimator.record_events({&event, 1}, 0);
    }
    CacheCounters counters;
    counters[Counter::kStoredBytes] = item_count * kItemBytes;
    const CacheUsage usage{.local_pages = 80,
                           .free_local_pages = 80 - (2 * index),
                           .item_count = item_count,
                           .live_bytes = item_count * kItemBytes};
    const TimePoint now(std::chrono::milliseconds(5) * index);
    account.apply_report(make_tenant_report(estimator, counters, usage, 2000, kIdleAge, now), now);
    account.apply_state(state, kMiB, {}, now);
    if (index == 1) {
      EXPECT_GT(account.get_idle_local_pages(), 40);
    }
  }
  EXPECT_EQ(account.get_idle_local_pages(), 0);
}

TEST(TenantAccountTest, OnlyAnOwnerOfProtectedItemsBelowItsSizeAwaitsPages) {
  constexpr uint32_t kItemBytes = 4 * kKiB;
  constexpr uint32_t kLivePages = 60;
  constexpr uint64_t kItemCount = kLivePages * kMiB / kItemBytes;
  constexpr Duration kIdleAge = std::chrono::hours(1);
  const auto should_await_pages = [&](uint32_t size_pages, Duration item_age) {
    CurveEstimator estimator(size_pages * kMiB);
    for (uint64_t key = 0; key < kItemCount; ++key) {
      const KeyEvent event{
          .hash = hash_integer(key, 1), .item_bytes = kItemBytes, .kind = KeyEvent::Kind::kStore};
      if (estimator.is_sampled(event.hash)) estimator.record_events({&event, 1}, 0);
    }
    const CacheUsage usage{
        .local_pages = 64, .free_local_pages = 4, .item_count = kItemCount, .live_bytes = kLivePages * kMiB};
    const TenantState state{.settings = {.size_pages = size_pages, .idle_age = kIdleAge}, .local_pages = 64};
    TenantAccount account;
    for (TimePoint now; now <= TimePoint() + item_age; now += std::chrono::minutes(1)) {
      account.apply_report(make_tenant_report(estimator, {}, usage, 2000, kIdleAge, now), now);
      account.apply_state(state, kMiB, {}, now);
    }
    return account.should_await_lent_pages();
  };
  EXPECT_TRUE(should_await_pages(128, kIdleAge / 2));
  EXPECT_FALSE(should_await_pages(64, kIdleAge / 2));
  EXPECT_FALSE(should_await_pages(128, 2 * kIdleAge));
}

TEST(TenantAccountTest, UnreadWritesAwaitRequestedPagesUnlessTheTenantEvictsInAnyCase) {
  constexpr uint32_t kItemBytes = 4 * kKiB;
  constexpr uint64_t kItemCount = 62 * kMiB / kItemBytes;
  constexpr Duration kIdleAge = std::chrono::hours(1);
  const auto should_await_pages = [&](TenantState state, uint64_t evicted_bytes, bool has_misses = false) {
    CurveEstimator estimator(64 * kMiB);
    for (uint64_t key = 0; key < kItemCount; ++key) {
      const KeyEvent miss{.hash = hash_integer(key, 1), .kind = KeyEvent::Kind::kMiss};
      const KeyEvent store{.hash = miss.hash, .item_bytes = kItemBytes, .kind = KeyEvent::Kind::kStore};
      if (!estimator.is_sampled(miss.hash)) continue;
      if (has_misses) estimator.record_events({&miss, 1}, 0);
      estimator.record_events({&store, 1}, 0);
    }
    state.settings = {.size_pages = 64, .idle_age = kIdleAge};
    state.local_pages = 64;
    const CacheUsage usage{
        .local_pages = 64, .item_count = kItemCount, .live_bytes = kItemCount * kItemBytes};
    TenantAccount account;
    CacheCounters counters;
    for (TimePoint now; now <= TimePoint() + std::chrono::seconds(2); now += std::chrono::seconds(1)) {
      counters[Counter::kEvictedBytes] += evicted_bytes;
      account.apply_report(make_tenant_report(estimator, counters, usage, 2000, kIdleAge, now), now);
      account.apply_state(state, kMiB, {}, now);
    }
    return account.should_await_lent_pages();
  };
  EXPECT_TRUE(should_await_pages({.requested_pages = 8}, 0));
  EXPECT_TRUE(should_await_pages({.incoming_pages = 8}, 0));
  EXPECT_FALSE(should_await_pages({}, 0));
  EXPECT_TRUE(should_await_pages(
      {.requested_pages = 8, .overdue_requested_pages = 8, .has_overdue_request = true}, 0));
  EXPECT_TRUE(should_await_pages({.has_overdue_request = true}, 0));
  EXPECT_FALSE(should_await_pages({.has_overdue_request = true}, kMiB));
  EXPECT_FALSE(should_await_pages({.requested_pages = 8}, kMiB));
  EXPECT_FALSE(should_await_pages({.requested_pages = 8}, 0, /*has_misses=*/true));
}

TEST(TenantAccountTest, OwnerEndsANoticeIfItsWriterWaitsLongForRequestedPages) {
  constexpr uint32_t kItemBytes = 4 * kKiB;
  constexpr uint64_t kItemCount = 62 * kMiB / kItemBytes;
  constexpr Duration kIdleAge = std::chrono::hours(1);
  const auto count_urgent_pages = [&](Duration writer_wait, uint32_t gained_pages_per_report = 0) {
    CurveEstimator estimator(128 * kMiB);
    for (uint64_t key = 0; key < kItemCount; ++key) {
      const KeyEvent event{
          .hash = hash_integer(key, 1), .item_bytes = kItemBytes, .kind = KeyEvent::Kind::kStore};
      if (estimator.is_sampled(event.hash)) estimator.record_events({&event, 1}, 0);
    }
    TenantState state{.settings = {.size_pages = 128, .idle_age = kIdleAge}, .local_pages = 64};
    state.incoming_pages = 40;
    state.requested_pages = 30;
    CacheUsage usage{.local_pages = 64, .item_count = kItemCount, .live_bytes = kItemCount * kItemBytes};
    TenantAccount account;
    const TimePoint wait_start_time = TimePoint() + std::chrono::seconds(1);
    for (TimePoint now; now <= wait_start_time + writer_wait; now += std::chrono::milliseconds(10)) {
      usage.has_waiting_writer = now >= wait_start_time;
      if (usage.has_waiting_writer) state.local_pages = usage.local_pages += gained_pages_per_report;
      account.apply_report(make_tenant_report(estimator, {}, usage, 2000, kIdleAge, now), now);
      account.apply_state(state, kMiB, {}, now);
    }
    return account.get_urgent_pages();
  };
  EXPECT_EQ(count_urgent_pages(std::chrono::milliseconds(40)), 0);
  EXPECT_GT(count_urgent_pages(std::chrono::milliseconds(100)), 0);
  EXPECT_EQ(count_urgent_pages(std::chrono::milliseconds(100), /*gained_pages_per_report=*/1), 0);
}

TEST(FillRateEstimatorTest, AnUnfinishedUploadIsGrowthAndAPeakOfCleaningIsNot) {
  FillRateEstimator fill;
  TenantReport report;
  const auto add_live_bytes = [&](uint64_t byte_count) {
    const TenantReport previous = report;
    report.usage.live_bytes += byte_count;
    fill.record_interval(previous, report, 0.1, kMiB, 0);
  };
  add_live_bytes(kMiB);
  EXPECT_FALSE(fill.is_growing());
  for (int interval = 0; interval < 8; ++interval) {
    add_live_bytes(kMiB / 4);
    EXPECT_TRUE(fill.is_growing());
  }
  EXPECT_EQ(fill.get_total_growth_bytes(), 2 * kMiB);
  add_live_bytes(0);
  EXPECT_FALSE(fill.is_growing());
}

TEST(FillRateEstimatorTest, AFullTenantWithAWaitingWriterIsGrowing) {
  const auto is_growing = [](const CacheUsage& usage) {
    FillRateEstimator fill;
    fill.record_interval({}, {.usage = usage}, 0.1, kMiB, 0);
    return fill.is_growing();
  };
  EXPECT_TRUE(is_growing({.has_waiting_writer = true}));
  EXPECT_FALSE(is_growing({}));
  EXPECT_FALSE(is_growing({.free_remote_pages = 1, .has_waiting_writer = true}));
}

}  // namespace
}  // namespace memtide
