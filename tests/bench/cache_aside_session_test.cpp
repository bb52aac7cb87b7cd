#include "tools/bench/load/cache_aside_session.h"

#include <gmock/gmock.h>

#include "tests/bench/sample_workloads.h"

namespace memtide::bench {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr uint32_t kValueBytes = 40;
constexpr uint64_t kSecret = 7;

class CacheAsideSessionTest : public testing::Test {
 protected:
  std::string format_key(KeyId key) const {
    std::string text;
    state_.format.append_key(text, key);
    return text;
  }

  static std::string make_value(KeyId key, uint32_t version, uint64_t secret = kSecret) {
    std::string value;
    ItemFormat(0, kMinKeyBytes, secret).append_value(value, key, version, kValueBytes);
    return value;
  }

  std::string format_hit(KeyId key, const std::string& value) const {
    return fmt::format("VALUE {} 0 {}\r\n{}\r\n", format_key(key), value.size(), value);
  }

  void submit_requests(const std::vector<Request>& requests) {
    session_.submit_requests(requests, {{}, 1, 2});
  }

  void exchange_messages(const std::vector<Request>& requests, const std::string& replies) {
    submit_requests(requests);
    session_.get_output().clear();
    EXPECT_EQ(session_.consume_replies(replies, TimePoint(std::chrono::milliseconds(3))).value_or(0),
              replies.size());
  }

  // The versions of successive sets are 1, 2, and so on.
  void store_key(KeyId key) { exchange_messages({{key, Operation::kSet}}, "STORED\r\n"); }
  void read_value(KeyId key, const std::string& value) {
    exchange_messages({{key}}, format_hit(key, value) + "END\r\n");
  }
  const Counters& get_counters() const { return state_.result.phases[1]; }

  Workload workload_ = make_single_tenant_workload("rate = 1\nkeys = 9\nvalue_size = '40B'\nttl = '1m'");
  std::vector<PhaseLatencies> latencies_{2};
  TenantState state_{workload_.tenants[0], ItemFormat(0, kMinKeyBytes, kSecret),
                     make_tenant_result(workload_, workload_.tenants[0]), latencies_};
  CacheAsideSession session_{state_};
};

TEST_F(CacheAsideSessionTest, JoinsAdjacentGetsAndKeepsTheOrder) {
  submit_requests({{1}, {2}, {3, Operation::kDelete}, {4}, {5, Operation::kSet}});
  EXPECT_EQ(session_.get_output(),
            fmt::format("get {} {}\r\ndelete {}\r\nget {}\r\nset {} 0 60 40\r\n{}\r\n", format_key(1),
                        format_key(2), format_key(3), format_key(4), format_key(5), make_value(5, 1)));
}

TEST_F(CacheAsideSessionTest, CountsAndFillsTheKeysThatAReplySkips) {
  store_key(2);
  exchange_messages({{1}, {2}, {3}}, format_hit(2, make_value(2, 1)) + "END\r\n");
  EXPECT_EQ(get_counters().gets, 3);
  EXPECT_EQ(get_counters().misses, 2);
  EXPECT_EQ(get_counters().get_wrong_values(), 0);
  EXPECT_EQ(state_.result.database_reads[2], 2);
  EXPECT_NEAR(to_seconds(latencies_[1].cache.get_quantile(0.5)), 0.003, 0.0001);
  EXPECT_THAT(session_.get_output(), StartsWith("set " + format_key(1)));
  EXPECT_THAT(session_.get_output(), HasSubstr("set " + format_key(3)));
}

TEST_F(CacheAsideSessionTest, GetsInFlightShareOneDatabaseRead) {
  submit_requests({{1}, {1}});
  exchange_messages({{1}}, "END\r\nEND\r\n");
  EXPECT_EQ(get_counters().misses, 1);
  EXPECT_EQ(get_counters().coalesced_misses, 2);
  EXPECT_EQ(get_counters().sets, 1);
  exchange_messages({{1}}, "STORED\r\nEND\r\n");
  EXPECT_EQ(get_counters().misses, 2);
}

TEST_F(CacheAsideSessionTest, FillsWaitForASaturatedDatabase) {
  using std::chrono::milliseconds;
  state_.database.emplace(Database{milliseconds(10), 2});
  state_.database_timeout = milliseconds(25);
  // The replies arrive at 3 ms. Two reads end at 13 ms, two at 23 ms, and the fifth times out at 28 ms.
  exchange_messages({{1}, {2}, {3}, {4}, {5}}, "END\r\n");
  exchange_messages({{1}}, "END\r\n");
  EXPECT_EQ(get_counters().misses, 5);
  EXPECT_EQ(get_counters().coalesced_misses, 1);
  for (const auto& [quantile, seconds] : {std::pair(0.49, 0.013), {0.8, 0.023}, {1, 0.028}}) {
    EXPECT_NEAR(to_seconds(latencies_[1].application.get_quantile(quantile)), seconds, 0.0005);
  }
  for (const auto& [time, set_count] : {std::pair(12, 0), {13, 2}, {22, 2}, {23, 4}, {1000, 4}}) {
    session_.submit_due_fills(TimePoint(milliseconds(time)));
    EXPECT_EQ(get_counters().sets, set_count) << time;
  }
}

TEST_F(CacheAsideSessionTest, SourceWithoutFillsSendsNoSetAfterAMiss) {
  workload_.tenants[0].sources[0].fills_misses = false;
  exchange_messages({{1}, {1}}, "END\r\n");
  EXPECT_EQ(get_counters().misses, 2);
  EXPECT_EQ(get_counters().unfilled_misses, 2);
  EXPECT_EQ(session_.get_output(), "");
}

TEST_F(CacheAsideSessionTest, StoresAndVerifiesTheRecordsOfACorpus) {
  Source& source = workload_.tenants[0].sources[0];
  source.corpus = std::make_shared<Corpus>(Corpus{"first", "second"});
  source.value_sizes = std::make_shared<std::vector<uint32_t>>(std::vector{5U, 6U});
  submit_requests({{1, Operation::kSet}});
  EXPECT_EQ(session_.get_output(), "set " + format_key(1) + " 0 60 6\r\nsecond\r\n");
  exchange_messages({}, "STORED\r\n");
  read_value(1, "second");
  EXPECT_EQ(get_counters().get_wrong_values(), 0);
  read_value(1, "first");
  EXPECT_EQ(get_counters().corrupt_values, 1);
  exchange_messages({{1, Operation::kDelete}}, "DELETED\r\n");
  read_value(1, "second");
  EXPECT_EQ(get_counters().stale_values, 1);
}

TEST_F(CacheAsideSessionTest, AcceptsRepliesSplitAtAnyByte) {
  submit_requests({{1, Operation::kSet}, {1}, {1, Operation::kDelete}});
  std::string buffered;
  for (const char byte : "STORED\r\n" + format_hit(1, make_value(1, 1)) + "END\r\nDELETED\r\n") {
    buffered.erase(0, session_.consume_replies(buffered += byte, {}).value());
  }
  EXPECT_EQ(session_.get_pending_count(), 0);
  EXPECT_EQ(get_counters().get_database_reads() + get_counters().get_wrong_values(), 0);
}

TEST_F(CacheAsideSessionTest, DetectsAnOlderVersion) {
  store_key(1);
  store_key(1);
  read_value(1, make_value(1, 2));
  EXPECT_EQ(get_counters().stale_values, 0);
  read_value(1, make_value(1, 1));
  EXPECT_EQ(get_counters().stale_values, 1);
}

TEST_F(CacheAsideSessionTest, DetectsAValueThatSurvivesADeleteOrARefusedSet) {
  store_key(1);
  store_key(2);
  exchange_messages({{1, Operation::kDelete}, {2, Operation::kSet}},
                    "NOT_FOUND\r\nSERVER_ERROR out of memory\r\n");
  read_value(1, make_value(1, 1));
  read_value(2, make_value(2, 2));
  EXPECT_EQ(get_counters().stale_values, 2);
  EXPECT_EQ(get_counters().failed_mutations, 1);
}

TEST_F(CacheAsideSessionTest, NotStoredIsAFailedSetThatRemovesTheValue) {
  store_key(1);
  exchange_messages({{1, Operation::kSet}}, "NOT_STORED\r\n");
  EXPECT_EQ(get_counters().failed_mutations, 1);
  EXPECT_EQ(get_counters().get_wrong_values(), 0);
  read_value(1, make_value(1, 1));
  EXPECT_EQ(get_counters().stale_values, 1);
}

TEST_F(CacheAsideSessionTest, DetectsTheLatestSetAfterItsDelete) {
  store_key(1);
  exchange_messages({{1, Operation::kDelete}}, "DELETED\r\n");
  read_value(1, make_value(1, 1));
  EXPECT_EQ(get_counters().stale_values, 1);
}

TEST_F(CacheAsideSessionTest, DetectsAnotherTenantsOrKeysValue) {
  store_key(1);
  read_value(1, make_value(1, 1, kSecret + 1));
  read_value(1, make_value(2, 1));
  EXPECT_EQ(get_counters().foreign_values, 2);
  submit_requests({{1}});
  EXPECT_FALSE(session_.consume_replies(format_hit(2, make_value(2, 1)), {}));
  EXPECT_EQ(get_counters().foreign_values, 3);
}

TEST_F(CacheAsideSessionTest, DetectsEveryFlippedByteAndAWrongLength) {
  store_key(1);
  for (size_t index = 0; index < kValueBytes; ++index) {
    std::string value = make_value(1, 1);
    value[index] ^= 1;
    read_value(1, value);
    ASSERT_EQ(get_counters().get_wrong_values(), index + 1);
  }
  const uint64_t corrupt_values = get_counters().corrupt_values;
  for (const std::string& value : {make_value(1, 1) + "x", make_value(1, 1).substr(0, 39), std::string()})
    read_value(1, value);
  EXPECT_EQ(get_counters().corrupt_values, corrupt_values + 3);
}

TEST_F(CacheAsideSessionTest, UnacknowledgedSetMayOrMayNotTakeEffect) {
  store_key(1);
  store_key(1);
  submit_requests({{1, Operation::kSet}, {2}, {3}});
  session_.fail_pending_requests({});
  EXPECT_EQ(get_counters().failed_gets, 2);
  EXPECT_EQ(get_counters().failed_mutations, 1);
  EXPECT_EQ(state_.result.database_reads[2], 2);
  read_value(1, make_value(1, 2));
  read_value(1, make_value(1, 3));
  EXPECT_EQ(get_counters().stale_values, 0);
  read_value(1, make_value(1, 1));
  EXPECT_EQ(get_counters().stale_values, 1);
}

TEST_F(CacheAsideSessionTest, ErrorReplyFailsGetsButGarbageIsCorrupt) {
  submit_requests({{1}});
  EXPECT_THAT(session_.consume_replies("SERVER_ERROR busy\r\n", {}).error(), HasSubstr("busy"));
  session_.fail_pending_requests({});
  EXPECT_EQ(get_counters().failed_gets, 1);
  EXPECT_EQ(get_counters().get_wrong_values(), 0);
  for (const char* reply : {"STORED\r\n", "END\n", "VALUE k 0 x\r\n", "VALUE k 0 1\r\nabc\r\n"}) {
    submit_requests({{1}});
    EXPECT_FALSE(session_.consume_replies(reply, {})) << reply;
    session_.fail_pending_requests({});
  }
  EXPECT_EQ(get_counters().corrupt_values, 4);
}

}  // namespace
}  // namespace memtide::bench
