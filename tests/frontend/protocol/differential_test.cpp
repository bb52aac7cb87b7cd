// Sends the same random commands to a Session and to memcached, and compares the replies.
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <thread>

#include "launcher/child_process.h"
#include "launcher/port_reservations.h"
#include "tests/frontend/protocol/command_generator.h"
#include "tests/frontend/session_client.h"
#include "tests/frontend/tcp_client.h"
#include "tools/history/binary_packet.h"

namespace memtide {
namespace {

constexpr int kRoundCount = 300;
constexpr size_t kCommandsPerRound = 60;

// Rewrites one server's replies without what legitimately differs between servers. CAS tokens are numbered
// in order of appearance, so they must still change at the same commands. Remaining TTLs are rounded.
class ReplyNormalizer {
 public:
  std::vector<std::string> normalize_replies(Dialect dialect, const std::string& bytes) {
    std::vector<std::string> replies;
    if (dialect == Dialect::kBinary) {
      for (Packet packet : split_responses(bytes)) {
        packet.cas = get_ordinal(packet.cas);
        replies.push_back(packet.describe_packet());
      }
    } else {
      for (const auto line : absl::StrSplit(bytes, "\r\n"))
        replies.push_back(normalize_line(std::string(line)));
    }
    return replies;
  }

 private:
  uint64_t get_ordinal(uint64_t cas) {
    return cas == 0 ? 0 : ordinals_.try_emplace(cas, ordinals_.size() + 1).first->second;
  }

  std::string normalize_line(const std::string& line) {
    std::vector<std::string> tokens = absl::StrSplit(line, ' ');
    if (tokens[0] == "VERSION") return tokens[0];
    if (tokens[0] == "VALUE" && tokens.size() == 5)
      tokens[4] = std::to_string(get_ordinal(std::stoull(tokens[4])));
    for (std::string& token : tokens) {
      uint64_t number = 0;
      if (tokens[0].size() != 2 || token.empty() || !absl::SimpleAtoi(token.substr(1), &number)) continue;
      if (token[0] == 'c') token = "c" + std::to_string(get_ordinal(number));
      if (token[0] == 't') token = "t" + std::to_string((number + 1000) / CommandGenerator::kExpiryStep);
    }
    return absl::StrJoin(tokens, " ");
  }

  std::map<uint64_t, uint64_t> ordinals_;
};

std::map<std::string, uint64_t> parse_cas_tokens(const std::string& gets_reply) {
  std::map<std::string, uint64_t> tokens;
  for (const auto line : absl::StrSplit(gets_reply, "\r\n")) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    if (fields[0] == "VALUE") tokens[fields.at(1)] = std::stoull(fields.at(4));
  }
  return tokens;
}

// The parameters are the dialect, and whether items are remote.
class DifferentialTest : public testing::TestWithParam<std::tuple<Dialect, bool>> {
 protected:
  void SetUp() override {
    const uint16_t port = ports_.reserve_port().value().port;
    auto process = ChildProcess::start(
        {"memcached", "-l", "127.0.0.1", "-p", std::to_string(port), "-t", "1", "-u", "root"}, "/dev/null");
    ASSERT_TRUE(process) << process.error();
    memcached_ = std::move(*process);
    const TimePoint deadline = Clock::now() + std::chrono::seconds(30);
    while (!TcpClient().connect_to_port(port)) {
      ASSERT_TRUE(memcached_.is_running() && Clock::now() < deadline) << "memcached did not start";
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    ASSERT_TRUE(reference_.connect_to_port(port) && reference_inspector_.connect_to_port(port));
  }

  void compare_replies(Dialect dialect, const std::string& actual_bytes, const std::string& expected_bytes) {
    const std::vector<std::string> actual = normalizer_.normalize_replies(dialect, actual_bytes);
    const std::vector<std::string> expected =
        reference_normalizer_.normalize_replies(dialect, expected_bytes);
    ASSERT_EQ(absl::StrJoin(actual, "\n"), absl::StrJoin(expected, "\n"));
  }

  // Sends `commands` and then a marker whose reply ends the replies.
  std::string exchange_with_reference(Dialect dialect, const std::string& commands) {
    if (dialect == Dialect::kBinary) {
      const std::string marker = get_end_marker(dialect);
      return reference_.send_request(commands + marker, "\x81" + marker.substr(1));
    }
    return reference_.send_request(commands + get_end_marker(dialect),
                                   reference_inspector_.send_request("version\r\n"));
  }

  static std::string get_end_marker(Dialect dialect) {
    return dialect == Dialect::kBinary ? Packet{.opcode = 0x0a, .opaque = 0xfeedf00d}.encode_request()
                                       : "version\r\n";
  }

  PortReservations ports_;
  ChildProcess memcached_;
  TcpClient reference_;
  TcpClient reference_inspector_;
  ReplyNormalizer reference_normalizer_;
  CacheHarness harness_{kTieredCache};
  SessionClient client_{harness_};
  SessionClient inspector_{harness_};
  ReplyNormalizer normalizer_;
};

std::string format_test_name(const testing::TestParamInfo<DifferentialTest::ParamType>& test) {
  const auto [dialect, is_remote] = test.param;
  return std::array{"Text", "Meta", "Binary"}.at(static_cast<size_t>(dialect)) +
         std::string(is_remote ? "Remote" : "Local");
}

INSTANTIATE_TEST_SUITE_P(, DifferentialTest,
                         testing::Combine(testing::Values(Dialect::kText, Dialect::kMeta, Dialect::kBinary),
                                          testing::Bool()),
                         format_test_name);

// --gtest_random_seed=N selects other command sequences.
TEST_P(DifferentialTest, RepliesAgreeWithMemcached) {
  const auto [dialect, is_remote] = GetParam();
  const uint64_t seed = (2 * GTEST_FLAG_GET(random_seed)) + (is_remote ? 1 : 0);
  CommandGenerator generator(seed);
  CommandGenerator reference_generator(seed);
  std::mt19937_64 random(seed);
  const std::string inspection = "gets " + absl::StrJoin(CommandGenerator::list_keys(), " ") + "\r\n";
  for (int round = 0; round < kRoundCount; ++round) {
    const std::string items = inspector_.send_request(inspection);
    const std::string reference_items = reference_inspector_.send_request(inspection, "END\r\n");
    ASSERT_NO_FATAL_FAILURE(compare_replies(Dialect::kText, items, reference_items))
        << "before round " << round;
    if (is_remote) demote_all_items(harness_);
    harness_.advance_time(std::chrono::milliseconds(2));  // CAS tokens follow the clock.

    const std::string commands =
        generator.generate_commands(dialect, kCommandsPerRound, parse_cas_tokens(items));
    const std::string expected = exchange_with_reference(
        dialect,
        reference_generator.generate_commands(dialect, kCommandsPerRound, parse_cas_tokens(reference_items)));
    const std::string stream = commands + get_end_marker(dialect);
    const size_t max_chunk_bytes = size_t{2} << (random() % 14);
    std::string actual;
    for (size_t offset = 0, size = 0; offset < stream.size(); offset += size) {
      size = 1 + random() % max_chunk_bytes;
      actual += client_.send_request(std::string_view(stream).substr(offset, size), (size / 2) + 1,
                                     /*receives_values=*/true);
    }
    ASSERT_NO_FATAL_FAILURE(compare_replies(dialect, actual, expected))
        << "round " << round << ": " << testing::PrintToString(commands);
  }
  EXPECT_EQ(client_.get_round_trip_count() > 2 * kRoundCount, is_remote) << client_.get_round_trip_count();
}

}  // namespace
}  // namespace memtide
