// Checks the policy's promises on scripted events, without a cache. miss_ratio_test.cpp counts
// misses.
#include "cache/eviction/eviction_policy.h"

#include <gtest/gtest.h>

#include <functional>
#include <thread>

#include "base/hash.h"

namespace memtide::eviction {
namespace {

using Kind = AccessEvent::Kind;

constexpr uint32_t kItemBytes = 1000;
constexpr int64_t kKeysPerEpoch = 500;
constexpr int64_t kLruLifetime = kEpochsPerTurnover / 2;

// In each epoch, kKeysPerEpoch new keys are written, and as many keys of a loop are read. The loop is longer
// than LRU's lifetime, so it competes for the memory of the writes.
class EvictionPolicyTest : public testing::Test {
 protected:
  void send_event(int64_t key, Kind kind, ItemClass item_class = kWritten) {
    const AccessEvent event{hash_integer(key, 0), kind == Kind::kMiss ? 0 : kItemBytes, 0, kind, item_class};
    if (policy_.is_sampled(event)) policy_.record_events({&event, 1}, 1);
  }

  // `on_write` is called with each written key.
  void run_epochs(int64_t epoch_count, const std::function<void(int64_t key)>& on_write = nullptr) {
    for (const int64_t end_epoch = epoch_ + epoch_count; epoch_ < end_epoch;) {
      for (int64_t key = epoch_ * kKeysPerEpoch; key < (epoch_ + 1) * kKeysPerEpoch; ++key) {
        send_event(key, Kind::kStore);
        if (on_write) on_write(key);
        const int64_t loop_key = -1 - (key % ((kLruLifetime + 6) * kKeysPerEpoch));
        send_event(loop_key, Kind::kMiss);
        send_event(loop_key, Kind::kStore, kRefilled);
      }
      policy_.advance_epoch({.epoch = ++epoch_,
                             .horizon = kLruLifetime,
                             .capacity_bytes = kEpochsPerTurnover * kKeysPerEpoch * kItemBytes});
    }
  }

  // The mean over keys, as a share of the horizon.
  double get_write_lifetime() const {
    constexpr int kKeyCount = 1000;
    double offset_sum = 0;
    for (int key = 0; key < kKeyCount; ++key)
      offset_sum += policy_.get_lifetime_offset(kWritten, kItemBytes, hash_integer(key, 0));
    return 1 + (offset_sum / kKeyCount / kLruLifetime);
  }

  EvictionPolicy policy_;
  int64_t epoch_ = 0;
};

TEST_F(EvictionPolicyTest, WritesKeepLrusLifetimeUntilTheyHaveGoneUnreadForThatLong) {
  for (int epoch = 0; epoch < kLruLifetime; ++epoch) {
    run_epochs(1);
    ASSERT_EQ(get_write_lifetime(), 1) << "epoch " << epoch;
  }
  run_epochs(4 * kLruLifetime);
  EXPECT_LT(get_write_lifetime(), 0.7);
}

TEST_F(EvictionPolicyTest, FallsBackToLruInTheEpochOfTheFirstMisses) {
  run_epochs(20 * kLruLifetime);
  ASSERT_LT(get_write_lifetime(), 0.7);
  run_epochs(1, [&](int64_t key) { send_event(key - (8 * kKeysPerEpoch), Kind::kMiss); });
  EXPECT_EQ(get_write_lifetime(), 1);
}

TEST_F(EvictionPolicyTest, IsUsableFromManyThreads) {
  std::vector<std::jthread> readers;
  for (int64_t index = 1; index <= 2; ++index) {
    readers.emplace_back([&, index] {
      for (int64_t step = 0; step < 20'000; ++step) {
        const int64_t key = (index << 40) + (step % 100);
        send_event(key, Kind::kHit, kReadOften);
        const int offset = policy_.get_lifetime_offset(kWritten, kItemBytes, hash_integer(key, 0));
        EXPECT_TRUE(offset >= -EvictionPolicy::kMaxHorizon && offset <= 0) << offset;
        EXPECT_FALSE(policy_.should_renew(kOverwritten, kItemBytes, hash_integer(key, 0)));
      }
    });
  }
  run_epochs(2 * kLruLifetime);
  policy_.clear();
  run_epochs(2 * kLruLifetime);
}

}  // namespace
}  // namespace memtide::eviction
