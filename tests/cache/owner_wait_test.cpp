// A release of local pages for an owner that cannot wait for this tenant's uploads.
#include <gtest/gtest.h>

#include <chrono>

#include "tests/cache/numbered_items.h"

namespace memtide {
namespace {

using std::chrono::milliseconds;

// The local pages are full, most leased ones are empty, and 24 pages are to be released.
class OwnerWaitTest : public testing::Test {
 protected:
  OwnerWaitTest() {
    TestClient client(harness_);
    store_range(client, 0, kItemCount, 900);
    harness_.finish_maintenance();
    harness_.get_cache().release_local_pages(24);
  }

  // The network ends one transfer in each `interval`.
  void run_for(milliseconds duration, milliseconds interval) {
    for (milliseconds elapsed(1); elapsed <= duration; ++elapsed) {
      for (int step = 0; step < 200 && harness_.run_maintenance_step(); ++step) {
      }
      harness_.advance_time(milliseconds(1));
      if (elapsed % interval == Duration()) harness_.get_network().deliver_transfer();
    }
  }
  uint32_t count_intact_items() {
    harness_.finish_maintenance();
    TestClient client(harness_);
    return count_hits(client, 0, kItemCount, 900);
  }

  static constexpr uint32_t kItemCount = 2000;
  static constexpr milliseconds kNever{1'000'000};
  CacheHarness harness_{{.local_pages = 64, .remote_pages = 256}};
};

TEST_F(OwnerWaitTest, SilentLenderDelaysOnlyThePagesThatAreNotExpedited) {
  run_for(milliseconds(300), kNever);
  const size_t released_count = harness_.get_released_local_count();
  ASSERT_LT(released_count, 8);
  ASSERT_EQ(harness_.get_counter(Counter::kEvictedItems), 0);
  harness_.get_cache().expedite_local_release(8);
  run_for(milliseconds(10), kNever);
  EXPECT_GE(harness_.get_released_local_count(), released_count + 8);
  run_for(milliseconds(300), kNever);
  EXPECT_LT(harness_.get_released_local_count(), released_count + 12);
  const uint32_t intact_count = count_intact_items();
  EXPECT_EQ(intact_count + harness_.get_counter(Counter::kEvictedItems), kItemCount);
  EXPECT_EQ(harness_.get_released_local_count(), 24);
}

TEST_F(OwnerWaitTest, MaxBandwidthDelaysExpeditedPagesOnlyBriefly) {
  for (const Incarnation lender : {1, 2}) harness_.get_lender(lender).set_throttled_until(TimePoint::max());
  harness_.get_cache().expedite_local_release(12);
  run_for(milliseconds(20), milliseconds(10));
  EXPECT_GE(harness_.get_released_local_count(), 12);
}

TEST_F(OwnerWaitTest, PromptLenderTakesTheItemsOfExpeditedPages) {
  harness_.get_cache().expedite_local_release(12);
  run_for(milliseconds(300), milliseconds(1));
  EXPECT_EQ(harness_.get_released_local_count(), 24);
  EXPECT_EQ(count_intact_items(), kItemCount);
}

}  // namespace
}  // namespace memtide
