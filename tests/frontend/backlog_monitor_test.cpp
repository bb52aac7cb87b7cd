// Clients that limit their unanswered requests, on a model of one worker that lacks CPU. All times are
// virtual.
#include "frontend/scheduling/backlog_monitor.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <deque>

namespace memtide {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReadTimeout = 50ms;
constexpr Duration kRemoteGetTime = 20us;  // 50,000 in a second.
constexpr Duration kShedGetTime = 10us;
constexpr size_t kGetsPerTurn = 8;

// One client with several connections to one tenant. They share its limit.
class BacklogMonitorTest : public testing::Test {
 protected:
  struct ModelConnection {
    BacklogMonitor monitor;
    std::deque<TimePoint> arrival_times;
    bool fills_misses = true;
    bool is_remote_bound = true;
    size_t shed_count = 0;
  };

  // Returns the longest time for which the client has held a get back.
  Duration run_client(int gets_per_second, size_t max_unanswered_count, Duration duration) {
    const Duration interval = Duration(1s) / gets_per_second;
    Duration max_delay{};
    TimePoint due_time = now_;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      for (; due_time <= now_ && unanswered_count_ < max_unanswered_count; due_time += interval) {
        max_delay = std::max(max_delay, now_ - due_time);
        connections_[sent_count_++ % connections_.size()].arrival_times.push_back(now_);
        ++unanswered_count_;
      }
      for (ModelConnection& connection : connections_) run_turn(connection);
      if (unanswered_count_ == 0) backlog_start_time_ = now_ = std::max(now_, due_time);
    }
    return max_delay;
  }

  size_t take_shed_count() {
    size_t count = 0;
    for (ModelConnection& connection : connections_) count += std::exchange(connection.shed_count, 0);
    return count;
  }

  std::array<ModelConnection, 4> connections_;
  bool is_tenant_overflowing_ = true;
  bool is_worker_saturated_ = true;  // Otherwise it idles between the turns, as when it waits for lenders.
  size_t sent_count_ = 0;
  TimePoint now_{1h};

 private:
  void run_turn(ModelConnection& connection) {
    if (connection.arrival_times.empty()) return;
    const BacklogMonitor::QueueState queue{
        .now = now_,
        .arrival_time = connection.arrival_times.front(),
        .read_timeout = kReadTimeout,
        .is_remote_bound = connection.is_remote_bound,
        .worker_backlog_time = is_worker_saturated_ ? now_ - backlog_start_time_ : Duration(),
        .is_tenant_overflowing = is_tenant_overflowing_};
    const bool is_shed =
        connection.monitor.check_shedding(queue, /*has_started_reads=*/false, drain_end_time_);
    connection.is_remote_bound = !is_shed;
    if (connection.fills_misses) connection.monitor.record_fill(now_);
    for (size_t count = 0; count < kGetsPerTurn && !connection.arrival_times.empty(); ++count) {
      connection.arrival_times.pop_front();
      --unanswered_count_;
      connection.shed_count += is_shed ? 1 : 0;
      now_ += is_shed ? kShedGetTime : kRemoteGetTime;
    }
  }

  BacklogMonitor::DrainEndTime drain_end_time_{TimePoint::min()};
  TimePoint backlog_start_time_ = now_;
  size_t unanswered_count_ = 0;
};

// At this limit, a request waits for 60 ms, and for 30 ms while all are shed.
TEST_F(BacklogMonitorTest, SheddingContinuesUntilTheClientsOwnQueueIsEmpty) {
  is_tenant_overflowing_ = is_worker_saturated_ = false;
  EXPECT_LT(run_client(80'000, 3000, 20s), 150ms);
  EXPECT_LT(take_shed_count(), sent_count_ * 8 / 10) << "the worker's capacity requires 75%";
}

// At this limit, a request waits for 40 ms, and so is never late.
TEST_F(BacklogMonitorTest, ASaturatedWorkerShedsBelowTheReadTimeout) {
  EXPECT_LT(run_client(60'000, 2000, 20s), 150ms);
  EXPECT_LT(take_shed_count(), sent_count_ * 4 / 10) << "the worker's capacity requires 33%";

  run_client(40'000, 2000, 1s);
  take_shed_count();
  EXPECT_LT(run_client(40'000, 2000, 5s), 1ms);
  EXPECT_EQ(take_shed_count(), 0) << "shedding ends with the overload";
}

TEST_F(BacklogMonitorTest, ATenantWhoseItemsFitShedsOnlyLateRequests) {
  is_tenant_overflowing_ = false;
  run_client(60'000, 2000, 5s);
  EXPECT_EQ(take_shed_count(), 0);
}

TEST_F(BacklogMonitorTest, AConnectionThatFillsNothingKeepsItsHitsBesideThoseThatAreShed) {
  connections_[0].fills_misses = false;
  run_client(60'000, 2000, 5s);
  EXPECT_EQ(connections_[0].shed_count, 0);
  EXPECT_GT(connections_[1].shed_count, 0);
}

// The state of a connection whose oldest request has waited for `age`.
BacklogMonitor::QueueState make_queue(TimePoint now, Duration age) {
  return {.now = now, .arrival_time = now - age, .read_timeout = kReadTimeout, .is_remote_bound = true};
}

TEST(DrainTest, ATimelyClientKeepsItsHits) {
  const TimePoint now(1h);
  BacklogMonitor::DrainEndTime drain_end_time(now + 10ms);
  BacklogMonitor monitor;
  monitor.record_fill(now);
  EXPECT_FALSE(monitor.check_shedding(make_queue(now, 5ms), /*has_started_reads=*/false, drain_end_time));
  EXPECT_TRUE(monitor.check_shedding(make_queue(now, 20ms), /*has_started_reads=*/false, drain_end_time));
  EXPECT_GT(drain_end_time.load(), now + 10ms);
}

TEST(DrainTest, AClientThatReadsSlowlyDoesNotProlongIt) {
  const TimePoint now(1h);
  BacklogMonitor::DrainEndTime drain_end_time(now);
  BacklogMonitor monitor;
  monitor.record_fill(now);
  monitor.record_client_wait(now);
  EXPECT_FALSE(monitor.check_shedding(make_queue(now, 500ms), /*has_started_reads=*/false, drain_end_time));
  EXPECT_EQ(drain_end_time.load(), now);
}

TEST(DrainTest, DemotionIsSuspendedOnlyIfShedRequestsAreLateToo) {
  const TimePoint now(1h);
  BacklogMonitor::DrainEndTime drain_end_time(now);
  BacklogMonitor monitor;
  monitor.record_fill(now);
  BacklogMonitor::QueueState queue = make_queue(now, 60ms);
  ASSERT_TRUE(monitor.check_shedding(queue, /*has_started_reads=*/false, drain_end_time));
  EXPECT_FALSE(monitor.get_suspension_end_time(queue)) << "it has waited for lenders";
  queue.is_remote_bound = false;
  EXPECT_EQ(monitor.get_suspension_end_time(queue), now + 200ms);
  queue.arrival_time = now - 20ms;
  EXPECT_FALSE(monitor.get_suspension_end_time(queue));
}

// Known issue: a request waits for 8 ms. The server sees the same from a closed loop, whose gets should hit.
TEST_F(BacklogMonitorTest, AClientWithALowLimitIsShed) {
  const Duration max_delay = run_client(60'000, 400, 5s);
  EXPECT_EQ(take_shed_count(), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_delay, 150ms), "max_delay");
}

// Known issue: a request waits for 32 ms. Below the read timeout, only a saturated worker shows an overload.
TEST_F(BacklogMonitorTest, AClientAtItsLimitIsShedWhileTheWorkerWaitsForLenders) {
  is_worker_saturated_ = false;
  const Duration max_delay = run_client(60'000, 1600, 5s);
  EXPECT_EQ(take_shed_count(), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_delay, 150ms), "max_delay");
}

}  // namespace
}  // namespace memtide
