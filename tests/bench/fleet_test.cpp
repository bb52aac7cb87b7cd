#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/system/unique_descriptor.h"
#include "tools/bench/fleet/fleet_events.h"
#include "tools/bench/fleet/fleet_report.h"
#include "tools/bench/fleet/large_job.h"
#include "tools/bench/fleet/machine_probes.h"
#include "tools/bench/fleet/main_job.h"
#include "tools/bench/systems/probes.h"

namespace memtide::bench {
namespace {

using std::chrono::milliseconds;
using testing::AllOf;
using testing::Each;
using testing::HasSubstr;
using testing::Not;

Workload make_main_job(uint32_t machine_count) {
  return parse_workload(format_main_job(machine_count).value(), "main_job.toml", {}).value();
}

TEST(MainJobTest, SendsTheRequestsOfTheRecordedRuns) {
  EXPECT_EQ(make_main_job(4).fingerprint, 0x072622479478c71aU);
}

TEST(MainJobTest, PutsAllSurgingTenantsOnTheFirstQuarterOfTheMachines) {
  const Workload workload = make_main_job(400);
  ASSERT_EQ(workload.tenants.size(), 3000U);
  EXPECT_EQ(std::ranges::count(workload.tenants, Role::kSurging, &Tenant::role), 500);
  for (size_t index = 0; index < workload.tenants.size(); ++index) {
    const Tenant& tenant = workload.tenants[index];
    EXPECT_EQ(tenant.server_index, index % 400);
    EXPECT_TRUE(tenant.role != Role::kSurging || tenant.server_index < 100) << tenant.name;
  }
}

TEST(MainJobTest, RefusesOtherMachineCounts) {
  for (const uint32_t count : {0, 6, 2004})
    EXPECT_THAT(format_main_job(count).error(), HasSubstr("multiple of 4"));
}

TEST(MainJobTest, LosesTheLastTwentiethOfTheServers) {
  for (const auto& [server_count, first_lost_index] : {std::pair(4U, 3U), {20, 19}, {24, 22}, {400, 380}}) {
    for (uint32_t index = 0; index < server_count; ++index) {
      EXPECT_EQ(is_in_lost_rack({.server_count = server_count}, index), index >= first_lost_index)
          << index << "/" << server_count;
    }
  }
}

Workload make_large_job(uint32_t machine_count) {
  return parse_workload(format_large_job(machine_count).value(), "large_job.toml", {}).value();
}

TEST(LargeJobTest, PutsASixthOfTheTenantsOnTheFirstQuarterOfTheMachinesToSurge) {
  for (const auto& [machine_count, surging_count] : {std::pair(4U, 7), {8, 13}, {12, 20}, {1000, 1667}}) {
    const Workload workload = make_large_job(machine_count);
    ASSERT_EQ(workload.tenants.size(), 10 * machine_count);
    EXPECT_EQ(std::ranges::count(workload.tenants, Role::kSurging, &Tenant::role), surging_count);
    for (size_t index = 0; index < workload.tenants.size(); ++index) {
      const Tenant& tenant = workload.tenants[index];
      EXPECT_EQ(tenant.server_index, index % machine_count);
      EXPECT_TRUE(tenant.role != Role::kSurging || tenant.server_index < machine_count / 4) << tenant.name;
    }
  }
  EXPECT_THAT(format_large_job(6).error(), HasSubstr("multiple of 4"));
}

TEST(LargeJobTest, LosesOneOf25ConfiguredRacksWithSurgingMachinesAndLenders) {
  const Workload workload = make_large_job(1000);
  const std::vector<Config> configs = make_server_configs(workload, TradingMode::kFleet);
  std::map<std::string, int> server_counts;
  for (uint32_t index = 0; index < 1000; ++index) {
    ++server_counts[configs[index].node.rack];
    EXPECT_EQ(is_in_lost_rack(workload, index), configs[index].node.rack == "rack-1") << index;
  }
  EXPECT_THAT(server_counts, AllOf(testing::SizeIs(25), Each(testing::Pair(testing::_, 40))));
  EXPECT_TRUE(is_in_lost_rack(workload, 226) && is_in_lost_rack(workload, 976));
  EXPECT_EQ(make_server_configs(make_main_job(4), TradingMode::kFleet).front().node.rack, "");
}

TEST(FleetEventsTest, UpgradesOneRackAtATime) {
  const Phase phase{"upgrade", 100, 110};
  const Workload racked{.server_count = 6, .rack_count = 3};
  for (uint32_t index = 0; index < 6; ++index)
    EXPECT_DOUBLE_EQ(get_upgrade_seconds(racked, phase, index), 100 + 2 * (index % 3));
  EXPECT_DOUBLE_EQ(get_upgrade_seconds({.server_count = 8}, phase, 7), 107);
}

TEST(FleetEventsTest, PartitionDropsTheHostsOfTheOtherSide) {
  const Workload workload{.server_count = 4, .rack_count = 3};
  Deployment deployment{.admin_addresses = {{"a", 7401}, {"b", 7401}, {"c", 7401}, {"d", 7401}}};
  EXPECT_THAT(format_partition_rules(workload, deployment, 1, 7400).value(),
              AllOf(HasSubstr(R"({ "a", "c", "d" })"), HasSubstr("{ 7400, 7401 }")));
  EXPECT_THAT(format_partition_rules(workload, deployment, 3, 7400).value(), HasSubstr(R"({ "b" })"));
  deployment.admin_addresses[3] = {"a", 7403};
  EXPECT_THAT(format_partition_rules(workload, deployment, 1, 7400).error(),
              HasSubstr("a host for each server"));
}

TEST(MachineProbesTest, FindsTheCountersThatAnUpgradeRestarted) {
  const Sample restarted = {{"misses_total.evicted", 9}, {"read_seconds_sum", 9}, {"running.worker", 9}};
  Sample before = {{"kept_total", 9}, {"idle_bytes", 9}};
  before.insert(restarted.begin(), restarted.end());
  EXPECT_EQ(
      find_restarted_counters(
          before, {{"kept_total", 9}, {"idle_bytes", 1}, {"misses_total.evicted", 1}, {"running.worker", 1}}),
      restarted);
}

TEST(FootprintTest, CountsAnUnmappedMemfdOnce) {
  const std::array pids = {getpid()};
  const Footprint before = measure_footprint(pids);
  const UniqueDescriptor file(memfd_create("test", MFD_CLOEXEC));
  const UniqueDescriptor duplicate(fcntl(file.get(), F_DUPFD_CLOEXEC, 0));
  ASSERT_EQ(posix_fallocate(file.get(), 0, 4 * kMiB), 0);
  const Footprint after = measure_footprint(pids);
  EXPECT_EQ(after.memfd_bytes - before.memfd_bytes, 4 * kMiB);
  EXPECT_EQ(after.descriptor_count - before.descriptor_count, 2U);
  EXPECT_GT(after.anonymous_bytes, 0U);
}

TEST(MetricsParserTest, SumsOverTenantsAndLenders) {
  const Sample expected = {{"members", 4}, {"bytes_total.peer.sent", 1500}, {"read_seconds_sum", 0.75}};
  EXPECT_EQ(parse_metrics(R"(# HELP memtide_members Live servers 7
memtide_members 4
memtide_bytes_total{tenant="a",link="peer",direction="sent"} 1e3
memtide_bytes_total{tenant="b",link="peer",direction="sent"} 500
memtide_read_seconds_sum{lender="a"} 0.25
memtide_read_seconds_sum{lender="b"} 0.5
memtide_read_seconds_bucket{lender="a",le="+Inf"} 9
memtide_ratio NaN
other_metric 1
)"),
            expected);
}

// Has one phase of 10 s, and one tenant on each machine.
class FleetReportTest : public testing::Test {
 protected:
  FleetReportTest() { machines_.reserve(32); }

  MachineResult& add_machine(std::string_view system_name, uint32_t index, Role role,
                             const Counters& counters, Duration latency = milliseconds(1)) {
    MachineResult& machine = machines_.emplace_back(MachineResult{
        kEmptyRun, {.server_index = index, .boundaries = {{}, {{"elapsed", 10}}}, .round_trips = {{}}}});
    SystemResult system{.name = std::string(system_name), .get_latencies = {{}}};
    system.tenants.push_back({.index = index, .role = role, .phases = {counters}});
    system.get_latencies[0].cache.record_latency(latency, 100);
    machine.run.systems.push_back(std::move(system));
    return machine;
  }

  std::string format_report() const {
    RunResult run = kEmptyRun;
    for (const MachineResult& machine : machines_) EXPECT_TRUE(merge_results(run, machine.run));
    return format_fleet_report(run, machines_);
  }

 private:
  inline static const RunResult kEmptyRun{.server_count = 10, .phases = {{"sale", 0, 10}}};
  std::vector<MachineResult> machines_;
};

TEST_F(FleetReportTest, ComparesTheTenantsOfRunningServers) {
  add_machine(kFleetSystem, 0, Role::kSurging, {.gets = 900, .misses = 270, .failed_gets = 10});
  add_machine(kFleetSystem, 1, Role::kDonor, {.gets = 90, .misses = 20});
  add_machine(kFleetSystem, 2, Role::kDonor, {.gets = 60, .misses = 5, .failed_gets = 50, .stale_values = 1})
      .samples.was_paused = true;
  add_machine(kOffSystem, 0, Role::kSurging, {.gets = 900, .misses = 480});
  for (uint32_t index = 0; index < 3; ++index)
    add_machine(kOptimumSystem, index, Role::kDonor, {.misses = 100});
  const std::string report = format_report();
  EXPECT_THAT(report, HasSubstr("3 of 10 machines have results; 1 surged, and 1 were paused."));
  EXPECT_THAT(report, HasSubstr("relative to trading off: 0.600. The limit: 0.400."));
  EXPECT_THAT(report,
              HasSubstr("Failed gets of running servers: 10. Wrong values: 1 in 1050 gets. Audit: none."));
  EXPECT_THAT(report, HasSubstr("| Database reads with trading off | 500 | 500 |"));
  EXPECT_THAT(report, HasSubstr("| Not counted: failed gets of paused servers | 50 | 50 |"));
}

TEST_F(FleetReportTest, SeparatesTheSlowestMachinesFromTheOthers) {
  for (uint32_t index = 0; index < 10; ++index) {
    const bool is_slow = index == 3;
    MachineResult& machine =
        add_machine(kFleetSystem, index, Role::kSurging, {}, milliseconds(is_slow ? 200 : 100 + 2 * index));
    machine.samples.boundaries[0]["cpu.steal"] = 100;
    machine.samples.boundaries[1].insert(
        {{"cpu.steal", is_slow ? 112 : 102},
         {"cpu.idle", is_slow ? 28 : 38},
         {"tenant_request_state_seconds_total.executing", 15},
         {"tenant_request_state_seconds_total.remote_read", 5},
         {"tenant_request_state_seconds_total.free_slot", is_slow ? 80 : 0}});
  }
  const std::string report = format_report();
  EXPECT_THAT(report, HasSubstr("| p99 of half / 90% / the last of them | 110 / 118 / 199 |"));
  EXPECT_THAT(
      report,
      HasSubstr("| Mean count on a machine | 2.00 |\n| % executing | 75.0 |\n| % remote_read | 25.0 |"));
  EXPECT_THAT(report, Not(HasSubstr("% free_slot")));
  EXPECT_THAT(report, HasSubstr("CPU stolen, % | 30.0 / 5.00 |"));
  EXPECT_THAT(report, HasSubstr("| Largest wait | free_slot / remote_read |"));
  EXPECT_THAT(report, HasSubstr("relative to trading off: unknown."));
  EXPECT_THAT(report, HasSubstr("| First remote page, s into the surge | never / never / never |"));
}

TEST(UpgradeReportTest, ComparesTheMissRatioWithThatOfTheAdjacentPhases) {
  const RunResult empty_run{.phases = {{"before", 0, 1}, {"upgrade", 1, 3}, {"after", 3, 4}}};
  MachineResult machine{empty_run, {.boundaries = {{}, {}, {}, {}}, .round_trips = {{}, {}, {}}}};
  machine.samples.upgrades = {{.command_seconds = 1, .pause_seconds = 0.05},
                              {.command_seconds = 3, .error = "refused"}};
  const TenantResult tenant{.group = "shop12",
                            .phases = {{.gets = 1000, .misses = 300},
                                       {.gets = 2000, .misses = 400, .failed_gets = 20},
                                       {.gets = 1000, .misses = 100}}};
  machine.run.systems.push_back(
      {.name = std::string(kFleetSystem), .tenants = {tenant}, .get_latencies = {{}, {}, {}}});
  const std::string report = format_fleet_report(machine.run, {machine});
  EXPECT_THAT(report, HasSubstr("1 of 2 upgrades succeeded. Half / 90% / all paused for at most 50.0 / 50.0 "
                                "/ 50.0 ms, and took 1.00 / 3.00 / 3.00 s: 4 s in sum."));
  EXPECT_THAT(report, HasSubstr("the reads of their phase by +5.00%, and all reads by +2.50%."));
  EXPECT_THAT(report, HasSubstr("| shop | 300 | 420 | 100 | 820 |"));
}

TEST_F(FleetReportTest, IsEmptyWithoutAMachineThatTraded) {
  add_machine(kOffSystem, 0, Role::kSurging, {});
  EXPECT_EQ(format_report(), "");
}

}  // namespace
}  // namespace memtide::bench
