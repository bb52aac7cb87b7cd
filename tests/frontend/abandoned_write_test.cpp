// Writes that are executed after a mutation of their key that arrived later.
#include <map>
#include <random>

#include "tests/frontend/session_client.h"

namespace memtide {
namespace {

TimePoint get_time(int64_t seconds) { return TimePoint(std::chrono::seconds(seconds)); }

class AbandonedWriteTest : public testing::Test {
 protected:
  AbandonedWriteTest() {
    late_.set_arrival_time(get_time(1));
    current_.set_arrival_time(get_time(2));
  }

  CacheHarness harness_{{}};
  SessionClient current_{harness_};
  SessionClient late_{&current_};
};

TEST_F(AbandonedWriteTest, EveryWriteInvalidatesAnOvertakenKey) {
  late_.close_connection();
  for (const auto& [request, reply] :
       std::map<std::string, std::string>{{"set k 0 0 1\r\n1\r\n", "STORED\r\n"},
                                          {"replace k 0 0 1\r\n1\r\n", "NOT_STORED\r\n"},
                                          {"append k 0 0 1\r\n1\r\n", "NOT_STORED\r\n"},
                                          {"incr k 1\r\n", "NOT_FOUND\r\n"},
                                          {"touch k 100\r\n", "NOT_FOUND\r\n"},
                                          {"gat 100 k\r\n", "END\r\n"},
                                          {"md k x\r\n", "NF\r\n"}}) {
    current_.send_request("set k 0 0 1\r\n2\r\n");
    EXPECT_EQ(late_.send_request(request + "mg k\r\n"), reply + "EN\r\n");
  }
}

TEST_F(AbandonedWriteTest, MutationsThatStoreNothingOvertakeToo) {
  late_.close_connection();
  current_.send_request("delete a\r\nreplace b 0 0 1\r\n2\r\n");
  EXPECT_EQ(late_.send_request("ms a 1 q\r\n1\r\nms b 1 q\r\n1\r\nms c 1 q\r\n1\r\nmg a\r\nmg b\r\nmg c\r\n"),
            "EN\r\nEN\r\nHD\r\n");
  current_.send_request("flush_all\r\n");
  EXPECT_EQ(late_.send_request("ms d 1 q\r\n1\r\nmg d\r\n"), "EN\r\n");
}

TEST_F(AbandonedWriteTest, FailedPreconditionKeepsTheNewerValue) {
  late_.close_connection();
  current_.send_request("add lock 0 0 1\r\n2\r\n");
  EXPECT_EQ(late_.send_request("add lock 0 0 1\r\n1\r\nmg lock v\r\n"), "NOT_STORED\r\nVA 1\r\n2\r\n");
}

TEST_F(AbandonedWriteTest, OpenConnectionStoresAnOvertakenWrite) {
  current_.send_request("set k 0 0 1\r\n2\r\n");
  EXPECT_EQ(late_.send_request("set k 0 0 1\r\n1\r\nmg k v\r\n"), "STORED\r\nVA 1\r\n1\r\n");
}

TEST_F(AbandonedWriteTest, RefusedSetSkipsItsUnreadValue) {
  late_.close_connection();
  current_.send_request("set k 0 0 1\r\n2\r\n");
  EXPECT_EQ(late_.send_request("ms k 12000\r\n" + std::string(12'000, 'v') + "\r\nmg k\r\n", 100, true),
            "HD\r\nEN\r\n");
}

TEST(RecentWritesTest, BoundIsNeverBelowTheLatestArrival) {
  RecentWrites writes(8);
  std::mt19937_64 random(1);
  std::vector<std::pair<uint64_t, TimePoint>> keys(100);
  for (auto& [hash, time] : keys) hash = random();
  std::optional<RecentWrites::Retention> retention;
  for (int index = 0; index < 100'000; ++index) {
    if (index % 5000 == 0) retention.emplace(writes);
    if (index % 5000 == 3000) retention.reset();
    auto& [hash, latest_time] = keys[random() % keys.size()];
    const TimePoint time(std::chrono::milliseconds(index + (random() % 200)));
    const RecentWrites::History history = writes.record_mutation(hash, time);
    ASSERT_GE(history.arrival_bound, latest_time);
    ASSERT_LE(history.arrival_time, latest_time);
    latest_time = std::max(latest_time, time);
  }
}

// Two seconds of a server that takes 2,000 writes a second.
TEST(RecentWritesTest, FalsePositivesAreRareAfter4000Writes) {
  RecentWrites writes;
  std::mt19937_64 random(1);
  for (int index = 0; index < 4000; ++index) writes.record_mutation(random(), get_time(2));
  int false_count = 0;
  for (int index = 0; index < 100'000; ++index) {
    false_count += writes.record_mutation(random(), get_time(1)).arrival_bound > get_time(1) ? 1 : 0;
  }
  EXPECT_LT(false_count, 20);
}

TEST(RecentWritesTest, RetentionAvoidsFalsePositivesInAFullTable) {
  RecentWrites writes(64);
  const RecentWrites::Retention retention(writes);
  std::mt19937_64 random(1);
  for (int index = 0; index < 2000; ++index) writes.record_mutation(random(), get_time(2));
  for (int index = 0; index < 2000; ++index) {
    ASSERT_EQ(writes.record_mutation(random(), get_time(1)).arrival_bound, TimePoint());
  }
}

}  // namespace
}  // namespace memtide
