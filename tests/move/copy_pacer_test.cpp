// A CopyPacer on a simulated link with one queue, which sends a burst of 64 KiB at a time, as the kernel
// does.
#include "migration/move/copy_pacer.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace memtide {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStep = 10us;
constexpr double kBurstBytes = 65'536;

struct Link {
  double bytes_per_second = 0;
  Duration base_round_trip = 100us;
  double other_share = 0;           // Of the link, which other traffic takes.
  Duration other_delay{};           // A queue that other traffic keeps,
  Duration other_duration = 100ms;  // for this long in each 100 ms.
};

struct Usage {
  double link_share = 0;   // That the copy gets.
  double queue_share = 0;  // Of the time, with more than the delay that page transfers tolerate.
};

class PacedCopy {
 public:
  Usage run_for(Duration duration, const Link& link) {
    const double step_bytes = link.bytes_per_second * to_seconds(kStep);
    const double initial_bytes = delivered_bytes_;
    Duration queue_time{};
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += kStep) {
      const double sent_bytes = static_cast<double>(pacer_.get_bytes_per_second()) * to_seconds(kStep);
      const double drained_bytes = std::min(queued_bytes_ + sent_bytes, step_bytes * (1 - link.other_share));
      queued_bytes_ += sent_bytes - drained_bytes;
      delivered_bytes_ += drained_bytes;
      const Duration delay = to_duration(queued_bytes_ / link.bytes_per_second);
      if (delay > 500us + (link.base_round_trip / 2)) queue_time += kStep;
      if (delivered_bytes_ >= acknowledged_bytes_ + kBurstBytes) {
        acknowledged_bytes_ += kBurstBytes;
        const Duration round_trip =
            link.base_round_trip + delay +
            (now_.time_since_epoch() % 100ms < link.other_duration ? link.other_delay : 0ms);
        round_trip_ = round_trip_ == Duration() ? round_trip : round_trip_ + ((round_trip - round_trip_) / 8);
      }
      if (round_trip_ > Duration() && now_.time_since_epoch() % CopyPacer::kSampleInterval == Duration())
        pacer_.record_sample({now_, static_cast<uint64_t>(acknowledged_bytes_), round_trip_});
    }
    return {(delivered_bytes_ - initial_bytes) / link.bytes_per_second / to_seconds(duration),
            to_seconds(queue_time) / to_seconds(duration)};
  }

  bool raise_min_rate() { return pacer_.raise_min_rate(); }

 private:
  CopyPacer pacer_;
  TimePoint now_;
  double queued_bytes_ = 0;
  double delivered_bytes_ = 0;
  double acknowledged_bytes_ = 0;
  Duration round_trip_{};
};

TEST(CopyPacerTest, TheCopyTakesMostOfTheSpareBandwidthAndSeldomLeavesAQueue) {
  for (const double bytes_per_second : {12.5e6, 125e6, 1250e6}) {
    for (const Duration round_trip : {100us, 2000us}) {
      for (const double other_share : {0.0, 0.5}) {
        SCOPED_TRACE(testing::Message()
                     << bytes_per_second << ' ' << round_trip.count() << ' ' << other_share);
        const Usage usage = PacedCopy().run_for(10s, {bytes_per_second, round_trip, other_share});
        EXPECT_GT(usage.link_share, 0.7 * (1 - other_share));
        EXPECT_LT(usage.queue_share, 0.25);
      }
    }
  }
}

TEST(CopyPacerTest, TheRateFollowsOtherTraffic) {
  PacedCopy copy;
  copy.run_for(2s, {.bytes_per_second = 125e6});
  EXPECT_LT(copy.run_for(5s, {.bytes_per_second = 125e6, .other_share = 0.5}).queue_share, 0.3);
  EXPECT_GT(copy.run_for(5s, {.bytes_per_second = 125e6}).link_share, 0.7);
}

TEST(CopyPacerTest, AQueueOfOtherTrafficDoesNotStarveTheCopy) {
  PacedCopy copy;
  copy.run_for(2s, {.bytes_per_second = 125e6});
  EXPECT_GT(copy.run_for(10s, {.bytes_per_second = 125e6, .other_delay = 5ms}).link_share, 0.2);
}

TEST(CopyPacerTest, TheMinimumRateRisesToHalfOfTheLinkAndThenToAllOfIt) {
  PacedCopy copy;
  copy.run_for(2s, {.bytes_per_second = 125e6});
  const Link link{.bytes_per_second = 125e6, .other_delay = 5ms};
  ASSERT_LT(copy.run_for(5s, link).link_share, 0.3);
  ASSERT_TRUE(copy.raise_min_rate());
  EXPECT_NEAR(copy.run_for(1s, link).link_share, 0.5, 0.05);
  ASSERT_TRUE(copy.raise_min_rate());
  EXPECT_GT(copy.run_for(1s, link).link_share, 0.99);
  EXPECT_FALSE(copy.raise_min_rate());
}

// As uploads cause them, from the copy's start on.
TEST(CopyPacerTest, RecurringQueuesOfOtherTrafficDoNotStarveTheCopy) {
  for (const Duration duration : {20ms, 50ms, 80ms}) {
    const Link link{.bytes_per_second = 50e6, .other_delay = 800us, .other_duration = duration};
    EXPECT_GT(PacedCopy().run_for(20s, link).link_share, duration == 20ms ? 0.45 : 0.2) << duration.count();
  }
}

}  // namespace
}  // namespace memtide
