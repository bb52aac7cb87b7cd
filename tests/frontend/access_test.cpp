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

TEST_F(AuthenticationTest, NewPasswordsRevokeOnlyASessionWithinACommand) {
  std::string retrieval = "get";
  for (int index = 0; index < 200; ++index) retrieval += " k";
  for (const auto& [request, is_revoked] : {std::pair{retrieval + "\r\n", true},
                                            {"set k 0 0 30000\r\n" + std::string(20'000, 'v'), true},
                                            {"get k"s, false}}) {
    SessionClient client(harness_);
    client.set_limits({.work_bytes = 4 * kKiB, .input_bytes = 4 * kKiB});
    client.append_input(request);
    client.run_turn();
    EXPECT_FALSE(client.has_revoked_credential());
    client.update_config({.credentials = {{"bob", "secret"}}});
    EXPECT_EQ(client.has_revoked_credential(), is_revoked) << request.substr(0, 5);
  }
}

class PasswordGuessTest : public AuthenticationTest {
 protected:
  static std::string format_login(std::string_view token) {
    return fmt::format("set k 0 0 {}\r\n{}\r\n", token.size(), token);
  }
  // On a new connection. Returns nothing if the attempt has to wait.
  std::string send_login(std::string_view token) {
    return SessionClient(&client_).send_request(format_login(token));
  }
  void exhaust_attempts() {
    for (int index = 0; index < AuthenticationThrottle::kMaxBurstCount; ++index)
      ASSERT_EQ(send_login(fmt::format("bob wrong{}", index)), kFailure);
  }

  static constexpr std::string_view kFailure = "CLIENT_ERROR authentication failure\r\n";
  static constexpr std::chrono::milliseconds kInterval{100};
};

TEST_F(PasswordGuessTest, AttemptsAreLimitedAcrossConnections) {
  exhaust_attempts();
  for (int index = 0; index < 3; ++index) {
    EXPECT_EQ(send_login("bob another"), "");
    EXPECT_EQ(send_login("bob secret"), "");
    harness_.advance_time(kInterval);
    EXPECT_EQ(send_login("bob secret"), "STORED\r\n");
    EXPECT_EQ(send_login(fmt::format("bob later{}", index)), kFailure);
  }
  EXPECT_EQ(send_login("ann two words"), "STORED\r\n");
}

TEST_F(PasswordGuessTest, DelayedLoginKeepsItsPipeline) {
  exhaust_attempts();
  EXPECT_EQ(client_.send_request(format_login("bob secret") + "ms k 1\r\nx\r\n"), "");
  EXPECT_EQ(client_.get_fill_deadline(), harness_.get_time() + kInterval);
  harness_.advance_time(kInterval);
  EXPECT_EQ(client_.send_request("mg k v\r\n"), "STORED\r\nHD\r\nVA 1\r\nx\r\n");
}

TEST_F(PasswordGuessTest, ClosedConnectionWaitsOnlyIfRequestsFollowItsLogin) {
  exhaust_attempts();
  for (const char* token : {"bob another", "bob secret"}) {
    SessionClient closed(&client_);
    closed.close_connection();
    EXPECT_EQ(closed.send_request(format_login(token)), "");
    EXPECT_TRUE(closed.is_closed());
  }
  client_.close_connection();
  EXPECT_EQ(client_.send_request(format_login("bob secret") + "ms k 1\r\nx\r\n"), "");
  harness_.advance_time(kInterval);
  EXPECT_EQ(client_.run_turn(), "STORED\r\nHD\r\n");
}

TEST_F(PasswordGuessTest, ConnectionIsClosedAfterWaitingForTwoSeconds) {
  exhaust_attempts();
  EXPECT_EQ(client_.send_request(format_login("bob secret")), "");
  for (int index = 0; index < 20; ++index) {
    ASSERT_TRUE(client_.is_awaiting_fill());
    harness_.advance_time(kInterval);
    EXPECT_EQ(send_login(fmt::format("bob later{}", index)), kFailure);
    EXPECT_EQ(client_.run_turn(), "");
  }
  EXPECT_TRUE(client_.is_closed());
}

TEST_F(PasswordGuessTest, MisconfiguredClientsDelayNobody) {
  for (int index = 0; index < 100; ++index) {
    ASSERT_EQ(send_login(fmt::format("bob outdated{}", index % 4)), kFailure);
    ASSERT_EQ(send_login(fmt::format("cached value {}", index)), kFailure);
    ASSERT_EQ(send_login("bob secret"), "STORED\r\n");
  }
}

TEST(AuthenticationThrottleTest, FullTableKeepsTheThrottledAddress) {
  AuthenticationThrottle throttle;
  const TimePoint now = Clock::now();
  const auto is_admitted = [&](size_t host, int password) {
    const IpAddress address{static_cast<uint8_t>(host >> 8), static_cast<uint8_t>(host)};
    return throttle.admit_attempt({address, "bob", {static_cast<uint8_t>(password)}}, now) == now;
  };
  for (int password = 0; password < AuthenticationThrottle::kMaxBurstCount; ++password)
    ASSERT_TRUE(is_admitted(0, password));
  for (size_t host = 1; host < 2 * AuthenticationThrottle::kMaxSourceCount; ++host)
    ASSERT_TRUE(is_admitted(host, 0));
  EXPECT_FALSE(is_admitted(0, AuthenticationThrottle::kMaxBurstCount));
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
