#include "frontend/scheduling/arrival_tracker.h"

#include <gtest/gtest.h>

namespace memtide {
namespace {

TimePoint to_time(int milliseconds) { return TimePoint(std::chrono::milliseconds(milliseconds)); }

TEST(ArrivalTrackerTest, ReadHasTheEarlierOfItsFirstEventAndItsTimestamp) {
  ArrivalTracker arrivals;
  arrivals.record_readable(to_time(10));
  arrivals.record_readable(to_time(100));
  arrivals.record_read(50, to_time(225), /*is_socket_empty=*/true);
  EXPECT_EQ(arrivals.get_oldest_time(), to_time(10));
  EXPECT_FALSE(arrivals.keep_last_bytes(0));
  arrivals.record_readable(to_time(400));
  arrivals.record_read(50, to_time(300), /*is_socket_empty=*/true);
  EXPECT_EQ(arrivals.get_oldest_time(), to_time(300));
}

TEST(ArrivalTrackerTest, BytesThatAReadLeavesBehindHaveItsTimestamp) {
  ArrivalTracker arrivals;
  arrivals.record_read(50, to_time(20), /*is_socket_empty=*/false);
  arrivals.keep_last_bytes(0);
  arrivals.record_read(50, to_time(90), /*is_socket_empty=*/false);
  EXPECT_EQ(arrivals.get_oldest_time(), to_time(20));
  arrivals.keep_last_bytes(0);
  arrivals.record_read(0, to_time(95), /*is_socket_empty=*/true);
  arrivals.record_read(50, to_time(500), /*is_socket_empty=*/true);
  EXPECT_EQ(arrivals.get_oldest_time(), to_time(500));
}

TEST(ArrivalTrackerTest, ReadingAheadKeepsTheTimeOfOlderInput) {
  ArrivalTracker arrivals;
  for (int index = 1; index <= 1000; ++index)
    arrivals.record_read(10, to_time(index), /*is_socket_empty=*/true);
  EXPECT_FALSE(arrivals.keep_last_bytes(9991));
  EXPECT_EQ(arrivals.get_oldest_time(), to_time(1));
  EXPECT_TRUE(arrivals.keep_last_bytes(9990));
  EXPECT_EQ(arrivals.get_oldest_time(), to_time(2));
  EXPECT_TRUE(arrivals.keep_last_bytes(1));
  EXPECT_GT(arrivals.get_oldest_time(), to_time(2));
}

}  // namespace
}  // namespace memtide
