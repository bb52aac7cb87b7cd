#include "admin/usage/history.h"

#include <gtest/gtest.h>

namespace memtide {
namespace {

using namespace std::chrono_literals;

// A tenant of 100 pages with 1,000 gets and 300 misses in each second.
class HistoryTest : public testing::Test {
 protected:
  void record_seconds(int second_count, uint32_t held_pages, uint32_t free_pages = 0) {
    for (int i = 0; i < second_count; ++i) {
      cache_.counters[Counter::kGetHits] += 700;
      cache_.counters[Counter::kGetMisses] += 300;
      cache_.usage.free_local_pages = free_pages;
      ServerSnapshot snapshot{.caches = {{"shop", cache_}}};
      snapshot.tracker.tenants = {
          {.settings = {.name = "shop", .size_pages = 100}, .local_pages = held_pages}};
      history_.record_snapshot(snapshot, get_curve, now_ += 1s);
    }
  }

  static std::vector<CurveSample> get_curve(const std::string& /*tenant*/) {
    return {{0, 1}, {100, 0.5}, {300, 0.1}};
  }

  History history_;
  CacheSnapshot cache_;
  TimePoint now_;
};

TEST_F(HistoryTest, BorrowingAvoidsMissesAndLendingAddsThem) {
  record_seconds(11, 200);
  EXPECT_DOUBLE_EQ(history_.get_recent_rates("shop").gets, 1000);
  EXPECT_NEAR(history_.get_recent_rates("shop").misses_avoided, 200, 1e-6);
  record_seconds(10, 80);
  EXPECT_NEAR(history_.get_recent_rates("shop").misses_avoided, -100, 1e-6);
  EXPECT_NEAR(history_.get_latest_sample("shop").misses_avoided, 2000, 1e-6);
  EXPECT_NEAR(history_.get_latest_sample("shop").misses_added, 1000, 1e-6);
}

TEST_F(HistoryTest, GetsThatALenderFailsAreNotAvoidedMisses) {
  record_seconds(1, 200);
  for (const auto& [failed_count, expected_count] :
       {std::pair(150, 50), std::pair(300, 0), std::pair(0, 200)}) {
    const double previous_count = history_.get_latest_sample("shop").misses_avoided;
    cache_.counters[get_miss_counter(Cause::kUnavailable)] += failed_count;
    record_seconds(1, 200);
    EXPECT_NEAR(history_.get_latest_sample("shop").misses_avoided - previous_count, expected_count, 1e-6);
  }
  EXPECT_EQ(history_.get_latest_sample("shop").misses_added, 0);
}

TEST_F(HistoryTest, CountersFromBeforeTheFirstSampleAreNoInterval) {
  cache_.counters[Counter::kGetHits] = 1'000'000;
  ServerSnapshot snapshot{.caches = {{"shop", cache_}}};
  snapshot.tracker.tenants = {{.settings = {.name = "shop", .size_pages = 100}, .local_pages = 200}};
  const TenantInterval interval = history_.record_snapshot(snapshot, get_curve, now_).at(0);
  EXPECT_EQ(interval.gets, 0);
  EXPECT_EQ(interval.misses_avoided, 0);
}

TEST_F(HistoryTest, EmptyBorrowedPagesAvoidNothing) {
  record_seconds(10, 200, 150);
  EXPECT_EQ(history_.get_latest_sample("shop").misses_avoided, 0);
}

TEST_F(HistoryTest, ARecreatedTenantStartsAgain) {
  record_seconds(10, 200);
  cache_ = {};
  record_seconds(2, 100);
  EXPECT_EQ(history_.get_samples("shop").size(), 2U);
  EXPECT_DOUBLE_EQ(history_.get_recent_rates("shop").misses, 300);
}

TEST_F(HistoryTest, OldSamplesKeepThePeakOfOneSecond) {
  record_seconds(90, 100);
  cache_.counters[Counter::kGetMisses] += 9000;
  record_seconds(3600, 100);
  EXPECT_DOUBLE_EQ(std::ranges::max(history_.get_samples("shop"), {}, &TenantSample::peak_misses).peak_misses,
                   9300);
}

TEST_F(HistoryTest, CapacityMissesAreThoseThatMoreMemoryWouldRemove) {
  record_seconds(10, 100);
  EXPECT_NEAR(history_.get_recent_rates("shop").capacity_misses, 200, 1e-6);
}

TEST_F(HistoryTest, KeepsSixHoursInBoundedMemory) {
  record_seconds(8 * 3600, 100);
  const std::vector<TenantSample> samples = history_.get_samples("shop");
  EXPECT_EQ(samples.size(), 660U);
  EXPECT_GE(samples.back().time - samples.front().time, 6h);
}

}  // namespace
}  // namespace memtide
