#include <gmock/gmock.h>

#include "tests/frontend/session_client.h"
#include "tools/history/binary_packet.h"

namespace memtide {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::Field;

class BinaryProtocolTest : public ProtocolTest {
 protected:
  std::vector<Packet> exchange_packets(const std::vector<Packet>& requests) {
    std::string bytes;
    for (const Packet& request : requests) bytes += request.encode_request();
    return split_responses(send_request(bytes));
  }

  uint64_t store_value(const std::string& value, uint32_t flags = 0, uint32_t expiry = 0) {
    return exchange_packets(
               {{.opcode = 0x01, .extras = make_store_extras(flags, expiry), .key = "k", .value = value}})
        .at(0)
        .cas;
  }

  uint16_t fetch_status() { return exchange_packets({{.opcode = 0x00, .key = "k"}}).at(0).status; }
};

INSTANTIATE_TEST_SUITE_P(, BinaryProtocolTest, get_all_deliveries(), testing::PrintToStringParamName());

TEST_P(BinaryProtocolTest, QuietGetsReplyOnlyToHits) {
  const uint64_t cas = store_value("x", 0xffffffff);
  EXPECT_THAT(exchange_packets({{.opcode = 0x0d, .key = "absent"},
                                {.opcode = 0x09, .key = "absent"},
                                {.opcode = 0x0d, .key = "k", .opaque = 7},
                                {.opcode = 0x0a, .opaque = 8}}),
              ElementsAre(Packet{.opcode = 0x0d,
                                 .extras = "\xff\xff\xff\xff",
                                 .key = "k",
                                 .value = "x",
                                 .cas = cas,
                                 .opaque = 7},
                          Packet{.opcode = 0x0a, .opaque = 8}));
}

TEST_P(BinaryProtocolTest, ExpiryAboveThirtyDaysIsAnUnsignedUnixTime) {
  store_value("x", 0, 2'200'000'000);
  EXPECT_EQ(fetch_status(), 0);
  store_value("x", 0, 2'592'001);
  EXPECT_EQ(fetch_status(), 1);
  store_value("x", 0, static_cast<uint32_t>(-1));
  EXPECT_EQ(fetch_status(), 1);
}

TEST_P(BinaryProtocolTest, OversizedValueRemovesTheOldOne) {
  store_value("x");
  EXPECT_THAT(exchange_packets({{.opcode = 0x11,
                                 .extras = make_store_extras(0, 0),
                                 .key = "k",
                                 .value = std::string(300'000, 'v')}}),
              ElementsAre(Packet{.opcode = 0x11, .status = 3, .value = "Too large."}));
  EXPECT_EQ(fetch_status(), 1);
}

TEST_P(BinaryProtocolTest, OversizedValueIsRefusedAfterItsLastByte) {
  const std::string request =
      Packet{
          .opcode = 0x01, .extras = make_store_extras(0, 0), .key = "k", .value = std::string(300'000, 'v')}
          .encode_request();
  EXPECT_EQ(client_.send_request(request.substr(0, request.size() - 1), 1000), "");
  EXPECT_THAT(split_responses(client_.send_request("v")),
              ElementsAre(Packet{.opcode = 0x01, .status = 3, .value = "Too large."}));
}

TEST_P(BinaryProtocolTest, IncrementWraps) {
  store_value("18446744073709551615");
  EXPECT_THAT(exchange_packets({{.opcode = 0x05, .extras = make_arithmetic_extras(2, 0, 0), .key = "k"},
                                {.opcode = 0x06, .extras = make_arithmetic_extras(9, 0, 0), .key = "k"}}),
              ElementsAre(Field(&Packet::value, encode_big_endian(1, 8)),
                          Field(&Packet::value, encode_big_endian(0, 8))));
}

TEST_P(BinaryProtocolTest, StatisticsEndWithAnEmptyPacket) {
  const std::vector<Packet> replies = exchange_packets({{.opcode = 0x10}});
  EXPECT_THAT(replies, Contains(Packet{.opcode = 0x10, .key = "version", .value = "1.6.27"}));
  EXPECT_EQ(replies.back(), Packet{.opcode = 0x10});
  EXPECT_THAT(exchange_packets({{.opcode = 0x10, .key = "unknown"}}), ElementsAre(Field(&Packet::status, 1)));
}

TEST_P(BinaryProtocolTest, MalformedPacketEndsTheSession) {
  for (const Packet& request : {Packet{.opcode = 0x00}, Packet{.opcode = 0x00, .key = std::string(251, 'k')},
                                Packet{.opcode = 0x01, .key = "k"}, Packet{.opcode = 0x0a, .value = "x"}}) {
    SessionClient client(harness_);
    EXPECT_THAT(split_responses(client.send_request(request.encode_request())),
                ElementsAre(Field(&Packet::status, 4)));
    EXPECT_TRUE(client.is_closed());
  }
}

TEST_P(BinaryProtocolTest, QuietQuitHasNoReply) {
  EXPECT_THAT(exchange_packets({{.opcode = 0x17}, {.opcode = 0x0a}}), ElementsAre());
  EXPECT_TRUE(client_.is_closed());
}

}  // namespace
}  // namespace memtide
