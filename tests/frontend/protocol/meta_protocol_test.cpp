// Meta features that the differential test cannot cover, because they depend on time or are newer than
// Debian's memcached, and the transcripts on which clients rely.
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <set>

#include "tests/frontend/session_client.h"

namespace memtide {
namespace {

using std::chrono::seconds;
using MetaProtocolTest = ProtocolTest;

INSTANTIATE_TEST_SUITE_P(, MetaProtocolTest, get_all_deliveries(), testing::PrintToStringParamName());

TEST_P(MetaProtocolTest, QuietModeHidesOnlyTheCommonOutcome) {
  EXPECT_EQ(send_request("mg absent v q\r\nmd absent q\r\nmn\r\n"), "NF\r\nMN\r\n");
  EXPECT_EQ(send_request("ms k 1 q\r\n1\r\nms k 1 q ME\r\n2\r\nma k q\r\nma absent q\r\n"), "NS\r\nNF\r\n");
  EXPECT_EQ(send_request("mg k v q\r\nmd k q\r\nmg k !\r\n"), "VA 1\r\n2\r\nCLIENT_ERROR invalid flag\r\n");
}

TEST_P(MetaProtocolTest, ReturnsFlagsInRequestOrder) {
  EXPECT_EQ(send_request("ms k 2 F4294967295 T100 E77 s c Oa k\r\nhi\r\n"), "HD s2 c77 Oa kk\r\n");
  harness_.advance_time(seconds(30));
  EXPECT_EQ(send_request("mg k t Oxy s v c f k Pproxy Lpath\r\n"),
            "VA 2 t70 Oxy s2 c77 f4294967295 kk\r\nhi\r\n");
  EXPECT_EQ(send_request("mg absent s v Oxy k\r\n"), "EN Oxy kabsent\r\n");
  EXPECT_EQ(send_request("mg k T0 t\r\nme absent\r\n"), "HD t-1\r\nEN\r\n");
  EXPECT_THAT(send_request("me k\r\n"), testing::ContainsRegex("^ME k exp=-1 la=[0-9]+ cas=77 fetch="));
}

TEST_P(MetaProtocolTest, ReportsWhetherAnItemHasBeenRead) {
  send_request("ms k 1\r\nx\r\n");
  EXPECT_EQ(send_request("mg k h u\r\nmg k h\r\nmg k h\r\n"), "HD h0\r\nHD h0\r\nHD h1\r\n");
  EXPECT_EQ(
      send_request("ms n 1\r\n1\r\nadd n 0 0 1\r\n1\r\nmg n h\r\nma n\r\nmg n h\r\nmd n I\r\nmg n h\r\n"),
      "HD\r\nNOT_STORED\r\nHD h0\r\nHD\r\nHD h1\r\nHD\r\nHD h1 X W\r\n");
  EXPECT_EQ(send_request("mg v N9 h\r\nmg v h\r\n"), "HD h0 W\r\nHD h1 Z\r\n");
  for (const char* write :
       {"ms k 1\r\n1\r\n", "ms k 1\r\n1\r\nmg k\r\nincr k 9\r\n", "append k 0 0 1\r\n1\r\n"}) {
    for (const char* read : {"get k\r\n", "touch k 100\r\n", "mg k T200\r\n"}) {
      send_request(write);
      EXPECT_EQ(send_request("mg k h u\r\n"), "HD h0\r\n") << write;
      send_request(read);
      EXPECT_EQ(send_request("mg k h\r\n"), "HD h1\r\n") << read;
    }
  }
}

TEST_P(MetaProtocolTest, Base64KeysMayHoldAnyByte) {
  send_request("ms YSAKAA== 1 b\r\nx\r\nset abc 0 0 1\r\ny\r\n");
  EXPECT_EQ(send_request("mg YSAKAA== b k v\r\nmg YWJj v b\r\n"), "VA 1 kYSAKAA== b\r\nx\r\nVA 1\r\ny\r\n");
  EXPECT_EQ(send_request("ms a 1 b\r\nx\r\nmn\r\n"), "CLIENT_ERROR error decoding key\r\nMN\r\n");
}

TEST_P(MetaProtocolTest, OneClientWinsAMiss) {
  EXPECT_EQ(send_request("mg k v N30\r\n"), "VA 0 W\r\n\r\n");
  EXPECT_EQ(send_request("mg k v N30\r\n"), "VA 0 Z\r\n\r\n");
  harness_.advance_time(seconds(30));
  EXPECT_EQ(send_request("mg k N30\r\nms k 1\r\nx\r\nmg k v N30\r\n"), "HD W\r\nHD\r\nVA 1\r\nx\r\n");
}

TEST_P(MetaProtocolTest, OneClientWinsAnEarlyRecache) {
  send_request("ms k 1 T100\r\nx\r\n");
  EXPECT_EQ(send_request("mg k R30\r\n"), "HD\r\n");
  harness_.advance_time(seconds(71));
  EXPECT_EQ(send_request("mg k R30 v\r\n"), "VA 1 W\r\nx\r\n");
  EXPECT_EQ(send_request("mg k R30 v\r\n"), "VA 1 Z\r\nx\r\n");
}

TEST_P(MetaProtocolTest, InvalidatedItemIsServedStaleUntilItIsReplaced) {
  send_request("ms k 1 E5\r\nx\r\n");
  EXPECT_EQ(send_request("md k I T30 E9\r\n"), "HD\r\n");
  EXPECT_EQ(send_request("mg k v t c\r\n"), "VA 1 t30 c9 X W\r\nx\r\n");
  EXPECT_EQ(send_request("ms k 1 C5\r\ny\r\nms k 1 C5 I E10\r\ny\r\nmg k v\r\n"),
            "EX\r\nHD\r\nVA 1 Z X\r\ny\r\n");
  EXPECT_EQ(send_request("ms k 1 C10\r\nz\r\nmg k v\r\n"), "HD\r\nVA 1\r\nz\r\n");
}

TEST_P(MetaProtocolTest, DeleteCanLeaveAnEmptyItemAndAppendCanCreateOne) {
  EXPECT_EQ(send_request("ms k 1 MA\r\nx\r\nms k 1 MA N50\r\nx\r\n"), "NS\r\nHD\r\n");
  EXPECT_EQ(send_request("ms k 1 MP N9 s\r\ny\r\nmg k v t\r\n"), "HD s2\r\nVA 2 t50\r\nyx\r\n");
  EXPECT_EQ(send_request("md k x\r\nmg k v\r\n"), "HD\r\nVA 0\r\n\r\n");
}

TEST_P(MetaProtocolTest, EmptiedItemHasNoFlagsAndNoTtl) {
  send_request("ms y 2 F5 T100\r\nhi\r\n");
  EXPECT_EQ(send_request("md y x\r\nmg y v f t\r\n"), "HD\r\nVA 0 f0 t-1\r\n\r\n");
  EXPECT_EQ(send_request("md y x I T30\r\nmg y s t\r\n"), "HD\r\nHD s0 t30 X W\r\n");
}

TEST_P(MetaProtocolTest, GetOmitsTheValueIfTheCasTokenMatches) {
  send_request("ms k 1 E5\r\nx\r\n");
  EXPECT_EQ(send_request("mg k v C5 s T60 t\r\n"), "HD s1 t60\r\n");
  EXPECT_EQ(send_request("mg k v C5\r\nmg k v C6\r\nmg absent v C5\r\n"), "HD\r\nVA 1\r\nx\r\nEN\r\n");
}

TEST_P(MetaProtocolTest, ServerChoosesTheCasTokenInPlaceOfZero) {
  for (const char* request :
       {"ms k 1 E0\r\n1\r\n", "ma k E0\r\n", "md k I E0\r\n", "md k\r\nmg k N0 E0\r\n"}) {
    send_request(request);
    EXPECT_THAT(send_request("mg k c\r\n"), testing::ContainsRegex("^HD c[1-9]")) << request;
  }
}

TEST_P(MetaProtocolTest, QuietArithmeticCreatesAnItemSilently) {
  EXPECT_EQ(send_request("ma k q N0 J7\r\nmg k v t\r\n"), "VA 1 t-1\r\n7\r\n");
}

TEST_P(MetaProtocolTest, TtlFlagsTakeEffectInRequestOrder) {
  send_request("ms k 1 T100\r\n1\r\n");
  EXPECT_EQ(send_request("mg k t T500\r\nmg k T20 t\r\nma k t T70\r\n"), "HD t100\r\nHD t20\r\nHD t20\r\n");
  EXPECT_EQ(send_request("mg k T900 R100\r\nmg k R1000 T2000\r\n"), "HD\r\nHD W\r\n");
  EXPECT_EQ(send_request("mg a t N30\r\nmg b T99 N30 t\r\nmg c N30 T99 t\r\nma d T99 N30 t\r\n"),
            "HD t-1 W\r\nHD t30 W\r\nHD t99 W\r\nHD t30\r\n");
  EXPECT_EQ(send_request("mg e N30 t T99\r\nmg f T99 t N30\r\nmg e t\r\n"),
            "HD t30 W\r\nHD t99 W\r\nHD t99 Z\r\n");
}

TEST_P(MetaProtocolTest, ReportsTheTimeSinceTheLastAccess) {
  send_request("ms k 1\r\nx\r\n");
  harness_.advance_time(seconds(100));
  send_request("ms chosen 1 E5\r\nx\r\n");
  harness_.advance_time(seconds(5));
  EXPECT_EQ(send_request("mg k l u\r\nmg k l\r\nmg k l\r\nmg chosen l\r\n"),
            "HD l105\r\nHD l105\r\nHD l0\r\nHD l5\r\n");
  for (const char* access : {"get k\r\n", "touch k 900\r\n", "ms k 1\r\ny\r\n", "append k 0 0 1\r\nz\r\n"}) {
    harness_.advance_time(seconds(60));
    send_request(access);
    harness_.advance_time(seconds(7));
    EXPECT_THAT(send_request("me k\r\nmg k l\r\n"), testing::MatchesRegex("ME k .* la=7 .*HD l7\r\n"))
        << access;
  }
  EXPECT_EQ(send_request("mg new l N30\r\n"), "HD l0 W\r\n");
}

// The table of reads is far smaller than this number of keys.
TEST(MetaIdleTimeTest, UnknownReadsNeverMakeAnItemLookFresher) {
  constexpr int kKeyCount = 30'000;
  CacheHarness harness({.local_pages = 256});
  SessionClient client(harness);
  const auto send_for_each_key = [&](std::string_view pattern) {
    std::string requests;
    for (int index = 0; index < kKeyCount; ++index) requests += fmt::format(fmt::runtime(pattern), index);
    return client.send_request(requests);
  };
  send_for_each_key("ms k{} 0\r\n\r\n");
  harness.advance_time(seconds(40));
  send_for_each_key("mg k{} l\r\n");
  harness.advance_time(seconds(3));
  const std::string replies = send_for_each_key("mg k{} l u\r\n");
  const std::set<std::string> lines = absl::StrSplit(replies, "\r\n", absl::SkipEmpty());
  EXPECT_THAT(lines, testing::ElementsAre("HD l3", "HD l43"));
}

TEST_P(MetaProtocolTest, ArithmeticCanUpdateTheTtl) {
  EXPECT_EQ(send_request("ma k N100 J5 v t\r\n"), "VA 1 t100\r\n5\r\n");
  EXPECT_EQ(send_request("ma k T500\r\nmg k v t\r\n"), "HD\r\nVA 1 t500\r\n6\r\n");
}

TEST_P(MetaProtocolTest, OversizedValueIsAnErrorInQuietModeToo) {
  send_request("ms k 1\r\nx\r\n");
  EXPECT_EQ(send_request(fmt::format("ms k 300000 q\r\n{}\r\nmg k\r\n", std::string(300'000, 'v'))),
            "SERVER_ERROR object too large for cache\r\nEN\r\n");
}

TEST_P(MetaProtocolTest, OpaqueTokenIsLimitedToThirtyTwoBytes) {
  const std::string token(32, 'o');
  EXPECT_EQ(send_request(fmt::format("mg k O{0}\r\nmg k O{0}o\r\n", token)),
            fmt::format("EN O{}\r\nCLIENT_ERROR opaque token too long\r\n", token));
}

}  // namespace
}  // namespace memtide
