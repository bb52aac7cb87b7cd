// No byte of a value runs as a command, whatever is wrong with the line before it.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "tests/frontend/session_client.h"
#include "tools/history/binary_packet.h"

namespace memtide {
namespace {

using testing::HasSubstr;
using testing::MatchesRegex;

// 19 bytes. A length of 2 also ends at a line end.
constexpr std::string_view kValue = "ab\r\ndelete victim\r\n";
constexpr std::string_view kErrorPattern = "(CLIENT_|SERVER_)?ERROR[^\r]*\r\n";

class DataBlockTest : public ProtocolTest {
 protected:
  void SetUp() override { send_request("set victim 0 0 1\r\nx\r\n"); }

  // Sends `request` and `mn` on a new connection, and checks that the key `victim` remains.
  std::string send_on_new_connection(const std::string& request, const TenantConfig& config = {}) {
    SessionClient client(harness_, config);
    const std::string replies =
        client.send_request(request + "mn\r\n", GetParam() == Delivery::kWhole ? SIZE_MAX : 1,
                            GetParam() == Delivery::kUnreadValues);
    EXPECT_EQ(send_request("mg victim\r\n"), "HD\r\n") << request.substr(0, 100);
    return replies + (client.is_closed() ? "closed" : "");
  }

  static std::string add_value(std::string_view line) { return fmt::format("{}\r\n{}\r\n", line, kValue); }
};

INSTANTIATE_TEST_SUITE_P(, DataBlockTest,
                         testing::Values(Delivery::kWhole, Delivery::kByteByByte, Delivery::kUnreadValues),
                         testing::PrintToStringParamName());

TEST_P(DataBlockTest, BlockOfKnownLengthIsSkipped) {
  const std::string long_key(kMaxKeyBytes + 1, 'k');
  for (const std::string& arguments :
       std::vector<std::string>{"a 0 1.5 19", "a 4294967296 0 19", "a -1 0 19", "a 0 None 19",
                                "a 0 99999999999999999999 19", long_key + " 0 0 19"}) {
    for (const char* pattern : {"set {}", "add {}", "replace {}", "append {}", "prepend {}", "cas {} 7"}) {
      const std::string line = fmt::format(fmt::runtime(pattern), arguments);
      EXPECT_EQ(send_on_new_connection(add_value(line)), "CLIENT_ERROR bad command line format\r\nMN\r\n")
          << line;
      EXPECT_EQ(send_on_new_connection(add_value(line + " noreply")), "MN\r\n") << line;
    }
  }
  for (const std::string& line : std::vector<std::string>{
           "cas a 0 0 19 None", "cas a 0 0 19 18446744073709551616", "ms " + long_key + " 19", "ms a 19 T1.5",
           "ms a 19 F4294967296", "ms a 19 q q", "ms a 19 b", "ms a 19 MX", "ms a 19 !"}) {
    EXPECT_THAT(send_on_new_connection(add_value(line)), MatchesRegex(fmt::format("{}MN\r\n", kErrorPattern)))
        << line;
  }
}

TEST_P(DataBlockTest, BlockOfUncertainLengthEndsTheSession) {
  for (const char* line :
       {// The length is missing or is no length.
        "set", "set a 0 19", "set a 0 19 noreply", "set a 0 0 -1", "set a 0 0 19.0", "set a 0 0 4294967296",
        "set a 0 0 x noreply", "cas a 0 0 19", "cas 0 0 19 2 noreply", "ms", "ms a", "ms a T0", "ms a -1",
        // The key has a space.
        "set a b 0 0 19", "set a 0 0 2 19", "set a 0 0 2 19 noreply", "cas a 0 0 2 19 7", "ms a b 19",
        "ms a 2 19", "ms a 2 T0 19",
        // The length is wrong.
        "set a 0 0 0", "set a 0 0 1", "set a 0 0 3 noreply", "set a 0 0 18", "set a 0 0 20", "append a 0 0 3",
        "set a 0 1.5 3", "ms a 3 q", "ms a 3 !",
        // The command is unknown.
        "SET a 0 0 19", "Ms a 19", "set\ta\t0\t0\t19", "lease-set a 7 0 0 19", "mz a 0 0 19"}) {
    EXPECT_THAT(send_on_new_connection(add_value(line)), MatchesRegex(fmt::format("{}closed", kErrorPattern)))
        << line;
  }
}

TEST_P(DataBlockTest, OversizedBlockOfWrongLengthEndsTheSession) {
  const std::string prefix(harness_.get_cache().get_max_value_bytes() + 1, 'v');
  EXPECT_EQ(send_on_new_connection(fmt::format("set a 0 0 {}\r\n{}{}\r\n", prefix.size(), prefix, kValue)),
            "SERVER_ERROR object too large for cache\r\nclosed");
}

TEST_P(DataBlockTest, BinaryPacketOnATextConnectionEndsTheSession) {
  const Packet packet{
      .opcode = 0x01, .extras = make_store_extras(0, 0), .key = "a", .value = std::string(kValue)};
  EXPECT_EQ(send_on_new_connection("mn\r\n" + packet.encode_request()), "MN\r\nERROR\r\nclosed");
}

TEST_P(DataBlockTest, BlockBeforeAuthenticationIsSkipped) {
  const TenantConfig config{.credentials = {{"ann", "secret"}}};
  const std::string value = "set a 0 0 10\r\nann secret\r\ndelete victim\r\n";
  for (const char* pattern : {"add a 0 0 {}", "cas a 0 0 {} 7", "ms a {} T0"}) {
    const std::string line = fmt::format(fmt::runtime(pattern), value.size());
    EXPECT_EQ(send_on_new_connection(fmt::format("{}\r\n{}\r\n", line, value), config),
              "CLIENT_ERROR unauthenticated\r\nCLIENT_ERROR unauthenticated\r\n")
        << line;
  }
  for (const char* line : {"add a 0 0", "ms a", "set a 0 0", "set a 0 0 1"}) {
    EXPECT_THAT(send_on_new_connection(fmt::format("{}\r\nxx\r\n{}\r\n", line, value), config),
                MatchesRegex(fmt::format("{}closed", kErrorPattern)))
        << line;
  }
}

TEST_P(DataBlockTest, UnknownCommandWithoutABlockLeavesTheSessionOpen) {
  for (const char* line :
       {"", "config get cluster", "slabs reassign 1 2", "cache_memlimit 100", "settings", "mz a"}) {
    EXPECT_EQ(send_on_new_connection(std::string(line) + "\r\n"), "ERROR\r\nMN\r\n") << line;
  }
}

TEST_P(DataBlockTest, BodyOfARefusedBinaryPacketIsSkipped) {
  const std::string value = Packet{.opcode = 0x04, .key = "victim"}.encode_request();
  const std::string padding(harness_.get_cache().get_max_value_bytes(), 'v');
  for (const Packet& packet :
       {Packet{.opcode = 0x30, .value = value}, Packet{.opcode = 0x01, .key = "a", .value = value},
        Packet{.opcode = 0x01, .extras = make_store_extras(0, 0), .value = value},
        Packet{.opcode = 0x0e, .key = "a", .value = value + padding}}) {
    EXPECT_THAT(send_on_new_connection(packet.encode_request()), HasSubstr("\x81"));
  }
}

}  // namespace
}  // namespace memtide
