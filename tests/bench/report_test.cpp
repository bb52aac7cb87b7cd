#include <gmock/gmock.h>
#include <unistd.h>

#include "base/system/file.h"
#include "tests/bench/sample_workloads.h"
#include "tools/bench/report/plot.h"
#include "tools/bench/report/summary.h"
#include "tools/bench/report/tables.h"

namespace memtide::bench {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class ReportTest : public testing::Test {
 protected:
  ReportTest() {
    run_.systems = {make_system("fleet", 250, 150), make_system("static", 900, 100),
                    make_system("optimum", 150, 50)};
  }

  // Each tenant has 10,000 gets in the measured phase. The unmeasured phase has many more misses.
  SystemResult make_system(const std::string& name, uint32_t shop_misses, uint32_t archive_misses) const {
    SystemResult system{.name = name};
    for (const Tenant& tenant : workload_.tenants) {
      const uint32_t misses = tenant.name == "shop" ? shop_misses : archive_misses;
      TenantResult& result = system.tenants.emplace_back(make_tenant_result(workload_, tenant));
      result.phases = {{.gets = 5000, .misses = 5000},
                       {.gets = 10'000, .misses = misses - 10, .failed_gets = 10}};
      result.database_reads[0] = 5000;
      result.database_reads[get_interval_index(tenant.name == "shop" ? 12 : 15)] = misses;
    }
    return system;
  }

  Workload workload_ = make_single_tenant_workload(
      "rate = 1\nkeys = 1\nphase.sale.rate = 2\n"
      "[[tenant]]\nname = 'archive'\nsize = '1MiB'\nrate = 1\nkeys = 1");
  RunResult run_ = make_run_result(workload_);
};

TEST(LatencyHistogramTest, QuantilesAreWithinTwoPercent) {
  LatencyHistogram odd;
  LatencyHistogram even;
  for (int value = 1; value <= 10'000; ++value)
    (value % 2 == 0 ? even : odd).record_latency(std::chrono::microseconds(value), 1);
  even += odd;
  for (const double quantile : {0.001, 0.5, 0.99, 0.999}) {
    EXPECT_NEAR(to_seconds(even.get_quantile(quantile)), 0.01 * quantile, 0.0002 * quantile);
  }
  EXPECT_EQ(LatencyHistogram().get_quantile(0.5), Duration{});
}

TEST_F(ReportTest, ComparesTheMeasuredPhasesWithStatic) {
  const Summary summary = summarize_system(run_, run_.systems[0]);
  EXPECT_EQ(summary.measured.get_database_reads(), 400);
  EXPECT_EQ(summary.ratio_to_baseline, 0.4);
  EXPECT_EQ(summary.gain_captured, 0.75);
  EXPECT_EQ(summary.peak_reads_per_second, 250);
  EXPECT_THAT(summary.worse_tenants, ElementsAre("archive"));
  EXPECT_NEAR(summary.donor_miss_ratio_rise.value(), 0.005, 1e-9);
  EXPECT_THAT(format_comparison(run_), testing::ContainsRegex("fleet +400 +0.400 +75.0%"));
}

TEST_F(ReportTest, ComparesWithOffOnlyIfStaticDidNotRun) {
  run_.systems.push_back(make_system("off", 700, 100));
  EXPECT_EQ(summarize_system(run_, run_.systems[0]).ratio_to_baseline, 0.4);
  run_.systems.erase(run_.systems.begin() + 1);
  EXPECT_EQ(summarize_system(run_, run_.systems[0]).ratio_to_baseline, 0.5);
  EXPECT_THAT(format_comparison(run_), HasSubstr("vs off"));
}

TEST_F(ReportTest, DoesNotCompareDifferentSetsOfTenants) {
  run_.systems[0].tenants.pop_back();
  EXPECT_EQ(summarize_system(run_, run_.systems[0]).ratio_to_baseline, std::nullopt);
  EXPECT_THAT(format_comparison(run_), HasSubstr("fleet: the results cover 1 of 2 tenants"));
}

TEST_F(ReportTest, SuiteTableNamesOverloadedSystems) {
  EXPECT_THAT(format_suite({run_}), testing::Not(HasSubstr("late")));
  run_.systems[1].max_send_delay_seconds = 1;
  EXPECT_THAT(format_suite({run_}), HasSubstr("test: late or failed requests on static"));
}

TEST_F(ReportTest, WrongValueInAnyPhaseOrFailedAuditIsIncorrect) {
  run_.systems[0].audit = kExactAudit;
  EXPECT_TRUE(is_correct(run_));
  RunResult stale = run_;
  stale.systems[0].tenants[1].phases[0].stale_values = 1;
  EXPECT_FALSE(is_correct(stale));
  run_.systems[0].audit = "page 3 has two owners";
  EXPECT_FALSE(is_correct(run_));
}

TEST_F(ReportTest, SharesSurviveJsonAndMergeToTheWhole) {
  const std::string path = fmt::format("{}results-{}.json", testing::TempDir(), getpid());
  RunResult merged = make_run_result(workload_);
  for (const int removed_index : {0, 1}) {
    RunResult share = run_;
    for (SystemResult& system : share.systems) system.tenants.erase(system.tenants.begin() + removed_index);
    ASSERT_TRUE(save_results(share, path));
    ASSERT_TRUE(merge_results(merged, load_results(path).value()));
  }
  EXPECT_EQ(format_comparison(merged), format_comparison(run_));
  EXPECT_THAT(merge_results(merged, run_).error(), HasSubstr("two results for tenant shop"));
  run_.fingerprint = "other";
  EXPECT_THAT(merge_results(merged, run_).error(), HasSubstr("different files"));
  ASSERT_TRUE(write_file(path, "{}"));
  EXPECT_THAT(load_results(path).error(), HasSubstr("is not a result file"));
  std::filesystem::remove(path);
}

TEST_F(ReportTest, PlotScriptQuotesNames) {
  run_.systems[0].name = "a'b\nc";
  EXPECT_THAT(format_plot_script(run_, "plot.svg"), HasSubstr(R"(title 'a''b\x0ac')"));
}

}  // namespace
}  // namespace memtide::bench
