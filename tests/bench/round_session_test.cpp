#include "tools/bench/throughput/round_session.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "tools/bench/throughput/canned_server.h"

namespace memtide::bench {
namespace {

constexpr Dataset kDataset{1000, 20};

class RoundSessionTest : public testing::Test {
 protected:
  static std::string answer_round(RoundSession& session) {
    std::string replies;
    EXPECT_TRUE(session.start_round());
    EXPECT_EQ(answer_requests(session.get_output(), kDataset.value_bytes, replies),
              session.get_output().size());
    session.get_output().clear();
    return replies;
  }

  static void complete_round(RoundSession& session, const std::string& replies) {
    std::string buffered;
    for (const char byte : replies) {
      ASSERT_TRUE(session.is_round_pending());
      buffered.erase(0, session.consume_replies(buffered += byte).value());
    }
    EXPECT_FALSE(session.is_round_pending());
  }

  RandomEngine engine_{1};
  RoundCounters counters_;
};

TEST_F(RoundSessionTest, AcceptsTheCannedServersReplies) {
  for (const LoadShape& shape :
       {LoadShape{.depth = 8, .is_multi_get = true}, LoadShape{.depth = 8, .set_share = 0.5},
        LoadShape{.protocol = Protocol::kMeta, .depth = 8, .set_share = 0.5}}) {
    RoundSession session(kDataset, shape, 0, engine_, counters_);
    for (int round = 0; round < 10; ++round) complete_round(session, answer_round(session));
  }
  EXPECT_EQ(counters_.operations, 240);
  EXPECT_NEAR(counters_.hits, 160, 20);
  EXPECT_EQ(counters_.misses + counters_.failures + counters_.wrong_values, 0);
}

TEST_F(RoundSessionTest, DetectsACorruptValue) {
  const LoadShape shape{.protocol = Protocol::kMeta, .depth = 4};
  RoundSession session(kDataset, shape, 0, engine_, counters_);
  std::string replies = answer_round(session);
  replies[replies.size() - 3] ^= 1;
  complete_round(session, replies);
  EXPECT_EQ(counters_.wrong_values, 1);
}

TEST_F(RoundSessionTest, FillsTheKeysThatAMultiGetMisses) {
  const LoadShape shape{.depth = 4, .is_multi_get = true, .fills_misses = true};
  RoundSession session(kDataset, shape, 0, engine_, counters_);
  const std::string replies = answer_round(session);
  complete_round(session, replies.substr(replies.rfind("VALUE ")));
  EXPECT_EQ(counters_.misses, 3);
  EXPECT_EQ(answer_round(session), "STORED\r\nSTORED\r\nSTORED\r\n");
}

TEST_F(RoundSessionTest, DetectsAWrongCounterAndAFailedCommand) {
  const LoadShape shape{
      .steps = {{Verb::kSet, Payload::kCounter}, {Verb::kIncrement}, {Verb::kIncrement}, {Verb::kSet}}};
  RoundSession session(kDataset, shape, 0, engine_, counters_);
  for (const char* reply : {"STORED\r\n", "5001\r\n", "5001\r\n", "NOT_STORED\r\n"}) {
    session.start_round();
    complete_round(session, reply);
  }
  EXPECT_EQ(counters_.wrong_values, 1);
  EXPECT_EQ(counters_.failures, 1);
  EXPECT_FALSE(session.is_mid_sequence());
  EXPECT_FALSE(session.consume_replies("STORED\r\n"));
}

TEST_F(RoundSessionTest, PrefillVisitsEachKeyOnce) {
  const LoadShape shape{.steps = {{Verb::kDelete}}, .depth = 7, .connection_count = 3, .is_prefill = true};
  std::string output;
  for (uint32_t index = 0; index < shape.connection_count; ++index) {
    RoundSession session(kDataset, shape, index, engine_, counters_);
    while (session.start_round()) output += std::exchange(session.get_output(), "");
  }
  EXPECT_EQ(std::ranges::count(output, '\n'), kDataset.key_count);
  for (KeyId key = 0; key < kDataset.key_count; ++key)
    EXPECT_THAT(output, testing::HasSubstr(fmt::format("{:08x}\r", key)));
}

}  // namespace
}  // namespace memtide::bench
