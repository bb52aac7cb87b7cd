// The shares and the delays of tenants on one worker, in virtual time.
#include "frontend/scheduling/scheduler.h"

#include <gtest/gtest.h>

#include <deque>
#include <optional>

namespace memtide {
namespace {

using namespace std::chrono_literals;

struct CpuCounter {
  SingleWriterCounter<Duration::rep> cpu_nanoseconds;
};

struct Tenant : CpuCounter, Scheduler::Task {
  Tenant() : Task(cpu_nanoseconds) {}

  Duration pending_work{};
  Duration step_time{};  // A slice cannot end sooner.
  Duration run_time{};
};

class SchedulerTest : public testing::Test {
 protected:
  void add_work(Tenant& tenant, Duration work = 1h) {
    tenant.pending_work += work;
    scheduler_.wake_task(tenant);
  }

  // Returns the length that the scheduler has granted.
  Duration run_slice() {
    const Scheduler::Slice slice = scheduler_.start_slice(now_);
    auto& tenant = static_cast<Tenant&>(slice.task);
    const Duration run_time = std::min(tenant.pending_work, std::max(slice.length, tenant.step_time));
    now_ += run_time;
    tenant.run_time += run_time;
    tenant.pending_work -= run_time;
    if (tenant.pending_work > 0s) scheduler_.wake_task(tenant);
    scheduler_.finish_slice(slice, now_);
    return slice.length;
  }

  void run_for(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end;) run_slice();
  }

  // Returns the time until `tenant` has done `work`.
  Duration measure_latency(Tenant& tenant, Duration work) {
    const TimePoint start_time = now_;
    for (add_work(tenant, work); tenant.pending_work > 0s;) run_slice();
    return now_ - start_time;
  }

  Scheduler scheduler_;
  TimePoint now_{1h};
  Tenant first_;
  Tenant second_;
};

TEST_F(SchedulerTest, BusyTenantsGetEqualTimeWhateverTheirStepTime) {
  second_.step_time = 7ms;
  add_work(first_);
  add_work(second_);
  run_for(1s);
  EXPECT_LE(std::chrono::abs(first_.run_time - second_.run_time), second_.step_time);
}

TEST_F(SchedulerTest, QuietTenantRunsNextBesideOneSurge) {
  add_work(first_);
  for (int index = 0; index < 100; ++index) {
    run_for(2ms);
    EXPECT_EQ(measure_latency(second_, 10us), 10us);
  }
}

TEST_F(SchedulerTest, QuietTenantWaitsForAtMostOneSliceOfEachSurge) {
  std::deque<Tenant> surges(8);
  for (Tenant& tenant : surges) add_work(tenant);
  for (int index = 1; index <= 100; ++index) {
    run_for(index * 30us);
    EXPECT_LT(measure_latency(second_, 10us), surges.size() * Scheduler::kSharedSlice);
  }
}

TEST_F(SchedulerTest, IdleTenantSavesNoCredit) {
  add_work(first_);
  run_for(10s);
  add_work(second_);
  run_for(10ms);
  EXPECT_LE(second_.run_time, 5ms + Scheduler::kExclusiveSlice);
}

TEST_F(SchedulerTest, TenantThatSleepsAfterEachLongStepKeepsItsDebt) {
  second_.step_time = 5ms;
  add_work(first_);
  for (int index = 0; index < 100; ++index) measure_latency(second_, second_.step_time);
  EXPECT_GE(first_.run_time, second_.run_time - second_.step_time);
}

TEST_F(SchedulerTest, SlicesAreLongOnlyWhileOneTenantIsActive) {
  add_work(first_);
  EXPECT_EQ(run_slice(), Scheduler::kExclusiveSlice);
  measure_latency(second_, 10us);
  run_for(Scheduler::kExclusiveDelay - 1ms);
  EXPECT_EQ(run_slice(), Scheduler::kSharedSlice);
  run_for(2ms);
  EXPECT_EQ(run_slice(), Scheduler::kExclusiveSlice);
}

TEST_F(SchedulerTest, DestroyedTenantIsNeitherRunNorCharged) {
  std::optional<Tenant> removed(std::in_place);
  add_work(*removed);
  run_slice();
  removed.reset();
  EXPECT_FALSE(scheduler_.has_runnable_task());
  measure_latency(first_, 1ms);
  scheduler_.distribute_cpu_time(1ms);
  EXPECT_NEAR(first_.cpu_nanoseconds.get_value(), 1'000'000, 2);
}

TEST_F(SchedulerTest, CpuTimeIsDividedByTheRunTimeSinceThePreviousReading) {
  measure_latency(first_, 3ms);
  measure_latency(second_, 1ms);
  scheduler_.distribute_cpu_time(2ms);
  measure_latency(second_, 1ms);
  scheduler_.distribute_cpu_time(4ms);
  EXPECT_NEAR(first_.cpu_nanoseconds.get_value(), 1'500'000, 10);
  EXPECT_NEAR(second_.cpu_nanoseconds.get_value(), 4'500'000, 10);
}

}  // namespace
}  // namespace memtide
