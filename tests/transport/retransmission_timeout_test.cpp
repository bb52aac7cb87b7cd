// Both ends of a new peer connection repeat a lost segment of the handshake well within an outage's wait.
#include <gtest/gtest.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>

#include "tests/transport/test_peer.h"
#include "transport/peer/networking.h"

namespace memtide {
namespace {

constexpr Duration kMaxExpectedTimeout = std::chrono::milliseconds(100);
constexpr int kMaxDescriptorCount = 256;

// Returns 0 if `descriptor` is no connected socket. `get_name` is getsockname or getpeername.
uint16_t get_port(int descriptor, decltype(getsockname) get_name) {
  asio::ip::tcp::endpoint endpoint;
  socklen_t length = endpoint.capacity();
  return get_name(descriptor, endpoint.data(), &length) == 0 ? endpoint.port() : 0;
}

// Returns the retransmission timeout at the other end of a connection within this process, or
// Duration::max() if that end is not established. On a busy host, reading /proc/net/tcp outlasts a probe.
Duration get_remote_retransmission_timeout(TcpSocket& socket) {
  const uint16_t local_port = get_port(socket.native_handle(), getsockname);
  const uint16_t remote_port = get_port(socket.native_handle(), getpeername);
  for (int descriptor = 0; descriptor < kMaxDescriptorCount; ++descriptor) {
    tcp_info info{};
    socklen_t length = sizeof(info);
    if (get_port(descriptor, getsockname) == remote_port && get_port(descriptor, getpeername) == local_port &&
        getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &length) == 0 &&
        info.tcpi_state == TCP_ESTABLISHED)
      return std::chrono::microseconds(info.tcpi_rto);
  }
  return Duration::max();
}

class RetransmissionTimeoutTest : public testing::Test {
 protected:
  void SetUp() override {
    constexpr int kMinTimeoutOption = 45;
    int value = 0;
    socklen_t length = sizeof(value);
    if (getsockopt(acceptor_.native_handle(), IPPROTO_TCP, kMinTimeoutOption, &value, &length) != 0)
      GTEST_SKIP() << "the kernel lacks TCP_RTO_MIN_US";
  }

  TestPeer peer_{TestPeerOptions{}};
  asio::io_context context_;
  asio::ip::tcp::acceptor acceptor_{context_, {asio::ip::address_v4::loopback(), 0}};
};

TEST_F(RetransmissionTimeoutTest, IsShortWhenAPeerAccepts) {
  TcpSocket socket(context_);
  EXPECT_TRUE(wait_until([&] {
    // The peer closes a connection that does not authenticate.
    if (std::array<char, 1> buffer{}; !socket.is_open() || !receive_available(socket, buffer)) {
      socket = TcpSocket(context_);
      socket.connect({asio::ip::address_v4::loopback(), peer_.get_transport().get_port()});
    }
    return get_remote_retransmission_timeout(socket) < kMaxExpectedTimeout;
  }));
}

TEST_F(RetransmissionTimeoutTest, IsShortWhenAPeerConnects) {
  const auto lender = std::make_shared<Lender>(2, format_endpoint(acceptor_.local_endpoint()));
  lender->set_lease_deadline(TimePoint::max());
  EXPECT_EQ(peer_.read_item({lender, 0, 1}, 0, 5), std::nullopt);
  // Each connection is closed unanswered, so probes continue.
  EXPECT_TRUE(wait_until([&] {
    TcpSocket socket = acceptor_.accept();
    return get_remote_retransmission_timeout(socket) < kMaxExpectedTimeout;
  }));
}

}  // namespace
}  // namespace memtide
