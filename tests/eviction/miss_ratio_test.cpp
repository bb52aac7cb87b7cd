// Compares the cache's misses with those of an exact LRU of the same size, in virtual time, with all memory
// local and with three quarters of it remote. The ratios are printed.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "tools/sim/search/lru_comparison.h"

namespace memtide::sim {
namespace {

// The tenant has 8 MiB, which hold 14,000 values of 500 B. At that many requests a second, a second is about
// one turnover of missed keys.
constexpr std::string_view kFileFormat = R"(
servers = {server_count}
page_size = "64KiB"
phase = [{{ name = "before", duration = "10s" }}, {{ name = "after", duration = "10s" }}]
[[tenant]]
name = "subject"
size = "{local_mib}MiB"
prefill = 0
{sources}
)";
constexpr std::string_view kLender = "[[tenant]]\nname = 'lender'\nsize = '6MiB'\nfloor = 0\nrate = 0";

struct TestCase {
  std::string name;
  // Bounds the misses of the first source in the second phase. See MissCounts::get_equal_memory_ratio.
  double max_ratio_to_lru = 0;
  std::vector<std::string> sources;  // The keys of inline TOML tables. The default value size is 500 B.
};

void PrintTo(const TestCase& test_case, std::ostream* stream) { *stream << test_case.name; }

double measure_ratio_to_lru(const TestCase& test_case, bool is_borrowing) {
  std::string sources = "source = [";
  for (const std::string& source : test_case.sources) {
    const bool has_size = source.find("value_size") != std::string::npos;
    sources += fmt::format("{{ {}{} }},", source, has_size ? "" : ", value_size = '500B'");
  }
  const std::string text =
      fmt::format(kFileFormat, fmt::arg("server_count", is_borrowing ? 2 : 1),
                  fmt::arg("local_mib", is_borrowing ? 2 : 8), fmt::arg("sources", sources + "]"));
  const Result<bench::Workload> workload =
      bench::parse_workload(text + std::string(is_borrowing ? kLender : ""), test_case.name, {});
  if (!workload) throw std::invalid_argument(workload.error());
  const Comparison comparison = compare_with_lru(*workload);
  const MissCounts& counts = comparison.phases[1][0];
  EXPECT_EQ(comparison.wrong_values, 0);
  EXPECT_GT(counts.gets, 5000);
  return counts.get_equal_memory_ratio();
}

class MissRatioTest : public testing::TestWithParam<TestCase> {};

TEST_P(MissRatioTest, StaysBelowItsRatioToLru) {
  const TestCase& test_case = GetParam();
  const double local_ratio = measure_ratio_to_lru(test_case, /*is_borrowing=*/false);
  const double remote_ratio = measure_ratio_to_lru(test_case, /*is_borrowing=*/true);
  fmt::print("{}: {:.3f} of LRU's misses if local, {:.3f} if mostly remote\n", test_case.name, local_ratio,
             remote_ratio);
  EXPECT_LT(std::max(local_ratio, remote_ratio), test_case.max_ratio_to_lru);
}

constexpr const char* kZipf = "rate = 14000, keys = 70000, alpha = 0.9";
constexpr const char* kSmallZipf = "rate = 14000, keys = 20000, alpha = 0.8";

INSTANTIATE_TEST_SUITE_P(
    GainsOverLru, MissRatioTest,
    testing::Values(
        TestCase{"Zipf", 0.93, {kZipf}},
        TestCase{"VariedSizes",
                 0.75,
                 {"rate = 14000, keys = 70000, alpha = 0.9, value_size = '250B', value_sigma = 1.2"}},
        TestCase{"BimodalSizes",
                 0.6,
                 {"rate = 10000, keys = 20000, alpha = 0.9, value_size = ['20B', '20B', '20B', '7000B']"}},
        TestCase{"ZipfBesideAScan", 0.6, {kSmallZipf, "rate = 7000, pattern = 'scan'"}},
        TestCase{"LargeItemsBesideASmallScan",
                 0.5,
                 {"rate = 1500, keys = 900, alpha = 0.7, value_size = '7000B'",
                  "rate = 14000, pattern = 'scan', value_size = '40B'"}},
        TestCase{"ZipfBesideUnreadOverwrites",
                 0.7,
                 {kSmallZipf, "rate = 7000, keys = 20000, alpha = 0.8, writes = 1"}},
        TestCase{"Loop", 0.45, {"rate = 14000, pattern = 'loop', keys = 18000"}}),
    testing::PrintToStringParamName());

INSTANTIATE_TEST_SUITE_P(
    LruIsHardToBeat, MissRatioTest,
    testing::Values(
        TestCase{"Overwrites", 1.05, {"rate = 14000, keys = 25000, alpha = 0.9, writes = 0.5"}},
        TestCase{"DriftingHotSet", 1.1, {"rate = 14000, keys = 10000, alpha = 0.7, drift = 1400"}},
        TestCase{"NewHotSet",
                 1.2,
                 {"rate = 14000, keys = 42000, alpha = 0.8, phase.after = { key_set = 'new', keys = 11000, "
                  "alpha = 0.5 }"}},
        TestCase{"WritesThatAreReadOnce",
                 1.05,
                 {"rate = 7000, pattern = 'session', read_delay = '0.9s', on_miss = 'nothing'"}},
        TestCase{"SessionsOfVariedSizes",
                 1.05,
                 {"rate = 2000, pattern = 'session', read_delay = '0.6s', read_share = 0.3, reads = 2, "
                  "on_miss = 'nothing', value_size = '1500B', value_sigma = 1"}},
        TestCase{"SessionsAmongZipfReads",
                 1.05,
                 {"rate = 2000, pattern = 'session', read_delay = '0.6s', on_miss = 'nothing'", kZipf}},
        TestCase{"SessionsThatStartWithAMiss",
                 1.05,
                 {"rate = 2000, pattern = 'session', first_request = 'get', read_delay = '0.6s', on_miss = "
                  "'nothing'",
                  kZipf}},
        TestCase{"WritesThatBeginToBeRead",
                 1.15,
                 {"rate = 4000, pattern = 'session', first_request = 'get', read_share = 0, read_delay = "
                  "'0.5s', on_miss = 'nothing', phase.after.read_share = 1",
                  kSmallZipf}}),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace memtide::sim
