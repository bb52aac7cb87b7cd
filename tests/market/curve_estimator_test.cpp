#include "market/curve/curve_estimator.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cmath>
#include <random>
#include <thread>
#include <vector>

#include "base/types.h"
#include "market/curve/shadow_queue.h"
#include "tests/market/estimator_driver.h"

namespace memtide {
namespace {

constexpr uint64_t kTenantBytes = 32 * kMiB;
constexpr uint32_t kItemBytes = 256;
constexpr uint64_t kTenantItems = kTenantBytes / kItemBytes;

class CurveEstimatorTest : public testing::Test {
 protected:
  void read_uniformly(uint64_t first_key, uint64_t key_count, uint64_t request_count) {
    for (uint64_t request = 0; request < request_count; ++request)
      driver_.request_key(first_key + (random_() % key_count));
  }
  double get_miss_ratio(double tenant_sizes) {
    return driver_.get_curve().get_miss_ratio(tenant_sizes * kTenantBytes);
  }

  EstimatorDriver driver_{kTenantBytes, kItemBytes};
  std::mt19937_64 random_{1};
};

TEST_F(CurveEstimatorTest, UniformReadsGiveALinearCurveFarBeyondTheTenantSize) {
  read_uniformly(0, 12 * kTenantItems, 100 * kTenantItems);
  for (const double sizes : {0.5, 1.0, 3.0, 6.0, 9.0, 15.0}) {
    EXPECT_NEAR(get_miss_ratio(sizes), std::max(0.0, 1 - (sizes / 12)), 0.02) << sizes;
  }
  EXPECT_NEAR(driver_.get_curve().get_rate, EstimatorDriver::kRequestsPerSecond, 1000);
}

TEST_F(CurveEstimatorTest, LoopGivesACliff) {
  for (uint64_t request = 0; request < 12 * kTenantItems; ++request)
    driver_.request_key(request % (3 * kTenantItems));
  EXPECT_GT(get_miss_ratio(2.6), 0.95);
  EXPECT_LT(get_miss_ratio(3.4), 0.02);
  EXPECT_NEAR(driver_.get_curve().max_reuse_bytes / kTenantBytes, 3, 0.15);
}

TEST_F(CurveEstimatorTest, ScanGivesOnlyColdMissesInBoundedMemory) {
  for (uint64_t key = 0; key < 60 * kTenantItems; ++key) driver_.request_key(key);
  EXPECT_EQ(driver_.get_curve().get_avoided_miss_rate(kTenantBytes, 16 * kTenantBytes), 0);
  EXPECT_GT(get_miss_ratio(16), 0.95);
  EXPECT_LT(driver_.get_estimator().get_memory_bytes(), 750'000);
}

TEST_F(CurveEstimatorTest, RereadOfADeletedOrExpiredKeyIsNoGain) {
  for (uint64_t key = 0; key < 2 * kTenantItems; ++key) {
    driver_.send_event(key, KeyEvent::Kind::kStore, key % 2 == 0 ? EstimatorDriver::kUnixNow : 0);
    if (key % 2 == 1) driver_.send_event(key, KeyEvent::Kind::kDelete);
  }
  for (uint64_t key = 0; key < 2 * kTenantItems; ++key) driver_.send_event(key, KeyEvent::Kind::kMiss);
  const MissCurve curve = driver_.get_curve();
  EXPECT_GT(curve.invalidated_miss_rate, 0.4 * curve.get_rate);
  EXPECT_EQ(curve.get_avoided_miss_rate(0, 16 * kTenantBytes), 0);
}

TEST_F(CurveEstimatorTest, ChangeOfWorkloadReplacesALongHistoryQuickly) {
  read_uniformly(0, 2 * kTenantItems, 40 * kTenantItems);
  ASSERT_GT(get_miss_ratio(0.5), 0.7);
  read_uniformly(1'000'000'000, kTenantItems / 8, kTenantItems);
  EXPECT_LT(get_miss_ratio(0.5), 0.05);
  EXPECT_LT(driver_.get_curve().observed_bytes, 0.25 * kTenantBytes);
}

// Otherwise the refill after each burst of expiries would be extrapolated as a growing working set.
TEST_F(CurveEstimatorTest, DeletesDoNotMoveTheFrontierBack) {
  for (uint64_t key = 0; key < kTenantItems; ++key) driver_.request_key(key);
  const double observed_bytes = driver_.get_curve().observed_bytes;
  for (uint64_t key = 0; key < kTenantItems / 2; ++key) driver_.send_event(key, KeyEvent::Kind::kDelete);
  for (uint64_t key = 0; key < kTenantItems / 4; ++key) driver_.request_key(kTenantItems + key);
  EXPECT_GE(driver_.get_curve().observed_bytes, observed_bytes);
}

TEST_F(CurveEstimatorTest, StallKeepsTheHistory) {
  read_uniformly(0, kTenantItems, 12 * kTenantItems);
  const MissCurve before = driver_.get_curve();
  driver_.pause_traffic(std::chrono::milliseconds(300));
  read_uniformly(0, kTenantItems, kTenantItems / 10);
  EXPECT_GT(driver_.get_curve().window_seconds, before.window_seconds / 2);
  EXPECT_NEAR(driver_.get_curve().observed_bytes, before.observed_bytes, 0.1 * kTenantBytes);
}

TEST_F(CurveEstimatorTest, ClearMakesEveryKeyCold) {
  read_uniformly(0, kTenantItems, 8 * kTenantItems);
  driver_.get_estimator().clear();
  for (uint64_t key = 0; key < kTenantItems; ++key) driver_.request_key(key);
  EXPECT_GT(get_miss_ratio(16), 0.9);
}

TEST_F(CurveEstimatorTest, ResizedTenantGetsACurveForItsNewSize) {
  read_uniformly(0, kTenantItems, kTenantItems);
  driver_.get_estimator().set_tenant_bytes(10 * kTenantBytes);
  driver_.set_item_bytes(10 * kItemBytes);
  read_uniformly(0, 8 * kTenantItems, 64 * kTenantItems);
  EXPECT_NEAR(get_miss_ratio(40), 0.5, 0.03);
}

TEST_F(CurveEstimatorTest, UnreadWritesFromBeforeAResizeStayProtectedForIdleAge) {
  for (uint64_t key = 0; key < kTenantItems / 2; ++key) driver_.send_event(key, KeyEvent::Kind::kStore);
  driver_.pause_traffic(std::chrono::seconds(3));
  driver_.get_estimator().set_tenant_bytes(3 * kTenantBytes);
  read_uniformly(kTenantItems, kTenantItems / 4, kTenantItems);
  EXPECT_GE(driver_.get_curve().unread_write_bytes, kTenantBytes * 3 / 4);
  driver_.pause_traffic(kDefaultIdleAge);
  EXPECT_EQ(driver_.get_curve().unread_write_bytes, 0);
}

TEST_F(CurveEstimatorTest, UnreadWritesStayProtectedWhenTinyKeysExpireAndTheQueueRestarts) {
  constexpr uint64_t kCartCount = 2000;
  driver_.set_item_bytes(kTenantBytes / 2 / kCartCount);
  for (uint64_t key = 0; key < kCartCount; ++key) driver_.send_event(key, KeyEvent::Kind::kStore);
  driver_.set_item_bytes(16);
  for (uint64_t key = kCartCount; key < 300'000; ++key) driver_.send_event(key, KeyEvent::Kind::kStore);
  driver_.pause_traffic(std::chrono::seconds(3));
  ASSERT_LT(driver_.get_curve().sampling_rate, 0.2);
  for (uint64_t key = kCartCount; key < 300'000; ++key)
    driver_.send_event(key, KeyEvent::Kind::kStore, EstimatorDriver::kUnixNow - 1);
  driver_.set_item_bytes(kTenantBytes / 2 / kCartCount);
  read_uniformly(300'000, 200, 300'000);
  ASSERT_EQ(driver_.get_curve().sampling_rate, 1);
  EXPECT_GE(driver_.get_curve().unread_write_bytes, kTenantBytes / 2);
  driver_.get_estimator().clear();
  driver_.pause_traffic(std::chrono::seconds(3));
  EXPECT_EQ(driver_.get_curve().unread_write_bytes, 0);
}

TEST_F(CurveEstimatorTest, BusyCountersAndHeartbeatsDoNotOutweighWritesThatAreRead) {
  constexpr uint64_t kCartCount = 1000;
  for (uint64_t cart = 0; cart < kCartCount; ++cart) {
    driver_.send_event(cart, KeyEvent::Kind::kStore);
    for (int repeat = 0; repeat < 200; ++repeat) {
      driver_.send_event(kCartCount, KeyEvent::Kind::kHit);
      driver_.send_event(kCartCount, KeyEvent::Kind::kStore);
      driver_.send_event(kCartCount + 1, KeyEvent::Kind::kStore);
    }
    driver_.send_event(cart, KeyEvent::Kind::kMiss);
  }
  driver_.pause_traffic(std::chrono::seconds(3));
  const ReuseCounts history = driver_.get_curve().history;
  EXPECT_GT(history.read_writes, 0.9 * history.writes);
}

TEST_F(CurveEstimatorTest, AFlushEndsTheSurgeOfAScan) {
  driver_.set_item_bytes(64 * kItemBytes);
  for (uint64_t key = 0; key < kTenantItems / 2; ++key) driver_.request_key(key);
  ASSERT_GT(driver_.get_curve().frontier_bytes, 16 * kTenantBytes);
  driver_.get_estimator().clear();
  driver_.pause_traffic(std::chrono::seconds(3));
  EXPECT_LT(driver_.get_curve().frontier_bytes, kTenantBytes);
}

TEST_F(CurveEstimatorTest, MissWithoutAStoreCountsAsAUseOfTheKey) {
  // Each key is read after as many others have been written and read as half of the tenant holds.
  for (uint64_t key = 0; key < 8 * kTenantItems; ++key) {
    driver_.send_event(key + (kTenantItems / 2), KeyEvent::Kind::kStore);
    driver_.send_event(key, KeyEvent::Kind::kMiss);
  }
  EXPECT_GT(get_miss_ratio(0.8), 0.9);
  EXPECT_LT(get_miss_ratio(1.2), 0.1);
}

TEST_F(CurveEstimatorTest, ItemsCountAsActiveUntilTheyHaveBeenUnusedForTheIdleAge) {
  for (uint64_t key = 0; key < kTenantItems; ++key) driver_.request_key(key);
  driver_.pause_traffic(kDefaultIdleAge - std::chrono::minutes(1));
  EXPECT_GT(driver_.get_curve().active_bytes, kTenantBytes);
  read_uniformly(0, kTenantItems / 4, 2 * kTenantItems);
  driver_.pause_traffic(std::chrono::minutes(2));
  EXPECT_NEAR(driver_.get_curve().active_bytes / kTenantBytes, 0.26, 0.03);  // With the last generation.
}

TEST_F(CurveEstimatorTest, SamplingRateRecoversWhenItemsGrow) {
  read_uniformly(0, 16 * kTenantItems, 16 * kTenantItems);
  const uint32_t small_item_threshold = driver_.get_estimator().get_threshold();
  driver_.set_item_bytes(100 * kItemBytes);
  for (uint64_t request = 0; request < 80 * kTenantItems; ++request) {
    driver_.request_key(1'000'000'000 + (request % (kTenantItems / 4)));
  }
  EXPECT_GT(driver_.get_estimator().get_threshold(), 4 * small_item_threshold);
}

TEST(CurveEstimatorBudgetTest, SamplingRateFallsOnlyAtAHighEventRate) {
  constexpr uint32_t kLargeItemBytes = 2 * kKiB;
  constexpr size_t kEventsPerSecondBudget = 1000;
  CurveEstimator estimator(kTenantBytes, 24'576, kEventsPerSecondBudget);
  const auto store_keys = [&](size_t key_count, UnixSeconds now) {
    for (uint64_t key = 0; key < key_count; ++key) {
      const KeyEvent event{hash_integer(key, 0), kLargeItemBytes, 0, KeyEvent::Kind::kStore};
      estimator.record_events({&event, 1}, now);
    }
  };
  for (UnixSeconds now = 1; now < 20; ++now) store_keys(kEventsPerSecondBudget / 2, now);
  EXPECT_EQ(estimator.get_threshold(), kSampleSpace);
  store_keys(4 * kEventsPerSecondBudget, 20);
  EXPECT_LT(estimator.get_threshold(), kSampleSpace / 2);
}

TEST(CurveEstimatorMemoryTest, ProductionSizeTenantSpendsUnderHalfAPercent) {
  EstimatorDriver driver(2 * kGiB, 16 * kKiB);
  for (uint64_t key = 0; key < 4'000'000; ++key) driver.request_key(key);
  EXPECT_LT(driver.get_estimator().get_memory_bytes(), 2 * kGiB / 200);
}

TEST(CurveEstimatorThreadTest, ConcurrentWorkersAllContribute) {
  constexpr uint64_t kKeysPerWorker = 1000;
  constexpr uint64_t kWorkerCount = 4;
  CurveEstimator estimator(kTenantBytes);
  TimePoint now;
  estimator.estimate_curve(now, 0);
  {
    std::vector<std::jthread> workers;
    workers.reserve(kWorkerCount);
    for (uint64_t worker = 0; worker < kWorkerCount; ++worker) {
      workers.emplace_back([&estimator, worker] {
        for (uint64_t index = 0; index < kKeysPerWorker; ++index) {
          const KeyEvent event{hash_integer((worker * kKeysPerWorker) + index, 0), 0, 0,
                               KeyEvent::Kind::kMiss};
          estimator.record_events({&event, 1}, 1);
        }
      });
    }
    for (int tick = 0; tick < 100; ++tick) estimator.estimate_curve(now, 0);
  }
  const auto curve = estimator.estimate_curve(now + std::chrono::seconds(1), kWorkerCount * kKeysPerWorker);
  EXPECT_DOUBLE_EQ(curve->cold_miss_rate, kWorkerCount * kKeysPerWorker);
}

// Stores 20 carts outside the uniform sample, and 200,000 tiny fills before or after them.
class UnsampledCartTest : public testing::Test {
 protected:
  static constexpr uint64_t kFillCount = 200'000;
  static constexpr uint32_t kFillBytes = 40;
  static constexpr uint32_t kCartBytes = 1'000'000;
  static constexpr uint64_t kCartCount = 20;

  UnsampledCartTest() { estimator_.estimate_curve({}, 0); }

  void record_event(const KeyEvent& event, UnixSeconds now = 1) {
    if (estimator_.is_sampled(event.hash) || estimator_.is_sampled_by_size(event.hash, event.item_bytes))
      estimator_.record_events({&event, 1}, now);
  }
  void fill_items() {
    for (uint64_t key = 0; key < kFillCount; ++key) {
      record_event({hash_integer(key, 0), 0, 0, KeyEvent::Kind::kMiss});
      record_event({hash_integer(key, 0), kFillBytes, 0, KeyEvent::Kind::kStore});
    }
  }
  // The sample bits of these keys are a third of their range.
  void record_cart_events(KeyEvent event) {
    for (uint64_t cart = 0; cart < kCartCount; ++cart) {
      event.hash = (cart << 32) + (kSampleSpace / 3);
      record_event(event);
    }
  }
  double measure_write_bytes(int seconds = 3) {
    EXPECT_FALSE(estimator_.is_sampled(kSampleSpace / 3));
    return estimator_.estimate_curve(TimePoint(std::chrono::seconds(seconds)), kFillCount)
        ->unread_write_bytes;
  }

  CurveEstimator estimator_{128 * kMiB, 2048, ShadowQueue::kEventsPerSecondBudget};
};

TEST_F(UnsampledCartTest, LargeWritesAreProtectedUntilTheyAreRead) {
  fill_items();
  record_cart_events({.item_bytes = kCartBytes, .kind = KeyEvent::Kind::kStore});
  const double write_bytes = measure_write_bytes();
  EXPECT_GE(write_bytes, kCartCount * kCartBytes);
  EXPECT_LE(write_bytes, (kCartCount + 5) * kCartBytes);
  record_cart_events({.item_bytes = kCartBytes, .kind = KeyEvent::Kind::kHit});
  EXPECT_EQ(measure_write_bytes(6), 0);
}

TEST_F(UnsampledCartTest, WritesThatLeaveTheUniformSampleAreProtectedUntilIdleAge) {
  record_cart_events({.item_bytes = kCartBytes / 10, .kind = KeyEvent::Kind::kStore});
  fill_items();
  EXPECT_GT(measure_write_bytes(), 0.9 * kFillCount * kFillBytes);
  EXPECT_EQ(measure_write_bytes(3 + static_cast<int>(to_seconds(kDefaultIdleAge))), 0);
}

TEST_F(UnsampledCartTest, LargeFillsAndExpiredWritesAreNotProtected) {
  fill_items();
  record_cart_events({.item_bytes = kCartBytes, .kind = KeyEvent::Kind::kStore, .follows_miss = true});
  EXPECT_EQ(measure_write_bytes(), 0);
  record_cart_events({.item_bytes = kCartBytes, .expiry = 5, .kind = KeyEvent::Kind::kStore});
  EXPECT_GT(measure_write_bytes(6), 0);
  record_event({.hash = 0, .kind = KeyEvent::Kind::kMiss}, /*now=*/9);
  EXPECT_EQ(measure_write_bytes(9), 0);
}

// Expected to fail: N92.
TEST_F(UnsampledCartTest, SmallWritesAreProtected) {
  fill_items();
  record_cart_events({.item_bytes = 1000, .kind = KeyEvent::Kind::kStore});
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(measure_write_bytes(), 0), "measure_write_bytes");
}

TEST(MixedSizesTest, LargeItemsInUseAreActiveAmongManyColdTinyOnes) {
  constexpr uint32_t kLargeItemBytes = 900'000;
  constexpr uint64_t kLargeItemCount = 200;
  constexpr Duration kIdleAge = std::chrono::seconds(10);
  for (uint64_t seed = 0; seed < 8; ++seed) {
    CurveEstimator estimator(256 * kMiB, 2048, ShadowQueue::kEventsPerSecondBudget);
    const auto record_event = [&](uint64_t key, uint32_t item_bytes, KeyEvent::Kind kind) {
      const KeyEvent event{hash_integer(key, seed), item_bytes, 0, kind};
      if (estimator.is_sampled(event.hash) || estimator.is_sampled_by_size(event.hash, item_bytes))
        estimator.record_events({&event, 1}, 1);
    };
    TimePoint now;
    std::shared_ptr<const MissCurve> curve = estimator.estimate_curve(now, 0, kIdleAge);
    for (uint64_t key = kLargeItemCount; key < 1'200'000; ++key)
      record_event(key, 40, KeyEvent::Kind::kStore);
    for (uint64_t round = 0; round < 12; ++round) {
      now += std::chrono::seconds(2);
      curve = estimator.estimate_curve(now, round * kLargeItemCount, kIdleAge);
      for (uint64_t key = 0; key < kLargeItemCount; ++key)
        record_event(key, kLargeItemBytes, round == 0 ? KeyEvent::Kind::kStore : KeyEvent::Kind::kHit);
    }
    EXPECT_GT(curve->active_bytes, 0.99 * kLargeItemCount * kLargeItemBytes) << seed;
    EXPECT_LT(curve->idle_seconds[find_bucket(0.6)], 3) << seed;
  }
}

}  // namespace
}  // namespace memtide
