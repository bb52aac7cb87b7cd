#include <gtest/gtest.h>

#include "sim/scale/fluid_cache.h"
#include "sim/scale/reference_allocators.h"
#include "sim/scale/replayed_tenant.h"
#include "sim/scale/sampled_tenant.h"

namespace memtide::sim::scale {
namespace {

TEST(FluidCacheTest, MatchesAnLruCacheOnUniformKeys) {
  constexpr uint32_t kItemBytes = 64 * kKiB;
  constexpr double kTenantItems = double{kTenantPages} * kPageBytes / kItemBytes;
  const TenantProfile profile{
      .item_bytes = kItemBytes, .base = {{1000, 0}, 1}, .spike = {{{4 * kTenantItems, 0}, 5e3}}};
  FluidCache cache(profile);
  cache.advance_to(kSpikeStartSeconds + 600);
  const FluidCache::Totals before = cache.get_totals();
  cache.advance_to(kSpikeStartSeconds + 700);
  const double miss_ratio =
      (cache.get_totals().misses - before.misses) / (cache.get_totals().spike_gets - before.spike_gets);
  EXPECT_NEAR(miss_ratio, 0.75, 0.005);
  EXPECT_NEAR(cache.compute_utility(kTenantPages), 5e3 / (4 * kTenantPages), 0.001);
}

TEST(ScaleSimulatorTest, MarketCapturesTheCentralGainWithAnyThreadCount) {
  const Scenario scenario =
      make_scenario({.server_count = 4, .spike_seconds = 900, .placement = Placement::kCorrelated});
  const double static_misses = run_reference_allocator(scenario, ReferenceAllocator::kStatic).misses;
  const double central_gain =
      static_misses - run_reference_allocator(scenario, ReferenceAllocator::kCentral).misses;
  ASSERT_GT(central_gain, 0.05 * static_misses);
  const FleetModel model = make_fleet_model(scenario, 6144);
  const RunResult result = run_tracker_fleet(model, {});
  EXPECT_GT(static_misses - result.misses, 0.97 * central_gain);
  EXPECT_LT(result.moved_pages, 1.2 * result.net_pages);
  EXPECT_EQ(run_tracker_fleet(model, {.thread_count = 2}).misses, result.misses);
}

TEST(ScaleSimulatorTest, ReplayedWorkloadBorrowsIdleMemory) {
  const Result<bench::Workload> workload = bench::parse_workload(R"(
    servers = 2
    page_size = "128KiB"
    phase = [{ name = "warmup", duration = "10s" }, { name = "steady", duration = "10s" }]
    measure_from = "steady"
    tenant = [{ name = "sale", size = "4MiB", rate = 10_000, working_set = "8MiB", alpha = 0 },
              { name = "idle", size = "16MiB", rate = 1000, working_set = "1MiB" }])",
                                                                 "inline.toml", {});
  ASSERT_TRUE(workload) << workload.error();
  const FleetModel model = make_fleet_model(*workload);
  EXPECT_NEAR(run_tracker_fleet(model, {.mode = TradingMode::kOff}).misses, 52'000, 3000);
  EXPECT_LT(run_tracker_fleet(model, {}).misses, 1000);
}

}  // namespace
}  // namespace memtide::sim::scale
