// Values that move between the channel and the log without a buffer.
#include <fmt/core.h>

#include <deque>
#include <random>

#include "tests/frontend/session_client.h"
#include "tools/history/binary_packet.h"

namespace memtide {
namespace {

constexpr size_t kValueBytes = 100'000;  // Several pages.
constexpr Session::Limits kSmallLimits{.work_bytes = 20'000, .output_bytes = 5000, .input_bytes = 4000};

std::string make_value(size_t seed, size_t byte_count = kValueBytes) {
  std::string value(byte_count, '\0');
  std::ranges::generate(value, std::minstd_rand(seed + 1));
  return value;
}

std::string make_set(size_t index) {
  return fmt::format("ms k{} {} q\r\n{}\r\n", index, kValueBytes, make_value(index));
}

std::string make_hit(size_t index) { return fmt::format("VA {}\r\n{}\r\n", kValueBytes, make_value(index)); }

class LargeValueTest : public testing::Test {
 protected:
  LargeValueTest() { client_.set_limits(kSmallLimits); }

  // Writes more than the cache holds.
  void evict_all_items() {
    for (size_t index = 100; index < 130; ++index) other_.send_request(make_set(index));
  }
  // Runs the session until it needs input or closes.
  std::string finish_replies() {
    std::string replies;
    do {
      replies += client_.run_turn();
    } while (!client_.needs_input() && !client_.is_closed());
    return replies;
  }

  CacheHarness harness_{kTieredCache};
  SessionClient client_{harness_};
  SessionClient other_{harness_};
};

// The first halves take 70% of the tenant, and the whole values 140%.
TEST(StalledUploadTest, OnlyTheUploadsThatDoNotFitAreRefused) {
  constexpr size_t kClientCount = 100;
  constexpr size_t kUploadBytes = 225'000;
  CacheHarness harness({.page_bytes = 256 * kKiB, .local_pages = 64});
  const std::string value = make_value(0, kUploadBytes);
  std::deque<SessionClient> clients;
  for (size_t index = 0; index < kClientCount; ++index) {
    clients.emplace_back(harness).set_limits(kSmallLimits);
    clients.back().send_request(
        fmt::format("ms k{} {}\r\n{}", index, kUploadBytes, value.substr(0, kUploadBytes / 2)), 4000);
  }
  size_t stored_count = 0;
  for (SessionClient& client : clients) {
    const std::string reply = client.send_request(value.substr(kUploadBytes / 2) + "\r\n", 4000);
    ASSERT_TRUE(reply == "HD\r\n" || reply == "NS\r\n") << reply;
    stored_count += reply == "HD\r\n" ? 1 : 0;
  }
  EXPECT_GE(stored_count, 67);  // Nine tenths of the 74 values that equal the size of the tenant.
  EXPECT_EQ(harness.get_counter(Counter::kOutOfMemoryStores), kClientCount - stored_count);
}

TEST(StalledUploadTest, AbandonedSetDoesNotFollowItsRefusedRetry) {
  constexpr size_t kClientCount = 100;
  CacheHarness harness({.page_bytes = 256 * kKiB, .local_pages = 64});
  const std::string half_value = make_value(0, 112'500);
  SessionClient abandoning(harness);
  std::deque<SessionClient> clients;
  for (size_t index = 0; index < kClientCount; ++index) {
    clients.emplace_back(&abandoning).set_limits(kSmallLimits);
    clients.back().send_request(fmt::format("ms k {}\r\n{}", 2 * half_value.size(), half_value), 4000);
  }
  for (SessionClient& client : clients) client.send_request(half_value, 4000);
  size_t refused_count = 0;
  for (SessionClient& client : clients) {
    abandoning.append_input("ms k 3\r\nold\r\n");
    abandoning.register_writes({.has_peer_closed = true});
    refused_count += client.send_request("\r\n") == "NS\r\n" ? 1 : 0;
    ASSERT_NE(abandoning.send_request("mg k s\r\n"), "HD\r\nHD s3\r\n");
  }
  EXPECT_GT(refused_count, 0);
}

// The chunk size, and whether the session receives values by itself.
class StreamingTest : public LargeValueTest, public testing::WithParamInterface<std::tuple<size_t, bool>> {
 protected:
  StreamingTest() { client_.set_max_sent_bytes(7001); }
  ~StreamingTest() override {
    EXPECT_LT(client_.get_peak_input_bytes(), kSmallLimits.input_bytes + 100);
    EXPECT_LT(client_.get_peak_output_bytes(), 2 * kSmallLimits.work_bytes);
  }

  std::string send_request(const std::string& request) {
    return client_.send_request(request, std::get<0>(GetParam()), std::get<1>(GetParam()));
  }
};

INSTANTIATE_TEST_SUITE_P(, StreamingTest,
                         testing::Combine(testing::Values(7, 3000, 70'000, SIZE_MAX), testing::Bool()));

TEST_P(StreamingTest, TextStorageCommandsKeepTheirMeaning) {
  const auto store = [&](std::string_view command, size_t seed, std::string_view suffix = "") {
    return send_request(fmt::format("{} k 5 0 30000{}\r\n{}\r\n", command, suffix, make_value(seed, 30'000)));
  };
  EXPECT_EQ(store("replace", 0), "NOT_STORED\r\n");
  EXPECT_EQ(store("add", 1), "STORED\r\n");
  EXPECT_EQ(store("add", 2), "NOT_STORED\r\n");
  EXPECT_EQ(store("cas", 3, " 0"), "EXISTS\r\n");
  EXPECT_EQ(store("append", 4), "STORED\r\n");
  EXPECT_EQ(store("prepend", 5), "STORED\r\n");
  const std::string hit =
      "VALUE k 5 90000\r\n" + make_value(5, 30'000) + make_value(1, 30'000) + make_value(4, 30'000) + "\r\n";
  EXPECT_TRUE(send_request("get k absent k\r\ntouch k 9\r\ngat 0 k\r\nmn\r\n") ==
              hit + hit + "END\r\nTOUCHED\r\n" + hit + "END\r\nMN\r\n");
}

TEST_P(StreamingTest, MetaPipelineOutlastsTheCache) {
  std::string requests;
  std::string expected;
  for (size_t index = 0; index < 12; ++index) {
    requests += make_set(index) + fmt::format("mg k{0} v\r\nmg k{0} s\r\n", index);
    expected += make_hit(index) + "HD s100000\r\n";
  }
  EXPECT_TRUE(send_request(requests) == expected);
  EXPECT_GT(harness_.get_counter(Counter::kEvictedItems), 5);
}

TEST_P(StreamingTest, BinaryValuesAreStoredAndReturned) {
  const Packet set{.opcode = 0x11, .extras = make_store_extras(3, 0), .key = "k", .value = make_value(0)};
  const Packet append{.opcode = 0x19, .key = "k", .value = make_value(1, 20'000)};
  const std::vector<Packet> replies = split_responses(send_request(
      set.encode_request() + append.encode_request() + Packet{.opcode = 0x0c, .key = "k"}.encode_request() +
      Packet{.opcode = 0x0a}.encode_request()));
  ASSERT_EQ(replies.size(), 2);
  EXPECT_EQ(replies[0].key, "k");
  EXPECT_TRUE(replies[0].value == set.value + append.value);
}

TEST_P(StreamingTest, BadTerminatorChangesNothing) {
  other_.send_request(make_set(0));
  EXPECT_EQ(send_request(fmt::format("set k0 0 0 {}\r\n{}xxmd k0\r\n", kValueBytes, make_value(1))),
            "CLIENT_ERROR bad data chunk\r\n");
  EXPECT_TRUE(client_.is_closed());
  EXPECT_TRUE(other_.send_request("mg k0 v\r\n") == make_hit(0));
}

TEST_F(LargeValueTest, SessionReceivesMostOfAValueByItself) {
  client_.send_request(make_set(0), 100, /*receives_values=*/true);
  EXPECT_GT(client_.get_received_bytes(), kValueBytes * 99 / 100);
}

TEST_F(LargeValueTest, UploadThatStallsUntilItIsEvictedInvalidatesItsKey) {
  const std::string request = make_set(0);
  client_.send_request(request.substr(0, 50'000));
  evict_all_items();
  other_.send_request("ms k0 3\r\nold\r\n");
  const std::string reply = client_.send_request(request.substr(50'000) + "mg k0 v\r\n");
  EXPECT_TRUE(reply == "NS\r\nEN\r\n" || reply == make_hit(0));
}

TEST_F(LargeValueTest, UploadInProgressOutlastsAFlush) {
  const std::string request = make_set(0);
  client_.send_request(request.substr(0, 50'000));
  other_.send_request("flush_all\r\n");
  EXPECT_TRUE(client_.send_request(request.substr(50'000) + "mg k0 v\r\n") == make_hit(0));
}

TEST_F(LargeValueTest, UploadOutlastsAReloadOfTheValueLimit) {
  const std::string request = make_set(0);
  client_.send_request(request.substr(0, 50'000));
  harness_.get_cache().set_max_value_bytes(1000);
  EXPECT_EQ(client_.send_request(request.substr(50'000) + "mn\r\n"),
            "SERVER_ERROR object too large for cache\r\nMN\r\n");
}

TEST_F(LargeValueTest, OversizedSetCountsAsNoDelete) {
  harness_.get_cache().set_max_value_bytes(1000);
  client_.send_request(make_set(0) + "ms k0 1\r\n1\r\n" + make_set(0));
  EXPECT_EQ(client_.send_request("mg k0\r\n"), "EN\r\n");
  EXPECT_EQ(harness_.get_counter(Counter::kDeleteMisses) + harness_.get_counter(Counter::kDeleteHits), 0);
}

TEST_F(LargeValueTest, SlowReaderGetsTheValueThatItFound) {
  other_.send_request(make_set(0));
  client_.append_input("mg k0 v\r\n");
  std::string reply = client_.run_turn();
  other_.send_request("ms k0 3\r\nnew\r\n");
  demote_all_items(harness_);
  EXPECT_TRUE(reply + finish_replies() == make_hit(0));
}

TEST_F(LargeValueTest, ReaderWhoseValueIsLostIsClosed) {
  other_.send_request(make_set(0));
  client_.append_input("mg k0 v\r\nmn\r\n");
  std::string reply = client_.run_turn();
  other_.send_request("flush_all\r\n");
  evict_all_items();
  reply += finish_replies();
  EXPECT_TRUE(client_.is_closed() ? make_hit(0).starts_with(reply) : reply == make_hit(0) + "MN\r\n");
}

TEST_F(LargeValueTest, DroppedRemoteChunksAreReadAgain) {
  other_.send_request(make_set(0));
  demote_all_items(harness_);
  client_.append_input("mg k0 v\r\n");
  EXPECT_EQ(client_.run_turn(), "");
  std::string reply = client_.run_turn();
  client_.drop_remote_items();
  EXPECT_TRUE(reply + finish_replies() == make_hit(0));
  EXPECT_GT(client_.get_round_trip_count(), 1);
}

}  // namespace
}  // namespace memtide
