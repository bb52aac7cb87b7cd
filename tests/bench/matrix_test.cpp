// The figures and verdicts of the regression matrix.
#include <gmock/gmock.h>

#include "tests/bench/sample_workloads.h"
#include "tools/bench/matrix/matrix_runner.h"

namespace memtide::bench {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

MatrixCell make_cell(const std::string& name, const std::vector<double>& database_reads) {
  MatrixCell cell{.system_name = name, .is_build = name != kOffSystem};
  for (const double reads : database_reads) cell.samples.push_back({.database_reads = reads});
  return cell;
}

std::vector<std::string> compare_reads(const std::vector<double>& old_reads,
                                       const std::vector<double>& new_reads) {
  return find_regressions(
      {.cells = {make_cell("old", old_reads), make_cell("new", new_reads), make_cell("off", {1e6})}});
}

TEST(MatrixTest, RegressionExceedsTheRangeAndTheMargin) {
  EXPECT_THAT(compare_reads({10'000, 10'100}, {11'000, 12'000}),
              ElementsAre("new: reads 11000 to 12000, against 10000 to 10100"));
  EXPECT_THAT(compare_reads({10'000, 10'100}, {10'050, 12'000, 12'000}), IsEmpty());
  EXPECT_THAT(compare_reads({10'000}, {10'200}), IsEmpty());
  EXPECT_THAT(compare_reads({10'000}, {5000}), IsEmpty());
  EXPECT_THAT(compare_reads({}, {5000}), IsEmpty());
}

TEST(MatrixTest, FirstFailedGetIsARegression) {
  const MatrixRow row{.cells = {{"old", true, {{.failed_gets = 0}}}, {"new", true, {{.failed_gets = 1}}}}};
  EXPECT_THAT(find_regressions(row), ElementsAre("new: failed gets 1, against 0"));
}

TEST(MatrixTest, TableHasMediansAndHidesNoWrongValue) {
  MatrixRow row{.name = "carts", .cells = {make_cell("new", {900, 100, 200})}};
  EXPECT_THAT(format_matrix_table({row}), testing::ContainsRegex("carts +new +200 +- "));
  EXPECT_THAT(find_incorrect_results(row), IsEmpty());
  row.cells[0].samples[0].wrong_values = 2;
  row.cells[0].samples[1].audit = "a page has two holders";
  row.cells[0].samples[2].audit = kExactAudit;
  EXPECT_THAT(format_matrix_table({row}),
              HasSubstr("INCORRECT:\n  carts: new: failed audit: a page has two holders\n"
                        "  carts: new: 2 wrong values\n"));
}

TEST(MatrixTest, SampleCoversTheMeasuredPhasesAndAllWrongValues) {
  const Workload workload = make_single_tenant_workload("rate = 1\nkeys = 1");
  SystemResult system{.tenants = {make_tenant_result(workload, workload.tenants[0])},
                      .get_latencies = std::vector<PhaseLatencies>(2),
                      .peer_bytes = 3 * kMiB};
  system.tenants[0].phases = {{.misses = 1000, .failed_gets = 100, .stale_values = 1},
                              {.misses = 20, .failed_gets = 3}};
  system.get_latencies[0].cache.record_latency(1s, 1000);
  system.get_latencies[1].cache.record_latency(1ms, 995);
  system.get_latencies[1].cache.record_latency(50ms, 5);
  const MatrixSample sample = make_matrix_sample(make_run_result(workload), system);
  EXPECT_EQ(sample.database_reads, 23);
  EXPECT_EQ(sample.failed_gets, 3);
  EXPECT_NEAR(sample.p99_ms.value_or(0), 1, 0.05);
  EXPECT_NEAR(sample.p999_ms.value_or(0), 50, 2);
  EXPECT_EQ(sample.donor_p99_ms, std::nullopt);
  EXPECT_EQ(sample.peer_mib, 3);
  EXPECT_EQ(sample.wrong_values, 1);
}

TEST(MatrixTest, CpuSetsAreDisjointAndOfEqualSize) {
  EXPECT_THAT(partition_cpus({0, 1, 4, 5, 9}, 2), ElementsAre(ElementsAre(0, 1), ElementsAre(4, 5)));
  EXPECT_THAT(partition_cpus({2, 3}, 6), ElementsAre(ElementsAre(2, 3)));
}

}  // namespace
}  // namespace memtide::bench
