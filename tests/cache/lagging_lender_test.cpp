// Writers of a tenant whose transfers wait for the network.
#include <gtest/gtest.h>

#include "tools/sim/cache/cache_harness.h"

namespace memtide {
namespace {

// The harness delivers a transfer, or lets time pass, only for a writer that waits for one.
TEST(LaggingLenderTest, NoWriterWaitsForATransfer) {
  constexpr int kItemCount = 3000;
  CacheHarness harness({.local_pages = 64, .remote_pages = 256});
  for (const Incarnation lender : {1, 2}) harness.get_lender(lender).set_lagging_until(TimePoint::max());
  TestClient client(harness);
  const TimePoint start_time = harness.get_time();
  const std::string value(1000, 'v');
  for (int index = 0; index < kItemCount; ++index) {
    const std::string key = std::to_string(index);
    ASSERT_EQ(client.execute_operation({.opcode = Opcode::kSet, .key = key, .value = value}).status,
              Status::kOk);
  }
  EXPECT_EQ(harness.get_time(), start_time);
  for (int index = 0; index < kItemCount; ++index) client.get(std::to_string(index));
  EXPECT_EQ(client.get_remote_read_bytes(), 0);
}

TEST(LaggingLenderTest, AnotherLenderStillTakesEveryItem) {
  for (const bool is_suspect : {false, true}) {
    CacheHarness harness({.local_pages = 64, .remote_pages = 512});
    harness.get_lender(1).set_lagging_until(TimePoint::max());
    harness.get_lender(1).set_suspect(is_suspect);
    TestClient client(harness);
    const std::string value(1000, 'v');
    for (int index = 0; index < 3000; ++index) {
      client.execute_operation({.opcode = Opcode::kSet, .key = std::to_string(index), .value = value});
    }
    EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), 0) << is_suspect;
  }
}

}  // namespace
}  // namespace memtide
