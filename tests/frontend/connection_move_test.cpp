// Connections that move between two workers all the time, on real sockets.
#include <fmt/core.h>

#include <boost/asio/executor_work_guard.hpp>
#include <deque>
#include <future>

#include "frontend/connection/endpoint.h"
#include "tests/frontend/endpoint_fixture.h"
#include "tests/frontend/tcp_client.h"
#include "tests/support/wait_until.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kWorkerCount = 2;

class ConnectionMoveTest : public testing::Test {
 protected:
  ConnectionMoveTest() {
    resources_.descriptor_budget = 1000;
    for (uint32_t index = 0; index < kWorkerCount; ++index) {
      resources_.workers.push_back(
          std::make_unique<Worker>(index, resources_.balancer, [this](boost::asio::io_context& context) {
            return std::make_unique<GatedReader>(context, harness_.get_network(), gate_);
          }));
    }
    open_endpoint();
  }
  ~ConnectionMoveTest() override {
    endpoint_.reset();
    resources_.acceptor_context.stop();
  }

  void open_endpoint() {
    endpoint_ = std::make_unique<Endpoint>(resources_, config_, share_cache(harness_));
    port_ = listen_on_free_port(*endpoint_);
  }

  void overload_worker(uint32_t index, Duration run_time) {
    resources_.balancer.record_sample(index, {.run_time = run_time, .needs_all_workers = true}, Clock::now());
  }

  // Calls `function` until connections have moved `move_count` more times.
  void repeat_for_moves(uint64_t move_count, const std::function<void()>& function) {
    const uint64_t end_count = endpoint_->get_counters().moved_connections + move_count;
    const TimePoint deadline = Clock::now() + 120s;
    while (endpoint_->get_counters().moved_connections < end_count && !HasFailure()) {
      ASSERT_LT(Clock::now(), deadline);
      function();
    }
  }

  // Each client sends requests until its connection is closed, or until `stop` is requested.
  std::jthread start_clients(const std::deque<TcpClient>& clients) {
    std::jthread thread([&clients](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        for (const TcpClient& client : clients) client.send_bytes("mg absent q\r\n");
        std::this_thread::sleep_for(50us);
      }
    });
    repeat_for_moves(clients.size(), [] { std::this_thread::sleep_for(100us); });
    return thread;
  }

  std::deque<TcpClient> open_clients() const {
    std::deque<TcpClient> clients;
    while (clients.size() < 16) clients.emplace_back(port_);
    return clients;
  }

  TenantConfig config_{.name = "carts", .max_connections = 100};
  CacheHarness harness_{{.page_bytes = 64 * kKiB, .local_pages = 512, .worker_count = kWorkerCount}};
  ReadGate gate_;
  EndpointResources resources_{kWorkerCount};
  std::jthread acceptor_thread_{[this] {
    const auto work_guard = boost::asio::make_work_guard(resources_.acceptor_context);
    resources_.acceptor_context.run();
  }};
  // Overloads each worker in turn, for long enough that its connections leave.
  std::jthread load_thread_{[this](const std::stop_token& stop) {
    for (uint32_t round = 0; !stop.stop_requested(); ++round) {
      overload_worker(round % kWorkerCount, 10s);
      std::this_thread::sleep_for(45ms);
    }
  }};
  std::unique_ptr<Endpoint> endpoint_;
  uint16_t port_ = 0;
};

TEST_F(ConnectionMoveTest, ConnectionKeepsItsLoginAndItsIncompleteRequest) {
  config_.credentials = {{"user", "secret"}};
  endpoint_->update_config(config_);
  const TcpClient client(port_);
  ASSERT_EQ(client.send_request("set k 0 0 11\r\nuser secret\r\nms count 1\r\n0\r\nincr co", "HD\r\n"),
            "STORED\r\nHD\r\n");
  int count = 0;
  repeat_for_moves(
      10, [&] { ASSERT_EQ(client.send_request("unt 1\r\nincr co"), fmt::format("{}\r\n", ++count)); });
  EXPECT_EQ(client.send_request("unt 0\r\n"), fmt::format("{}\r\n", count));
  EXPECT_TRUE(wait_until([&] { return endpoint_->get_counters().buffered_bytes == 0; }));
  EXPECT_EQ(endpoint_->get_counters().open_connections, 1);
}

TEST_F(ConnectionMoveTest, PipelineThatNeverDrainsMovesAndExecutesEachRequestOnce) {
  const TcpClient client(port_);
  ASSERT_EQ(client.send_request("ms count 1\r\n0\r\n"), "HD\r\n");
  std::string requests;
  for (int index = 0; index < 1000; ++index) requests += "mg absent q Oopaque\r\nmg absent q\r\n";
  int count = 0;
  repeat_for_moves(5, [&] { count += client.send_bytes(requests + "incr count 1 noreply\r\n") ? 1 : 0; });
  EXPECT_EQ(client.send_request("incr count 0\r\n"), fmt::format("{}\r\n", count));
}

// A connection does not move before its first request, so the retry runs on worker 0.
TEST_F(ConnectionMoveTest, RetryFollowsTheWriteOfAConnectionThatClosesInTransit) {
  load_thread_ = {};
  overload_worker(1, 0s);  // A first sample is spread over the whole uptime of the machine.
  overload_worker(1, 1h);
  const TcpClient current(port_);
  const TcpClient late(port_);
  ASSERT_EQ(late.send_request("md k\r\n"), "NF\r\n");  // The first write needs a round of all workers.
  std::promise<void> resumption;
  resources_.workers[1]->post_task([resumed = resumption.get_future()] { resumed.wait(); });
  repeat_for_moves(1, [&] {
    overload_worker(0, 10h);
    late.send_bytes("mg absent q\r\n");
    std::this_thread::sleep_for(1ms);
  });
  late.send_bytes("set k 0 0 3 noreply\r\nold\r\n");
  late.shut_down_sending();
  ASSERT_TRUE(late.wait_until_acknowledged());
  current.send_bytes("ms k 3\r\nnew\r\n");
  EXPECT_TRUE(wait_until([&] {
    return endpoint_->get_counters().state_seconds[static_cast<size_t>(RequestState::kPendingWrite)] > 0.01;
  }));
  resumption.set_value();
  late.receive_until_closed();
  EXPECT_EQ(current.send_request("mg k v\r\nmn\r\n", "MN\r\n"), "HD\r\nVA 3\r\nnew\r\nMN\r\n");
}

TEST_F(ConnectionMoveTest, ReloadReachesEveryConnection) {
  for (int round = 0; round < 10; ++round) {
    const std::deque<TcpClient> clients = open_clients();
    const std::jthread client_thread = start_clients(clients);
    TenantConfig restricted = config_;
    restricted.allow = {parse_network("192.0.2.0/24").value()};
    endpoint_->update_config(restricted);
    ASSERT_EQ(endpoint_->get_counters().open_connections, 0);
    endpoint_->update_config(config_);
  }
}

TEST_F(ConnectionMoveTest, RemovalClosesEveryConnection) {
  for (int round = 0; round < 10; ++round) {
    const std::deque<TcpClient> clients = open_clients();
    const std::jthread client_thread = start_clients(clients);
    endpoint_.reset();
    ASSERT_EQ(resources_.open_connections, 0);
    open_endpoint();
  }
}

}  // namespace
}  // namespace memtide
