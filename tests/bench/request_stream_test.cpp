#include <gmock/gmock.h>

#include <algorithm>
#include <map>
#include <set>
#include <span>

#include "tests/bench/sample_workloads.h"

namespace memtide::bench {
namespace {

std::vector<Request> list_sale_requests(const std::string& settings) {
  const Workload workload = make_single_tenant_workload(settings);
  return list_requests(workload, workload.tenants[0], 1);
}

std::set<KeyId> collect_keys(std::span<const Request> requests) {
  std::set<KeyId> keys;
  for (const Request& request : requests) keys.insert(request.key);
  return keys;
}

TEST(ZipfSamplerTest, MatchesTheExactProbabilities) {
  constexpr uint32_t kRankCount = 50;
  constexpr int kSampleCount = 200'000;
  for (const double alpha : {0.0, 0.5, 1.0, 1.5, 4.0}) {
    RandomEngine engine(1);
    const ZipfSampler sampler(kRankCount, alpha);
    std::vector<int> counts(kRankCount);
    for (int sample = 0; sample < kSampleCount; ++sample) ++counts.at(sampler.sample_rank(engine));
    double total_weight = 0;
    for (uint32_t rank = 1; rank <= kRankCount; ++rank) total_weight += std::pow(rank, -alpha);
    for (uint32_t rank = 0; rank < kRankCount; ++rank) {
      const double expected = kSampleCount * std::pow(rank + 1, -alpha) / total_weight;
      EXPECT_NEAR(counts[rank], expected, 4 * std::sqrt(expected) + 1)
          << "alpha " << alpha << ", rank " << rank;
    }
  }
}

TEST(RequestStreamTest, SameSeedGivesTheSameRequests) {
  Workload workload = make_single_tenant_workload("rate = 500\nkeys = 1000\nwrites = 0.2");
  const std::vector<Request> requests = list_requests(workload, workload.tenants[0], 1);
  EXPECT_EQ(list_requests(workload, workload.tenants[0], 1), requests);
  ++workload.tenants[0].seed;
  EXPECT_NE(list_requests(workload, workload.tenants[0], 1), requests);
}

TEST(RequestStreamTest, BatchesFollowEachPhasesRateAndBounds) {
  const Workload workload =
      make_single_tenant_workload("rate = 0\nkeys = 10\nphase.sale = { rate = 8000, batch_size = 8 }");
  RequestStream stream(workload.phases, workload.tenants[0]);
  double previous_seconds = 10;
  int batch_count = 0;
  for (Batch batch; stream.generate_batch(batch); ++batch_count) {
    ASSERT_EQ(batch.phase_index, 1);
    ASSERT_EQ(batch.requests.size(), 8);
    ASSERT_GE(batch.seconds, std::exchange(previous_seconds, batch.seconds));
  }
  EXPECT_LT(previous_seconds, 20);
  EXPECT_NEAR(batch_count, 10'000, 400);
}

TEST(RequestStreamTest, MixesWritesAndDeletes) {
  const auto requests = list_sale_requests("rate = 5000\nkeys = 100\nwrites = 0.3\ndeletes = 0.1");
  const auto get_share = [&](Operation operation) {
    return std::ranges::count(requests, operation, &Request::operation) /
           static_cast<double>(requests.size());
  };
  EXPECT_NEAR(get_share(Operation::kSet), 0.3, 0.01);
  EXPECT_NEAR(get_share(Operation::kDelete), 0.1, 0.01);
}

TEST(RequestStreamTest, LoopRepeatsItsKeysInOrder) {
  const auto requests = list_sale_requests("rate = 100\nkeys = 37\npattern = 'loop'");
  ASSERT_GT(requests.size(), 100);
  for (size_t index = 1; index < requests.size(); ++index) {
    ASSERT_EQ(requests[index].key, (requests[index - 1].key + 1) % 37);
  }
}

TEST(RequestStreamTest, ScanNeverRepeatsAKey) {
  const Workload workload =
      make_single_tenant_workload("rate = 500\nkeys = 100\nphase.sale.pattern = 'scan'");
  const auto requests = list_requests(workload, workload.tenants[0], 1);
  const std::set<KeyId> keys = collect_keys(requests);
  EXPECT_EQ(keys.size(), requests.size());
  EXPECT_GT(*keys.begin(),
            std::ranges::max(RequestStream(workload.phases, workload.tenants[0]).list_prefill_keys()));
}

TEST(RequestStreamTest, KeySetsAreDisjoint) {
  const Workload workload =
      make_single_tenant_workload("rate = 500\nkeys = 20\nphase.sale.key_set = 'offers'");
  std::set<KeyId> keys = collect_keys(list_requests(workload, workload.tenants[0], 0));
  keys.merge(collect_keys(list_requests(workload, workload.tenants[0], 1)));
  EXPECT_EQ(keys.size(), 40);
}

TEST(RequestStreamTest, DriftReplacesTheHotSet) {
  const auto requests = list_sale_requests("rate = 5000\nkeys = 100\ndrift = 50");
  EXPECT_NEAR(collect_keys(requests).size(), 100 + 50 * 10, 15);
  const std::set<KeyId> first_keys = collect_keys(std::span(requests).first(500));
  for (const KeyId key : collect_keys(std::span(requests).last(500))) EXPECT_FALSE(first_keys.contains(key));
}

TEST(RequestStreamTest, LoadsSetTheKeysInOrder) {
  KeyId expected_key = 0;
  const auto requests = list_sale_requests("rate = 500\nkeys = 37\nphase.sale.loads = 0.5");
  for (const Request& request : requests) {
    if (request.operation != Operation::kSet) continue;
    ASSERT_EQ(request.key, expected_key++ % 37);
  }
  EXPECT_NEAR(expected_key, requests.size() / 2.0, 150);
}

// For each key, the time and the operation of its requests.
using KeyHistories = std::map<KeyId, std::vector<std::pair<double, Operation>>>;

KeyHistories list_key_histories(const Workload& workload) {
  KeyHistories histories;
  RequestStream stream(workload.phases, workload.tenants[0]);
  double previous_seconds = 0;
  for (Batch batch; stream.generate_batch(batch);) {
    EXPECT_GE(batch.seconds, std::exchange(previous_seconds, batch.seconds));
    EXPECT_EQ(batch.phase_index, batch.seconds < 10 ? 0 : 1);
    for (const Request& request : batch.requests)
      histories[request.key].emplace_back(batch.seconds, request.operation);
  }
  return histories;
}

TEST(RequestStreamTest, SessionIsWrittenAndThenReadAfterEachDelay) {
  using enum Operation;
  const std::map<std::string, std::vector<Operation>> cases = {
      {"", {kSet, kGet, kGet}},
      {"first_request = 'get'", {kGet, kGet, kGet}},
      {"first_request = 'get'\non_miss = 'nothing'", {kGet, kSet, kGet, kGet}},
      {"writes = 1\ndeletes = 1", {kSet, kGet, kSet, kGet, kDelete}}};
  for (const auto& [settings, expected] : cases) {
    const KeyHistories histories = list_key_histories(make_single_tenant_workload(
        "pattern = 'session'\nrate = 200\nreads = 2\nread_delay = '3s'\nphase.sale.rate = 0\n" + settings));
    EXPECT_NEAR(histories.size(), 2000, 600);
    for (const auto& [key, history] : histories) {
      ASSERT_TRUE(std::ranges::equal(history, expected, {}, &std::pair<double, Operation>::second))
          << settings;
      ASSERT_NEAR(history.back().first - history.front().first, 6, 1e-9);
    }
  }
}

TEST(RequestStreamTest, ReadShareLeavesSessionsUnread) {
  const KeyHistories histories = list_key_histories(make_single_tenant_workload(
      "pattern = 'session'\nrate = 1000\nread_share = 0.25\ndelay_spread = 5\nphase.sale.rate = 0"));
  const auto is_read = [](const auto& entry) { return entry.second.size() == 2; };
  EXPECT_NEAR(std::ranges::count_if(histories, is_read), 0.25 * histories.size(), 200);
}

TEST(RequestStreamTest, SourcesHaveTheirOwnKeysAndItems) {
  const Workload workload = make_single_tenant_workload(R"(rate = 100
pattern = "scan"
value_size = "10B"
source = [{ rate = 300, pattern = "session", read_share = 0, value_size = "20B", ttl = "5s" },
          { rate = 500, keys = 7, value_size = "3MiB", writes = 1 }])");
  const Tenant& tenant = workload.tenants[0];
  std::map<uint32_t, size_t> key_counts;
  for (const auto& [key, history] : list_key_histories(workload)) {
    const uint32_t value_bytes = get_value_bytes(tenant, key);
    ++key_counts[value_bytes];
    ASSERT_EQ(history.front().second, value_bytes == 10 ? Operation::kGet : Operation::kSet);
    ASSERT_EQ(get_source(tenant, key).ttl_seconds, value_bytes == 20 ? 5 : 0);
  }
  EXPECT_NEAR(key_counts[10], 2000, 600);
  EXPECT_NEAR(key_counts[20], 6000, 1000);
  EXPECT_EQ(key_counts[3 * kMiB], 7);
}

TEST(RequestStreamTest, PrefillStoresColdKeysBeforeHotOnes) {
  const Workload workload =
      make_single_tenant_workload("rate = 1\nkeys = 3\nvalue_size = '970B'\nprefill = 0.5");
  const std::vector<KeyId> keys = RequestStream(workload.phases, workload.tenants[0]).list_prefill_keys();
  ASSERT_EQ(keys.size(), 512);
  EXPECT_EQ(std::set(keys.begin(), keys.end()).size(), 512);
  EXPECT_THAT(std::span(keys).last(3), testing::ElementsAre(2, 1, 0));
}

TEST(RequestStreamTest, TraceRepeatsWithItsOperationsAndSizes) {
  Workload workload = make_single_tenant_workload("rate = 100\nkeys = 1\nvalue_size = '77B'");
  Tenant& tenant = workload.tenants[0];
  tenant.sources[0].trace = std::make_shared<Trace>(Trace{{{0}, {1, Operation::kSet}, {0}}, {500, 0}});
  tenant.sources[0].traffic[1].pattern = Pattern::kTrace;
  const auto requests = list_requests(workload, tenant, 1);
  ASSERT_GT(requests.size(), 6);
  for (size_t index = 0; index < requests.size(); ++index)
    ASSERT_EQ(requests[index], tenant.sources[0].trace->requests[index % 3]);
  EXPECT_EQ(get_value_bytes(tenant, 0), 500);
  EXPECT_EQ(get_value_bytes(tenant, 1), 77);
  EXPECT_THAT(collect_keys(list_requests(workload, tenant, 0)), testing::ElementsAre(2));
}

}  // namespace
}  // namespace memtide::bench
