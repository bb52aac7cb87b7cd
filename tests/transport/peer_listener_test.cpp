// Which handshake a peer connection uses, and the order in which a server answers a backlog of them.
#include <gtest/gtest.h>

#include "transport/peer/peer_listener.h"

namespace memtide {
namespace {

// Runs the server's loop on the test's thread, one handler at a time.
class PeerListenerTest : public testing::Test {
 protected:
  static constexpr size_t kClientCount = 12;

  PeerListenerTest() {
    asio::ip::tcp::acceptor acceptor(context_, {asio::ip::address_v4::loopback(), 0});
    for (size_t index = 0; index < kClientCount; ++index) {
      TlsStream tls("", false);
      EXPECT_TRUE(tls.decrypt({}));
      clients_.emplace_back(context_).connect(acceptor.local_endpoint());
      asio::write(clients_.back(), asio::buffer(tls.take_handshake_output()));
    }
    listener_.emplace(std::move(acceptor), connector_, [](TcpSocket, const PeerSession&) {});
  }

  bool is_answered(size_t index) {
    char byte = 0;
    return recv(clients_[index].native_handle(), &byte, 1, MSG_PEEK | MSG_DONTWAIT) > 0;
  }
  size_t count_answers() {
    size_t answer_count = 0;
    for (size_t index = 0; index < kClientCount; ++index) answer_count += is_answered(index) ? 1 : 0;
    return answer_count;
  }
  void run_until_answer() {
    while (count_answers() == 0) ASSERT_EQ(context_.run_one_for(std::chrono::seconds(60)), 1);
  }

  const ClusterKeys keys_{{}};
  AddressResolver resolver_{asio::ip::udp::v4()};
  const PeerConnector connector_{{.incarnation = 1}, keys_, resolver_};
  asio::io_context context_;
  std::vector<TcpSocket> clients_;
  std::optional<PeerListener> listener_;
};

TEST_F(PeerListenerTest, AnswersTheNewestHandshakeFirst) {
  run_until_answer();
  EXPECT_TRUE(is_answered(kClientCount - 1));
}

TEST_F(PeerListenerTest, AnswersNoPeerThatHasLeft) {
  for (size_t index = 0; index < kClientCount; ++index) {
    if (index != kClientCount / 2) clients_[index].shutdown(TcpSocket::shutdown_send);
  }
  run_until_answer();
  context_.poll();
  EXPECT_TRUE(is_answered(kClientCount / 2));
  EXPECT_EQ(count_answers(), 1);
}

TEST_F(PeerListenerTest, OtherEventsDoNotWaitForTheBacklog) {
  run_until_answer();
  bool has_run = false;
  asio::post(context_, [&] { has_run = true; });
  while (!has_run) context_.run_one();
  EXPECT_LE(count_answers(), 3);
}

// Connects `channel` to a server that closes the first `rejected_count` connections. Returns both sides'
// sessions.
std::vector<PeerSession> connect_channel(Channel channel, int rejected_count = 0) {
  const ClusterKeys keys({"key"});
  AddressResolver resolver(asio::ip::udp::v4());
  const PeerConnector connector({.incarnation = 1}, keys, resolver);
  HandshakeQueue queue;
  asio::io_context context;
  asio::ip::tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  std::vector<PeerSession> sessions;
  const auto add_session = [&](const std::exception_ptr&, const std::optional<PeerSession>& session) {
    if (session) sessions.push_back(*session);
  };
  const std::array sockets{std::make_shared<TcpSocket>(context), std::make_shared<TcpSocket>(context)};
  const std::function<void(const ErrorCode&, TcpSocket)> on_accept = [&](const ErrorCode&, TcpSocket socket) {
    if (rejected_count-- > 0) return acceptor.async_accept(on_accept);
    *sockets[1] = std::move(socket);
    asio::co_spawn(context, connector.accept_peer(sockets[1], queue), add_session);
  };
  acceptor.async_accept(on_accept);
  asio::co_spawn(context,
                 connector.connect_peer(sockets[0], format_endpoint(acceptor.local_endpoint()), channel, 1),
                 add_session);
  context.run_for(2 * kConnectTimeout);
  EXPECT_TRUE(sessions.size() == 2 && sessions[0].export_sending_key() == sessions[1].export_receiving_key());
  return sessions;
}

TEST(PeerConnectorTest, OnlyPageConnectionsOmitTheKeyExchange) {
  for (const Channel channel :
       {Channel::kItemReads, Channel::kPageTransfers, Channel::kControl, Channel::kMove}) {
    for (const PeerSession& session : connect_channel(channel))
      EXPECT_EQ(session.tls == nullptr, is_page_channel(channel));
  }
}

TEST(PeerConnectorTest, PageConnectionUsesTlsIfItsNonceHandshakeIsRejected) {
  for (const PeerSession& session : connect_channel(Channel::kItemReads, 1)) EXPECT_NE(session.tls, nullptr);
}

}  // namespace
}  // namespace memtide
