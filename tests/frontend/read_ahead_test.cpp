// Abandoned writes on real sockets: which writes a connection registers, and when it loses them. Each test
// waits for the server's state, and none depends on how long a step takes.
#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <ranges>

#include "tests/frontend/endpoint_fixture.h"
#include "tests/frontend/tcp_client.h"
#include "tests/support/wait_until.h"

namespace memtide {
namespace {

// Each takes 21 bytes, and has no reply.
std::string make_quiet_gets(int count) {
  std::string requests;
  for (int index = 0; index < count; ++index) requests += "mg absent q Oopaque\r\n";
  return requests;
}

class ReadAheadTest : public EndpointTest {
 protected:
  ReadAheadTest() { store_remote_item(); }

  // The next requests of `client` wait until the gate opens.
  void suspend_client(const TcpClient& client) {
    gate_.is_open = false;
    const int started_count = gate_.started_count;
    client.send_bytes("mg remote u\r\n");
    EXPECT_TRUE(wait_until([&] { return gate_.started_count > started_count; }));
  }

  bool wait_for_pending_writes(uint64_t write_count) const {
    return wait_until([&] { return endpoint_->get_counters().pending_writes == write_count; });
  }

  static std::string get_value(const TcpClient& client, const std::string& key) {
    const std::string reply = client.send_request("mg " + key + " v\r\nmn\r\n", "MN\r\n");
    return reply.starts_with("VA") ? reply.substr(reply.find('\n') + 1, 3) : "miss";
  }

  const TcpClient current_{port_};
  const TcpClient late_{port_};
};

// The longer tails hold the last write and the close back in the client's kernel.
TEST_F(ReadAheadTest, RetryFollowsTheWritesBehindARemoteRead) {
  for (const int tail_count : {0, 1, 3000, 20'000}) {
    for (const bool closes_before_retry : {true, false}) {
      const TcpClient late(port_);
      suspend_client(late);
      ASSERT_TRUE(late.send_bytes("delete k noreply\r\nset k 0 0 3 noreply\r\nold\r\n" +
                                  make_quiet_gets(tail_count) + "set last 0 0 3 noreply\r\nold\r\n"));
      if (closes_before_retry) late.shut_down_sending();
      ASSERT_TRUE(wait_for_pending_writes(3));
      current_.send_bytes("ms last 3 q\r\nnew\r\nms k 3\r\nnew\r\n");
      ASSERT_TRUE(wait_for_pending_writes(5));
      late.shut_down_sending();
      gate_.is_open = true;
      late.receive_until_closed();
      EXPECT_EQ(current_.receive_until("\r\n"), "HD\r\n");
      EXPECT_EQ(get_value(current_, "k") + get_value(current_, "last"), "newnew") << tail_count;
    }
  }
}

// The rest of the backlog comes only after the retry has been answered, as after a lost packet.
TEST_F(ReadAheadTest, DelayedRestOfAStalledBacklogOverwritesNoNewerWrite) {
  suspend_client(late_);
  ASSERT_TRUE(late_.send_bytes("ms k 3 q\r\nold\r\n" + make_quiet_gets(2000) + "mg abs"));
  ASSERT_TRUE(wait_for_pending_writes(1));
  current_.send_bytes("ms k 3\r\nnew\r\n");
  ASSERT_TRUE(wait_for_pending_writes(2));
  gate_.is_open = true;
  EXPECT_EQ(current_.receive_until("\r\n"), "HD\r\n");
  late_.send_bytes("ent q\r\n");
  late_.shut_down_sending();
  late_.receive_until_closed();
  EXPECT_EQ(get_value(current_, "k"), "new");
}

TEST_F(ReadAheadTest, WritesThatArriveDuringTheWaitAreRegistered) {
  suspend_client(late_);
  for (uint64_t count = 1; count <= 3; ++count) {
    late_.send_bytes(fmt::format("ms k{} 3 q\r\nold\r\n", count));
    ASSERT_TRUE(wait_for_pending_writes(count));
  }
  EXPECT_GE(endpoint_->get_counters().buffered_bytes, 3 * PendingWrites::kBytesPerWrite);
  gate_.is_open = true;
  EXPECT_EQ(late_.send_request("mg k3\r\nmn\r\n", "MN\r\n"), "HD\r\nHD\r\nMN\r\n");
  EXPECT_TRUE(wait_until([&] { return endpoint_->get_counters().buffered_bytes == 0; }));
}

// The worker finds the retry's connection first, and the closed one has not been read, or even accepted.
TEST_F(ReadAheadTest, RetryFollowsAnUnreadWriteWhoseCloseHasArrived) {
  for (const bool is_accepted : {true, false}) {
    const TcpClient late;
    if (is_accepted) {
      ASSERT_TRUE(late.connect_to_port(port_));
      ASSERT_EQ(late.send_request("mn\r\n"), "MN\r\n");
    }
    run_on_worker([&] {
      current_.send_bytes("mn\r\n");
      if (!is_accepted) late.connect_to_port(port_);
      late.send_bytes("ms k 3 q\r\nold\r\n");
      late.shut_down_sending();
      late.wait_until_acknowledged();
      current_.send_bytes("ms k 3\r\nnew\r\n");
    });
    EXPECT_EQ(current_.receive_until("HD\r\n"), "MN\r\nHD\r\n");
    late.receive_until_closed();
    EXPECT_EQ(get_value(current_, "k"), "new");
  }
}

TEST_F(ReadAheadTest, WritesOfConsecutiveConnectionsKeepTheLastValue) {
  std::deque<TcpClient> clients;
  run_on_worker([&] {
    for (int index = 100; index < 200; ++index) {
      clients.emplace_back(port_).send_bytes(fmt::format("set k 0 0 3 noreply\r\n{}\r\n", index));
      clients.back().shut_down_sending();
    }
    for (const TcpClient& client : clients) client.wait_until_acknowledged();
  });
  for (const TcpClient& client : clients) client.receive_until_closed();
  EXPECT_EQ(get_value(current_, "k"), "199");
}

TEST_F(ReadAheadTest, ClosedRetryOnAnOlderConnectionFollowsAClosedWrite) {
  for (const TcpClient* client : {&current_, &late_}) ASSERT_EQ(client->send_request("mn\r\n"), "MN\r\n");
  run_on_worker([&] {
    for (const auto& [client, value] : {std::pair(&late_, "old"), std::pair(&current_, "new")}) {
      client->send_bytes(fmt::format("ms k 3 q\r\n{}\r\n", value));
      client->shut_down_sending();
      client->wait_until_acknowledged();
    }
  });
  for (const TcpClient* client : {&current_, &late_}) client->receive_until_closed();
  EXPECT_EQ(get_value(TcpClient(port_), "k"), "new");
}

TEST_F(ReadAheadTest, WriteThatFollowsAnotherClientsIsStoredDespiteTheClose) {
  suspend_client(late_);
  ASSERT_TRUE(late_.send_bytes(make_quiet_gets(2000)));
  EXPECT_EQ(current_.send_request("ms k 3\r\nold\r\n"), "HD\r\n");
  late_.send_bytes("ms k 3\r\nnew\r\n");
  late_.shut_down_sending();
  gate_.is_open = true;
  EXPECT_EQ(late_.receive_until_closed(), "HD\r\nHD\r\n");
  EXPECT_EQ(get_value(current_, "k"), "new");
}

TEST_F(ReadAheadTest, ValueThatNeverEndsDelaysOtherWritesOnlyForATime) {
  suspend_client(late_);
  late_.send_bytes("ms k 3\r\no");
  ASSERT_TRUE(wait_for_pending_writes(1));
  gate_.is_open = true;
  EXPECT_EQ(current_.send_request("ms k 3\r\nnew\r\n"), "HD\r\n");
  EXPECT_EQ(late_.send_request("wn\r\nmn\r\n", "MN\r\n"), "HD\r\nHD\r\nMN\r\n");
  EXPECT_EQ(get_value(current_, "k"), "own");
}

TEST_F(ReadAheadTest, ClientThatReadsNothingDelaysOtherWritesOnlyForATime) {
  ASSERT_EQ(current_.send_request("ms page 3000\r\n" + std::string(3000, 'v') + "\r\n"), "HD\r\n");
  std::string requests;
  for (int index = 0; index < 5000; ++index) requests += "mg page v\r\n";
  for (const bool has_half_closed : {false, true}) {
    const TcpClient late(port_);
    suspend_client(late);
    ASSERT_TRUE(late.send_bytes(requests + "ms k 3\r\nown\r\nmn\r\n"));
    if (has_half_closed) late.shut_down_sending();
    ASSERT_TRUE(wait_for_pending_writes(1));
    gate_.is_open = true;
    EXPECT_EQ(current_.send_request("ms k 3\r\nnew\r\n"), "HD\r\n");
    EXPECT_TRUE(late.receive_until("MN\r\n").ends_with("HD\r\nMN\r\n"));
  }
}

TEST_F(ReadAheadTest, BacklogTakesAtMostHalfOfMaxBuffered) {
  config_.max_buffered_bytes = 4 * kMiB;
  endpoint_->update_config(config_);
  suspend_client(late_);
  const std::jthread sender([&] { late_.send_bytes(make_quiet_gets(400'000) + "mn\r\n"); });
  EXPECT_TRUE(wait_until([&] { return endpoint_->get_counters().bytes_read > kMiB / 2; }));
  for (int count = 0; count < 100; ++count) {  // Each gives the suspended connection a turn.
    EXPECT_EQ(current_.send_request("mn\r\n"), "MN\r\n");
    EXPECT_LE(endpoint_->get_counters().buffered_bytes, (2 * kMiB) + (256 * kKiB));
  }
  gate_.is_open = true;
  EXPECT_EQ(late_.receive_until("MN\r\n"), "HD\r\nMN\r\n");
}

TEST_F(ReadAheadTest, WithoutMemoryALargeValueStaysInTheKernel) {
  config_.max_buffered_bytes = 4 * kMiB;
  endpoint_->update_config(config_);
  suspend_client(late_);
  const std::jthread sender([&] { late_.send_bytes(make_quiet_gets(150'000) + "mn\r\n"); });
  EXPECT_TRUE(wait_until([&] { return endpoint_->get_counters().buffered_bytes > kMiB; }));
  config_.max_buffered_bytes = 2 * kMiB;  // The backlog now takes more than half.
  endpoint_->update_config(config_);
  const TcpClient uploader(port_);
  const TcpClient writer(port_);
  suspend_client(uploader);
  suspend_client(writer);
  const uint64_t initial_bytes = endpoint_->get_counters().buffered_bytes;
  uploader.send_bytes("ms large 10000\r\n" + std::string(10'000, 'v') + "\r\nmn\r\n");
  EXPECT_TRUE(wait_for_pending_writes(1));
  for (int count = 0; count < 100; ++count) EXPECT_EQ(current_.send_request("mn\r\n"), "MN\r\n");
  EXPECT_LT(endpoint_->get_counters().buffered_bytes, initial_bytes + (3 * kKiB));
  writer.send_bytes("ms small 3000\r\n" + std::string(3000, 'v') + "\r\nmd k\r\nmn\r\n");
  EXPECT_TRUE(wait_for_pending_writes(3));
  gate_.is_open = true;
  EXPECT_EQ(uploader.receive_until("MN\r\n"), "HD\r\nHD\r\nMN\r\n");
  EXPECT_EQ(writer.receive_until("MN\r\n"), "HD\r\nHD\r\nNF\r\nMN\r\n");
  EXPECT_EQ(late_.receive_until("MN\r\n"), "HD\r\nMN\r\n");
}

// Each touch takes a turn, and a backlog takes 8 steps to register. Load only adds turns, so one trial
// suffices.
TEST_F(ReadAheadTest, RoundWaitsForNoPassOverBusyConnections) {
  constexpr size_t kClientCount = 300;
  TestClient(large_harness_).set("k", std::string(500'000, 'v'));
  const TcpClient writer(large_port_);
  const auto count_touches_during_write = [&] {
    const std::string replies = writer.send_request("stats\r\nms other 0\r\n\r\nstats\r\nmn\r\n", "MN\r\n");
    constexpr std::string_view kName = "cmd_touch ";
    return std::stoul(replies.substr(replies.rfind(kName) + kName.size())) -
           std::stoul(replies.substr(replies.find(kName) + kName.size()));
  };
  std::string backlog;
  for (int index = 0; index < 3600; ++index) backlog += "touch k 0 noreply\n";
  std::deque<TcpClient> clients;
  for (size_t index = 0; index < kClientCount; ++index) clients.emplace_back(large_port_);
  ASSERT_EQ(count_touches_during_write(), 0);
  for (const TcpClient& client : clients) client.send_bytes(backlog);
  ASSERT_TRUE(wait_until(
      [&] { return large_harness_.get_cache().get_counters()[Counter::kTouchHits] > 20 * kClientCount; }));
  EXPECT_TRUE(std::ranges::any_of(clients | std::views::take(30), [&](const TcpClient& client) {
    client.shut_down_sending();
    client.wait_until_acknowledged();
    return count_touches_during_write() < kClientCount;
  }));
}

TEST_F(ReadAheadTest, TenantCanBeRemovedWhileWritesWaitForRounds) {
  for (int trial = 0; trial < 50; ++trial) {
    auto endpoint = frontend_.open_endpoint(config_, share_cache(large_harness_));
    const uint16_t port = listen_on_free_port(*endpoint);
    std::deque<TcpClient> clients;
    for (int index = 0; index < 1 + (trial % 10); ++index) {
      clients.emplace_back(port).send_bytes("ms k 1 q\r\n1\r\n");
      if (index % 2 == 0) clients.back().shut_down_sending();
    }
    endpoint.reset();
    for (const TcpClient& client : clients) EXPECT_EQ(client.receive_until_closed(), "");
  }
  EXPECT_EQ(current_.send_request("ms k 1\r\n1\r\n"), "HD\r\n");
}

}  // namespace
}  // namespace memtide
