// Compares the shadow table's estimates with the exact values of scripted traffic.
#include "cache/eviction/shadow_table.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "base/types.h"

namespace memtide::eviction {
namespace {

using Kind = AccessEvent::Kind;

class ShadowTableTest : public testing::Test {
 protected:
  void send_event(uint64_t key, Kind kind, uint32_t item_bytes = 0, UnixSeconds expiry = 0) {
    const AccessEvent event{hash_integer(key, 0), item_bytes, expiry, kind, kWritten};
    if (table_.get_sampler().is_sampled(event)) table_.record_event(event);
  }
  void store_keys(uint64_t first_key, uint64_t key_count, uint32_t item_bytes, UnixSeconds expiry = 0) {
    for (uint64_t key = first_key; key < first_key + key_count; ++key)
      send_event(key, Kind::kStore, item_bytes, expiry);
  }
  void advance_epoch(uint64_t capacity_bytes = 64 * kMiB) { table_.advance_epoch(capacity_bytes, 1); }

  double sum_bins(ItemClass item_class, uint32_t item_bytes, float AgeBin::* field) const {
    const auto found = table_.get_histograms().find(get_group_index(item_class, item_bytes));
    if (found == table_.get_histograms().end()) return 0;
    double sum = 0;
    for (const AgeBin& bin : found->second) sum += bin.*field;
    return sum;
  }
  double estimate_item_count(uint32_t item_bytes) const {
    return sum_bins(kWritten, item_bytes, &AgeBin::current_bytes) / item_bytes;
  }

  ShadowTable table_;
};

TEST(AgeBinTest, EveryAgeLiesInItsBin) {
  for (int age = 0; age < kMaxLifetime; ++age) {
    const int bin = get_age_bin(age);
    ASSERT_LT(bin, kAgeBinCount);
    ASSERT_LE(get_first_age(bin), age);
    ASSERT_GT(get_first_age(bin + 1), age);
  }
}

TEST_F(ShadowTableTest, CountsAFewLargeItemsBesideManySmallOnes) {
  for (uint64_t round = 0; round < 40; ++round) {
    store_keys(round * 10'001, 10'000, 100);
    store_keys((round * 10'001) + 10'000, 1, kMiB);
    advance_epoch(kGiB);
  }
  EXPECT_NEAR(estimate_item_count(100), 400'000, 20'000);
  EXPECT_EQ(estimate_item_count(kMiB), 40);
}

TEST_F(ShadowTableTest, EstimatesStayUnbiasedWhenTheSamplingRateRises) {
  store_keys(0, 200'000, 100);
  for (uint64_t key = 20'000; key < 200'000; ++key) send_event(key, Kind::kDelete);
  const SampleLevel level = table_.get_sampler().get_level(get_size_bin(100));
  for (uint64_t round = 0; round < 20; ++round) {
    store_keys(200'000 + (round * 1000), 1000, 100);
    advance_epoch();
  }
  EXPECT_LT(table_.get_sampler().get_level(get_size_bin(100)), level);
  EXPECT_NEAR(estimate_item_count(100), 40'000, 4000);
}

TEST_F(ShadowTableTest, FollowsAKeyIntoASizeThatIsNotSampled) {
  store_keys(1000, 200'000, 100);
  store_keys(0, 100, 50'000);
  store_keys(0, 100, 100);
  advance_epoch();
  EXPECT_EQ(estimate_item_count(50'000), 0);
}

TEST_F(ShadowTableTest, CountsMissesThatNoSetFollowsAsReuse) {
  store_keys(0, 100, 1000);
  advance_epoch();
  for (uint64_t key = 0; key < 200; ++key) send_event(key, Kind::kMiss);
  EXPECT_EQ(sum_bins(kWritten, 1000, &AgeBin::read_count), 100);
}

TEST_F(ShadowTableTest, ExpiredKeysAreNeitherReuseNorRegret) {
  store_keys(0, 200, 1000, /*expiry=*/10);
  table_.set_time(10);
  for (uint64_t key = 0; key < 100; ++key) send_event(key, Kind::kMiss);
  advance_epoch();
  EXPECT_EQ(sum_bins(kWritten, 1000, &AgeBin::read_count), 0);
  EXPECT_EQ(estimate_item_count(1000), 0);
  EXPECT_FALSE(table_.get_regret_detector().finish_epoch());
}

TEST_F(ShadowTableTest, OnlyMissesThatLruWouldHitAreRegret) {
  constexpr uint64_t kKeysPerEpoch = 2000;
  for (uint64_t epoch = 0; epoch < 100; ++epoch) {
    store_keys(epoch * kKeysPerEpoch, kKeysPerEpoch, 1000);
    advance_epoch(kEpochsPerTurnover * kKeysPerEpoch * 1000);
  }
  EXPECT_NEAR(table_.get_lru_lifetime(), kEpochsPerTurnover + 1, 3);
  for (uint64_t key = 0; key < 60 * kKeysPerEpoch; ++key) send_event(key, Kind::kMiss);
  EXPECT_FALSE(table_.get_regret_detector().finish_epoch());
  for (uint64_t key = 80 * kKeysPerEpoch; key < 81 * kKeysPerEpoch; ++key) send_event(key, Kind::kMiss);
  EXPECT_TRUE(table_.get_regret_detector().finish_epoch());
}

TEST_F(ShadowTableTest, MissesAfterAFlushAreNotRegret) {
  store_keys(0, 1000, 1000);
  table_.remove_all_keys();
  for (uint64_t key = 0; key < 1000; ++key) send_event(key, Kind::kMiss);
  EXPECT_FALSE(table_.get_regret_detector().finish_epoch());
}

}  // namespace
}  // namespace memtide::eviction
