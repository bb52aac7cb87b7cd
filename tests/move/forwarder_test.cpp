// A Forwarder between socket pairs, with the test as its clients and as the new home.
#include "frontend/forwarding/forwarder.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <array>
#include <boost/asio/this_coro.hpp>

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

class ForwarderTest : public testing::Test {
 protected:
  struct Connection {
    UniqueDescriptor client;
    UniqueDescriptor home;
    std::atomic<int> upstream_descriptor{-1};  // Until the forwarder takes it.
    std::atomic<bool> is_admitted{true};
    std::atomic<bool> has_request{false};
  };

  ~ForwarderTest() override {
    forwarder_.reset();
    for (Connection& connection : connections_) const UniqueDescriptor unused(connection.upstream_descriptor);
    EXPECT_EQ(descriptor_count_, 0);
  }

  Connection& add_connection(const std::string& input = "", const std::string& output = "") {
    const auto index = connection_count_++;
    Connection& connection = connections_.at(index);
    const auto [client, accepted] = create_socket_pair();
    const auto [upstream, home] = create_socket_pair();
    connection.client = UniqueDescriptor(client);
    connection.home = UniqueDescriptor(home);
    connection.upstream_descriptor = upstream;
    forwarder_->start_forwarding(
        {}, {}, {{.client = {.descriptor = accepted, .address = {index}, .input = input, .output = output}}});
    return connection;
  }

  asio::awaitable<UniqueDescriptor> connect_home(ForwardedClient client) {
    Connection& connection = connections_.at(client.address[0]);
    connection.has_request = true;
    asio::steady_timer timer(co_await asio::this_coro::executor);
    while (!connection.is_admitted) co_await wait_for_timer(timer, std::chrono::milliseconds(1));
    co_return UniqueDescriptor(connection.upstream_descriptor.exchange(-1));
  }

  std::array<Connection, 2> connections_;
  uint8_t connection_count_ = 0;
  std::atomic<int> descriptor_count_{0};
  std::optional<Forwarder> forwarder_{
      std::in_place, 1,
      Forwarder::Callbacks{[this](ForwardedClient client) { return connect_home(std::move(client)); },
                           [this](int count) { return (descriptor_count_ += count) >= 0; }}};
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

TEST_F(ForwarderTest, ARetryWaitsUntilTheAbandonedConnectionIsClosedByTheNewHome) {
  Connection& retrying = add_connection("get");
  ASSERT_EQ(receive_text(retrying.home, 3), "get");
  Connection& abandoning = add_connection();
  abandoning.is_admitted = false;
  send_text(abandoning.client, "old");
  abandoning.client = UniqueDescriptor();
  send_text(retrying.client, "new");
  ASSERT_TRUE(wait_until([&] { return abandoning.has_request.load(); }));
  EXPECT_FALSE(is_readable(retrying.home, 100));

  abandoning.is_admitted = true;
  EXPECT_EQ(receive_text(abandoning.home, 100), "old");
  send_text(abandoning.home, "reply to an earlier request");
  EXPECT_FALSE(is_readable(retrying.home, 1200));
  abandoning.home = UniqueDescriptor();
  EXPECT_EQ(receive_text(retrying.home, 3), "new");
}

TEST_F(ForwarderTest, AHalfClosedClientThatDoesNotReadDelaysNobody) {
  Connection& stalled = add_connection("get", std::string(4 * kMiB, 'x'));
  shutdown(stalled.client.get(), SHUT_WR);
  Connection& other = add_connection();
  send_text(other.client, "get");
  EXPECT_EQ(receive_text(other.home, 3), "get");
}

TEST_F(ForwarderTest, AReclaimedClientContinuesOnlyIfNoByteOfItsLoopIsMissing) {
  Connection& connection = add_connection("get");
  ASSERT_EQ(receive_text(connection.home, 3), "get");
  forwarder_->start_reclaim();
  const std::string marker = receive_text(connection.home, 100);
  send_text(connection.client, "later");
  send_text(connection.home, "END" + marker);
  connection.home = UniqueDescriptor();
  const std::vector<ReclaimedClient> clients = forwarder_->finish_reclaim(std::chrono::minutes(1));
  ASSERT_EQ(clients.size(), 1);
  EXPECT_EQ(receive_text(UniqueDescriptor(clients.front().relay.client.descriptor), 5), "later");

  const auto splice = [&](std::optional<ForwardedClient> returned, size_t lost_reply_bytes = 0) {
    ReclaimedClient client = clients.front();
    client.relay.client.output.resize(client.relay.client.output.size() - lost_reply_bytes);
    client.splice_upstream(std::move(returned));
    return client.relay.client;
  };
  const SavedConnection complete = splice(ForwardedClient{.input = "set" + marker});
  EXPECT_EQ(std::tie(complete.is_closing, complete.input, complete.output), std::tuple(false, "set", "END"));
  EXPECT_TRUE(splice(ForwardedClient{.input = "se"}).is_closing);
  EXPECT_TRUE(splice(ForwardedClient{.input = "set" + marker}, 1).is_closing);
  EXPECT_TRUE(splice(std::nullopt).is_closing);
}

TEST_F(ForwarderTest, AClientThatDoesNotReadHoldsNoMemory) {
  Connection& connection = add_connection("get");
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

TEST_F(ForwarderTest, OnlyARequestOpensAConnectionAndARefusalClosesTheClient) {
  Connection& silent = add_connection();
  silent.client = UniqueDescriptor();
  Connection& refused = add_connection();
  close(refused.upstream_descriptor.exchange(-1));
  send_text(refused.client, "get");
  EXPECT_EQ(receive_text(refused.client, 1), "");
  EXPECT_FALSE(silent.has_request);
  EXPECT_EQ(forwarder_->get_counters().failed_connections, 1);
}

}  // namespace
}  // namespace memtide
