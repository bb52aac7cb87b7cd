// Where connections end up, in virtual time.
#include "frontend/scheduling/load_balancer.h"

#include <gmock/gmock.h>

#include <array>

namespace memtide {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;

class LoadBalancerTest : public testing::Test {
 protected:
  static constexpr uint32_t kWorkerCount = 4;
  static constexpr Duration kReportInterval = 5ms;

  struct Connection {
    uint32_t worker_index = 0;
    double utilization = 0;  // Of a worker that had nothing else to do.
    LoadBalancer::Client client;
  };

  void add_connections(size_t count, double total_utilization, std::optional<uint32_t> worker_index = {}) {
    for (size_t index = 0; index < count; ++index) {
      connections_.push_back({worker_index ? *worker_index : balancer_.select_worker(now_),
                              total_utilization / static_cast<double>(count), balancer_.make_client()});
    }
  }

  std::array<double, kWorkerCount> get_utilizations() const {
    std::array<double, kWorkerCount> utilizations{};
    for (const Connection& connection : connections_)
      utilizations[connection.worker_index] += connection.utilization;
    return utilizations;
  }

  size_t count_used_workers() const {
    return std::ranges::count_if(get_utilizations(), [](double utilization) { return utilization > 0; });
  }

  // Returns the number of moves. An overloaded worker slows all of its connections.
  int run_for(Duration duration) {
    int move_count = 0;
    for (const TimePoint end = now_ + duration; now_ < end;) {
      now_ += kReportInterval;
      const std::array utilizations = get_utilizations();
      std::array<Duration, kWorkerCount> run_times{};
      for (Connection& connection : connections_) {
        const double share = connection.utilization / std::max(utilizations[connection.worker_index], 1.0);
        connection.client.load.add_run_time(to_duration(share * to_seconds(kReportInterval)), now_);
        run_times[connection.worker_index] += to_duration(share * to_seconds(kReportInterval));
      }
      for (uint32_t index = 0; index < kWorkerCount; ++index) report_run_time(index, run_times[index]);
      for (Connection& connection : connections_) {
        const auto target = balancer_.select_target(connection.worker_index, connection.client, now_);
        connection.worker_index = target.value_or(connection.worker_index);
        move_count += target ? 1 : 0;
      }
    }
    return move_count;
  }

  void report_run_time(uint32_t worker_index, Duration run_time) {
    LoadSample sample{.needs_all_workers = needs_all_workers_};
    for (; run_time > 0s; run_time -= turn_time_) sample.add_turn(std::min(run_time, turn_time_));
    if (sample.run_time > 0s) balancer_.record_sample(worker_index, sample, now_);
  }

  TimePoint now_{1h};
  LoadBalancer balancer_{kWorkerCount, now_};
  std::vector<Connection> connections_;
  Duration turn_time_ = 10us;
  bool needs_all_workers_ = false;
};

TEST_F(LoadBalancerTest, BusyConnectionsOfOneWorkerSpreadAndThenStay) {
  add_connections(8, 3.2, 0);
  run_for(100ms);
  EXPECT_THAT(get_utilizations(), Each(testing::DoubleEq(0.8)));
  EXPECT_EQ(run_for(10s), 0);
}

TEST_F(LoadBalancerTest, ConnectionThatFillsAWorkerStaysAndItsNeighborsLeave) {
  add_connections(1, 1, 2);
  add_connections(10, 0.1, 2);
  run_for(100ms);
  EXPECT_DOUBLE_EQ(get_utilizations()[connections_[0].worker_index], 1);
  run_for(3s);
  EXPECT_DOUBLE_EQ(get_utilizations()[connections_[0].worker_index], 1);
  EXPECT_EQ(run_for(10s), 0);
}

TEST_F(LoadBalancerTest, NewConnectionsAvoidALoadedWorkerAndSpreadOverTheOthers) {
  add_connections(1, 0.9, 1);
  run_for(100ms);
  add_connections(6, 6);
  EXPECT_THAT(get_utilizations(), ElementsAre(2, 0.9, 2, 2));
}

TEST_F(LoadBalancerTest, LightLoadUsesFewWorkers) {
  add_connections(64, 0.4);
  EXPECT_EQ(count_used_workers(), 4);
  run_for(2s);
  EXPECT_EQ(count_used_workers(), 1);
  add_connections(64, 0.5);
  run_for(3s);
  EXPECT_EQ(count_used_workers(), 2);
  EXPECT_EQ(run_for(10s), 0);
}

TEST_F(LoadBalancerTest, BurstGetsAllWorkersWithinMillisecondsAndKeepsThemWhileItRecurs) {
  add_connections(64, 0.1);
  run_for(2s);
  for (int burst = 0; burst < 10; ++burst) {
    for (Connection& connection : connections_) connection.utilization = 3.0 / 64;
    run_for(40ms);
    EXPECT_THAT(get_utilizations(), Each(testing::Lt(1)));
    for (Connection& connection : connections_) connection.utilization = 0.1 / 64;
    run_for(900ms);
    EXPECT_EQ(count_used_workers(), 4);
  }
}

TEST_F(LoadBalancerTest, LongTurnsTakeMoreWorkersThanShortOnes) {
  turn_time_ = 1ms;
  add_connections(64, 0.4);
  run_for(3s);
  EXPECT_EQ(count_used_workers(), 2);
}

TEST_F(LoadBalancerTest, WaitsForAWorkersOwnResourcesKeepAllWorkers) {
  needs_all_workers_ = true;
  add_connections(64, 0.1);
  EXPECT_EQ(run_for(3s), 0);
}

TEST_F(LoadBalancerTest, FirstRequestsAfterIdlenessDoNotPack) {
  now_ += 1h;
  add_connections(64, 0.1);
  EXPECT_EQ(run_for(500ms), 0);
}

TEST_F(LoadBalancerTest, WorkerThatReportsLateAttractsNoConnections) {
  add_connections(64, 4);
  run_for(100ms);
  for (int round = 1; round <= 100; ++round) {
    now_ += kReportInterval;
    report_run_time(0, kReportInterval);
    for (const Connection& connection : connections_) ASSERT_FALSE(balancer_.may_move(0, connection.client));
    for (uint32_t index = 1; index < kWorkerCount && round % 4 == 0; ++index)
      report_run_time(index, 4 * kReportInterval);
  }
}

TEST_F(LoadBalancerTest, PreemptedTurnDoesNotEndThePacking) {
  add_connections(64, 0.1);
  run_for(2s);
  LoadSample sample;
  sample.add_turn(50ms);
  balancer_.record_sample(0, sample, now_);
  EXPECT_EQ(run_for(1s), 0);
}

}  // namespace
}  // namespace memtide
