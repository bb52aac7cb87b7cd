#include "frontend/scheduling/request_timer.h"

#include <gtest/gtest.h>

#include <numeric>
#include <thread>

namespace memtide {
namespace {

using namespace std::chrono_literals;
using enum RequestState;

class RequestTimerTest : public testing::Test {
 protected:
  double get_seconds(RequestState state, Duration time) const {
    return counters_.get_seconds(start_time_ + time)[static_cast<size_t>(state)];
  }

  const TimePoint start_time_ = Clock::now() - 100s;
  RequestStateCounters counters_;
  RequestTimer timer_{counters_};
};

TEST_F(RequestTimerTest, SumsEachStateOverConnectionsWithoutTheIdleTime) {
  RequestTimer other(counters_);
  timer_.enter_state(kExecuting, start_time_);
  timer_.enter_state(kRemoteRead, start_time_ + 1s);
  other.enter_state(kRemoteRead, start_time_ + 2s);
  timer_.enter_state(kIdle, start_time_ + 4s);
  other.enter_state(kIdle, start_time_ + 6s);
  const RequestStateSeconds seconds = counters_.get_seconds(start_time_ + 50s);
  EXPECT_DOUBLE_EQ(get_seconds(kExecuting, 50s), 1);
  EXPECT_DOUBLE_EQ(get_seconds(kRemoteRead, 50s), 7);
  EXPECT_DOUBLE_EQ(std::reduce(seconds.begin(), seconds.end()), 8);
}

TEST_F(RequestTimerTest, CountsAWaitInProgressAndNeverDecreases) {
  timer_.enter_state(kCacheSlot, start_time_);
  EXPECT_DOUBLE_EQ(get_seconds(kCacheSlot, 3s), 3);
  timer_.enter_state(kIdle, start_time_ + 2s);
  EXPECT_DOUBLE_EQ(get_seconds(kCacheSlot, 9s), 3);
}

TEST_F(RequestTimerTest, DestructionEndsTheWait) {
  RequestTimer(counters_).enter_state(kClientSocket, start_time_);
  const double seconds = get_seconds(kClientSocket, 1h);
  EXPECT_GE(seconds, 100);
  EXPECT_EQ(get_seconds(kClientSocket, 2h), seconds);
}

TEST_F(RequestTimerTest, TimeInTheSocketCountsOnceAndOnlyWhileIdle) {
  timer_.enter_state(kExecuting, start_time_);
  timer_.enter_state(kIdle, start_time_ + 2s);
  timer_.enter_state(kExecuting, start_time_ + 5s);
  timer_.record_arrival(start_time_ + 6s);
  EXPECT_DOUBLE_EQ(get_seconds(kWorkerQueue, 6s), 0);
  timer_.record_arrival(start_time_ + 4s);
  EXPECT_DOUBLE_EQ(get_seconds(kWorkerQueue, 6s), 1);
  timer_.record_arrival(start_time_ + 1s);
  timer_.record_arrival(start_time_ + 1s);
  EXPECT_DOUBLE_EQ(get_seconds(kWorkerQueue, 6s), 3);
}

// All transitions are at one time, so a consistent reading has 0 or 1 s in each state.
TEST_F(RequestTimerTest, ReaderSeesNoPartialTransition) {
  std::atomic<bool> is_finished = false;
  const std::jthread writer([&] {
    for (int index = 0; index < 200'000; ++index)
      timer_.enter_state(index % 2 == 0 ? kExecuting : kFill, start_time_);
    is_finished = true;
  });
  while (!is_finished) ASSERT_LE(get_seconds(kFill, 1s), 1);
  EXPECT_DOUBLE_EQ(get_seconds(kFill, 1s), 1);
}

}  // namespace
}  // namespace memtide
