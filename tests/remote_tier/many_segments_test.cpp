// Maintenance follows the change and not the size. Small pages give a tenant the segments of a large one.
#include <gtest/gtest.h>

#include "cache/space/segment_order.h"
#include "tests/cache/numbered_items.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kPageBytes = 4 * kKiB;
constexpr size_t kValueBytes = 3000;

// Each step of a pass visits up to 1,024 segments.
uint32_t count_steps(CacheHarness& harness, int second_count) {
  uint32_t step_count = 0;
  for (int second = 0; second < second_count; ++second) {
    harness.advance_time(1s);
    while (harness.run_maintenance_step() || harness.get_network().deliver_transfer()) ++step_count;
  }
  return step_count;
}

TEST(ManySegmentsTest, TheInspectionIsRareUntilItemsExpire) {
  CacheHarness harness({.page_bytes = kPageBytes, .local_pages = 60'000});
  TestClient client(harness);
  store_range(client, 0, 70'000, kValueBytes);
  count_steps(harness, 3);
  EXPECT_LT(count_steps(harness, 12), 12 * 25) << "a pass takes 50 steps";

  for (uint32_t index = 0; index < 5; ++index)
    store_range(client, 100'000 + index, 1, kValueBytes, 10 + index);
  count_steps(harness, 9);
  for (uint32_t index = 1; index <= 5; ++index) {
    count_steps(harness, 1);
    EXPECT_EQ(harness.get_usage().item_count, 70'005 - index);
  }
}

TEST(ManySegmentsTest, TheCensusIsRareUntilPagesChange) {
  constexpr uint32_t kPageCount = 16'000;
  CacheHarness harness({.page_bytes = kPageBytes, .local_pages = 4000});
  TestClient client(harness);
  harness.lease_pages(1, kPageCount);
  store_range(client, 0, 20'000, kValueBytes);
  const auto get_survival_share = [&] {
    return harness.get_cache().get_replica_report(harness.get_time()).lender_survival_share;
  };
  count_steps(harness, 20);
  EXPECT_LT(count_steps(harness, 12), 12 * 22) << "a census takes 30 steps, and an inspection 15";

  for (int round = 0; round < 2; ++round) {  // One of them follows a census at once.
    harness.lease_replica_pages(2, kPageCount);
    count_steps(harness, 5);
    EXPECT_EQ(get_survival_share(), 1);
    harness.recall_pages(2, kPageCount);
    count_steps(harness, 1);
    EXPECT_EQ(get_survival_share(), 0);
  }
}

TEST(ManySegmentsTest, TheSearchForAVictimSkipsALongRunOnce) {
  std::vector<Segment> segments(1000);
  SegmentOrder order;
  for (uint64_t sequence = 0; Segment & segment : segments) {
    segment.sequence = sequence++;
    segment.state = SegmentState::kRemote;
    order.add_segment(segment);
  }
  SegmentOrder::Cursor cursor;
  size_t visit_count = 0;
  const auto find_segment = [&](uint64_t first, uint64_t end) {
    return order.find_earliest(
        SegmentOrder::Group::kRemote,
        [&](const Segment& segment) {
          ++visit_count;
          return segment.sequence >= first && segment.sequence < end;
        },
        cursor);
  };
  EXPECT_EQ(find_segment(900, 1000), &segments[900]);
  visit_count = 0;
  EXPECT_EQ(find_segment(901, 1000), &segments[901]);
  EXPECT_EQ(visit_count, 2);
  EXPECT_EQ(find_segment(5, 10), &segments[5]);
  EXPECT_EQ(find_segment(0, 0), nullptr);
}

}  // namespace
}  // namespace memtide
