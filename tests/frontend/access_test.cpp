#include <fmt/core.h>
#include <gmock/gmock.h>

#include "tests/frontend/session_client.h"
#include "tools/history/binary_packet.h"

namespace memtide {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::Field;

class AuthenticationTest : public testing::Test {
 protected:
  std::vector<Packet> exchange_packet(const Packet& request) {
    return split_responses(client_.send_request(request.encode_request()));
  }

  CacheHarness harness_{kTieredCache};
  SessionClient client_{harness_, {.credentials = {{"ann", "two words"}, {"bob", "secret"}}}};
};

TEST_F(AuthenticationTest, TextCommandsAreRefusedUntilThePasswordIsRight) {
  for (const char* line : {"get k\r\n", "mg k v\r\n", "stats\r\n", "flush_all\r\n", "delete k\r\n"}) {
    EXPECT_EQ(client_.send_request(line), "CLIENT_ERROR unauthenticated\r\n");
  }
  for (const std::string& token :
       {"ann secret"s, "bob secre"s, "bob secret "s, "bobsecret"s, ""s, std::string(9999, 'x')}) {
    EXPECT_EQ(client_.send_request(fmt::format("set k 0 0 {}\r\n{}\r\n", token.size(), token), 3),
              "CLIENT_ERROR authentication failure\r\n");
  }
  EXPECT_EQ(client_.send_request("set k 0 0 13\r\nann two words\r\nget k\r\nset k 0 0 1\r\nx\r\nget k\r\n"),
            "STORED\r\nEND\r\nSTORED\r\nVALUE k 0 1\r\nx\r\nEND\r\n");
}

TEST_F(AuthenticationTest, EighthWrongPasswordEndsTheSession) {
  std::string requests;
  std::string expected;
  for (int index = 0; index < 8; ++index) {
    requests += "set k 0 0 9\r\nbob wrong\r\n";
    expected += "CLIENT_ERROR authentication failure\r\n";
  }
  EXPECT_EQ(client_.send_request(requests + "set k 0 0 10\r\nbob secret\r\n"), expected);
  EXPECT_TRUE(client_.is_closed());
}

TEST_F(AuthenticationTest, UnauthenticatedClientCannotSendLongLines) {
  EXPECT_EQ(client_.send_request("get " + std::string(9000, ' ')), "CLIENT_ERROR line too long\r\n");
}

TEST_F(AuthenticationTest, SaslPlainAuthenticates) {
  EXPECT_THAT(exchange_packet({.opcode = 0x20}), ElementsAre(Packet{.opcode = 0x20, .value = "PLAIN"}));
  for (const auto& [mechanism, message] : {std::pair{"PLAIN", "\0bob\0wrong"s},
                                           {"PLAIN", "bob\0secret"s},
                                           {"PLAIN", ""s},
                                           {"CRAM-MD5", "\0bob\0secret"s}}) {
    EXPECT_THAT(exchange_packet({.opcode = 0x21, .key = mechanism, .value = message}),
                ElementsAre(Field(&Packet::status, 0x20)));
  }
  EXPECT_THAT(exchange_packet({.opcode = 0x21, .key = "PLAIN", .value = "bob\0bob\0secret"s}),
              ElementsAre(Packet{.opcode = 0x21, .value = "Authenticated"}));
  EXPECT_THAT(exchange_packet({.opcode = 0x00, .key = "k"}), ElementsAre(Field(&Packet::status, 1)));
}

TEST_F(AuthenticationTest, UnauthenticatedBinaryCommandEndsTheSession) {
  EXPECT_THAT(exchange_packet({.opcode = 0x0b}), ElementsAre(Field(&Packet::status, 0)));
  EXPECT_THAT(exchange_packet({.opcode = 0x18}), ElementsAre(Field(&Packet::status, 0x20)));
  EXPECT_TRUE(client_.is_closed());
  EXPECT_EQ(harness_.get_counter(Counter::kFlushCommands), 0);
}

}  // namespace
}  // namespace memtide
