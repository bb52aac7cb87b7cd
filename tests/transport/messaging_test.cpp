// Control messages and datagrams between transports on loopback.
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <boost/asio/use_future.hpp>

#include "tests/transport/test_peer.h"
#include "transport/peer/networking.h"
#include "transport/peer/peer_listener.h"

namespace memtide {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(MessagingTest, DeliversMessagesInOrderWithTheSendersIncarnation) {
  TestPeer sender({.incarnation = 1, .keys = {"key"}});
  TestPeer receiver({.incarnation = 2, .keys = {"key"}});
  const std::string large(4 * kMiB, 'x');
  for (const std::string& message : {std::string("a"), large, std::string()}) {
    sender.send_message(receiver.get_address(), message);
  }
  ASSERT_TRUE(wait_until([&] { return receiver.get_messages().size() == 3; }));
  EXPECT_TRUE(receiver.get_messages() == std::vector<std::string>({"1:a", "1:" + large, "1:"}));
}

TEST(MessagingTest, DatagramsDoNotEachWaitForATurnOfABusyLoop) {
  constexpr size_t kDatagramCount = 40;
  TestPeer sender({.incarnation = 1});
  TestPeer receiver({.incarnation = 2});
  sender.send_datagram(receiver.get_address(), "asks for the token");
  ASSERT_TRUE(wait_until([&] { return receiver.get_datagrams().size() == 1; }));
  const auto count_turns = [&]() -> asio::awaitable<size_t> {
    for (size_t count = 0; count < kDatagramCount; ++count)
      sender.send_datagram(receiver.get_address(), "probe");
    asio::post(sender.get_control_loop(), asio::use_future).get();
    size_t turn_count = 0;  // Of those that have delivered any.
    for (size_t count = 1; count <= kDatagramCount;) {
      co_await asio::post(receiver.get_control_loop(), asio::use_awaitable);
      const size_t previous_count = std::exchange(count, receiver.get_datagrams().size());
      if (count > previous_count) ++turn_count;
    }
    co_return turn_count;
  };
  EXPECT_LT(asio::co_spawn(receiver.get_control_loop(), count_turns, asio::use_future).get(),
            kDatagramCount / 2);
}

TEST(MessagingTest, ResolvesHostNames) {
  TestPeer sender({.incarnation = 1});
  TestPeer receiver({.incarnation = 2});
  const std::string address = "localhost:" + std::to_string(receiver.get_transport().get_port());
  sender.send_message("not an address", "lost");
  sender.send_message(address, "message");
  sender.send_datagram(address, "datagram");
  ASSERT_TRUE(
      wait_until([&] { return receiver.get_messages().size() + receiver.get_datagrams().size() == 2; }));
  EXPECT_THAT(receiver.get_datagrams(), ElementsAre("datagram"));
}

TEST(MessagingTest, ReachesARestartedPeer) {
  TestPeer sender({.incarnation = 1});
  uint16_t port = 0;
  for (const Incarnation incarnation : {2, 3}) {
    TestPeer receiver({.incarnation = incarnation, .port = port});
    port = receiver.get_transport().get_port();
    sender.send_datagram(receiver.get_address(), "datagram");
    EXPECT_TRUE(wait_until([&] {
      sender.send_message(receiver.get_address(), "message");
      return !receiver.get_messages().empty() && !receiver.get_datagrams().empty();
    }));
  }
}

// Only an open control connection lets the receiver confirm the sender's exit.
TEST(MessagingTest, ReplacesAResetConnectionWithoutANewMessage) {
  const ClusterKeys keys({});
  AddressResolver resolver(asio::ip::udp::v4());
  const PeerConnector connector({.incarnation = 2, .page_bytes = kMinPageBytes}, keys, resolver);
  std::atomic<int> connection_count = 0;
  EventLoop loop("receiver");
  asio::ip::tcp::acceptor acceptor(loop.get_context(), {asio::ip::address_v4::loopback(), 0});
  const std::string address = format_endpoint(acceptor.local_endpoint());
  const PeerListener listener(std::move(acceptor), connector, [&](TcpSocket socket, const PeerSession&) {
    ErrorCode error;
    if (++connection_count == 1) error = socket.wait(TcpSocket::wait_read, error);  // For the message.
    abort_socket(socket);
  });
  TestPeer sender({.incarnation = 1});
  sender.send_message(address, "message");
  EXPECT_TRUE(wait_until([&] { return connection_count >= 2; }));
  loop.stop();
}

TEST(MessagingTest, KeyRotationLosesNoMessage) {
  TestPeer sender({.incarnation = 1, .keys = {"old"}});
  TestPeer receiver({.incarnation = 2, .keys = {"old"}});
  const std::vector<std::pair<TestPeer*, std::vector<std::string>>> steps = {{&sender, {"old"}},
                                                                             {&receiver, {"new", "old"}},
                                                                             {&sender, {"old", "new"}},
                                                                             {&sender, {"new"}},
                                                                             {&receiver, {"new"}}};
  size_t sent_count = 0;
  for (const auto& [peer, keys] : steps) {
    peer->get_transport().replace_cluster_keys(keys);
    sender.send_message(receiver.get_address(), "message");
    sender.send_datagram(receiver.get_address(), "datagram");
    ++sent_count;
    ASSERT_TRUE(wait_until([&] {
      return receiver.get_messages().size() == sent_count && receiver.get_datagrams().size() == sent_count;
    }));
  }
}

TEST(MessagingTest, AnyCommonKeySuffices) {
  TestPeer sender({.incarnation = 1, .keys = {"older", "common"}});
  TestPeer receiver({.incarnation = 2, .keys = {"newer", "common"}});
  sender.send_message(receiver.get_address(), "message");
  EXPECT_TRUE(wait_until([&] { return !receiver.get_messages().empty(); }));
}

TEST(MessagingTest, RemovedKeyCutsOffAnEstablishedPeer) {
  TestPeer outdated({.incarnation = 1, .keys = {"old"}});
  TestPeer current({.incarnation = 3, .keys = {"new"}});
  TestPeer receiver({.incarnation = 2, .keys = {"new", "old"}});
  outdated.send_message(receiver.get_address(), "before");
  ASSERT_TRUE(wait_until([&] { return receiver.get_messages().size() == 1; }));
  receiver.get_transport().replace_cluster_keys({"new"});
  for (size_t round = 1; round <= 20; ++round) {
    outdated.send_message(receiver.get_address(), "after");
    outdated.send_datagram(receiver.get_address(), "after");
    current.send_datagram(receiver.get_address(), "marker");
    ASSERT_TRUE(wait_until([&] { return receiver.get_datagrams().size() >= round; }));
  }
  EXPECT_THAT(receiver.get_messages(), ElementsAre("1:before"));
  EXPECT_THAT(receiver.get_datagrams(), testing::Each("marker"));
}

TEST(MessagingTest, ClosesAConnectionThatNeverAuthenticates) {
  TestPeer server({});
  asio::io_context context;
  TcpSocket socket(context);
  socket.connect({asio::ip::address_v4::loopback(), server.get_transport().get_port()});
  std::array<char, 1> buffer{};
  EXPECT_TRUE(wait_until([&] { return !receive_available(socket, buffer); }));
}

TEST(MessagingTest, SilentConnectionsDoNotLockOutAPeer) {
  rlimit descriptor_limit{};
  getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  const rlimit low_limit{.rlim_cur = 512, .rlim_max = descriptor_limit.rlim_max};
  TestPeer sender({.incarnation = 1});
  TestPeer receiver({.incarnation = 2});
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &low_limit), 0);
  asio::io_context context;
  std::vector<TcpSocket> sockets;
  // Both ends of all of them would not fit the limit.
  while (sockets.size() < 300) {
    sockets.emplace_back(context).connect(
        {asio::ip::address_v4::loopback(), receiver.get_transport().get_port()});
  }
  sender.send_message(receiver.get_address(), "message");
  EXPECT_TRUE(wait_until([&] { return !receiver.get_messages().empty(); }));
  std::array<char, 1> buffer{};
  EXPECT_EQ(receive_available(sockets.front(), buffer), std::nullopt);
  setrlimit(RLIMIT_NOFILE, &descriptor_limit);
}

TEST(MessagingTest, PortInUseIsNamed) {
  TestPeer first({});
  asio::io_context context;
  const PageArena arena(kMinPageBytes, 1);
  const auto second =
      PeerTransport::open(context, arena, {.listen = parse_host_port(first.get_address()).value()});
  EXPECT_THAT(second.error(), HasSubstr(first.get_address() + " (TCP and UDP): Address already in use"));
}

}  // namespace
}  // namespace memtide
