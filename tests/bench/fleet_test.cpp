#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tools/bench/fleet/fleet_report.h"
#include "tools/bench/fleet/machine_probes.h"
#include "tools/bench/fleet/main_job.h"

namespace memtide::bench {
namespace {

using std::chrono::milliseconds;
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
      EXPECT_EQ(is_in_lost_rack(index, server_count), index >= first_lost_index)
          << index << "/" << server_count;
    }
  }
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

TEST_F(FleetReportTest, IsEmptyWithoutAMachineThatTraded) {
  add_machine(kOffSystem, 0, Role::kSurging, {});
  EXPECT_EQ(format_report(), "");
}

}  // namespace
}  // namespace memtide::bench
