#include <gmock/gmock.h>

#include <set>

#include "tests/bench/sample_workloads.h"
#include "tools/sim/search/search_report.h"
#include "tools/workload/lru_cache.h"
#include "tools/workload/random_workload.h"

namespace memtide::sim {
namespace {

using bench::Operation;

bench::Workload generate_workload(uint64_t seed) {
  Result<bench::Workload> workload =
      bench::parse_workload(bench::generate_workload_file(seed), fmt::format("seed-{}.toml", seed), {});
  if (!workload) throw std::invalid_argument(workload.error());
  return std::move(*workload);
}

void collect_features(const bench::Source& source, std::set<std::string>& features) {
  const auto add_if = [&](bool condition, const char* feature) {
    if (condition) features.insert(feature);
  };
  add_if(source.ttl_seconds > 0, "ttl");
  add_if(!source.fills_misses, "no fills");
  add_if(std::ranges::min(*source.value_sizes) <= 10, "tiny values");
  add_if(std::ranges::max(*source.value_sizes) >= 4 * kMiB, "huge values");
  for (const bench::Traffic& traffic : source.traffic) {
    add_if(traffic.pattern == bench::Pattern::kZipf, traffic.alpha == 0 ? "uniform" : "zipf");
    add_if(traffic.pattern == bench::Pattern::kLoop, "loop");
    add_if(traffic.pattern == bench::Pattern::kScan, "scan");
    add_if(traffic.pattern == bench::Pattern::kSession,
           traffic.starts_with_miss ? "miss, set, get" : "set, get");
    add_if(traffic.drift_keys_per_second > 0, "drift");
    add_if(traffic.load_share == 1, "bulk load");
    add_if(traffic.write_share > 0, "overwrites");
    add_if(traffic.delete_share > 0, "deletes");
    add_if(traffic.key_set != source.traffic.front().key_set, "new keys");
  }
}

TEST(RandomWorkloadTest, SeedsAreValidAndCoverEveryKindOfTraffic) {
  std::set<std::string> features;
  for (uint64_t seed = 1; seed <= 1000; ++seed) {
    const bench::Workload workload = generate_workload(seed);
    const uint64_t size_bytes = workload.tenants[0].size_bytes;
    ASSERT_GE(size_bytes, 16 * kMiB);
    if (size_bytes > 4 * kGiB) features.insert("large tenant");
    if (get_borrowed_bytes(workload) > 12 * size_bytes) features.insert("mostly borrowed");
    for (const bench::Source& source : workload.tenants[0].sources) collect_features(source, features);
  }
  EXPECT_THAT(features, testing::UnorderedElementsAre(
                            "ttl", "no fills", "tiny values", "huge values", "uniform", "zipf", "loop",
                            "scan", "miss, set, get", "set, get", "drift", "bulk load", "overwrites",
                            "deletes", "new keys", "large tenant", "mostly borrowed"));
}

TEST(LruCacheTest, EvictsExpiresAndFillsBySource) {
  const bench::Workload workload = bench::make_single_tenant_workload(
      "value_size = '70B'\nrate = 1\nkeys = 9\nsource = { value_size = '70B', rate = 1, keys = 9, ttl = "
      "'2s', on_miss = 'nothing' }");
  const bench::KeyId expiring_key = workload.tenants[0].sources[1].first_key;
  bench::LruCache cache(workload.tenants[0], 3 * 110, 10);
  EXPECT_FALSE(cache.apply_request({expiring_key}));
  EXPECT_FALSE(cache.apply_request({expiring_key}));
  for (const bench::KeyId key : {0, 1, 2, 0, 3}) cache.apply_request({key});
  EXPECT_FALSE(cache.get_distance(1));
  EXPECT_EQ(cache.get_distance(2), 330);
  cache.apply_request({3, Operation::kDelete});
  cache.apply_request({expiring_key, Operation::kSet});
  cache.advance_time(1.99);
  EXPECT_TRUE(cache.apply_request({expiring_key}));
  cache.advance_time(2);
  EXPECT_EQ(cache.get_used_bytes(), 220);
  EXPECT_EQ(cache.get_stored_bytes(), 5 * 110);
}

TEST(LruComparisonTest, LoopBetweenTheTwoLruSizesMissesOnlyInTheSmaller) {
  const Comparison comparison = compare_with_lru(
      bench::make_single_tenant_workload("rate = 1000\npattern = 'loop'\nkeys = 900\nprefill = 0"));
  EXPECT_GT(comparison.total.gets, 9000);
  EXPECT_EQ(comparison.total.small_lru_misses, comparison.total.gets);
  EXPECT_EQ(comparison.total.equal_lru_misses, 0);
  EXPECT_EQ(comparison.phases[0][0].equal_lru_misses, 900);
}

TEST(LruComparisonTest, BorrowingRunIsDeterministicAndVerified) {
  const bench::Workload workload = bench::make_single_tenant_workload(
      "rate = 2000\nkeys = 8000\nwrites = 0.1\ndeletes = 0.02\nttl = '7s'\nvalue_size = '600B'\n"
      "[[tenant]]\nname = 'lender'\nsize = '2MiB'\nfloor = '1MiB'\nrate = 0");
  const Comparison comparison = compare_with_lru(workload);
  EXPECT_EQ(comparison.remote_bytes, kMiB);
  EXPECT_GT(comparison.work.remote_read_bytes, 0);
  EXPECT_GT(comparison.work.transferred_bytes, 0);
  EXPECT_EQ(comparison.wrong_values, 0);
  EXPECT_EQ(compare_with_lru(workload).total, comparison.total);
}

TEST(SearchReportTest, OneWorkloadInAHundredMayExceedOnlyTheFirstBound) {
  const auto make_comparison = [](uint64_t cache_misses) {
    return Comparison{.total = {10'000, cache_misses, 1000, 900}};
  };
  std::vector<Comparison> comparisons(100, make_comparison(1069));
  comparisons[0] = make_comparison(1249);
  EXPECT_TRUE(meets_bounds(comparisons));
  comparisons[0] = make_comparison(1251);
  EXPECT_FALSE(meets_bounds(comparisons));
  comparisons[0] = comparisons[1] = make_comparison(1071);
  EXPECT_FALSE(meets_bounds(comparisons));
}

}  // namespace
}  // namespace memtide::sim
