// Meta features that the differential test cannot cover, because they depend on time or are newer than
// Debian's memcached, and the transcripts on which clients rely.
#include <fmt/core.h>
#include <gmock/gmock.h>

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
  EXPECT_THAT(send_request("me k\r\n"), testing::StartsWith("ME k exp=-1 la=0 cas=77 fetch="));
}

TEST_P(MetaProtocolTest, ReportsWhetherAnItemHasBeenRead) {
  send_request("ms k 1\r\nx\r\n");
  EXPECT_EQ(send_request("mg k h u\r\nmg k h\r\nmg k h\r\n"), "HD h0\r\nHD h0\r\nHD h1\r\n");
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

TEST_P(MetaProtocolTest, ArithmeticCanUpdateTheTtl) {
  EXPECT_EQ(send_request("ma k N100 J5 v t\r\n"), "VA 1 t100\r\n5\r\n");
  EXPECT_EQ(send_request("ma k T500\r\nmg k v t\r\n"), "HD\r\nVA 1 t500\r\n6\r\n");
}

TEST_P(MetaProtocolTest, OversizedValueIsAnErrorInQuietModeToo) {
  send_request("ms k 1\r\nx\r\n");
  EXPECT_EQ(send_request(fmt::format("ms k 20000 q\r\n{}\r\nmg k\r\n", std::string(20'000, 'v'))),
            "SERVER_ERROR object too large for cache\r\nEN\r\n");
}

TEST_P(MetaProtocolTest, OpaqueTokenIsLimitedToThirtyTwoBytes) {
  const std::string token(32, 'o');
  EXPECT_EQ(send_request(fmt::format("mg k O{0}\r\nmg k O{0}o\r\n", token)),
            fmt::format("EN O{}\r\nCLIENT_ERROR opaque token too long\r\n", token));
}

}  // namespace
}  // namespace memtide
