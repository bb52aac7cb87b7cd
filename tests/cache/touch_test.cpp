// A new expiry, which is stored without the item's value, and must follow the item wherever it moves.
#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "tests/cache/numbered_items.h"

namespace memtide {
namespace {

using std::chrono::seconds;

constexpr size_t kValueBytes = 300;

Status touch_item(TestClient& client, uint32_t index, ClientExpiry expiry) {
  const OperationOptions options{.new_expiry = expiry, .record_use = RecordUse::kNone, .is_touch_only = true};
  const std::string key = make_key(index);
  return client.execute_operation({.opcode = Opcode::kTouch, .key = key, .options = &options}).status;
}

Reply get_item(TestClient& client, uint32_t index) {
  const OperationOptions options{.skips_access_update = true};
  const std::string key = make_key(index);
  return client.execute_operation({.opcode = Opcode::kGet, .key = key, .options = &options});
}

TEST(TouchTest, FewLocalRecordsAreRewritten) {
#ifndef __x86_64__
  GTEST_SKIP() << "only an aligned expiry changes in place on this processor";
#endif
  constexpr uint32_t kItemCount = 1000;
  CacheHarness harness({.local_pages = 64});
  TestClient client(harness);
  for (uint32_t index = 0; index < kItemCount; ++index) store_range(client, index, 1, 300 + (index % 7), 10);
  const uint64_t stored_bytes = harness.get_counter(Counter::kStoredBytes);
  for (ClientExpiry expiry = 20; expiry < 30; ++expiry) {
    for (uint32_t index = 0; index < kItemCount; ++index)
      ASSERT_EQ(touch_item(client, index, expiry), Status::kOk);
  }
  EXPECT_LT(harness.get_counter(Counter::kStoredBytes) - stored_bytes, stored_bytes / 10);
}

TEST(TouchTest, ARemoteItemIsNeitherReadNorRewritten) {
  CacheHarness harness({.local_pages = 32, .remote_pages = 128});
  TestClient client(harness);
  store_range(client, 0, 4000, kValueBytes);
  const uint64_t stored_bytes = harness.get_counter(Counter::kStoredBytes);
  for (uint32_t index = 0; index < 1000; ++index) ASSERT_EQ(touch_item(client, index, 50), Status::kOk);
  EXPECT_EQ(client.get_remote_read_bytes(), 0);
  const OperationOptions gat{.new_expiry = 70};
  EXPECT_EQ(client.execute_operation({.opcode = Opcode::kTouch, .key = make_key(0), .options = &gat}).value,
            make_value(0, kValueBytes));
  // An item that is being demoted has no directory yet.
  EXPECT_LT(harness.get_counter(Counter::kStoredBytes) - stored_bytes, 10 * kValueBytes);
  EXPECT_EQ(get_item(client, 0).expiry, harness.get_unix_time() + 70);
  EXPECT_EQ(get_item(client, 1).expiry, harness.get_unix_time() + 50);
}

// The expiries differ, so that maintenance lists single records for their old ones.
TEST(TouchTest, MaintenanceRemovesAnItemAtItsNewExpiryInEitherTier) {
  constexpr uint32_t kItemCount = 8000;
  CacheHarness harness({.page_bytes = 256 * kKiB, .local_pages = 8, .remote_pages = 32});
  TestClient client(harness);
  for (uint32_t index = 0; index < kItemCount; ++index)
    store_range(client, index, 1, kValueBytes, 2 + (index * 7 % 400));
  const auto pass_seconds = [&](int count) {
    for (; count > 0; --count) {
      harness.advance_time(seconds(1));
      harness.finish_maintenance();
    }
  };
  pass_seconds(3);
  uint32_t touched_count = 0;
  for (uint32_t index = 0; index < kItemCount; ++index)
    touched_count += touch_item(client, index, 200) == Status::kOk ? 1 : 0;
  ASSERT_GT(touched_count, kItemCount * 9 / 10);
  pass_seconds(199);
  EXPECT_EQ(count_hits(client, 0, kItemCount, kValueBytes), touched_count);
  const uint64_t live_bytes = harness.get_usage().live_bytes;
  pass_seconds(10);
  EXPECT_LT(harness.get_usage().live_bytes, live_bytes / 10);
  EXPECT_EQ(count_hits(client, 0, kItemCount, kValueBytes), 0);
}

// Overwrites make garbage in both tiers, and trades move segments, while each touch is checked later.
class MovingTouchTest : public testing::Test {
 protected:
  static constexpr uint32_t kItemCount = 3000;

  MovingTouchTest() {
    for (uint32_t index = 0; index < kItemCount; ++index) store_item(index);
    harness_.finish_maintenance();
  }

  void store_item(uint32_t index) {
    const std::string key = make_key(index);
    const std::string value = make_value(index, kValueBytes + (index % 5));
    const Reply reply = client_.execute_operation(
        {.opcode = Opcode::kSet, .key = key, .value = value, .expiry = draw_expiry()});
    expiries_[index] = reply.expiry;
  }
  ClientExpiry draw_expiry() {
    return random_() % 16 == 0 ? 0 : harness_.get_unix_time() + 1000 + (random_() % 100'000);
  }

  void run_commands(uint32_t count) {
    for (; count > 0; --count) {
      const uint32_t index = random_() % kItemCount;
      const Reply reply = get_item(client_, index);
      hit_count_ += reply.status == Status::kOk ? 1 : 0;
      if (reply.status == Status::kOk) {
        ASSERT_EQ(reply.expiry, expiries_[index]) << "index " << index;
      }
      expiries_[index] = draw_expiry();
      if (random_() % 4 == 0 || touch_item(client_, index, expiries_[index]) != Status::kOk)
        store_item(index);
    }
  }

  void run_maintenance_step() {
    if (step_count_++ % 500 == 0) {
      const Incarnation lender = 1 + (step_count_ / 500 % 2);
      harness_.get_cache().release_remote_pages(lender, 8);
      harness_.lease_pages(3 - lender, 8);
      harness_.restore_local_pages();
      harness_.release_local_pages(2);
    }
    harness_.run_maintenance_step();
    if (step_count_ % 3 == 0) harness_.get_network().deliver_transfer();
  }

  CacheHarness harness_{{.page_bytes = 32 * kKiB, .local_pages = 20, .remote_pages = 40}};
  TestClient client_{harness_};
  std::mt19937 random_{1};
  std::vector<UnixSeconds> expiries_ = std::vector<UnixSeconds>(kItemCount);
  uint32_t hit_count_ = 0;
  uint32_t step_count_ = 0;
};

TEST_F(MovingTouchTest, NoTouchIsLostBetweenStepsOfMaintenance) {
  for (int step = 0; step < 10'000 && !HasFailure(); ++step) {
    run_commands(8);
    run_maintenance_step();
  }
  EXPECT_GT(hit_count_, 70'000);
  EXPECT_GT(harness_.get_counter(Counter::kRelocatedBytes), kItemCount * kValueBytes);
}

TEST_F(MovingTouchTest, NoTouchIsLostDuringStepsOfMaintenance) {
  std::jthread maintenance([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) run_maintenance_step();
  });
  run_commands(150'000);
  EXPECT_GT(hit_count_, 0);
}

}  // namespace
}  // namespace memtide
