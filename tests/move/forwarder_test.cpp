// A Forwarder with the test as its clients and as the new home.
#include "frontend/forwarding/forwarder.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <array>
#include <boost/asio/this_coro.hpp>
#include <future>

#include "frontend/stream/client_socket.h"
#include "tests/support/wait_until.h"

namespace memtide {
namespace {

constexpr int kTimeoutMilliseconds = 60'000;

std::array<int, 2> create_socket_pair() {
  std::array<int, 2> descriptors{};
  EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()), 0);
  return descriptors;
}

void send_text(const UniqueDescriptor& socket, std::string_view text) {
  ASSERT_EQ(send(socket.get(), text.data(), text.size(), MSG_NOSIGNAL), text.size());
}

bool is_readable(const UniqueDescriptor& socket, int timeout_milliseconds) {
  pollfd request{.fd = socket.get(), .events = POLLIN};
  return poll(&request, 1, timeout_milliseconds) == 1;
}

// Stops short at the end of the stream.
std::string receive_text(const UniqueDescriptor& socket, size_t byte_count) {
  std::string text(byte_count, '\0');
  EXPECT_TRUE(is_readable(socket, kTimeoutMilliseconds));
  text.resize(std::max<ssize_t>(recv(socket.get(), text.data(), byte_count, MSG_WAITALL), 0));
  return text;
}

// The second socket has a small receive window.
std::array<int, 2> create_tcp_pair() {
  asio::io_context context;
  asio::ip::tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  acceptor.set_option(asio::socket_base::receive_buffer_size(8 * kKiB));
  TcpSocket socket(context);
  socket.connect(acceptor.local_endpoint());
  socket.set_option(asio::ip::tcp::no_delay(true));
  return {socket.release(), acceptor.accept().release()};
}

class ForwarderTest : public testing::Test {
 protected:
  struct Connection {
    UniqueDescriptor client;
    UniqueDescriptor home;
    std::atomic<int> upstream_descriptor{-1};  // Until the forwarder takes it.
    std::atomic<bool> is_admitted{true};
    std::atomic<bool> is_denied{false};
    std::atomic<bool> is_pending{false};  // The answer to queries.
    std::atomic<uint64_t> move_count{0};  // Of the home that admits it.
    std::atomic<int> query_count{0};
    std::atomic<uint64_t> hop{0};  // From the first connect on.
  };

  class FakeHome final : public HomeClient {
   public:
    explicit FakeHome(std::span<Connection> connections) : connections_(connections) {}

    asio::awaitable<Admission> connect_client(ForwardedClient client) override {
      Connection& connection = connections_[client.address[0]];
      connection.hop = client.hops.back();
      asio::steady_timer timer(co_await asio::this_coro::executor);
      while (!connection.is_admitted) co_await wait_for_timer(timer, std::chrono::milliseconds(1));
      const uint64_t move_count = std::ranges::max_element(connections_, {}, [](const Connection& other) {
                                    return other.move_count.load();
                                  })->move_count;
      co_return Admission{
          .upstream = UniqueDescriptor(connection.upstream_descriptor.exchange(-1)),
          .is_denied = connection.is_denied,
          .home = {move_count, {asio::ip::address_v4::loopback(), static_cast<uint16_t>(move_count)}}};
    }

    asio::awaitable<Answer> query_inputs(std::vector<ForwardedInput> inputs) override {
      Answer answer{.pending_hops = std::vector<uint64_t>(), .is_supported = true};
      for (Connection& connection : connections_) {
        if (std::ranges::count(inputs, connection.hop.load(), &ForwardedInput::hop) == 0) continue;
        ++connection.query_count;
        if (connection.is_pending) answer.pending_hops->push_back(connection.hop);
      }
      std::ranges::sort(*answer.pending_hops);
      // Like a paused home, it gives no second answer, since a home's answers bound the wait.
      asio::steady_timer timer(co_await asio::this_coro::executor);
      while (std::ranges::any_of(connections_, [](const Connection& connection) {
        return connection.is_pending && connection.query_count > 1;
      }))
        co_await wait_for_timer(timer, std::chrono::milliseconds(1));
      co_return answer;
    }

    bool verify_home() override { return true; }
    void close_sockets() override {}

   private:
    const std::span<Connection> connections_;
  };

  ~ForwarderTest() override {
    forwarder_.reset();
    for (Connection& connection : connections_) const UniqueDescriptor unused(connection.upstream_descriptor);
    EXPECT_EQ(descriptor_count_, 0);
  }

  static void replace_upstream(Connection& connection) {
    const auto [upstream, home] = create_tcp_pair();
    connection.upstream_descriptor = upstream;
    connection.home = UniqueDescriptor(home);
  }

  Connection& add_connection(const std::string& input = "", const std::string& output = "") {
    const auto index = connection_count_++;
    Connection& connection = connections_.at(index);
    const auto [client, accepted] = create_socket_pair();
    connection.client = UniqueDescriptor(client);
    replace_upstream(connection);
    forwarder_->start_forwarding(
        {}, {}, {{.client = {.descriptor = accepted, .address = {index}, .input = input, .output = output}}});
    return connection;
  }

  // Sends `replies`, and returns `input` with what the home has not read. It loses `lost_bytes` of that.
  void return_connection(Connection& connection, const std::string& input, const std::string& replies,
                         size_t lost_bytes = 0) {
    std::promise<bool> is_started;
    forwarder_->start_return(connection.hop, connection.move_count++ + 1,
                             [&](bool result) { is_started.set_value(result); });
    ASSERT_TRUE(is_started.get_future().get());
    std::string returned = input + receive_text(connection.home, 100);
    returned.resize(returned.size() - lost_bytes);
    forwarder_->finish_return(connection.hop, ForwardedClient{.input = returned});
    send_text(connection.home, replies);
    replace_upstream(connection);
  }

  std::array<Connection, 3> connections_;
  uint8_t connection_count_ = 0;
  std::atomic<int> descriptor_count_{0};
  std::optional<Forwarder> forwarder_{std::in_place, 1, std::make_unique<FakeHome>(connections_),
                                      [this](int count) { return (descriptor_count_ += count) >= 0; }};
};

TEST_F(ForwarderTest, SavedBytesPrecedeTheSocketsBytesAndBothClosesPass) {
  Connection& connection = add_connection("get a", "END");
  send_text(connection.client, " b");
  shutdown(connection.client.get(), SHUT_WR);
  EXPECT_EQ(receive_text(connection.home, 100), "get a b");
  send_text(connection.home, " END");
  connection.home = UniqueDescriptor();
  EXPECT_EQ(receive_text(connection.client, 100), "END END");
  EXPECT_TRUE(wait_until([&] { return forwarder_->get_counters().open_connections == 0; }));
}

TEST_F(ForwarderTest, ARetryWaitsForTheAdmissionAndDeliveryOfTheAbandonedConnectionButNotForItsEnd) {
  Connection& retrying = add_connection("get");
  ASSERT_EQ(receive_text(retrying.home, 3), "get");
  connections_[1].is_admitted = false;
  connections_[1].is_pending = true;
  Connection& abandoning = add_connection();
  const std::string value(100 * kKiB, 'x');
  send_text(abandoning.client, value);
  abandoning.client = UniqueDescriptor();
  send_text(retrying.client, "new");
  EXPECT_FALSE(is_readable(retrying.home, 100));

  abandoning.is_admitted = true;
  ASSERT_TRUE(is_readable(abandoning.home, kTimeoutMilliseconds));
  EXPECT_FALSE(is_readable(retrying.home, 1200));
  EXPECT_EQ(receive_text(abandoning.home, 2 * value.size()), value);
  abandoning.is_pending = false;
  EXPECT_EQ(receive_text(retrying.home, 3), "new");
}

TEST_F(ForwarderTest, RequestsOfAPauseAreExecutedInTheOrderOfTheirArrival) {
  Connection& retrying = add_connection();
  Connection& abandoning = add_connection();
  {
    const std::unique_ptr<ThreadPause> pause = forwarder_->pause_thread();
    abandoning.is_pending = true;
    send_text(abandoning.client, "old");
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    send_text(retrying.client, "new");
  }
  EXPECT_EQ(receive_text(abandoning.home, 3), "old");
  EXPECT_FALSE(is_readable(retrying.home, 100));
  abandoning.is_pending = false;
  EXPECT_EQ(receive_text(retrying.home, 3), "new");
}

TEST_F(ForwarderTest, AHalfClosedClientThatDoesNotReadDelaysNobody) {
  Connection& stalled = add_connection("get", std::string(4 * kMiB, 'x'));
  shutdown(stalled.client.get(), SHUT_WR);
  Connection& other = add_connection();
  send_text(other.client, "get");
  EXPECT_EQ(receive_text(other.home, 3), "get");
}

TEST_F(ForwarderTest, AReturnedConnectionContinuesAtTheNextHome) {
  Connection& connection = add_connection("get");
  ASSERT_EQ(receive_text(connection.home, 3), "get");
  return_connection(connection, "", "END" + make_end_marker(connection.hop));
  send_text(connection.client, "later");
  EXPECT_EQ(receive_text(connection.client, 3), "END");
  EXPECT_EQ(receive_text(connection.home, 5), "later");
}

TEST_F(ForwarderTest, ARetryOnANewConnectionFollowsTheWriteThatAFormerHomeReturns) {
  Connection& abandoning = add_connection("old");
  ASSERT_EQ(receive_text(abandoning.home, 3), "old");
  connections_[1].is_admitted = false;
  Connection& retrying = add_connection("new");
  ASSERT_TRUE(wait_until([&] { return retrying.hop != 0; }));
  abandoning.is_admitted = false;
  return_connection(abandoning, "old", make_end_marker(abandoning.hop));
  retrying.is_admitted = true;
  EXPECT_FALSE(is_readable(retrying.home, 100));
  abandoning.is_admitted = true;
  EXPECT_EQ(receive_text(abandoning.home, 3), "old");
  EXPECT_EQ(receive_text(retrying.home, 3), "new");
}

TEST_F(ForwarderTest, AReclaimedClientContinuesOnlyIfNoByteOfItsLoopIsMissing) {
  while (connection_count_ < connections_.size())
    ASSERT_EQ(receive_text(add_connection("get").home, 3), "get");
  forwarder_->start_reclaim();
  send_text(connections_[0].client, "later");
  return_connection(connections_[0], "set", "END" + make_end_marker(connections_[0].hop));
  return_connection(connections_[1], "set", "END" + make_end_marker(connections_[1].hop), 1);
  return_connection(connections_[2], "set", "END" + make_end_marker(connections_[2].hop).substr(0, 20));
  std::vector<SavedConnection> clients = forwarder_->finish_reclaim(std::chrono::minutes(1));
  ASSERT_EQ(clients.size(), 3);
  std::ranges::sort(clients, {}, &SavedConnection::address);
  EXPECT_EQ(std::tie(clients[0].is_closing, clients[0].input, clients[0].output),
            std::tuple(false, "set", "END"));
  EXPECT_EQ(receive_text(UniqueDescriptor(clients[0].descriptor), 5), "later");
  for (const SavedConnection& client : std::span(clients).subspan(1)) {
    EXPECT_EQ(std::tie(client.is_closing, client.output), std::tuple(true, ""));
    close(client.descriptor);
  }
}

TEST_F(ForwarderTest, ReclaimedClientsKeepTheArrivalOrderOfTheirInput) {
  while (connection_count_ < connections_.size())
    ASSERT_EQ(receive_text(add_connection("set").home, 3), "set");
  const TimePoint reclaim_time = Clock::now();
  forwarder_->start_reclaim();
  return_connection(connections_[0], "", make_end_marker(connections_[0].hop));
  return_connection(connections_[1], "", make_end_marker(connections_[1].hop));
  ASSERT_TRUE(wait_until([&] { return forwarder_->get_counters().open_connections == 1; }));
  send_text(connections_[1].client, "first retry");
  send_text(connections_[0].client, "second retry");
  return_connection(connections_[2], "set", make_end_marker(connections_[2].hop));
  std::vector<SavedConnection> clients = forwarder_->finish_reclaim(std::chrono::minutes(1));
  std::ranges::sort(clients, {}, &SavedConnection::arrival_time);
  std::vector<int> indexes;
  for (const SavedConnection& client : clients) {
    indexes.push_back(client.address[0]);
    close(client.descriptor);
  }
  ASSERT_EQ(indexes, (std::vector{2, 1, 0}));
  EXPECT_LT(clients[0].arrival_time, reclaim_time);
}

TEST_F(ForwarderTest, AClientThatDoesNotReadHoldsNoMemory) {
  Connection& connection = add_connection("get");
  ASSERT_EQ(receive_text(connection.home, 3), "get");
  const std::string chunk(4 * kKiB, 'x');
  size_t sent_bytes = 0;
  for (pollfd request{.fd = connection.home.get(), .events = POLLOUT}; poll(&request, 1, 100) == 1;) {
    ASSERT_LT(sent_bytes += chunk.size(), 64 * kMiB);
    send_text(connection.home, chunk);
  }
  ASSERT_TRUE(is_readable(connection.client, kTimeoutMilliseconds));
  {
    const std::unique_ptr<ThreadPause> pause = forwarder_->pause_thread();
    EXPECT_EQ(forwarder_->save_relays().at(0).client.output, "");
  }
  EXPECT_EQ(receive_text(connection.client, sent_bytes).size(), sent_bytes);
}

TEST_F(ForwarderTest, AFailedConnectClosesOnlyAClientWithRequests) {
  connections_[0].is_admitted = connections_[1].is_admitted = false;
  Connection& silent = add_connection();
  Connection& refused = add_connection("get");
  for (Connection* connection : {&silent, &refused}) {
    close(connection->upstream_descriptor.exchange(-1));
    connection->is_admitted = true;
  }
  EXPECT_EQ(receive_text(refused.client, 1), "");
  EXPECT_FALSE(is_readable(silent.client, 100));
  EXPECT_EQ(forwarder_->get_counters().failed_connections, 1);
  replace_upstream(silent);
  send_text(silent.client, "get");
  EXPECT_EQ(receive_text(silent.home, 3), "get");
}

TEST_F(ForwarderTest, AResetByTheHomeResetsTheClient) {
  const auto [client, accepted] = create_tcp_pair();
  Connection& connection = connections_[0];
  connection.client = UniqueDescriptor(client);
  replace_upstream(connection);
  forwarder_->start_forwarding({}, {}, {{.client = {.descriptor = accepted, .input = "get"}}});
  ASSERT_TRUE(is_readable(connection.home, kTimeoutMilliseconds));
  connection.home = UniqueDescriptor();  // With unread bytes.
  ASSERT_TRUE(is_readable(connection.client, kTimeoutMilliseconds));
  EXPECT_EQ(send(client, "delete", 6, MSG_NOSIGNAL), -1);
}

TEST_F(ForwarderTest, NoByteOfADeniedClientReachesTheNetwork) {
  connections_[0].is_denied = true;
  Connection& denied = add_connection("set secret");
  EXPECT_EQ(receive_text(denied.client, 100), kDeniedAddressLine);
  EXPECT_EQ(receive_text(denied.home, 1), "");
}

}  // namespace
}  // namespace memtide
