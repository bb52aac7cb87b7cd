// Both ends of a new peer connection repeat a lost segment of the handshake well within an outage's wait.
#include <gtest/gtest.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <fstream>
#include <iterator>
#include <sstream>

#include "tests/transport/test_peer.h"
#include "transport/peer/networking.h"

namespace memtide {
namespace {

constexpr Duration kMaxExpectedTimeout = std::chrono::milliseconds(100);

// Returns the retransmission timeout at the other end of a loopback connection, or Duration::max() if that
// end is not established.
Duration get_remote_retransmission_timeout(const TcpSocket& socket) {
  ErrorCode error;
  const std::string remote_port = fmt::format(":{:04X}", socket.remote_endpoint(error).port());
  const std::string local_port = fmt::format(":{:04X}", socket.local_endpoint(error).port());
  std::ifstream table("/proc/net/tcp");
  for (std::string line; std::getline(table, line);) {
    std::istringstream stream(line);
    const std::vector<std::string> fields(std::istream_iterator<std::string>(stream), {});
    if (fields.size() > 12 && fields[1].ends_with(remote_port) && fields[2].ends_with(local_port) &&
        fields[3] == "01")
      return Duration(std::chrono::seconds(std::stoi(fields[12]))) / sysconf(_SC_CLK_TCK);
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
  EXPECT_TRUE(wait_until([&] {
    TcpSocket socket(context_);
    socket.connect({asio::ip::address_v4::loopback(), peer_.get_transport().get_port()});
    return get_remote_retransmission_timeout(socket) < kMaxExpectedTimeout;
  }));
}

TEST_F(RetransmissionTimeoutTest, IsShortWhenAPeerConnects) {
  const auto lender = std::make_shared<Lender>(2, format_endpoint(acceptor_.local_endpoint()));
  lender->set_lease_deadline(TimePoint::max());
  EXPECT_EQ(peer_.read_item({lender, 0, 1}, 0, 5), std::nullopt);
  // Each connection is closed unanswered, so probes continue.
  EXPECT_TRUE(wait_until(
      [&] { return get_remote_retransmission_timeout(acceptor_.accept()) < kMaxExpectedTimeout; }));
}

}  // namespace
}  // namespace memtide
