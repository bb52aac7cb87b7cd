#include <gtest/gtest.h>

#include "tools/sim/scale/fluid_cache.h"
#include "tools/sim/scale/reference_allocators.h"
#include "tools/sim/scale/replayed_tenant.h"
#include "tools/sim/scale/sampled_tenant.h"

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

// A tenant with 32 pages reads 64 pages of items uniformly, 100,000 times.
bench::Workload make_sale_workload() {
  return bench::parse_workload(R"(
    servers = 2
    page_size = "128KiB"
    idle_age = "2s"
    phase = [{ name = "warmup", duration = "10s" }, { name = "steady", duration = "10s" }]
    measure_from = "steady"
    tenant = [{ name = "sale", size = "4MiB", rate = 10_000, working_set = "8MiB", alpha = 0 },
              { name = "idle", size = "16MiB", rate = 1000, working_set = "1MiB" }])",
                               "inline.toml", {})
      .value();
}

TEST(ScaleSimulatorTest, ReplayedWorkloadBorrowsIdleMemory) {
  const bench::Workload workload = make_sale_workload();
  const FleetModel model = make_fleet_model(workload);
  EXPECT_NEAR(run_tracker_fleet(model, {.mode = TradingMode::kOff}).misses, 52'000, 3000);
  EXPECT_LT(run_tracker_fleet(model, {}).misses, 1000);
}

TEST(ScaleSimulatorTest, DefaultIdleAgeLendsEmptyMemoryAndKeepsUnreadWrites) {
  bench::Workload workload = make_sale_workload();
  workload.idle_age = kDefaultIdleAge;
  EXPECT_GT(run_tracker_fleet(make_fleet_model(workload), {}).misses, 45'000);
  workload.tenants.back().prefill_share = 0;
  EXPECT_LT(run_tracker_fleet(make_fleet_model(workload), {}).misses, 1000);
}

TEST(ScaleSimulatorTest, OverheadPagesHoldNoItems) {
  const bench::Workload workload = make_sale_workload();
  EXPECT_NEAR(run_tracker_fleet(make_fleet_model(workload, 0), {.mode = TradingMode::kOff}).misses, 50'000,
              2500);
  EXPECT_NEAR(run_tracker_fleet(make_fleet_model(workload, 16), {.mode = TradingMode::kOff}).misses, 75'000,
              2500);
}

TEST(ScaleSimulatorTest, FullLinkLimitsTheRemoteHits) {
  const bench::Workload workload = make_sale_workload();
  const FleetModel model = make_fleet_model(workload);
  const double off_misses = run_tracker_fleet(model, {.mode = TradingMode::kOff}).misses;
  const uint64_t item_bytes = bench::get_item_bytes(workload.tenants.front(), 0);
  // The links carry 100,000 and 30,000 items in the measured time.
  EXPECT_LT(run_tracker_fleet(model, {.link_bytes_per_second = 10'000 * item_bytes}).misses, 1000);
  EXPECT_NEAR(off_misses - run_tracker_fleet(model, {.link_bytes_per_second = 3000 * item_bytes}).misses,
              27'000, 3000);
}

}  // namespace
}  // namespace memtide::sim::scale
