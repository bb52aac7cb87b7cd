#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <algorithm>

#include "tests/bench/sample_workloads.h"

namespace memtide::bench {
namespace {

using testing::HasSubstr;

const std::string kGroupWorkload = R"(servers = 4
phase = [{ name = "base", duration = "2s" }, { name = "big-sale", duration = "1m" }]
measure_from = "big-sale"
[[tenant]]
name = "shop"
count = 5
servers = ["0-1", 3]
size = "32MiB"
value_size = "946B"
ttl = "3s"
rate = 1000
working_set = "1000000B"
phase.big-sale = { rate = 9000, pattern = "loop" }
[[tenant]]
name = "archive"
servers = 2
size = "64MiB"
floor = "8MiB"
rate = 10
keys = 7
)";

std::string get_error(const std::string& text) {
  const Result<Workload> workload = parse_workload(text, "test.toml", {});
  return workload ? "no error" : workload.error();
}

TEST(WorkloadTest, ExpandsGroupsOverTheirServers) {
  const Workload workload = parse_workload(kGroupWorkload, "directory/sale.toml", {}).value();
  EXPECT_EQ(workload.name, "sale");
  EXPECT_EQ(workload.get_total_bytes(), 224 * kMiB);
  std::vector<std::pair<std::string, uint32_t>> placement;
  placement.reserve(workload.tenants.size());
  for (const Tenant& tenant : workload.tenants) placement.emplace_back(tenant.name, tenant.server_index);
  const decltype(placement) expected = {{"shop-0", 0}, {"shop-1", 1}, {"shop-2", 3},
                                        {"shop-3", 0}, {"shop-4", 1}, {"archive", 2}};
  EXPECT_EQ(placement, expected);
  EXPECT_NE(workload.tenants[0].seed, workload.tenants[1].seed);
}

TEST(WorkloadTest, PhaseOverridesOnlyTheKeysThatItNames) {
  const Workload workload = parse_workload(kGroupWorkload, "test.toml", {}).value();
  const Tenant& shop = workload.tenants.front();
  EXPECT_EQ(shop.floor_bytes, 16 * kMiB);
  EXPECT_EQ(shop.sources[0].traffic[0].requests_per_second, 1000);
  EXPECT_EQ(shop.sources[0].traffic[0].pattern, Pattern::kZipf);
  EXPECT_EQ(shop.sources[0].traffic[1].requests_per_second, 9000);
  EXPECT_EQ(shop.sources[0].traffic[1].pattern, Pattern::kLoop);
  EXPECT_EQ(shop.sources[0].traffic[1].key_count, 1000);  // 30 + 946 + 24 bytes each.
  EXPECT_EQ(shop.role, Role::kSurging);
  EXPECT_EQ(shop.surge_phase, 1);
  EXPECT_EQ(shop.last_surge_phase, 1);
  EXPECT_EQ(workload.tenants.back().role, Role::kDonor);
  EXPECT_FALSE(workload.phases[0].is_measured);
  EXPECT_TRUE(workload.phases[1].is_measured);
  EXPECT_EQ(workload.get_duration_seconds(), 62);
}

TEST(WorkloadTest, SlowdownStretchesTimeAndKeepsTheRequestCount) {
  const Workload workload = parse_workload(kGroupWorkload, "test.toml", {.slowdown = 2}).value();
  EXPECT_EQ(workload.get_duration_seconds(), 124);
  EXPECT_EQ(workload.tenants[0].sources[0].traffic[1].requests_per_second, 4500);
  EXPECT_EQ(workload.tenants[0].sources[0].ttl_seconds, 6);
}

TEST(WorkloadTest, FingerprintIgnoresSpellingButNotMeaning) {
  const auto get_fingerprint = [](const std::string& text, const WorkloadOptions& options = {}) {
    return parse_workload(text, "test.toml", options).value().fingerprint;
  };
  const std::string retyped =
      "\xEF\xBB\xBF" + absl::StrReplaceAll(kGroupWorkload, {{"\n", "\r\n"},
                                                            {"32MiB", "32 mb"},
                                                            {"\"loop\"", "'Loop'"},
                                                            {"value_size", "Value-Size"},
                                                            {"9000", "\"9000\""}});
  const uint64_t expected = get_fingerprint(kGroupWorkload);
  EXPECT_EQ(get_fingerprint(retyped), expected);
  EXPECT_NE(get_fingerprint(absl::StrReplaceAll(kGroupWorkload, {{"9000", "9001"}})), expected);
  EXPECT_NE(get_fingerprint(kGroupWorkload, {.seed = 2}), expected);
}

TEST(WorkloadTest, ValueSizesFollowTheLogNormalDistribution) {
  const Workload workload =
      make_single_tenant_workload("rate = 1\nkeys = 1\nvalue_size = '1000B'\nvalue_sigma = 1");
  std::vector<uint32_t> sizes(20'000);
  for (KeyId key = 0; key < sizes.size(); ++key) sizes[key] = get_value_bytes(workload.tenants[0], key);
  std::ranges::sort(sizes);
  EXPECT_NEAR(sizes[10'000], 1000, 40);
  EXPECT_NEAR(sizes[16'827], 2718, 150);  // One standard deviation above the median.
}

TEST(WorkloadTest, ReadsTheLinkAndThePauses) {
  using namespace std::chrono_literals;
  const std::string text =
      "link = { round_trip = '2ms', jitter = '500 us', rate = '800Mbit/s', queue = '20ms' }\n"
      "pause = { servers = [0, '2-3'], share = 0.3, duration = '3ms' }\n" +
      kGroupWorkload;
  const Workload workload = parse_workload(text, "test.toml", {.slowdown = 2}).value();
  EXPECT_THAT(workload.link, testing::Optional(testing::FieldsAre(2ms, 500us, 50'000'000, 20ms)));
  EXPECT_THAT(workload.pauses,
              testing::Optional(testing::FieldsAre(testing::ElementsAre(0, 2, 3), 0.3, 3ms)));
}

TEST(WorkloadTest, ErrorsInTheLinkAndThePausesNameTheCause) {
  const std::vector<std::array<std::string, 2>> cases = {
      {"link = { delay = '2ms' }", R"(test.toml:1: unknown key "delay" in [link])"},
      {"link = { rate = '0' }", "test.toml:1: rate: "},
      {"link = { rate = 500 }", "test.toml:1: rate: "},
      {"link = { jitter = '2s' }", "test.toml:1: jitter: 2s is out of range"},
      {"pause = { servers = 0, share = 0.3 }", R"(lacks the required key "duration")"},
      {"pause = { servers = 0, share = 30, duration = '3ms' }", "test.toml:1: share: 30 is out of range"},
      {"pause = { servers = 4, share = 0.3, duration = '3ms' }", R"("4" is not a server index)"},
      {"pause = { servers = [], share = 0.3, duration = '3ms' }", "test.toml:1: servers lists no server"}};
  for (const auto& [line, expected] : cases) {
    EXPECT_THAT(get_error(fmt::format("{}\n{}", line, kGroupWorkload)), HasSubstr(expected));
  }
  EXPECT_THAT(
      get_error("link = {}\n" + absl::StrReplaceAll(kGroupWorkload, {{"servers = 4", "servers = 251"}})),
      HasSubstr("test.toml:1: a workload with a link has at most 250 servers"));
}

TEST(WorkloadTest, ErrorsNameTheLineAndTheCause) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"count = 5", "cuont = 5", R"(test.toml:6: unknown key "cuont")"},
      {"count = 5", "count = 20001", "test.toml:6: count: 20001 is out of range"},
      {"\"0-1\"", "\"0-4\"", R"(test.toml:7: servers: "0-4" is not a server index or a range within "0-3")"},
      {"servers = 4", "servers = 4\nracks = 5", "test.toml:2: racks exceeds servers"},
      {"servers = 2", "servers = 1", "test.toml:1: server 2 has no tenant"},
      {"\"8MiB\"", "\"65MiB\"", "test.toml:18: floor exceeds size"},
      {"\"946B\"", "\"65MiB\"", "test.toml:9: value_size: 65MiB is out of range"},
      {"phase.big-sale", "phase.sael", R"(test.toml:13: unknown key "sael" in [tenant.phase])"},
      {"\"loop\"", "\"trace\"", "test.toml:13: the pattern trace requires"},
      {"\"archive\"", "\"shop-3\"", R"(test.toml:15: duplicate tenant name "shop-3")"},
      {"keys = 7", "", "test.toml:14: the patterns zipf and loop require keys or working_set"},
      {"keys = 7", "trace = 'missing.csv'", "test.toml:20: trace: missing.csv is not a file; pass --trace"},
      {"keys = 7", "keys = 7\nwrites = 0.6\ndeletes = 0.6", "test.toml:21: the sum of writes and deletes"},
      {"rate = 10\n", "rate = nan\n", "test.toml:19: rate: nan is out of range"},
      {"rate = 10\n", "rate = 1e8\npattern = 'scan'\n", "test.toml:15: the tenant could use more than"},
      {"\"base\"", "\"Big_Sale\"", R"(test.toml:2: duplicate phase name "big_sale")"}};
  for (const auto& [original, replacement, expected] : cases) {
    EXPECT_THAT(get_error(absl::StrReplaceAll(kGroupWorkload, {{original, replacement}})),
                HasSubstr(expected));
  }
  EXPECT_THAT(get_error(absl::StrReplaceAll(kGroupWorkload, {{"count = 5", "count = 9999"}, {"1m", "1d"}})),
              HasSubstr("tenant-seconds"));
  EXPECT_THAT(get_error(""), HasSubstr(R"(lacks the required key "servers")"));
}

}  // namespace
}  // namespace memtide::bench
