// Waits and losses of production caches, sessions and trackers, in virtual time. `memtide-sim run` repeats
// each case from its file in tests/sim/workloads.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <filesystem>

#include "base/log.h"
#include "tools/sim/end_to_end/simulation.h"
#include "tools/sim/wait_search/scenario_check.h"

namespace memtide::sim {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kMegabit = 125'000;  // In bytes.
// The longest wait of one write for the network.
constexpr Duration kMaxWait = 200ms;

constexpr bench::Link make_jittery_link(uint64_t megabits_per_second) {
  return {.round_trip = 2ms, .mean_jitter = 2ms, .bytes_per_second = megabits_per_second * kMegabit};
}

double to_milliseconds(Duration duration) { return 1e3 * to_seconds(duration); }

// Of the phase with the highest one.
double get_p99_milliseconds(const TenantOutcome& tenant) {
  Duration p99{};
  for (const bench::LatencyHistogram& latencies : tenant.get_latencies)
    p99 = std::max(p99, latencies.get_quantile(0.99));
  return to_milliseconds(p99);
}

void expect_no_stall(const TenantOutcome& tenant) {
  SCOPED_TRACE(tenant.name);
  EXPECT_EQ(tenant.sum_phases().failed_gets, 0);
  EXPECT_EQ(tenant.sum_phases().failed_mutations, 0);
  EXPECT_LT(get_p99_milliseconds(tenant), to_milliseconds(kMaxWait));
  EXPECT_LT(to_milliseconds(tenant.longest_stall), to_milliseconds(2 * kMaxWait));
}

void expect_no_loss(const TenantOutcome& tenant, uint64_t min_item_count) {
  SCOPED_TRACE(tenant.name);
  EXPECT_GE(tenant.audited_items, min_item_count);
  EXPECT_EQ(tenant.lost_items, 0);
}

bench::Workload load_test_workload(const std::string& name, const bench::Link& link, bool uses_replicas,
                                   uint64_t seed) {
  const std::filesystem::path path = std::filesystem::path(MEMTIDE_WORKLOAD_DIRECTORY) / (name + ".toml");
  bench::Workload workload = bench::load_workload(path, {.seed = seed}).value();
  workload.link = link;
  workload.uses_replicas = uses_replicas;
  return workload;
}

double count_surge_misses(const bench::Link& link, bool uses_replicas, uint64_t seed) {
  double miss_count = 0;
  for (const TenantOutcome& tenant :
       run_simulation(load_test_workload("surge", link, uses_replicas, seed), {.seed = seed}).tenants) {
    EXPECT_EQ(tenant.wrong_values, 0) << tenant.name;
    miss_count += static_cast<double>(tenant.sum_phases().misses);
  }
  return miss_count;
}

// The parameter is the seed.
class EndToEndTest : public testing::TestWithParam<uint64_t> {
 protected:
  EndToEndTest() { set_log_level("error"); }

  SimulationResult run_workload(const std::string& name, const bench::Link& link,
                                SimulationOptions options = {}) const {
    bench::Workload workload = load_test_workload(name, link, uses_replicas_, GetParam());
    workload.pauses = pauses_;
    options.seed = GetParam();
    SimulationResult result = run_simulation(workload, options);
    for (const TenantOutcome& tenant : result.tenants) EXPECT_EQ(tenant.wrong_values, 0) << tenant.name;
    return result;
  }

  // Runs the sessions with `fault` at the server that has lent the most pages by then.
  SimulationResult run_sessions_with_fault(Fault fault) {
    run_workload("sessions", kDefaultLink, {.observe_servers = [&](Duration elapsed, const auto& servers) {
                   if (elapsed != fault.start) return;
                   for (uint32_t index = 0; index < servers.size(); ++index) {
                     const uint32_t page_count = servers[index].get_status().lent_pages;
                     if (page_count <= affected_page_count_) continue;
                     affected_page_count_ = page_count;
                     affected_server_ = index;
                   }
                 }});
    EXPECT_GT(affected_page_count_, 20);
    fault.server = affected_server_;
    return run_workload("sessions", kDefaultLink, {.faults = {fault}});
  }

  std::optional<bench::HostPauses> pauses_;
  bool uses_replicas_ = true;
  uint32_t affected_server_ = 0;
  uint32_t affected_page_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, EndToEndTest, testing::Values(1, 2), testing::PrintToStringParamName());

TEST_P(EndToEndTest, TheSameSeedGivesTheSameRun) {
  pauses_ = {.server_indexes = {0}, .time_share = 0.1, .mean_duration = 2ms};
  const SimulationResult first = run_workload("surge", make_jittery_link(40));
  const SimulationResult second = run_workload("surge", make_jittery_link(40));
  for (size_t index = 0; index < first.tenants.size(); ++index) {
    EXPECT_EQ(first.tenants[index].counters.values, second.tenants[index].counters.values);
    EXPECT_EQ(first.tenants[index].remote_time, second.tenants[index].remote_time);
  }
}

TEST_P(EndToEndTest, TheAuditFindsEachEvictedItem) {
  const TenantOutcome catalog =
      run_workload("bulk_load", kDefaultLink, {.mode = TradingMode::kOff}).get_tenant("catalog");
  EXPECT_GT(catalog.lost_items, 10'000);
  EXPECT_EQ(catalog.lost_items, catalog.audited_items - catalog.usage.item_count);
}

// The fills of the second wave need about 50 Mbit/s.
TEST_P(EndToEndTest, FillsThatOutrunTheLinkDelayNoGets) {
  const SimulationResult result = run_workload("surge", make_jittery_link(25));
  const SimulationResult baseline = run_workload("surge", kDefaultLink, {.mode = TradingMode::kOff});
  for (const char* name : {"storefront-0", "storefront-1"}) {
    const TenantOutcome& tenant = result.get_tenant(name);
    expect_no_stall(tenant);
    EXPECT_GT(tenant.counters[Counter::kRemoteHits], 0);
    EXPECT_LT(tenant.sum_phases().get_database_reads(),
              baseline.get_tenant(name).sum_phases().get_database_reads());
  }
}

TEST_P(EndToEndTest, ASurgeOnAPausingHostDelaysNoGets) {
  pauses_ = {.server_indexes = {0}, .time_share = 0.3, .mean_duration = 3ms};
  const SimulationResult result = run_workload("surge", make_jittery_link(25), {.cpu = {.slowdown = 8}});
  for (const TenantOutcome& tenant : result.tenants) expect_no_stall(tenant);
}

TEST_P(EndToEndTest, CartsThatOutrunTheLinkDelayNoGets) {
  const TenantOutcome carts = run_workload("carts", make_jittery_link(80)).get_tenant("carts");
  const TenantOutcome baseline =
      run_workload("carts", kDefaultLink, {.mode = TradingMode::kOff}).get_tenant("carts");
  expect_no_stall(carts);
  EXPECT_LT(carts.lost_items, baseline.lost_items);
}

// The writes need 100 Mbit/s, and without trading every get hits.
TEST_P(EndToEndTest, SessionsThatOutrunTheLinkHitAsInALocalCache) {
  const bench::Link link{.round_trip = 1ms, .bytes_per_second = 60 * kMegabit};
  const TenantOutcome sessions = run_workload("single_reads", link).get_tenant("sessions");
  EXPECT_GT(sessions.phases[0].gets, 50'000);
  EXPECT_LT(sessions.phases[0].misses, 100);
  // Known issue: at four times its local size, the read items of one epoch displace unread ones.
  const uint64_t late_miss_count = sessions.phases[1].misses;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(late_miss_count, 100), "late_miss_count");
}

// Remote hits would need about 300 Mbit/s.
TEST_P(EndToEndTest, RemoteHitsThatOutrunTheLinkAreShed) {
  const bench::Link link{.round_trip = 200us, .bytes_per_second = 100 * kMegabit};
  const TenantOutcome pages = run_workload("large_hits", link).get_tenant("pages");
  const TenantOutcome baseline =
      run_workload("large_hits", link, {.mode = TradingMode::kOff}).get_tenant("pages");
  EXPECT_EQ(pages.sum_phases().failed_gets, 0);
  EXPECT_LT(get_p99_milliseconds(pages), 500);
  EXPECT_LT(pages.sum_phases().get_database_reads(), baseline.sum_phases().get_database_reads());
}

TEST_P(EndToEndTest, CartsWithinTheLinksRateAreAllKept) {
  const TenantOutcome carts = run_workload("carts", kDefaultLink).get_tenant("carts");
  expect_no_stall(carts);
  expect_no_loss(carts, 11'000);
  EXPECT_EQ(carts.sum_phases().misses, 0);
}

// Writes and remote hits each need under half of the link.
TEST_P(EndToEndTest, ExpiringCartsOnAHalfIdleLinkAreAllKept) {
  const bench::Link link{.round_trip = 200us, .bytes_per_second = 100 * kMegabit};
  const TenantOutcome carts = run_workload("expiring_carts", link).get_tenant("carts");
  expect_no_stall(carts);
  EXPECT_GT(carts.usage.item_count, 30'000);
  EXPECT_EQ(carts.counters[Counter::kEvictedItems], 0);
}

// The local pages are full after 450 ms.
TEST_P(EndToEndTest, ABulkLoadWaitsForALateFirstLease) {
  SimulationOptions options;
  for (const uint32_t server : {1, 2, 3}) options.faults.push_back({Fault::Kind::kStop, server, 0ms, 550ms});
  expect_no_loss(run_workload("bulk_load", kDefaultLink, options).get_tenant("catalog"), 15'000);
}

TEST_P(EndToEndTest, ABulkLoadOverASlowLinkLosesNothing) {
  const bench::Link link = make_jittery_link(40);
  const SimulationResult result = run_workload("bulk_load", link, {.timeout = 1h});
  const TenantOutcome& catalog = result.get_tenant("catalog");
  expect_no_loss(catalog, 15'000);
  expect_no_stall(catalog);
  const double link_seconds = static_cast<double>(catalog.counters[Counter::kDemotedBytes]) /
                              static_cast<double>(link.bytes_per_second);
  EXPECT_GT(link_seconds, 4) << "the load takes 2 s without backpressure";
  EXPECT_LT(to_seconds(result.duration), 1.5 * link_seconds);
  expect_no_loss(result.get_tenant("neighbor"), 1000);
  EXPECT_LT(get_p99_milliseconds(result.get_tenant("neighbor")), 1);
}

TEST_P(EndToEndTest, AnOwnersBurstGetsItsLentPagesBack) {
  uint32_t pages_before_fill = 0;
  uint32_t lent_pages_before_fill = 0;
  const auto observe_servers = [&](Duration elapsed, std::deque<ServerModel>& servers) {
    if (elapsed != 5750ms) return;
    ServerModel& server = servers[1];
    pages_before_fill = server.get_cache("owner").get_usage(server.get_machine().get_time()).local_pages;
    lent_pages_before_fill = server.get_status().lent_pages;
  };
  const TenantOutcome owner =
      run_workload("owner_fill", make_jittery_link(100), {.observe_servers = observe_servers})
          .get_tenant("owner");
  EXPECT_LT(pages_before_fill, 64) << "of its 192 pages";
  EXPECT_GT(lent_pages_before_fill, 0);
  expect_no_loss(owner, 8500);
  expect_no_stall(owner);
}

TEST_P(EndToEndTest, ALenderThatStopsWithinItsLeaseCostsOnlyMisses) {
  uses_replicas_ = false;
  const TenantOutcome sessions =
      run_sessions_with_fault({.kind = Fault::Kind::kStop, .start = 8s, .duration = 2s})
          .get_tenant("sessions");
  expect_no_stall(sessions);
  expect_no_loss(sessions, 13'000);
  EXPECT_GT(sessions.sum_phases().misses, 0);
  EXPECT_EQ(sessions.sum_phases().misses, sessions.counters[get_miss_counter(Cause::kUnavailable)]);
}

TEST_P(EndToEndTest, ALenderThatStaysStoppedTakesOnlyItsOwnItems) {
  uses_replicas_ = false;
  constexpr uint64_t kItemsPerPage = 128 * kKiB / (2 * kKiB);
  const TenantOutcome sessions =
      run_sessions_with_fault({.kind = Fault::Kind::kStop, .start = 6s, .duration = 20s})
          .get_tenant("sessions");
  expect_no_stall(sessions);
  EXPECT_GT(sessions.lost_items, 0);
  EXPECT_LE(sessions.lost_items, affected_page_count_ * kItemsPerPage);
  EXPECT_EQ(sessions.counters[Counter::kEvictedItems], 0);
  EXPECT_EQ(sessions.usage.item_count, sessions.audited_items - sessions.lost_items);
}

TEST_P(EndToEndTest, WithReplicasAStoppedLenderCostsNoHitAndNoItem) {
  const TenantOutcome sessions =
      run_sessions_with_fault({.kind = Fault::Kind::kStop, .start = 10s, .duration = 20s})
          .get_tenant("sessions");
  expect_no_loss(sessions, 13'000);
  EXPECT_EQ(sessions.sum_phases().misses, 0);
  EXPECT_LT(get_p99_milliseconds(sessions), 2);
}

TEST_P(EndToEndTest, ReplicasCostNoHitsOnAFastLink) {
  EXPECT_LT(count_surge_misses(kDefaultLink, true, GetParam()),
            1.01 * count_surge_misses(kDefaultLink, false, GetParam()));
}

// Any change of timing moves one seed's ratio, whose standard deviation is 0.85%. That of 12 seeds is 0.25%.
TEST(ReplicaCostTest, ReplicasCostNoHitsOnASlowLink) {
  if (!std::string_view(MEMTIDE_SANITIZERS).empty()) GTEST_SKIP() << "24 runs take minutes with a sanitizer";
  set_log_level("error");
  double miss_count = 0;
  double baseline_miss_count = 0;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    miss_count += count_surge_misses(make_jittery_link(40), true, seed);
    baseline_miss_count += count_surge_misses(make_jittery_link(40), false, seed);
  }
  EXPECT_LT(miss_count, 1.01 * baseline_miss_count);
}

TEST_P(EndToEndTest, ADrainPromotesReplicas) {
  const SimulationResult result =
      run_sessions_with_fault({.kind = Fault::Kind::kDrain, .start = 10s, .duration = 5s});
  uint64_t promoted_count = 0;
  for (const StatusSnapshot& server : result.servers) promoted_count += server.counters.promoted_pages;
  EXPECT_GT(promoted_count, affected_page_count_ / 2);
  EXPECT_EQ(result.servers[affected_server_].lent_pages, 0);
  expect_no_loss(result.get_tenant("sessions"), 13'000);
  EXPECT_EQ(result.get_tenant("sessions").sum_phases().misses, 0);
}

// The lender stops for 20 ms in every 100.
TEST_P(EndToEndTest, ReadsAvoidALenderThatPauses) {
  const auto measure_p99 = [&](bool uses_replicas) {
    uses_replicas_ = uses_replicas;
    SimulationOptions options;
    for (Duration start = 8s; start < 15s; start += 100ms)
      options.faults.push_back({Fault::Kind::kStop, affected_server_, start, 20ms});
    return get_p99_milliseconds(run_workload("sessions", kDefaultLink, options).get_tenant("sessions"));
  };
  const double usual_p99 =
      get_p99_milliseconds(run_sessions_with_fault({.start = 8s}).get_tenant("sessions"));
  EXPECT_LT(measure_p99(true), 2 * usual_p99);
  EXPECT_GT(measure_p99(false), 10 * usual_p99);
}

TEST_P(EndToEndTest, ALoaderWaitsOnlyOnceWhenAllLendersStop) {
  SimulationOptions options;
  for (const uint32_t server : {1, 2, 3}) options.faults.push_back({Fault::Kind::kStop, server, 1s, 3s});
  const TenantOutcome catalog = run_workload("bulk_load", kDefaultLink, options).get_tenant("catalog");
  expect_no_stall(catalog);
  EXPECT_GT(catalog.counters[Counter::kEvictedItems], 0);
  EXPECT_LT(to_milliseconds(catalog.blocked_time), to_milliseconds(2 * kMaxWait));
}

TEST_P(EndToEndTest, ADrainMovesEveryItem) {
  uses_replicas_ = false;
  const SimulationResult result =
      run_sessions_with_fault({.kind = Fault::Kind::kDrain, .start = 7s, .duration = 5s});
  const TenantOutcome& sessions = result.get_tenant("sessions");
  EXPECT_EQ(result.servers[affected_server_].lent_pages, 0);
  EXPECT_EQ(result.servers[affected_server_].counters.recalled_pages, 0);
  expect_no_stall(sessions);
  expect_no_loss(sessions, 13'000);
  EXPECT_EQ(sessions.sum_phases().misses, 0);
}

// Known issue: a small window counts as a lag, so replication yields although the link is mostly idle.
TEST(IdleLinkTest, CartsOnAMostlyIdleLinkGetReplicas) {
  set_log_level("error");
  const auto measure_survival_share = [](uint64_t megabits_per_second) {
    const bench::Link link{.round_trip = 200us, .bytes_per_second = megabits_per_second * kMegabit};
    double survival_share = 0;
    const auto observe_servers = [&](Duration, std::deque<ServerModel>& servers) {
      const ReplicaReport report =
          servers[0].get_cache("carts").get_replica_report(servers[0].get_machine().get_time());
      survival_share = report.rack_survival_share;
    };
    run_simulation(load_test_workload("unread_carts", link, true, 1), {.observe_servers = observe_servers});
    return survival_share;
  };
  EXPECT_GT(measure_survival_share(1000), 0.9);
  const double survival_share = measure_survival_share(100);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(survival_share, 0.9), "survival_share");
}

// The subject gets a load beside its reads, with ten times the usual CPU times.
TEST(WaitSearchTest, GetsDoNotTimeOutBehindFillsThatWaitForTheCleaner) {
  if (!std::string_view(MEMTIDE_SANITIZERS).empty()) GTEST_SKIP() << "the scenario is slow with a sanitizer";
  set_log_level("error");
  const auto finding_count =
      std::ranges::count(check_wait_scenario(generate_wait_scenario(285)), "slot queue", &Finding::rule);
  // Known issue: a tenant whose items fit waits for a CPU rather than evict.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(finding_count, 0), "finding_count");
}

// Known issue: 380 and 921 are session stores, and 601 is a bulk load. Each has no reply for about 0.5 s.
TEST(WaitSearchTest, NoTenantStallsForHalfASecond) {
  if (!std::string_view(MEMTIDE_SANITIZERS).empty())
    GTEST_SKIP() << "the scenarios are slow with a sanitizer";
  set_log_level("error");
  for (const uint64_t seed : {380, 601, 921}) {
    const auto stall_count =
        std::ranges::count(check_wait_scenario(generate_wait_scenario(seed)), "stall", &Finding::rule);
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(stall_count, 0), "stall_count");
  }
}

// The subject is a loader whose last free slots are at a lender that its other lenders' queue has stopped.
TEST(WaitSearchTest, ALoaderOnASharedSlowLinkLosesNothing) {
  set_log_level("error");
  EXPECT_EQ(std::ranges::count(check_wait_scenario(generate_wait_scenario(747)), "loss", &Finding::rule), 0);
}

// The other rules of `memtide-sim search waits` still have findings.
TEST_P(EndToEndTest, GeneratedScenariosHaveNoWrongValueAndNoLoss) {
  constexpr uint64_t kScenarioCount = 3;
  for (uint64_t seed = GetParam() * kScenarioCount; seed < (GetParam() + 1) * kScenarioCount; ++seed) {
    for (const Finding& finding : check_wait_scenario(generate_wait_scenario(seed)))
      EXPECT_TRUE(finding.rule != "error" && finding.rule != "loss")
          << "seed " << seed << ": " << finding.description;
  }
}

}  // namespace
}  // namespace memtide::sim
