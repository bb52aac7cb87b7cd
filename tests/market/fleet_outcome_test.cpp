// Workloads on the production tracker, market and estimator in virtual time, judged by their misses.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <string>

#include "tools/sim/fleet_search/fleet_comparison.h"
#include "tools/sim/fleet_search/random_fleet.h"

namespace memtide::sim {
namespace {

FleetComparison run_workload(const std::string& text, double slowdown = 1, uint32_t size_factor = 1) {
  Result<bench::Workload> workload = bench::parse_workload(text, "inline.toml", {.slowdown = slowdown});
  if (!workload) throw std::invalid_argument(workload.error());
  EXPECT_TRUE(scale_sizes(size_factor, *workload));
  return compare_fleet(*workload, {});
}

// Each of these tenants has 64 MiB, which hold 2,000 items.
std::string format_tenant(std::string_view name, int server, std::string_view keys) {
  return fmt::format(
      "[[tenant]]\nname = '{}'\nservers = {}\nsize = '64MiB'\nvalue_size = '32KiB'\nbatch_size = 1\n{}\n",
      name, server, keys);
}

std::string format_empty_lender(int server, std::string_view size) {
  return fmt::format(
      "[[tenant]]\nname = 'lender'\nservers = {}\nsize = '{}'\nfloor = 0\nprefill = 0\nrate = 0\nkeys = 1\n",
      server, size);
}

// Ten periods of 50 s of silence and a burst of 10 s. Returns the phases, and the traffic of the bursts.
std::pair<std::string, std::string> format_bursts(std::string_view burst_traffic) {
  std::string phases;
  std::string bursts;
  for (int period = 0; period < 10; ++period) {
    phases += fmt::format(
        "[[phase]]\nname = 'pause{0}'\nduration = '50s'\n[[phase]]\nname = 'burst{0}'\nduration = '10s'\n",
        period);
    bursts += fmt::format("phase.burst{} = {{ {} }}\n", period, burst_traffic);
  }
  return {phases, bursts};
}

constexpr std::string_view kSilenceThenReads =
    "phase = [{ name = 'silence', duration = '60s' }, { name = 'reads', duration = '5s' }]\n";
constexpr std::string_view kQuietTenant =
    "rate = 0\npattern = 'loop'\nkeys = 1800\nphase.reads = { rate = 360 }";
constexpr std::string_view kScan = "rate = 160\npattern = 'scan'";

TEST(FleetOutcomeTest, QuietTenantLosesNothingToAScan) {
  const FleetComparison result = run_workload(
      fmt::format("servers = 2\n{}{}{}{}", kSilenceThenReads, format_tenant("quiet", 0, kQuietTenant),
                  format_tenant("scan", 0, kScan), format_empty_lender(1, "256MiB")));
  EXPECT_EQ(result.tenants[0].fleet, 0);
}

TEST(FleetOutcomeTest, QuietTenantLosesNothingToASaleWhileOtherServersHaveEmptyMemory) {
  const FleetComparison result = run_workload(fmt::format(
      "servers = 2\n{}{}{}{}", kSilenceThenReads, format_tenant("quiet", 0, kQuietTenant),
      format_tenant("sale", 0, "rate = 3000\nkeys = 8000\nalpha = 0.5"), format_empty_lender(1, "256MiB")));
  EXPECT_EQ(result.tenants[0].fleet, 0);
  EXPECT_GT(result.total.get_captured_share(), 0.97);
}

TEST(FleetOutcomeTest, QuietTenantKeepsItsUnreadItemsAgainstASale) {
  const FleetComparison result = run_workload(
      fmt::format("servers = 1\n{}{}{}", kSilenceThenReads, format_tenant("quiet", 0, kQuietTenant),
                  format_tenant("sale", 0, "rate = 3000\nkeys = 4000\nalpha = 0")));
  EXPECT_EQ(result.tenants[0].fleet, 0);
}

TEST(FleetOutcomeTest, TenantOfFillsYieldsOnceASaleHasPaidForItsItems) {
  const FleetComparison result = run_workload(fmt::format(
      "servers = 1\nmeasure_from = 'sale'\n"
      "phase = [{{ name = 'fill', duration = '20s' }}, {{ name = 'sale', duration = '60s' }}]\n{}{}",
      format_tenant("cache", 0, "prefill = 0\nrate = 0\nkeys = 1800\nalpha = 0\nphase.fill = { rate = 360 }"),
      format_tenant("sale", 0, "rate = 0\nkeys = 4000\nalpha = 0\nphase.sale = { rate = 3000 }")));
  EXPECT_GT(result.total.get_captured_share(), 0.9);
}

TEST(FleetOutcomeTest, SlowTenantLosesNothingToAScanAlthoughItsItemsExceedTheIdleAge) {
  const FleetComparison result = run_workload(
      fmt::format("servers = 1\nidle_age = '60s'\nphase = {{ name = 'all', duration = '600s' }}\n{}{}",
                  format_tenant("slow", 0, "rate = 2\nkeys = 1800\nalpha = 0"),
                  format_tenant("scan", 0, "rate = 40\npattern = 'scan'")));
  EXPECT_LT(result.tenants[0].fleet, 0.01 * result.tenants[0].gets);
}

// The pauses are within the first idle_age and beyond the second. The neighbor's page earns 0.3 hits a
// second, and the periodic tenant's 32 in each minute.
TEST(FleetOutcomeTest, PeriodicTenantKeepsItsItemsAgainstASmallerGain) {
  const auto [phases, bursts] = format_bursts("rate = 540");
  for (const std::string_view idle_age : {"1h", "20s"}) {
    const FleetComparison result = run_workload(
        fmt::format("servers = 1\nidle_age = '{}'\nmeasure_from = 'pause3'\n{}{}{}", idle_age, phases,
                    format_tenant("periodic", 0, "rate = 0\npattern = 'loop'\nkeys = 1800\n" + bursts),
                    format_tenant("neighbor", 0, "rate = 40\nkeys = 4000\nalpha = 0")));
    EXPECT_LT(result.tenants[0].fleet, 0.01 * result.tenants[0].gets) << idle_age;
  }
}

TEST(FleetOutcomeTest, ItemsThatADonorHasStoppedReadingBecomeIdle) {
  const FleetComparison result = run_workload(fmt::format(
      "servers = 2\nidle_age = '2s'\nmeasure_from = 'job'\nphase = [{{ name = 'past', duration = '20s' }},"
      "{{ name = 'present', duration = '120s' }}, {{ name = 'job', duration = '4s' }}]\n{}{}",
      format_tenant("donor", 0,
                    "floor = 0\nrate = 1000\nkeys = 900\nalpha = 0\nphase.past = { key_set = 'past' }"),
      format_tenant("job", 1,
                    "rate = 0\nkeys = 2700\npattern = 'loop'\nprefill = 0\nphase.job = { rate = 2700 }")));
  EXPECT_EQ(result.tenants[0].fleet, 0);
  EXPECT_LT(result.tenants[1].fleet, 1.05 * 2700);  // The loop's first pass is kept on credit.
}

TEST(FleetOutcomeTest, TenantsBorrowTheEmptyMemoryThatTheyNeed) {
  for (const std::string_view tenant : {
           // 15 times its size.
           "size = '16MiB'\nvalue_size = '32KiB'\nrate = 4000\nkeys = 7500\nalpha = 0",
           "size = '16MiB'\nvalue_size = '32KiB'\nrate = 1000\nkeys = 7500\npattern = 'loop'",
           "size = '64MiB'\nvalue_size = '270KB'\nrate = 100\nworking_set = '100MiB'\nalpha = 0",
           "size = '256MiB'\nvalue_size = '48MiB'\nrate = 2\nkeys = 10\nalpha = 0",
           // Each value is written once and read once, and no set follows a miss.
           "size = '16MiB'\nrate = 3000\npattern = 'session'\nread_delay = '10s'\non_miss = 'nothing'",
       }) {
    const FleetComparison result = run_workload(
        fmt::format("servers = 2\nphase = [{{ name = 'first', duration = '30s' }}, {{ name = 'later', "
                    "duration = '200s' }}]\n"
                    "measure_from = 'later'\n[[tenant]]\nname = 'short'\nprefill = 0\nbatch_size = 1\n{}\n{}",
                    tenant, format_empty_lender(1, "512MiB")));
    EXPECT_GT(result.total.off, 0.2 * result.total.gets) << tenant;
    EXPECT_LT(result.total.fleet, 0.005 * result.total.gets) << tenant;
  }
}

TEST(FleetOutcomeTest, GainDoesNotDependOnTheScaleOfTimeOrMemory) {
  constexpr uint64_t kSeed = 10;
  const double share = run_workload(generate_fleet_file(kSeed)).total.get_captured_share().value_or(0);
  EXPECT_GT(share, 0.9);
  EXPECT_NEAR(run_workload(generate_fleet_file(kSeed), 10).total.get_captured_share().value_or(0), share,
              0.03);
  EXPECT_NEAR(run_workload(generate_fleet_file(kSeed), 1, 100).total.get_captured_share().value_or(0), share,
              0.03);
}

class FleetSearchTest : public testing::TestWithParam<uint64_t> {};

TEST_P(FleetSearchTest, ReadsNoMoreThanWithTradingOffAndTakesIdleMemoryFirst) {
  const FleetMissCounts counts = run_workload(generate_fleet_file(GetParam())).total;
  EXPECT_LE(counts.get_bound_ratio(), 1);
  EXPECT_EQ(counts.misordered_items, 0);
}

// Short workloads, among them those in which trading can gain least, and one that exchanges remote pages.
INSTANTIATE_TEST_SUITE_P(Seeds, FleetSearchTest, testing::Values(9, 12, 15, 29, 44, 45, 1000145));

// A loop outbids a sale for its pages at three lenders. Deferring its requests would cost 7% more misses.
TEST(FleetOutcomeTest, ALargeGainWaitsForNoFreshStatementOfSupply) {
  const Result<bench::Workload> workload = bench::parse_workload(
      fmt::format(
          "servers = 5\nidle_age = '2s'\nphase = [{{ name = 'sale', duration = '7s' }}, {{ name = 'both', "
          "duration = '10s' }}]\n{}{}{}",
          format_tenant("sale", 0, "rate = 6000\nalpha = 0.9\nkeys = 8000"),
          format_tenant("loop", 1, "rate = 0\npattern = 'loop'\nkeys = 4500\nphase.both = { rate = 3000 }"),
          "[[tenant]]\nname = 'lender'\ncount = 3\nservers = '2-4'\nsize = '48MiB'\nfloor = 0\nprefill = "
          "0\nrate = 0\nkeys = 1\n"),
      "inline.toml", {});
  ASSERT_TRUE(workload) << workload.error();
  const double unlimited_misses = compare_fleet(*workload, {.tracks_refusals = false}).total.fleet;
  EXPECT_LE(compare_fleet(*workload, {}).total.fleet, 1.03 * unlimited_misses);
}

}  // namespace
}  // namespace memtide::sim
