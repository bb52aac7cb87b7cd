#include "server/maintenance_pool.h"

#include <gtest/gtest.h>

#include <future>
#include <latch>

namespace memtide {
namespace {

using Job = MaintenancePool::Job;

TEST(MaintenancePoolTest, EndlessJobDoesNotStarveAnother) {
  std::promise<void> has_run;
  MaintenancePool pool(1);
  pool.request_run(std::make_shared<Job>([] { return true; }));
  pool.request_run(std::make_shared<Job>([&] {
    has_run.set_value();
    return false;
  }));
  EXPECT_EQ(has_run.get_future().wait_for(std::chrono::seconds(20)), std::future_status::ready);
}

TEST(MaintenancePoolTest, NoRequestIsLostAndStepsNeverOverlap) {
  std::atomic<int> requested_round = 0;
  std::atomic<int> seen_round = 0;
  std::atomic<int> running_count = 0;
  MaintenancePool pool(4);
  for (int index = 0; index < 2; ++index) pool.request_run(std::make_shared<Job>([] { return true; }));
  const auto job = std::make_shared<Job>([&] {
    EXPECT_EQ(++running_count, 1);
    seen_round = requested_round.load();
    --running_count;
    return false;
  });
  for (int round = 1; round <= 500; ++round) {
    requested_round = round;
    pool.request_run(job);
    while (seen_round != round) std::this_thread::yield();
  }
}

TEST(MaintenancePoolTest, AJobGetsAsManyThreadsAsItDemands) {
  std::latch have_started(3);
  std::atomic<int> step_count = 0;
  MaintenancePool pool(4);
  std::shared_ptr<Job> job;
  const auto run_step = [&] {
    if (++step_count > 3) return false;
    pool.request_run(job);
    have_started.arrive_and_wait();
    return false;
  };
  job = std::make_shared<Job>(run_step, [] { return false; }, [&] { return step_count < 3 ? 3 : 1; });
  pool.request_run(job);
  have_started.wait();
  pool.cancel_job(*job);
  EXPECT_GE(step_count, 3);
}

TEST(MaintenancePoolTest, CanceledJobNeverRunsAgain) {
  std::atomic<int> step_count = 0;
  std::latch marker_has_run(1);
  MaintenancePool pool(1);
  const auto job = std::make_shared<Job>([&] { return ++step_count > 0; });
  pool.request_run(job);
  while (step_count == 0) std::this_thread::yield();
  pool.cancel_job(*job);
  const int final_step_count = step_count;
  pool.request_run(job);
  pool.request_run(std::make_shared<Job>([&] {
    marker_has_run.count_down();
    return false;
  }));
  marker_has_run.wait();
  EXPECT_EQ(step_count, final_step_count);
}

}  // namespace
}  // namespace memtide
