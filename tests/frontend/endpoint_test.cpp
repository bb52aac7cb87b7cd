// The frontend on real sockets: admission, reloads, backpressure and isolation.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <future>
#include <thread>

#include "frontend/frontend.h"
#include "tests/frontend/session_client.h"
#include "tests/frontend/tcp_client.h"
#include "tests/support/wait_until.h"

namespace memtide {
namespace {

using std::chrono::milliseconds;
using testing::HasSubstr;

struct ReadGate {
  std::atomic<bool> is_open{true};
  std::atomic<int> started_count{0};
  std::atomic<int> max_completed_count{INT32_MAX};
};

// Completes reads only while the gate is open.
class GatedReader final : public PageReader {
 public:
  GatedReader(boost::asio::io_context& context, FakeNetwork& network, ReadGate& gate)
      : context_(context), network_(network), gate_(gate) {}

  void start_reads(std::span<PageRead> reads, std::function<void()> on_complete) override {
    auto reader = std::make_shared<FakeReader>(network_);
    reader->start_reads(reads, {});
    poll_gate(++gate_.started_count, [reader, on_complete = std::move(on_complete)] {
      reader->deliver_reads();
      on_complete();
    });
  }

 private:
  void poll_gate(int read_number, std::function<void()> on_open) {
    auto timer = std::make_shared<boost::asio::steady_timer>(context_, milliseconds(1));
    timer->async_wait(
        [this, timer, read_number, on_open = std::move(on_open)](const boost::system::error_code&) {
          if (gate_.is_open && read_number <= gate_.max_completed_count) {
            on_open();
          } else {
            poll_gate(read_number, on_open);
          }
        });
  }

  boost::asio::io_context& context_;
  FakeNetwork& network_;
  ReadGate& gate_;
};

uint16_t listen_on_free_port(TenantEndpoint& endpoint) {
  const ListeningSockets sockets = open_listening_sockets({"127.0.0.1", 0}).value();
  endpoint.set_sockets(sockets);
  return sockets.front()->get_address().port();
}

// Each takes 21 bytes, and has no reply.
std::string make_quiet_gets(int count) {
  std::string requests;
  for (int index = 0; index < count; ++index) requests += "mg absent q Oopaque\r\n";
  return requests;
}

// Two tenants on one worker.
class EndpointTest : public testing::Test {
 protected:
  void store_remote_item() {
    TestClient(harness_).set("remote", "r");
    demote_all_items(harness_);
  }

  // Returns a request for `count` copies of a 500 KB value of the second tenant.
  std::string make_large_retrieval(int count) {
    TestClient(large_harness_).set("k", std::string(500'000, 'v'));
    std::string request = "get";
    for (int index = 0; index < count; ++index) request += " k";
    return request + "\r\n";
  }

  // After a stall, an overtaken write is followed by `part_count` parts of 15 KB, and then by the close.
  void expect_lookahead_finds_close(size_t part_count) {
    constexpr size_t kPartBytes = 15'000;
    gate_.is_open = false;
    const TcpClient current(port_);
    const TcpClient late(port_);
    late.send_bytes("mg remote u\r\n");
    ASSERT_TRUE(wait_until([&] { return gate_.started_count == 1; }));
    ASSERT_TRUE(
        late.send_bytes(fmt::format("ms k 3 q\r\nold\r\n{}ms oversized 750000\r\n", make_quiet_gets(2000))));
    std::this_thread::sleep_for(milliseconds(50));
    EXPECT_EQ(current.send_request("ms k 3\r\nnew\r\n"), "HD\r\n");
    const TimePoint stall_end = Clock::now();
    const uint64_t initial_bytes = endpoint_->get_counters().bytes_read;
    gate_.is_open = true;
    // The parts stand for bytes that the receive window holds back until the server reads.
    ASSERT_TRUE(wait_until([&] { return endpoint_->get_counters().bytes_read > initial_bytes; }));
    for (size_t index = 0; index < part_count; ++index) {
      std::this_thread::sleep_for(milliseconds(3));
      ASSERT_TRUE(late.send_bytes(std::string(kPartBytes, 'v')));
    }
    std::this_thread::sleep_for(milliseconds(50));
    late.shut_down_sending();
    late.receive_until_closed();
    if (Clock::now() - stall_end >= std::chrono::seconds(1))
      GTEST_SKIP() << "The lookahead's 1 s has passed.";
    EXPECT_EQ(current.send_request("mg k v\r\nmn\r\n", "MN\r\n"), "EN\r\nMN\r\n");
  }

  // Fills the write history of the first tenant, if a request is pending and `max_buffered` is 4 MiB.
  void fill_write_history(int batch_count = 150) const {
    const TcpClient writer(port_);
    for (int batch = 0; batch < batch_count; ++batch) {
      std::string deletes;
      for (int index = 0; index < 1000; ++index)
        deletes += fmt::format("delete {}:{} noreply\r\n", batch, index);
      ASSERT_EQ(writer.send_request(deletes + "mn\r\n"), "MN\r\n");
    }
  }

  TenantConfig config_{.name = "carts"};
  CacheHarness harness_{kTieredCache};
  CacheHarness large_harness_{{.page_bytes = kMiB, .local_pages = 32}};
  // Serves the writers that wait for space.
  std::jthread maintenance_thread_{[this](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      if (large_harness_.get_cache().has_stalled_writer()) {
        large_harness_.serve_blocked_client();
      } else {
        std::this_thread::sleep_for(milliseconds(1));
      }
    }
  }};
  ReadGate gate_;
  std::atomic<boost::asio::io_context*> worker_context_{nullptr};
  Frontend frontend_{NodeConfig{}, [this](boost::asio::io_context& context) {
                       worker_context_ = &context;
                       return std::make_unique<GatedReader>(context, harness_.get_network(), gate_);
                     }};
  std::unique_ptr<TenantEndpoint> endpoint_ = frontend_.open_endpoint(config_, share_cache(harness_));
  std::unique_ptr<TenantEndpoint> large_endpoint_ =
      frontend_.open_endpoint(config_, share_cache(large_harness_));
  const uint16_t port_ = listen_on_free_port(*endpoint_);
  const uint16_t large_port_ = listen_on_free_port(*large_endpoint_);
};

TEST_F(EndpointTest, DestructionEndsTheWaitOfAParkedConnection) {
  const TcpClient client(port_);
  // No maintenance frees space in this cache, so one of the sets is parked.
  for (int index = 0; !harness_.get_cache().has_stalled_writer(); ++index) {
    const uint64_t written_bytes = endpoint_->get_counters().bytes_written;
    client.send_bytes(fmt::format("set key{} 0 0 900\r\n{:900}\r\n", index, ""));
    ASSERT_TRUE(wait_until([&] {
      return endpoint_->get_counters().bytes_written > written_bytes ||
             harness_.get_cache().has_stalled_writer();
    }));
  }
  auto destruction = std::async(std::launch::async, [this] { endpoint_.reset(); });
  EXPECT_EQ(destruction.wait_for(std::chrono::seconds(30)), std::future_status::ready);
  harness_.finish_maintenance();
}

TEST_F(EndpointTest, FlushAffectsOneTenant) {
  const TcpClient first(port_);
  const TcpClient second(large_port_);
  first.send_request("ms k 1\r\na\r\n");
  EXPECT_EQ(second.send_request("mg k v\r\n"), "EN\r\n");
  EXPECT_EQ(second.send_request("flush_all\r\n"), "OK\r\n");
  EXPECT_EQ(first.send_request("mg k v\r\n"), "VA 1\r\na\r\n");
}

TEST_F(EndpointTest, AnswersEverythingSentBeforeAHalfClose) {
  store_remote_item();
  const TcpClient client(port_);
  client.send_bytes("mg remote v\r\nmn\r\nget incomplete");
  client.shut_down_sending();
  EXPECT_EQ(client.receive_until_closed(), "VA 1\r\nr\r\nMN\r\n");
  EXPECT_EQ(endpoint_->get_counters().open_connections, 0);
}

TEST_F(EndpointTest, LongPipelineOfMixedSizesKeepsItsOrder) {
  std::string requests;
  std::string expected;
  for (size_t index = 0; index < 6000; ++index) {
    const std::string value(index % 500 == 0 ? 700'000 : index % 3000, static_cast<char>('a' + (index % 26)));
    requests += fmt::format("ms k {} q\r\n{}\r\nmg k v\r\n", value.size(), value);
    expected += fmt::format("VA {}\r\n{}\r\n", value.size(), value);
  }
  const TcpClient client(large_port_);
  const std::jthread sender([&] { client.send_bytes(requests + "mn\r\n"); });
  EXPECT_TRUE(client.receive_until("MN\r\n") == expected + "MN\r\n");
  EXPECT_TRUE(wait_until([&] { return large_endpoint_->get_counters().buffered_bytes == 0; }));
}

// The replies exceed the usual limit of unsent bytes. The last requests exceed both sockets' buffers.
TEST_F(EndpointTest, ClientMaySendItsWholePipelineBeforeItReads) {
  const std::string value(1000, 'v');
  TestClient(large_harness_).set("k", value);
  std::string requests;
  std::string expected;
  for (int index = 0; index < 1200; ++index) {
    requests += "mg k v\r\n";
    expected += "VA 1000\r\n" + value + "\r\n";
  }
  for (int index = 0; index < 48; ++index)
    requests += "set large 0 0 1200000 noreply\r\n" + std::string(1'200'000, 'v') + "\r\n";
  const TcpClient client(large_port_);
  ASSERT_TRUE(client.send_bytes(requests + "mn\r\n"));
  EXPECT_TRUE(client.receive_until("MN\r\n") == expected + "MN\r\n");
}

TEST_F(EndpointTest, RemoteReadDelaysNoOtherConnection) {
  store_remote_item();
  gate_.is_open = false;
  const TcpClient suspended(port_);
  suspended.send_bytes("mn\r\nmg remote v\r\n");
  ASSERT_TRUE(wait_until([&] { return gate_.started_count == 1; }));
  suspended.send_bytes("mg local v\r\n");
  EXPECT_EQ(TcpClient(port_).send_request("ms local 1\r\nl\r\n"), "HD\r\n");
  gate_.is_open = true;
  EXPECT_EQ(suspended.receive_until("l\r\n"), "MN\r\nVA 1\r\nr\r\nVA 1\r\nl\r\n");
}

// The abandoned requests wait behind a remote read. The longer tails hold the close back in the client's
// kernel.
TEST_F(EndpointTest, AbandonedWriteNeverOverwritesANewerOne) {
  store_remote_item();
  const TcpClient current(port_);
  for (const int tail_count : {0, 1, 3000, 20'000}) {
    std::string requests = "delete k noreply\r\nset k 0 0 3 noreply\r\nold\r\n";
    for (int index = 0; index < tail_count; ++index) requests += "mg absent q Oopaque\r\n";
    requests += "set last 0 0 3 noreply\r\nold\r\n";
    gate_.is_open = false;
    const int started_count = gate_.started_count;
    const TcpClient late(port_);
    late.send_bytes("mg remote u\r\n");
    ASSERT_TRUE(wait_until([&] { return gate_.started_count > started_count; }));
    ASSERT_TRUE(late.send_bytes(requests));
    EXPECT_EQ(current.send_request("ms k 3 q\r\nnew\r\nms last 3\r\nnew\r\n"), "HD\r\n");
    late.shut_down_sending();
    gate_.is_open = true;
    late.receive_until_closed();
    EXPECT_EQ(current.send_request("mg k v\r\nmg last v\r\nmn\r\n", "MN\r\n"), "EN\r\nEN\r\nMN\r\n")
        << tail_count;
  }
}

// The abandoned backlog waits behind a remote read. Its last part comes later than the longest backlog delay,
// 20 ms, as after a lost packet. The overtaken write is in the first part, or in the last.
TEST_F(EndpointTest, DelayedRestOfAStalledBacklogOverwritesNoNewerWrite) {
  store_remote_item();
  const TcpClient current(port_);
  const std::string write = "ms k 3 q\r\nold\r\n";
  const std::string backlog = make_quiet_gets(2000);
  for (const auto& [first_part, last_part] : {std::pair(write + backlog + "mg abs", std::string("ent q\r\n")),
                                              std::pair(backlog + "mg abs", "ent q\r\n" + write)}) {
    gate_.is_open = false;
    const int started_count = gate_.started_count;
    const TcpClient late(port_);
    late.send_bytes("mg remote u\r\n");
    ASSERT_TRUE(wait_until([&] { return gate_.started_count > started_count; }));
    ASSERT_TRUE(late.send_bytes(first_part));
    std::this_thread::sleep_for(milliseconds(50));
    EXPECT_EQ(current.send_request("ms k 3\r\nnew\r\n"), "HD\r\n");
    gate_.is_open = true;
    std::this_thread::sleep_for(milliseconds(60));
    late.send_bytes(last_part);
    late.shut_down_sending();
    late.receive_until_closed();
    EXPECT_EQ(current.send_request("mg k v\r\nmn\r\n", "MN\r\n"), "EN\r\nMN\r\n") << last_part;
  }
}

TEST_F(EndpointTest, StalledBacklogWhoseRestNeverComesIsStored) {
  store_remote_item();
  const std::string requests = "ms k 3\r\nown\r\nmg k v\r\nmn\r\n" + make_quiet_gets(2000);
  gate_.is_open = false;
  const TcpClient late(port_);
  late.send_bytes("mg remote\r\n");
  ASSERT_TRUE(wait_until([&] { return gate_.started_count == 1; }));
  ASSERT_TRUE(late.send_bytes(requests + "mg abs"));
  std::this_thread::sleep_for(milliseconds(50));
  EXPECT_EQ(TcpClient(port_).send_request("ms k 5\r\nother\r\n"), "HD\r\n");
  gate_.is_open = true;
  EXPECT_EQ(late.receive_until("MN\r\n"), "HD\r\nHD\r\nVA 3\r\nown\r\nMN\r\n");
}

// The last write is not in doubt once the socket has stayed empty for the longest backlog delay, 20 ms.
TEST_F(EndpointTest, BacklogDatesNoWriteThatFollowsItLater) {
  const TcpClient closing(large_port_);
  const TcpClient other(large_port_);
  closing.send_bytes("ms page 40000 q\r\n" + std::string(40'000, 'v') + "\r\n");
  ASSERT_TRUE(wait_until([&] { return other.send_request("mg page\r\n") == "HD\r\n"; }));
  std::this_thread::sleep_for(milliseconds(25));
  EXPECT_EQ(other.send_request("ms k 3\r\nold\r\n"), "HD\r\n");
  closing.send_bytes("ms k 3 q\r\nnew\r\n");
  closing.shut_down_sending();
  EXPECT_EQ(closing.receive_until_closed(), "");
  EXPECT_EQ(other.send_request("mg k v\r\nmn\r\n", "MN\r\n"), "VA 3\r\nnew\r\nMN\r\n");
}

class ConsecutiveConnectionTest : public EndpointTest {
 protected:
  // The first connection sends `early_requests` before its accept, and `late_requests` after the second has
  // sent a set of "k". Both close, and run in their order. Returns the reply to a get of "k".
  std::string run_connections(const std::string& early_requests, const std::string& late_requests) {
    store_remote_item();
    gate_.max_completed_count = 0;
    const ListeningSockets sockets = open_listening_sockets({"127.0.0.1", 0}).value();
    const uint16_t port = sockets.front()->get_address().port();
    const TcpClient first(port);
    first.send_bytes("mg remote u\r\n" + early_requests);
    endpoint_->set_sockets(sockets);
    EXPECT_TRUE(wait_until([&] { return gate_.started_count == 1; }));
    const TcpClient reader(port);
    EXPECT_EQ(reader.send_request("mn\r\n"), "MN\r\n");
    const TcpClient second(port);
    second.send_bytes("mg remote u\r\nset k 0 0 1 noreply\r\n2\r\n");
    second.shut_down_sending();
    EXPECT_TRUE(wait_until([&] { return gate_.started_count == 2; }));
    first.send_bytes(late_requests);
    first.shut_down_sending();
    for (const TcpClient* client : {&first, &second}) {
      ++gate_.max_completed_count;
      EXPECT_EQ(client->receive_until_closed(), "HD\r\n");
    }
    return reader.send_request("mg k v\r\nmn\r\n", "MN\r\n");
  }
};

TEST_F(ConsecutiveConnectionTest, WriteThatPrecedesItsAcceptOvertakesNoLaterOne) {
  EXPECT_EQ(run_connections("set k 0 0 1 noreply\r\n1\r\n", ""), "VA 1\r\n2\r\nMN\r\n");
}

TEST_F(ConsecutiveConnectionTest, WriteThatEndsAfterItsAcceptOvertakes) {
  EXPECT_EQ(run_connections("set k 0 0 1 noreply\r\n", "3\r\n"), "EN\r\nMN\r\n");
}

// No write follows the backlog, so only a timer can find the socket empty after it.
TEST_F(EndpointTest, BacklogOfAQuietTenantDatesNoLaterWrite) {
  store_remote_item();
  gate_.is_open = false;
  const TcpClient closing(port_);
  const TcpClient other(port_);
  closing.send_bytes("mg remote\r\n");
  ASSERT_TRUE(wait_until([&] { return gate_.started_count == 1; }));
  ASSERT_TRUE(closing.send_bytes(make_quiet_gets(2000) + "mn\r\n"));
  EXPECT_EQ(other.send_request("ms k 3\r\nold\r\n"), "HD\r\n");
  gate_.is_open = true;
  EXPECT_EQ(closing.receive_until("MN\r\n"), "HD\r\nMN\r\n");
  for (int count = 0; count < 5; ++count) {  // The worker runs its timers between these.
    std::this_thread::sleep_for(milliseconds(25));
    EXPECT_EQ(other.send_request("mn\r\n"), "MN\r\n");
  }
  closing.send_bytes("ms k 3 q\r\nnew\r\n");
  closing.shut_down_sending();
  EXPECT_EQ(closing.receive_until_closed(), "");
  EXPECT_EQ(other.send_request("mg k v\r\nmn\r\n", "MN\r\n"), "VA 3\r\nnew\r\nMN\r\n");
}

// The write of `first` finds the client open. It closes behind another backlog during the second remote read.
TEST_F(EndpointTest, LookaheadForOneWriteVouchesForNoLaterOne) {
  store_remote_item();
  gate_.max_completed_count = 0;
  const TcpClient current(port_);
  const TcpClient late(port_);
  late.send_bytes("mg remote u\r\n");
  ASSERT_TRUE(wait_until([&] { return gate_.started_count == 1; }));
  ASSERT_TRUE(
      late.send_bytes("ms first 1 q\r\n1\r\nmg remote u\r\nms k 3 q\r\nold\r\n" + make_quiet_gets(2000)));
  EXPECT_EQ(current.send_request("ms first 1\r\n2\r\n"), "HD\r\n");
  gate_.max_completed_count = 1;
  ASSERT_TRUE(wait_until([&] { return gate_.started_count == 2; }));
  ASSERT_TRUE(late.send_bytes(make_quiet_gets(20'000)));
  late.shut_down_sending();
  EXPECT_EQ(current.send_request("ms k 3\r\nnew\r\n"), "HD\r\n");
  gate_.max_completed_count = INT32_MAX;
  late.receive_until_closed();
  EXPECT_EQ(current.send_request("mg k v\r\nmn\r\n", "MN\r\n"), "EN\r\nMN\r\n");
}

TEST_F(EndpointTest, RunningPipelineDatesNoWriteThatFollowsIt) {
  store_remote_item();
  std::string pipeline = "mg remote\r\n";
  for (int index = 0; index < 12; ++index) pipeline += "mg absent q\r\n";
  gate_.is_open = false;
  const TcpClient closing(port_);
  const TcpClient other(port_);
  closing.send_bytes(pipeline);
  ASSERT_TRUE(wait_until([&] { return gate_.started_count == 1; }));
  EXPECT_EQ(other.send_request("ms k 3\r\nold\r\n"), "HD\r\n");
  closing.send_bytes("ms k 3 q\r\nnew\r\n");
  closing.shut_down_sending();
  gate_.is_open = true;
  EXPECT_EQ(closing.receive_until_closed(), "HD\r\n");
  EXPECT_EQ(other.send_request("mg k v\r\nmn\r\n", "MN\r\n"), "VA 3\r\nnew\r\nMN\r\n");
}

TEST_F(EndpointTest, LookaheadAfterAStallFollowsASteadySender) {
  store_remote_item();
  expect_lookahead_finds_close(50);
}

TEST_F(EndpointTest, FullWriteHistoryDoesNotShortenTheLookahead) {
  config_.max_buffered_bytes = 4 * kMiB;
  endpoint_->update_config(config_);
  // These 1.4 MB exceed three quarters of what the history leaves, but not half of `max_buffered`.
  std::string line = "get";
  for (int index = 0; index < 750; ++index) line += " product:12345678901";
  std::deque<TcpClient> stalled;
  for (int index = 0; index < 95; ++index) stalled.emplace_back(port_).send_bytes(line);
  fill_write_history();
  store_remote_item();
  expect_lookahead_finds_close(1);
}

TEST_F(EndpointTest, FullWriteHistoryClosesNoConnectionWithinHalfOfMaxBuffered) {
  config_.max_buffered_bytes = 4 * kMiB;
  endpoint_->update_config(config_);
  std::string line = "get";
  for (int index = 0; index < 750; ++index) line += " product:12345678901";
  std::deque<TcpClient> stalled;
  for (int index = 0; index < 122; ++index) stalled.emplace_back(port_).send_bytes(line);
  fill_write_history(300);
  std::this_thread::sleep_for(milliseconds(1500));
  EXPECT_EQ(endpoint_->get_counters().evicted_connections, 0);
}

TEST_F(EndpointTest, LookaheadBuffersNothingOnceTheCloseHasArrived) {
  store_remote_item();
  gate_.max_completed_count = 0;
  const TcpClient current(port_);
  const TcpClient late(port_);
  late.send_bytes("mg remote u\r\n");
  ASSERT_TRUE(wait_until([&] { return gate_.started_count == 1; }));
  const std::string backlog = "ms k 3 q\r\nold\r\nmg remote u\r\n" + make_quiet_gets(2000) + "mg abs";
  ASSERT_TRUE(late.send_bytes(backlog));
  std::this_thread::sleep_for(milliseconds(50));
  EXPECT_EQ(current.send_request("ms k 3\r\nnew\r\n"), "HD\r\n");
  const uint64_t expected_bytes = endpoint_->get_counters().bytes_read + backlog.size();
  gate_.max_completed_count = 1;
  EXPECT_TRUE(wait_until([&] { return endpoint_->get_counters().bytes_read == expected_bytes; }));
  std::atomic<bool> has_sent_rest{false};
  boost::asio::post(*worker_context_.load(), [&] {  // The worker reads nothing between these calls.
    late.send_bytes("ent q\r\n");
    late.shut_down_sending();
    std::this_thread::sleep_for(milliseconds(50));
    has_sent_rest = true;
  });
  EXPECT_TRUE(wait_until([&] { return has_sent_rest && gate_.started_count == 2; }));
  EXPECT_EQ(endpoint_->get_counters().bytes_read, expected_bytes);
  gate_.max_completed_count = INT32_MAX;
  late.receive_until_closed();
}

TEST_F(EndpointTest, OpenConnectionStoresItsBacklogOverNewerWrites) {
  store_remote_item();
  std::string requests = "ms k 3 q\r\nown\r\n";
  for (int index = 0; index < 20'000; ++index) requests += "mg absent q Oopaque\r\n";
  gate_.is_open = false;
  const TcpClient late(port_);
  late.send_bytes("mg remote\r\n");
  ASSERT_TRUE(wait_until([&] { return gate_.started_count == 1; }));
  ASSERT_TRUE(late.send_bytes(requests + "mg k v\r\nmn\r\n"));
  EXPECT_EQ(TcpClient(port_).send_request("ms k 5\r\nother\r\n"), "HD\r\n");
  gate_.is_open = true;
  EXPECT_EQ(late.receive_until("MN\r\n"), "HD\r\nVA 3\r\nown\r\nMN\r\n");
}

TEST_F(EndpointTest, RepliesWaitForAtMostOneRemoteRead) {
  store_remote_item();
  gate_.is_open = false;
  const TcpClient client(port_);
  client.send_bytes("mg remote v\r\n");
  ASSERT_TRUE(wait_until([&] { return gate_.started_count == 1; }));
  client.send_bytes("mg remote k\r\n");
  EXPECT_EQ(TcpClient(port_).send_request("mn\r\n"), "MN\r\n");  // The worker has seen the second request.
  gate_.max_completed_count = 1;
  gate_.is_open = true;
  EXPECT_EQ(client.receive_until("r\r\n"), "VA 1\r\nr\r\n");
  gate_.max_completed_count = 2;
  EXPECT_EQ(client.receive_until("\r\n"), "HD kremote\r\n");
}

TEST_F(EndpointTest, RemovalWaitsForPendingRemoteReads) {
  store_remote_item();
  gate_.is_open = false;
  const TcpClient client(port_);
  client.send_bytes("mg remote v\r\n");
  ASSERT_TRUE(wait_until([&] { return gate_.started_count == 1; }));
  auto removal = std::async(std::launch::async, [&] { endpoint_.reset(); });
  EXPECT_EQ(client.receive_until_closed(), "");
  EXPECT_EQ(removal.wait_for(milliseconds(20)), std::future_status::timeout);
  gate_.is_open = true;
  removal.get();
  EXPECT_EQ(TcpClient(large_port_).send_request("mn\r\n"), "MN\r\n");
}

TEST_F(EndpointTest, SlowReaderIsBackpressuredAndLosesNothing) {
  const TcpClient reader(large_port_);
  reader.send_bytes(make_large_retrieval(200));
  ASSERT_TRUE(wait_until([&] { return large_endpoint_->get_counters().bytes_written > 1000; }));
  EXPECT_EQ(TcpClient(large_port_).send_request("mn\r\n"), "MN\r\n");
  EXPECT_LT(large_endpoint_->get_counters().buffered_bytes, 65 * kKiB);
  EXPECT_EQ(reader.receive_until("END\r\n").size(), (200 * 500'020) + 5);
}

TEST_F(EndpointTest, StalledWritersHoldNoBuffersAndAreNotClosed) {
  const std::string request = fmt::format("ms k 900000\r\n{}\r\n", std::string(900'000, 'v'));
  std::deque<TcpClient> stalled;
  for (int index = 0; index < 20; ++index)
    stalled.emplace_back(large_port_).send_bytes(request.substr(0, 450'000));
  ASSERT_TRUE(wait_until([&] { return large_endpoint_->get_counters().bytes_read == 20 * 450'000; }));
  EXPECT_EQ(TcpClient(large_port_).send_request("mn\r\n"), "MN\r\n");
  EXPECT_LE(large_endpoint_->get_counters().buffered_bytes, 20 * 16 * kKiB);
  for (const TcpClient& client : stalled) EXPECT_EQ(client.send_request(request.substr(450'000)), "HD\r\n");
}

TEST_F(EndpointTest, LongLinesTakeTurnsAndOnlyAStalledOneIsClosed) {
  config_.max_buffered_bytes = 4 * kMiB;
  large_endpoint_->update_config(config_);
  std::string line = "get";
  for (int index = 0; index < 17'000; ++index) line += fmt::format(" {:0199}", index);
  const TcpClient stalled(large_port_);
  stalled.send_bytes(line);
  ASSERT_TRUE(wait_until([&] { return large_endpoint_->get_counters().bytes_read == line.size(); }));
  std::vector<std::future<std::string>> replies(16);
  for (auto& reply : replies) {
    reply =
        std::async(std::launch::async, [&] { return TcpClient(large_port_).send_request(line + "\r\n"); });
  }
  EXPECT_TRUE(wait_until([&] {
    EXPECT_EQ(TcpClient(large_port_).send_request("mn\r\n"), "MN\r\n");
    const ConnectionCounters counters = large_endpoint_->get_counters();
    // Until the stalled connection is closed, no other line grows.
    EXPECT_LT(counters.buffered_bytes,
              (large_endpoint_->get_counters().evicted_connections == 0 ? 6 : 12) * kMiB);
    return counters.evicted_connections > 0;
  }));
  EXPECT_EQ(stalled.receive_until_closed(), "");
  for (auto& reply : replies) EXPECT_EQ(reply.get(), "END\r\n");
}

// The stalled lines take more than three quarters of max_buffered, and less than all of it.
TEST_F(EndpointTest, WaitingLineClosesAllStalledLines) {
  config_.max_buffered_bytes = 4 * kMiB;
  endpoint_->update_config(config_);
  std::string line = "get";
  for (int index = 0; index < 750; ++index) line += " product:12345678901";
  std::deque<TcpClient> stalled;
  for (int index = 0; index < 220; ++index) stalled.emplace_back(port_).send_bytes(line);
  ASSERT_TRUE(wait_until([&] { return endpoint_->get_counters().bytes_read == 220 * line.size(); }));
  ASSERT_GT(endpoint_->get_counters().buffered_bytes, 3 * kMiB);
  ASSERT_LT(endpoint_->get_counters().buffered_bytes, 7 * kMiB / 2);
  std::this_thread::sleep_for(milliseconds(1100));
  EXPECT_EQ(endpoint_->get_counters().evicted_connections, 0);
  const std::string long_line = line + line.substr(3);
  for (int index = 0; index < 3; ++index) stalled.emplace_back(port_).send_bytes(long_line);
  EXPECT_TRUE(wait_until([&] { return endpoint_->get_counters().evicted_connections >= 220; }));
  EXPECT_EQ(TcpClient(port_).send_request(long_line + "\r\n"), "END\r\n");
}

TEST_F(EndpointTest, LinesThatWaitForTheirTurnStayInTheKernel) {
  config_.max_buffered_bytes = 4 * kMiB;
  endpoint_->update_config(config_);
  std::string line = "get";
  for (int index = 0; index < 1500; ++index) line += " product:12345678901";
  std::deque<TcpClient> clients;
  for (int index = 0; index < 400; ++index)
    ASSERT_EQ(clients.emplace_back(port_).send_request("mn\r\n"), "MN\r\n");
  std::promise<void> resumption;
  boost::asio::post(*worker_context_, [future = resumption.get_future()] { future.wait(); });
  for (const TcpClient& client : clients) client.send_bytes(line);
  resumption.set_value();
  // Each has had a turn by the time at which the first stalled one is closed.
  size_t peak_bytes = 0;
  ASSERT_TRUE(wait_until([&] {
    const ConnectionCounters counters = endpoint_->get_counters();
    peak_bytes = std::max<size_t>(peak_bytes, counters.buffered_bytes);
    return counters.evicted_connections > 0;
  }));
  EXPECT_LT(peak_bytes, 6 * kMiB);
}

// The line that has the turn grows too often to be closed.
TEST_F(EndpointTest, PipelinedShortLinesNeedNoTurn) {
  config_.max_buffered_bytes = 4 * kMiB;
  large_endpoint_->update_config(config_);
  const TcpClient owner(large_port_);
  std::string long_line = "get";
  for (int index = 0; index < 17'000; ++index) long_line += fmt::format(" {:0199}", index);
  owner.send_bytes(long_line);
  ASSERT_TRUE(wait_until([&] { return large_endpoint_->get_counters().bytes_read == long_line.size(); }));
  const std::jthread sender([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(milliseconds(20))) owner.send_bytes(" k");
  });
  std::string pipeline;
  for (int index = 0; index < 6; ++index) pipeline.append(long_line, 0, 5003).append("\r\n");
  EXPECT_EQ(TcpClient(large_port_).send_request(pipeline + "mn\r\n", "MN\r\n"),
            "END\r\nEND\r\nEND\r\nEND\r\nEND\r\nEND\r\nMN\r\n");
}

// The server sees a slow client's reads only every few seconds.
TEST_F(EndpointTest, WaitingLineClosesNoSlowReader) {
  TestClient(large_harness_).set("k", std::string(4000, 'v'));
  std::string long_line = "get";
  for (int index = 0; index < 20'000; ++index) long_line += fmt::format(" {:0199}", index);
  const TcpClient owner(large_port_);
  owner.send_bytes(long_line);
  ASSERT_TRUE(wait_until([&] { return large_endpoint_->get_counters().bytes_read == long_line.size(); }));
  EXPECT_EQ(TcpClient(large_port_).send_request("mn\r\n"), "MN\r\n");  // The last turn is accounted.
  config_.max_buffered_bytes = large_endpoint_->get_counters().buffered_bytes / 7 * 8;
  large_endpoint_->update_config(config_);
  const TcpClient reader(large_port_);
  EXPECT_EQ(reader.send_request("mn\r\n"), "MN\r\n");
  std::string request = "get";
  for (int index = 0; index < 1500; ++index) request += " k";
  const TimePoint start_time = Clock::now();
  reader.send_bytes(request + "\r\nmn\r\n");
  const TcpClient waiter(large_port_);
  for (int index = 0; index < 100; ++index) {
    if (index == 10) waiter.send_bytes(long_line.substr(0, 30'000));
    owner.send_bytes(" k");
    std::this_thread::sleep_for(milliseconds(20));
  }
  if (Clock::now() - start_time >= std::chrono::seconds(5)) GTEST_SKIP() << "The reader has stalled.";
  EXPECT_TRUE(reader.receive_until("MN\r\n").ends_with("END\r\nMN\r\n"));
}

// Stalled uploads keep three quarters of max_buffered full.
TEST_F(EndpointTest, ClientThatReadsNothingLeavesTheTurnOfItsNextLine) {
  TestClient(large_harness_).set("k", std::string(7000, 'v'));
  std::deque<TcpClient> stalled;
  for (int index = 0; index < 480; ++index)
    stalled.emplace_back(large_port_).send_bytes("ms upload 8000\r\n" + std::string(7000, 'v'));
  ASSERT_TRUE(wait_until([&] { return large_endpoint_->get_counters().buffered_bytes > 480 * 7000; }));
  config_.max_buffered_bytes = 4 * kMiB;
  large_endpoint_->update_config(config_);
  std::string line = "get k";
  for (int index = 0; index < 110; ++index) line += fmt::format(" {:0199}", index);
  line += "\r\n";
  const TcpClient pipeliner(large_port_);
  EXPECT_EQ(pipeliner.send_request("mn\r\n"), "MN\r\n");
  const std::jthread sender([&] {
    for (int index = 0; index < 2000 && pipeliner.send_bytes(line);) ++index;
  });
  std::this_thread::sleep_for(milliseconds(500));
  EXPECT_EQ(TcpClient(large_port_).send_request(line, "END\r\n").size(), 7023);
  pipeliner.shut_down_sending();
}

// Replies refer to values of this size in the cache, and copy them if the socket is full.
TEST_F(EndpointTest, SlowReadersOfMediumValuesStayWithinTheBound) {
  config_.max_buffered_bytes = 4 * kMiB;
  CacheHarness harness({.page_bytes = kMiB, .local_pages = 256});
  const auto endpoint = frontend_.open_endpoint(config_, share_cache(harness));
  const uint16_t port = listen_on_free_port(*endpoint);
  ASSERT_GE(harness.get_cache().get_max_record_bytes(), 9000);
  TestClient(harness).set("k", std::string(8500, 'v'));
  std::string request = "get";
  for (int index = 0; index < 1000; ++index) request += " k";
  std::deque<TcpClient> readers;
  for (int index = 0; index < 40; ++index) {
    readers.emplace_back(port).send_bytes(request + "\r\n");
    ASSERT_TRUE(readers.back().wait_until_readable());
    EXPECT_EQ(TcpClient(port).send_request("mn\r\n"), "MN\r\n");
    ASSERT_LT(endpoint->get_counters().buffered_bytes, config_.max_buffered_bytes);
  }
  EXPECT_EQ(endpoint->get_counters().evicted_connections, 0);
}

TEST_F(EndpointTest, SlowReaderOfALongLineBlocksNoOtherLine) {
  Frontend frontend(NodeConfig{.worker_threads = 8}, [this](boost::asio::io_context& context) {
    return std::make_unique<GatedReader>(context, harness_.get_network(), gate_);
  });
  CacheHarness harness({.page_bytes = kMiB, .local_pages = 32, .worker_count = 8});
  const auto endpoint = frontend.open_endpoint(config_, share_cache(harness));
  const uint16_t port = listen_on_free_port(*endpoint);
  const std::string key(200, 'k');
  TestClient(harness).set(key, std::string(1000, 'v'));
  std::string line = "get";
  for (int index = 0; index < 36'000; ++index) line += " " + key;
  const TcpClient reader(port);
  reader.send_bytes(line + "\r\n");
  ASSERT_TRUE(reader.wait_until_readable());
  std::deque<TcpClient> clients;  // One shares the reader's worker.
  for (int index = 0; index < 8; ++index) {
    EXPECT_EQ(
        clients.emplace_back(port).send_request(line.substr(0, 3 + (201 * 1000)) + "\r\n", "END\r\n").size(),
        (1000 * 1217) + 5);
  }
  EXPECT_EQ(endpoint->get_counters().evicted_connections, 0);
}

TEST_F(EndpointTest, StalledShortLinesStayWithinTheBound) {
  config_.max_buffered_bytes = 4 * kMiB;
  endpoint_->update_config(config_);
  std::string line = "get";
  for (int index = 0; index < 750; ++index) line += " product:12345678901";
  const TcpClient idle(port_);
  std::deque<TcpClient> stalled;
  for (int index = 0; index < 400; ++index) stalled.emplace_back(port_).send_bytes(line);
  EXPECT_TRUE(wait_until([&] {
    const ConnectionCounters counters = endpoint_->get_counters();
    return counters.evicted_connections > 0 && counters.buffered_bytes <= config_.max_buffered_bytes;
  }));
  EXPECT_EQ(idle.send_request("mn\r\n"), "MN\r\n");
}

// An incomplete request makes the history keep every key. The stalled lines alone would fit.
TEST_F(EndpointTest, WriteHistoryCountsAgainstTheBufferBound) {
  config_.max_buffered_bytes = 4 * kMiB;
  endpoint_->update_config(config_);
  std::string line = "get";
  for (int index = 0; index < 750; ++index) line += " product:12345678901";
  std::deque<TcpClient> stalled;
  for (int index = 0; index < 150; ++index) stalled.emplace_back(port_).send_bytes(line);
  ASSERT_TRUE(wait_until([&] { return endpoint_->get_counters().bytes_read == 150 * line.size(); }));
  ASSERT_LT(endpoint_->get_counters().buffered_bytes, config_.max_buffered_bytes);
  fill_write_history();
  EXPECT_TRUE(wait_until([&] { return endpoint_->get_counters().buffered_bytes < 2 * kMiB; }));
}

TEST_F(EndpointTest, IdleTimeoutSparesActiveAndSuspendedConnections) {
  store_remote_item();
  gate_.is_open = false;
  const TcpClient suspended(port_);
  suspended.send_bytes("mg remote v\r\n");
  ASSERT_TRUE(wait_until([&] { return gate_.started_count == 1; }));
  const TcpClient idle(port_);
  const TcpClient active(port_);
  EXPECT_EQ(idle.send_request("mn\r\nmg"), "MN\r\n");
  config_.idle_timeout = std::chrono::seconds(1);
  endpoint_->update_config(config_);
  ASSERT_TRUE(wait_until([&] {
    EXPECT_EQ(active.send_request("mn\r\n"), "MN\r\n");
    return endpoint_->get_counters().idle_connections == 1;
  }));
  EXPECT_EQ(idle.receive_until_closed(), "");
  gate_.is_open = true;
  EXPECT_EQ(suspended.receive_until("r\r\n"), "VA 1\r\nr\r\n");
}

TEST_F(EndpointTest, ConcurrentLargeWritesAboveTheBufferBoundAllSucceed) {
  config_.max_buffered_bytes = 4 * kMiB;
  large_endpoint_->update_config(config_);
  const std::string request = fmt::format("ms k 900000\r\n{}\r\n", std::string(900'000, 'v'));
  std::vector<std::future<std::string>> replies(24);
  for (auto& reply : replies) {
    reply = std::async(std::launch::async, [&] { return TcpClient(large_port_).send_request(request); });
  }
  for (auto& reply : replies) EXPECT_EQ(reply.get(), "HD\r\n");
}

TEST_F(EndpointTest, IncompleteLargeSetDelaysNobodyAndIsNotVisible) {
  const TcpClient writer(large_port_);
  const TcpClient reader(large_port_);
  const std::string value = std::string(450'000, 'a') + std::string(450'000, 'b');
  EXPECT_EQ(reader.send_request("ms k 3\r\nold\r\n"), "HD\r\n");
  writer.send_bytes("ms k 900000\r\n" + value.substr(0, 500'000));
  ASSERT_TRUE(wait_until([&] { return large_endpoint_->get_counters().bytes_read > 500'000; }));
  EXPECT_EQ(reader.send_request("mg k v\r\n", "old\r\n"), "VA 3\r\nold\r\n");
  EXPECT_EQ(writer.send_request(value.substr(500'000) + "\r\n"), "HD\r\n");
  EXPECT_TRUE(reader.send_request("mg k v\r\n", "b\r\n") == "VA 900000\r\n" + value + "\r\n");
  EXPECT_EQ(writer.send_request("mn\r\n"), "MN\r\n");
}

TEST_F(EndpointTest, ConnectionThatEndsWithinALargeSetIsClosed) {
  const TcpClient client(large_port_);
  client.send_bytes("mn\r\nms k 900000\r\n" + std::string(100'000, 'v'));
  client.shut_down_sending();
  EXPECT_EQ(client.receive_until_closed(), "MN\r\n");
  EXPECT_EQ(TcpClient(large_port_).send_request("mg k v\r\n"), "EN\r\n");
}

TEST_F(EndpointTest, LargeConditionalStoresAndBadTerminatorsKeepTheirMeaning) {
  const TcpClient client(large_port_);
  const std::string value(170'000, 'v');
  EXPECT_EQ(client.send_request("add k 0 0 170000\r\n" + value + "\r\n"), "STORED\r\n");
  EXPECT_EQ(client.send_request("add k 0 0 170000\r\n" + value + "\r\n"), "NOT_STORED\r\n");
  EXPECT_EQ(client.send_request("append k 0 0 170000\r\n" + value + "\r\n"), "STORED\r\n");
  EXPECT_EQ(client.send_request("set k 0 0 170000\r\n" + value + "xx"), "CLIENT_ERROR bad data chunk\r\n");
  EXPECT_EQ(client.receive_until_closed(), "");
  EXPECT_EQ(TcpClient(large_port_).send_request("mg k s\r\n"), "HD s340000\r\n");
}

TEST_F(EndpointTest, StalledReadersOfSmallValuesStayWithinTheBoundAndLoseNothing) {
  config_.max_buffered_bytes = 4 * kMiB;
  large_endpoint_->update_config(config_);
  TestClient(large_harness_).set("k", std::string(2000, 'v'));
  std::string request = "get";
  for (int index = 0; index < 1000; ++index) request += " k";
  std::deque<TcpClient> stalled;
  for (int index = 0; index < 100; ++index) stalled.emplace_back(large_port_).send_bytes(request + "\r\n");
  for (const TcpClient& client : stalled) ASSERT_TRUE(client.wait_until_readable());
  EXPECT_EQ(TcpClient(large_port_).send_request(request + "\r\n", "END\r\n").size(), (1000 * 2018) + 5);
  EXPECT_LT(large_endpoint_->get_counters().buffered_bytes, config_.max_buffered_bytes);
  for (const TcpClient& client : stalled)
    EXPECT_EQ(client.receive_until("END\r\n").size(), (1000 * 2018) + 5);
}

TEST_F(EndpointTest, LargeRemoteReadsShareAWindowThatSmallOnesDoNotWaitFor) {
  TestClient(harness_).set("large", std::string(15'000, 'r'));
  store_remote_item();
  std::string request;
  for (int index = 0; index < 60; ++index) request += "mg large s\r\n";
  gate_.is_open = false;
  std::deque<TcpClient> clients;
  for (int index = 0; index < 24; ++index) clients.emplace_back(port_).send_bytes(request + "mn\r\n");
  ASSERT_TRUE(wait_until([&] { return endpoint_->get_counters().bytes_read == 24 * (request.size() + 4); }));
  const TcpClient small(port_);
  EXPECT_EQ(small.send_request("mn\r\n"), "MN\r\n");
  EXPECT_LT(endpoint_->get_counters().buffered_bytes, 3 * kMiB);  // Without the window, each holds 0.9 MiB.
  const int started_count = gate_.started_count;
  small.send_bytes("mg remote s\r\n");
  EXPECT_TRUE(wait_until([&] { return gate_.started_count == started_count + 1; }));
  gate_.is_open = true;
  for (const TcpClient& client : clients) {
    EXPECT_EQ(client.receive_until("MN\r\n").size(), (60 * std::string_view("HD s15000\r\n").size()) + 4);
  }
}

TEST_F(EndpointTest, ConcurrentLargeReadsAllSucceed) {
  const std::string request = make_large_retrieval(12);
  std::vector<std::future<std::string>> replies(32);
  for (auto& reply : replies) {
    reply = std::async(std::launch::async,
                       [&] { return TcpClient(large_port_).send_request(request, "END\r\n"); });
  }
  for (auto& reply : replies) EXPECT_EQ(reply.get().size(), (12 * 500'020) + 5);
  EXPECT_TRUE(wait_until([&] { return large_endpoint_->get_counters().buffered_bytes == 0; }));
}

TEST_F(EndpointTest, EndlessPipelineStarvesNoOtherTenant) {
  std::string pipeline;
  for (int index = 0; index < 50'000; ++index) pipeline += "mg k q\r\n";
  const std::jthread flood([&](const std::stop_token& stop) {
    const TcpClient client(large_port_);
    while (!stop.stop_requested() && client.send_bytes(pipeline)) {
    }
  });
  ASSERT_TRUE(wait_until([&] { return large_endpoint_->get_counters().bytes_read > 0; }));
  const TcpClient client(port_);
  for (int index = 0; index < 50; ++index) ASSERT_EQ(client.send_request("mn\r\n"), "MN\r\n");
  EXPECT_LT(large_endpoint_->get_counters().buffered_bytes, kMiB);
}

TEST_F(EndpointTest, ConnectionsAboveTheLimitAreRefused) {
  config_.max_connections = 1;
  endpoint_->update_config(config_);
  const TcpClient first(port_);
  EXPECT_EQ(TcpClient(port_).receive_until_closed(), "ERROR Too many open connections\r\n");
  EXPECT_EQ(endpoint_->get_counters().rejected_connections, 1);
  EXPECT_EQ(TcpClient(large_port_).send_request("mn\r\n"), "MN\r\n");
  EXPECT_EQ(first.send_request("quit\r\n"), "");
  EXPECT_EQ(TcpClient(port_).send_request("mn\r\n"), "MN\r\n");
}

TEST_F(EndpointTest, AcceptsAgainAfterDescriptorsRanOut) {
  // UBSan opens a pipe for its first check of each dynamic type, so use a connection and a timer first. The
  // worker has finished closing the first connection once it has closed a second one.
  for (int count = 0; count < 2; ++count) EXPECT_EQ(TcpClient(port_).send_request("quit\r\n"), "");
  boost::asio::io_context context;
  boost::asio::steady_timer timer(context, milliseconds(1));
  timer.async_wait([](const boost::system::error_code&) {});
  context.run();
  const TcpClient client;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit exhausted{.rlim_cur = 0, .rlim_max = limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &exhausted), 0);
  const bool is_connected = client.connect_to_port(port_);
  std::this_thread::sleep_for(milliseconds(50));
  setrlimit(RLIMIT_NOFILE, &limit);
  ASSERT_TRUE(is_connected);
  EXPECT_EQ(client.send_request("mn\r\n"), "MN\r\n");
}

TEST_F(EndpointTest, AllowListAppliesToNewAndOpenConnections) {
  config_.allow = {parse_network("127.0.0.0/8").value()};
  endpoint_->update_config(config_);
  const TcpClient client(port_);
  EXPECT_EQ(client.send_request("mn\r\n"), "MN\r\n");
  config_.allow = {parse_network("192.0.2.0/24").value()};
  endpoint_->update_config(config_);
  EXPECT_EQ(client.receive_until_closed(), "");
  EXPECT_THAT(TcpClient(port_).receive_until_closed(), HasSubstr("not in the allow list"));
  EXPECT_EQ(endpoint_->get_counters().denied_connections, 1);
}

TEST_F(EndpointTest, ChangedCredentialsApplyToOpenConnections) {
  const TcpClient kept(port_);
  const TcpClient revoked(port_);
  EXPECT_EQ(kept.send_request("mn\r\n"), "MN\r\n");
  config_.credentials = {{"a", "1"}, {"b", "2"}};
  endpoint_->update_config(config_);
  EXPECT_EQ(kept.send_request("mn\r\n"), "CLIENT_ERROR unauthenticated\r\n");
  EXPECT_EQ(kept.send_request("set k 0 0 3\r\na 1\r\n"), "STORED\r\n");
  EXPECT_EQ(revoked.send_request("set k 0 0 3\r\nb 2\r\n"), "STORED\r\n");
  config_.credentials.pop_back();
  endpoint_->update_config(config_);
  EXPECT_EQ(kept.send_request("mn\r\n"), "MN\r\n");
  EXPECT_EQ(revoked.receive_until_closed(), "");
}

TEST_F(EndpointTest, SocketMovesToAnotherEndpointWithItsQueuedConnections) {
  const TcpClient open_client(port_);
  EXPECT_EQ(open_client.send_request("ms k 1\r\nx\r\n"), "HD\r\n");
  const ListeningSockets sockets = open_listening_sockets({"127.0.0.1", 0}).value();
  large_endpoint_->set_sockets(sockets);
  large_endpoint_->set_sockets({});
  const TcpClient queued_client(sockets.front()->get_address().port());
  endpoint_->set_sockets(sockets);
  EXPECT_EQ(queued_client.send_request("mg k v\r\n"), "VA 1\r\nx\r\n");
  EXPECT_EQ(open_client.send_request("mg k v\r\n"), "VA 1\r\nx\r\n");
}

}  // namespace
}  // namespace memtide
