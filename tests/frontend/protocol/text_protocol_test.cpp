#include <fmt/core.h>
#include <gmock/gmock.h>

#include "protocol/limits.h"
#include "tests/frontend/session_client.h"

namespace memtide {
namespace {

using std::chrono::seconds;
using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::MatchesRegex;

class TextProtocolTest : public ProtocolTest {
 protected:
  std::string fetch_cas(std::string_view key) {
    const std::string reply = send_request(fmt::format("gets {}\r\n", key));
    const std::string line = reply.substr(0, reply.find('\r'));
    return line.substr(line.rfind(' ') + 1);
  }
};

INSTANTIATE_TEST_SUITE_P(, TextProtocolTest, get_all_deliveries(), testing::PrintToStringParamName());

TEST_P(TextProtocolTest, ExpiryAboveThirtyDaysIsAUnixTime) {
  EXPECT_EQ(send_request("set a 0 2592001 1\r\nx\r\nset b 0 2592000 1\r\nx\r\nset c 0 2200000000 1\r\nx\r\n"),
            "STORED\r\nSTORED\r\nSTORED\r\n");
  EXPECT_EQ(send_request("get a b c\r\n"), "VALUE b 0 1\r\nx\r\nVALUE c 0 1\r\nx\r\nEND\r\n");
  EXPECT_EQ(send_request("touch b 2592001\r\ngat 2200000000 c\r\n"),
            "TOUCHED\r\nVALUE c 0 1\r\nx\r\nEND\r\n");
  EXPECT_EQ(send_request("get b c\r\n"), "VALUE c 0 1\r\nx\r\nEND\r\n");
}

TEST_P(TextProtocolTest, DistantDatesAreValid) {
  for (const char* expiry : {"2147483648", "4102444800", "4294967296", "1800000000000"}) {
    EXPECT_EQ(send_request(fmt::format("set k 0 {} 1\r\nx\r\nmg k\r\n", expiry)), "STORED\r\nHD\r\n")
        << expiry;
  }
}

TEST_P(TextProtocolTest, ItemsExpireAtTheirTime) {
  send_request(fmt::format("set a 0 10 1\r\nx\r\nset b 0 {} 1\r\nx\r\nset c 0 10 1\r\nx\r\n",
                           harness_.get_unix_time() + 10));
  harness_.advance_time(seconds(9));
  EXPECT_EQ(send_request("get a b\r\ntouch c 0\r\n"),
            "VALUE a 0 1\r\nx\r\nVALUE b 0 1\r\nx\r\nEND\r\nTOUCHED\r\n");
  harness_.advance_time(seconds(1));
  EXPECT_EQ(send_request("get a b c\r\nadd a 0 0 1\r\ny\r\n"), "VALUE c 0 1\r\nx\r\nEND\r\nSTORED\r\n");
}

TEST_P(TextProtocolTest, NegativeExpiryRemovesTheValue) {
  for (const auto& [request, reply] : {std::pair{"set k 0 -1 1\r\ny\r\n", "STORED\r\n"},
                                       {"replace k 0 -1 1\r\ny\r\n", "STORED\r\n"},
                                       {"set k 0 4294967295 1\r\ny\r\n", "STORED\r\n"},
                                       {"ms k 1 T4294963696\r\ny\r\n", "HD\r\n"},
                                       {"touch k 4294967295\r\n", "TOUCHED\r\n"},
                                       {"flush_all 4294967295\r\n", "OK\r\n"},
                                       {"touch k -1\r\n", "TOUCHED\r\n"},
                                       {"gat -1 k\r\n", "VALUE k 0 1\r\nx\r\nEND\r\n"}}) {
    send_request("set k 0 0 1\r\nx\r\n");
    EXPECT_EQ(send_request(request), reply);
    EXPECT_EQ(send_request("get k\r\n"), "END\r\n") << request;
  }
}

TEST_P(TextProtocolTest, NoreplySuppressesEveryOutcome) {
  send_request("set k 0 0 1\r\nx\r\n");
  EXPECT_EQ(
      send_request(
          "add k 0 0 1 noreply\r\ny\r\nreplace absent 0 0 1 noreply\r\ny\r\ncas k 0 0 1 0 noreply\r\ny\r\n"
          "incr k 1 noreply\r\ndecr absent 1 noreply\r\ntouch absent 1 noreply\r\nincr k z noreply\r\n"
          "delete absent noreply\r\ndelete absent 0 noreply\r\nverbosity 1 noreply\r\n"
          "append k 0 0 1 noreply\r\nz\r\nprepend k 0 0 1 noreply\r\nw\r\nget k\r\n"),
      "VALUE k 0 3\r\nwxz\r\nEND\r\n");
  EXPECT_EQ(send_request("flush_all noreply\r\nflush_all 0 noreply\r\nget k\r\n"), "END\r\n");
}

TEST_P(TextProtocolTest, OversizedValueIsDiscardedUnbuffered) {
  const std::string block = fmt::format("0 0 {}\r\n{}\r\n", 2 * kMiB, std::string(2 * kMiB, 'v'));
  for (const auto& [command, keeps_value] :
       {std::pair{"set", false}, {"replace", false}, {"add", true}, {"append", true}}) {
    send_request("set k 0 0 1\r\nx\r\n");
    send_request("mn\r\n");
    EXPECT_EQ(client_.send_request(fmt::format("{} k {}", command, block), 1000),
              "SERVER_ERROR object too large for cache\r\n");
    EXPECT_EQ(send_request("get k\r\n"), keeps_value ? "VALUE k 0 1\r\nx\r\nEND\r\n" : "END\r\n") << command;
  }
  EXPECT_LT(client_.get_peak_input_bytes(), 100);
}

TEST_P(TextProtocolTest, OversizedValueIsRefusedAfterItsLastByte) {
  for (const std::string line : {"set k 0 0 2000000\r\n", "ms k 2000000\r\n"}) {
    EXPECT_EQ(client_.send_request(line + std::string(2'000'000, 'v') + "\r", 1000), "");
    EXPECT_EQ(client_.send_request("\nmn\r\n"), "SERVER_ERROR object too large for cache\r\nMN\r\n");
  }
}

TEST_P(TextProtocolTest, LargestValueFitsUnderTheLongestKey) {
  const std::string key(kMaxKeyBytes, 'k');
  const std::string value(harness_.get_cache().get_max_value_bytes(), 'v');
  EXPECT_EQ(send_request(fmt::format("set {} 1 100 {}\r\n{}\r\n", key, value.size(), value)), "STORED\r\n");
  EXPECT_EQ(send_request(fmt::format("get {}\r\n", key)),
            fmt::format("VALUE {} 1 {}\r\n{}\r\nEND\r\n", key, value.size(), value));
  EXPECT_EQ(send_request(fmt::format("append {} 0 0 1\r\nx\r\n", key)), "NOT_STORED\r\n");
}

TEST_P(TextProtocolTest, FlagsAndValuesAreOpaque) {
  const std::string value("\r\nEND\r\n\0\x80", 9);
  send_request("set k 4294967295 0 9\r\n" + value + "\r\nset empty 0 0 0\r\n\r\n");
  EXPECT_EQ(send_request("get k empty\r\n"),
            "VALUE k 4294967295 9\r\n" + value + "\r\nVALUE empty 0 0\r\n\r\nEND\r\n");
}

TEST_P(TextProtocolTest, IncrementWrapsAndDecrementStopsAtZero) {
  send_request("set k 7 0 20\r\n18446744073709551615\r\nset big 0 0 20\r\n18446744073709551616\r\n");
  EXPECT_EQ(send_request("incr k 2\r\n"), "1\r\n");
  EXPECT_EQ(send_request("decr k 9\r\nget k\r\n"), "0\r\nVALUE k 7 1\r\n0\r\nEND\r\n");
  EXPECT_EQ(send_request("incr big 1\r\n"),
            "CLIENT_ERROR cannot increment or decrement non-numeric value\r\n");
  EXPECT_EQ(send_request("incr k -1\r\n"), "CLIENT_ERROR invalid numeric delta argument\r\n");
}

TEST_P(TextProtocolTest, OversizedKeyIsAnErrorOnAnOpenConnection) {
  const std::string key(kMaxKeyBytes + 1, 'k');
  send_request("set a 0 0 1\r\nx\r\n");
  for (const char* pattern :
       {"get {}", "get a {} a", "gats 1 a {}", "set {} 0 0 1\r\nx", "cas {} 0 0 1 1\r\nx", "delete {}",
        "incr {} 1", "touch {} 1", "mg {} v", "ms {} 1\r\nx", "md {}", "ma {}", "me {}"}) {
    EXPECT_EQ(send_request(fmt::format(fmt::runtime(pattern), key) + "\r\n"),
              "CLIENT_ERROR bad command line format\r\n")
        << pattern;
  }
  EXPECT_EQ(send_request("get a\r\n"), "VALUE a 0 1\r\nx\r\nEND\r\n");
}

TEST_P(TextProtocolTest, GetOfTwentyThousandKeysReturnsHitsInOrder) {
  send_request("set key7 0 0 1\r\nx\r\nset key19998 0 0 1\r\ny\r\n");
  std::string request = "get";
  for (int index = 0; index < 19'999; ++index) request += fmt::format(" key{}", index);
  EXPECT_EQ(send_request(request + " key7\r\n"),
            "VALUE key7 0 1\r\nx\r\nVALUE key19998 0 1\r\ny\r\nVALUE key7 0 1\r\nx\r\nEND\r\n");
}

TEST_P(TextProtocolTest, VersionHasThreeBareNumbers) {
  EXPECT_EQ(send_request("version\r\n"), "VERSION 1.6.27\r\n");
  EXPECT_THAT(send_request("stats\r\n"),
              AllOf(HasSubstr("STAT version 1.6.27\r\n"), HasSubstr("STAT memtide_version ")));
}

TEST_P(TextProtocolTest, AppendChangesTheCasTokenAndTouchDoesNot) {
  send_request("set k 0 0 1\r\nx\r\n");
  const std::string first_cas = fetch_cas("k");
  send_request("touch k 100\r\ngat 200 k\r\n");
  EXPECT_EQ(fetch_cas("k"), first_cas);
  send_request("append k 0 0 1\r\ny\r\n");
  EXPECT_EQ(send_request(fmt::format("cas k 0 0 1 {}\r\nz\r\n", first_cas)), "EXISTS\r\n");
  EXPECT_EQ(send_request(fmt::format("cas k 0 0 1 {0}\r\nz\r\ncas k 0 0 1 {0}\r\nw\r\n", fetch_cas("k"))),
            "STORED\r\nEXISTS\r\n");
  EXPECT_EQ(send_request("cas absent 0 0 1 1\r\nz\r\ngat 100 k absent\r\n"),
            "NOT_FOUND\r\nVALUE k 0 1\r\nz\r\nEND\r\n");
}

TEST_P(TextProtocolTest, BadDataChunkStoresNothing) {
  EXPECT_EQ(send_request("set k 0 0 1\r\nxyz\r\n"), "CLIENT_ERROR bad data chunk\r\n");
  EXPECT_EQ(SessionClient(harness_).send_request("get k\r\n"), "END\r\n");
}

TEST_P(TextProtocolTest, AcceptsBareLineFeedsAndRepeatedSpaces) {
  EXPECT_EQ(send_request(" set  k 0  0 1 \nx\r\nget  k  k \n"),
            "STORED\r\nVALUE k 0 1\r\nx\r\nVALUE k 0 1\r\nx\r\nEND\r\n");
}

TEST_P(TextProtocolTest, FlushIsABarrierAndMayBeDelayed) {
  send_request("set a 0 0 1\r\nx\r\n");
  EXPECT_EQ(send_request("get a\r\nflush_all\r\nset b 0 0 1\r\ny\r\nflush_all 10\r\nget a b\r\n"),
            "VALUE a 0 1\r\nx\r\nEND\r\nOK\r\nSTORED\r\nOK\r\nVALUE b 0 1\r\ny\r\nEND\r\n");
  harness_.advance_time(seconds(10));
  EXPECT_EQ(send_request("get b\r\n"), "END\r\n");
}

TEST_P(TextProtocolTest, PipelinedGetFollowsAnEarlierAppend) {
  send_request("set k 0 0 1\r\nx\r\n");
  EXPECT_EQ(send_request("append k 0 0 1 noreply\r\ny\r\nget k\r\n"), "VALUE k 0 2\r\nxy\r\nEND\r\n");
  EXPECT_EQ(client_.get_round_trip_count(), GetParam() == Delivery::kRemoteItems ? 1 : 0);
}

TEST_P(TextProtocolTest, QuitEndsTheSessionAfterEarlierReplies) {
  send_request("set k 0 0 1\r\nx\r\n");
  EXPECT_EQ(send_request("get k\r\nquit\r\nversion\r\n"), "VALUE k 0 1\r\nx\r\nEND\r\n");
  EXPECT_TRUE(client_.is_closed());
}

TEST_P(TextProtocolTest, HttpRequestEndsTheSession) {
  EXPECT_EQ(send_request("POST / HTTP/1.1\r\n\r\nflush_all\r\n"), "");
  EXPECT_TRUE(client_.is_closed());
}

TEST_P(TextProtocolTest, StatisticsCountCommandsAndCanBeReset) {
  send_request("set k 0 0 1\r\nx\r\n");
  EXPECT_EQ(send_request("stats reset\r\n"), "RESET\r\n");
  const uint64_t item_count = GetParam() == Delivery::kRemoteItems ? 1 + kFillerCount : 1;
  EXPECT_THAT(client_.send_request("get k a b\r\ncas k 0 0 1 0\r\nx\r\nstats\r\n"),
              AllOf(HasSubstr("STAT cmd_get 3\r\n"), HasSubstr("STAT get_hits 1\r\n"),
                    HasSubstr("STAT cmd_set 1\r\n"), HasSubstr("STAT cas_badval 1\r\n"),
                    HasSubstr("STAT cas_hits 0\r\n"), HasSubstr("STAT cas_misses 0\r\n"),
                    HasSubstr(fmt::format("STAT curr_items {}\r\n", item_count))));
  // Exporters read a colon as the separator of a slab class.
  EXPECT_THAT(send_request("stats\r\n"), MatchesRegex("(STAT [a-z_]+ [^ \r]+\r\n)+END\r\n"));
  EXPECT_THAT(send_request("stats items\r\n"), MatchesRegex("(STAT items:1:[a-z_]+ [0-9]+\r\n)+END\r\n"));
  EXPECT_THAT(send_request("stats slabs\r\n"), MatchesRegex("(STAT (1:)?[a-z_]+ [0-9]+\r\n)+END\r\n"));
  EXPECT_THAT(send_request("stats settings\r\n"),
              AllOf(HasSubstr("STAT maxconns 16384\r\n"), EndsWith("END\r\n")));
  EXPECT_EQ(send_request("stats unknown\r\n"), "ERROR\r\n");
}

TEST_P(TextProtocolTest, StatisticsOmitTheCommandsThatMemcachedOmits) {
  send_request("set k 0 0 1\r\nx\r\n");
  EXPECT_THAT(
      send_request("stats reset\r\nms k 1 MA C99999\r\ny\r\nmd k I\r\nma a N0\r\nma b N0 MD\r\nstats\r\n"),
      AllOf(HasSubstr("RESET\r\nEX\r\nHD\r\nHD\r\nHD\r\n"), HasSubstr("STAT cas_badval 0\r\n"),
            HasSubstr("STAT delete_hits 0\r\n"), HasSubstr("STAT incr_misses 0\r\n"),
            HasSubstr("STAT decr_misses 0\r\n")));
}

TEST_P(TextProtocolTest, AppendWithAMatchingTokenIsNoCasHit) {
  EXPECT_THAT(send_request("ms k 1 E7\r\nx\r\nms k 1 MA C7\r\ny\r\nstats\r\n"),
              AllOf(testing::StartsWith("HD\r\nHD\r\n"), HasSubstr("STAT cas_hits 0\r\n")));
}

class TextLimitTest : public testing::Test {
 protected:
  CacheHarness harness_{kTieredCache};
  SessionClient client_{harness_};
};

TEST_F(TextLimitTest, OverlongLineEndsTheSession) {
  EXPECT_EQ(client_.send_request(std::string(kMaxLineBytes, 'x') + "\n"), "ERROR\r\n");
  EXPECT_EQ(client_.send_request(std::string(kMaxLineBytes + 1, 'x')), "CLIENT_ERROR line too long\r\n");
  EXPECT_TRUE(client_.is_closed());
}

class LongLineTest : public TextLimitTest {
 protected:
  LongLineTest() {
    client_.send_request("ms k 1\r\nv\r\n");
    while (absent_keys_.size() <= kMaxLineBytes)
      absent_keys_ += " absent" + std::to_string(absent_keys_.size());
  }

  void expect_replies(const std::string& request, const std::string& replies) {
    for (const size_t chunk_bytes : {size_t{1}, size_t{251}, kMaxLineBytes, SIZE_MAX})
      EXPECT_EQ(client_.send_request(request + "mn\r\n", chunk_bytes), replies + "MN\r\n") << chunk_bytes;
  }

  const std::string hit_ = "VALUE k 0 1\r\nv\r\n";
  std::string absent_keys_;
};

TEST_F(LongLineTest, IsExecutedAsItArrives) {
  EXPECT_EQ(client_.send_request("get k" + absent_keys_ + " k k"), hit_ + hit_);
  for (int index = 0; index < 2000; ++index)
    ASSERT_EQ(client_.send_request(absent_keys_), index == 0 ? hit_ : "");
  EXPECT_LE(client_.get_peak_input_bytes(), kMaxKeyBytes);
  EXPECT_EQ(client_.send_request("\r\n"), "END\r\n");
}

TEST_F(LongLineTest, HasTheRepliesOfAShortOne) {
  for (const std::string line_end : {"\n", "\r\n", "  \r\n"}) {
    expect_replies("get  k" + absent_keys_ + " " + std::string(kMaxKeyBytes, 'x') + line_end,
                   hit_ + "END\r\n");
    expect_replies("gat 100 k" + std::string(2 * kMaxLineBytes, ' ') + "k" + line_end,
                   hit_ + hit_ + "END\r\n");
  }
  EXPECT_EQ(client_.send_request("mg k t\r\n"), "HD t100\r\n");
  expect_replies("gat never k" + absent_keys_ + "\r\n", "CLIENT_ERROR invalid exptime argument\r\n");
}

TEST_F(LongLineTest, OversizedKeyGivesAnErrorAfterTheEarlierValues) {
  for (const size_t key_bytes : {kMaxKeyBytes + 1, 3 * kMaxLineBytes}) {
    for (const std::string rest : {"\r\n", " k\r\n"}) {
      expect_replies("get k" + absent_keys_ + " " + std::string(key_bytes, 'x') + rest,
                     hit_ + "CLIENT_ERROR bad command line format\r\n");
    }
  }
}

TEST_F(TextLimitTest, OutputIsBoundedWithinOneRequest) {
  const std::string block = fmt::format("k 0 10000\r\n{}\r\n", std::string(10'000, 'v'));
  client_.send_request("set k 0 " + block.substr(2));
  std::string request = "get";
  std::string expected;
  for (int index = 0; index < 2000; ++index) {
    request += " k";
    expected += "VALUE " + block;
  }
  EXPECT_TRUE(client_.send_request(request + "\r\n") == expected + "END\r\n");
  EXPECT_LT(client_.get_peak_output_bytes(), Session::Limits().output_bytes + 2 * block.size());
}

TEST(TextSessionTest, RunsOfMixedGetsAreAnsweredAndCountedOnce) {
  CacheHarness harness({});
  SessionClient client(harness);
  constexpr uint32_t kRoundCount = 1001;
  const std::string value(5000, 'v');
  std::string requests;
  std::string expected_replies;
  // The key appears and disappears within a batch, and the replies fill the output of many calls.
  for (uint32_t flags = 0; flags < kRoundCount; ++flags) {
    requests += fmt::format("get k\r\nms k 5000 F{} q\r\n{}\r\n", flags, value);
    requests += "get absent k k\r\nmg k v\r\nmg absent\r\nmd k q\r\n";
    const std::string hit = fmt::format("VALUE k {} 5000\r\n{}\r\n", flags, value);
    expected_replies += fmt::format("END\r\n{0}{0}END\r\nVA 5000\r\n{1}\r\nEN\r\n", hit, value);
  }
  EXPECT_TRUE(client.send_request(requests) == expected_replies);
  EXPECT_EQ(harness.get_counter(Counter::kGetHits), 3 * kRoundCount);
  EXPECT_EQ(harness.get_counter(Counter::kGetMisses), 3 * kRoundCount);
}

TEST(TextSessionTest, ShortRequestsThatAreExpensiveYieldToOtherConnections) {
  constexpr size_t kValueBytes = 16'000;
  constexpr size_t kRequestCount = 500;
  for (const std::string_view command :
       {"touch k 100\r\n", "append k 0 0 0\r\n\r\n", "flush_all\r\n", "stats reset\r\n"}) {
    CacheHarness harness(kTieredCache);
    SessionClient client(harness);
    client.send_request("set k 0 0 16000\r\n" + std::string(kValueBytes, 'v') + "\r\n");
    std::string pipeline;
    for (size_t index = 0; index < kRequestCount; ++index) pipeline += command;
    EXPECT_EQ(std::ranges::count(client.send_request(pipeline), '\n'), kRequestCount);
    EXPECT_GE(client.get_call_count(),
              kRequestCount * kValueBytes / (Session::Limits().work_bytes + kValueBytes))
        << command;
  }
}

TEST_F(TextLimitTest, ThousandRemoteKeysTakeOneRoundTrip) {
  std::string request = "get";
  std::string expected;
  for (int index = 0; index < 1000; ++index) {
    client_.send_request(fmt::format("set key{0} 0 0 4\r\n{0:04}\r\n", index));
    request += fmt::format(" key{}", index);
    expected += fmt::format("VALUE key{0} 0 4\r\n{0:04}\r\n", index);
  }
  demote_all_items(harness_);
  const uint64_t earlier_hits = harness_.get_counter(Counter::kRemoteHits);
  EXPECT_EQ(client_.send_request(request + "\r\n"), expected + "END\r\n");
  EXPECT_EQ(client_.get_round_trip_count(), 1);
  EXPECT_EQ(harness_.get_counter(Counter::kRemoteHits) - earlier_hits, 1000);
}

}  // namespace
}  // namespace memtide
