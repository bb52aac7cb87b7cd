// `lru_crawler metadump` and `mgdump`, while items move between the tiers and the index changes its size.
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <set>

#include "tests/frontend/session_client.h"

namespace memtide {
namespace {

using testing::Contains;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;

// The keys of an mgdump that start with `prefix`.
std::multiset<std::string> parse_keys(const std::string& dump, const std::string& prefix) {
  EXPECT_THAT(dump, EndsWith("EN\r\n"));
  std::multiset<std::string> keys;
  for (const std::string& line : std::vector<std::string>(absl::StrSplit(dump, "\r\n"))) {
    if (line.starts_with("mg " + prefix)) keys.insert(line.substr(3));
  }
  return keys;
}

class DumpTest : public testing::Test {
 protected:
  std::multiset<std::string> store_items(const std::string& prefix, int count, size_t value_bytes = 20) {
    std::multiset<std::string> keys;
    for (int index = 0; index < count; ++index) {
      const std::string key = prefix + std::to_string(index);
      EXPECT_EQ(writer_.set(key, std::string(value_bytes, 'v')), Status::kOk);
      keys.insert(key);
    }
    return keys;
  }
  std::string finish_dump() {
    std::string dump;
    do {
      dump += client_.run_turn();
    } while (!client_.needs_input());
    return dump;
  }

  CacheHarness harness_{kTieredCache};
  TestClient writer_{harness_};
  SessionClient client_{harness_};
};

TEST_F(DumpTest, MetadumpHasTheFieldsOfMemcachedInBothTiers) {
  const UnixSeconds now = harness_.get_unix_time();
  client_.send_request("ms a%b/~ 3 T100 E7\r\nabc\r\nget a%b/~\r\n");
  const std::string fields =
      fmt::format("key=a%25b%2F~ exp={} la={} cas=7 fetch=yes cls=1 size=8\n", now + 100, now);
  EXPECT_EQ(client_.send_request("lru_crawler metadump all\r\nmn\r\n"), fields + "END\r\nMN\r\n");
  demote_all_items(harness_);
  EXPECT_THAT(client_.send_request("lru_crawler metadump hash\r\n"), HasSubstr(fields));
  EXPECT_GT(client_.get_round_trip_count(), 0);
  client_.send_request("touch a%b/~ 0\r\n");
  EXPECT_THAT(client_.send_request("lru_crawler metadump 1\r\n"), HasSubstr("key=a%25b%2F~ exp=-1 "));
}

TEST_F(DumpTest, MgdumpEncodesBinaryKeys) {
  client_.send_request("ms AAEg 1 b\r\nx\r\n");
  EXPECT_EQ(client_.send_request("lru_crawler mgdump all\r\n"), "mg AAEg b\r\nEN\r\n");
}

TEST_F(DumpTest, ChecksItsArguments) {
  store_items("k", 1);
  EXPECT_EQ(
      client_.send_request("lru_crawler metadump 2,3\r\nlru_crawler mgdump 2\r\nlru_crawler mgdump 2,1\r\n"),
      "END\r\nEN\r\nmg k0\r\nEN\r\n");
  for (const char* classes : {"0", "64", "x", "1,"}) {
    EXPECT_EQ(client_.send_request(fmt::format("lru_crawler metadump {}\r\n", classes)),
              "BADCLASS invalid class id\r\n");
  }
  EXPECT_EQ(client_.send_request("lru_crawler\r\nlru_crawler metadump\r\nlru_crawler crawl all\r\n"),
            "ERROR\r\nERROR\r\nERROR\r\n");
}

TEST_F(DumpTest, OmitsExpiredDeletedAndFlushedItems) {
  client_.send_request("ms old 1 T5\r\nx\r\nms gone 1\r\nx\r\nms kept 1\r\nx\r\n");
  demote_all_items(harness_);
  client_.send_request("ms local 1 T5\r\nx\r\nmd gone\r\n");
  harness_.advance_time(std::chrono::seconds(5));
  std::multiset<std::string> keys = parse_keys(client_.send_request("lru_crawler mgdump all\r\n"), "");
  std::erase_if(keys, [](const std::string& key) { return key.starts_with("filler"); });
  EXPECT_THAT(keys, testing::ElementsAre("kept"));
  EXPECT_EQ(client_.send_request("flush_all\r\nlru_crawler mgdump all\r\n"), "OK\r\nEN\r\n");
}

TEST_F(DumpTest, IsNoAccess) {
  store_items("k", 100);
  demote_all_items(harness_);
  const CacheCounters counters = harness_.get_cache().get_counters();
  for (int pass = 0; pass < 6; ++pass)
    EXPECT_THAT(client_.send_request("lru_crawler metadump all\r\n"), Not(HasSubstr("fetch=yes")));
  EXPECT_EQ(harness_.get_cache().get_counters().values, counters.values);
}

TEST_F(DumpTest, ListsEachLastingItemOnceWhileItemsMoveAndTheIndexGrows) {
  std::multiset<std::string> expected_keys = store_items("k", 1500);
  expected_keys.merge(store_items("k-chain", 5, 5000));
  harness_.lease_pages(1, 400);
  const uint64_t index_bytes = harness_.get_usage().index_bytes;
  client_.set_limits({.output_bytes = 100});
  client_.append_input("lru_crawler mgdump all\r\n");
  std::string dump;
  for (int turn = 0; turn == 0 || !client_.needs_input(); ++turn) {
    dump += client_.run_turn();
    if (turn < 100) store_items(fmt::format("new{}:", turn), 60, 200);
    if (turn == 50) harness_.lease_pages(2, 400);
    if (turn == 60) harness_.get_cache().release_remote_pages(1, UINT32_MAX);
    writer_.get(fmt::format("k{}", turn % 10));  // These move home.
  }
  ASSERT_EQ(harness_.get_counter(Counter::kEvictedItems), 0);
  EXPECT_GT(harness_.get_usage().index_bytes, 2 * index_bytes);
  EXPECT_GT(client_.get_round_trip_count(), 0);
  EXPECT_LT(client_.get_peak_output_bytes(), 200);
  EXPECT_EQ(parse_keys(dump, "k"), expected_keys);
}

TEST_F(DumpTest, WaitsForASilentLenderAndOmitsTheItemsOfALostOne) {
  const std::multiset<std::string> expected_keys = store_items("k", 100);
  demote_all_items(harness_);
  Lender& lender = harness_.get_lender(1);
  lender.set_suspect(true);
  lender.set_silent(true);
  const std::string start = client_.send_request("lru_crawler mgdump all\r\n");
  ASSERT_TRUE(client_.is_blocked());
  lender.set_suspect(false);
  EXPECT_EQ(parse_keys(start + finish_dump(), "k"), expected_keys);
  lender.set_crashed();
  EXPECT_THAT(parse_keys(client_.send_request("lru_crawler mgdump all\r\n"), "k"), testing::IsEmpty());
}

TEST_F(DumpTest, RepeatsFailedReads) {
  const std::multiset<std::string> expected_keys = store_items("k", 300);
  demote_all_items(harness_);
  harness_.get_network().set_faults({.failure_rate = 0.2});
  EXPECT_EQ(parse_keys(client_.send_request("lru_crawler mgdump all\r\n"), "k"), expected_keys);
}

TEST_F(DumpTest, NeedsALoginButNoWritePermission) {
  store_items("k", 100);
  SessionClient reader(harness_, {.credentials = {{"analyst", "secret"}}, .read_only_users = {"analyst"}});
  EXPECT_EQ(reader.send_request("lru_crawler mgdump all\r\n"), "CLIENT_ERROR unauthenticated\r\n");
  reader.send_request("set login 0 0 14\r\nanalyst secret\r\n");
  EXPECT_THAT(parse_keys(reader.send_request("lru_crawler mgdump all\r\n"), "k"), Contains("k7"));

  client_.set_limits({.output_bytes = 10});
  client_.append_input("lru_crawler mgdump all\r\n");
  client_.run_turn();
  client_.update_config({.credentials = {{"shop", "secret"}}});
  EXPECT_TRUE(client_.has_revoked_credential());
}

}  // namespace
}  // namespace memtide
