// The order in which a server answers a backlog of handshakes.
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

}  // namespace
}  // namespace memtide
