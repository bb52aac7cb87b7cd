// The events that a borrower's probes of a suspect lender produce.
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <algorithm>

#include "tests/transport/test_peer.h"
#include "transport/peer/networking.h"

namespace memtide {
namespace {

TEST(LenderMonitorTest, LenderThatCompletesNoHandshakeIsRepeatedlyReportedAsBlocked) {
  TestPeer borrower({.incarnation = 1, .page_bytes = kMiB});
  borrower.get_transport().get_page_io_settings().long_outage_time = std::chrono::milliseconds(20);
  auto peer = std::make_unique<TestPeer>(TestPeerOptions{.incarnation = 2, .page_bytes = kMiB});
  const auto lender = std::make_shared<Lender>(2, peer->get_address());
  lender->set_lease_deadline(TimePoint::max());
  peer.reset();
  EXPECT_FALSE(borrower.write_page({lender, 0, 1}, "bytes"));
  EXPECT_TRUE(wait_until(
      [&] { return std::ranges::count(borrower.get_lender_events(), LenderEvent::kBlocked) >= 2; }));
}

// `lender_address` completes no handshake. Fails if the borrower reports the lender as blocked.
void expect_no_blocked_event(TestPeer& borrower, const std::string& lender_address) {
  borrower.get_transport().get_page_io_settings().long_outage_time = std::chrono::milliseconds(1500);
  const auto lender = std::make_shared<Lender>(2, lender_address);
  lender->set_lease_deadline(TimePoint::max());
  EXPECT_EQ(borrower.read_item({lender, 0, 1}, 0, 5), std::nullopt);
  // The event would be reported in the same step.
  EXPECT_TRUE(wait_until([&] { return lender->has_long_outage(); }));
  std::promise<void> step_end;
  asio::post(borrower.get_control_loop(), [&] { step_end.set_value(); });
  step_end.get_future().wait();
  EXPECT_EQ(std::ranges::count(borrower.get_lender_events(), LenderEvent::kBlocked), 0);
}

// As with a lender that is out of descriptors.
TEST(LenderMonitorTest, LenderWithConnectionsInItsAcceptQueueIsNotBlocked) {
  TestPeer borrower({.incarnation = 1});
  asio::io_context context;
  const asio::ip::tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  expect_no_blocked_event(borrower, format_endpoint(acceptor.local_endpoint()));
}

// As when the handshake's segments are lost.
TEST(LenderMonitorTest, StalledHandshakeDoesNotDelayFurtherProbes) {
  TestPeer borrower({.incarnation = 1});
  asio::io_context context;
  asio::ip::tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  acceptor.non_blocking(true);
  const auto lender = std::make_shared<Lender>(2, format_endpoint(acceptor.local_endpoint()));
  lender->set_lease_deadline(TimePoint::max());
  EXPECT_EQ(borrower.read_item({lender, 0, 1}, 0, 5), std::nullopt);

  std::vector<TcpSocket> sockets;
  EXPECT_TRUE(wait_until([&] {
    ErrorCode error;
    if (TcpSocket socket = acceptor.accept(error); !error) sockets.push_back(std::move(socket));
    // The read's connection, and two probes.
    return std::ranges::count_if(sockets, [](const TcpSocket& socket) {
             ErrorCode reset_error;
             socket.remote_endpoint(reset_error);
             return !reset_error;
           }) >= 3;
  }));
}

TEST(LenderMonitorTest, LenderGetsOneHandshakeAtATimeAfterAPartition) {
  TestPeer borrower({.incarnation = 1});
  borrower.get_transport().get_page_io_settings().long_outage_time = 2 * kMaxOutageWait;
  asio::io_context context;
  asio::ip::tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  acceptor.non_blocking(true);
  // The kernel drops each SYN while this connection fills the accept queue.
  acceptor.listen(0);
  TcpSocket queued_socket(context);
  queued_socket.connect(acceptor.local_endpoint());
  const auto lender = std::make_shared<Lender>(2, format_endpoint(acceptor.local_endpoint()));
  lender->set_lease_deadline(TimePoint::max());
  EXPECT_EQ(borrower.read_item({lender, 0, 1}, 0, 5), std::nullopt);
  ASSERT_TRUE(wait_until([&] { return lender->has_long_outage(); }));

  acceptor.listen();
  std::vector<TcpSocket> sockets;
  const auto count_handshakes = [&] {
    ErrorCode error;
    while (!error) sockets.push_back(acceptor.accept(error));
    sockets.pop_back();
    return std::ranges::count_if(
        sockets, [&](TcpSocket& socket) { return socket.available(error) > 0 && is_connected(socket); });
  };
  ASSERT_TRUE(wait_until([&] { return count_handshakes() > 0; }));
  std::this_thread::sleep_for(kMaxOutageWait);
  EXPECT_LE(count_handshakes(), 2) << "the read's connection, and one probe";
}

TEST(LenderMonitorTest, BorrowerWithoutDescriptorsReportsNoBlockedLender) {
  if (!std::string_view(MEMTIDE_SANITIZERS).empty()) GTEST_SKIP() << "a sanitizer needs descriptors";
  TestPeer borrower({.incarnation = 1});
  const TestPeer lender({.incarnation = 2});
  rlimit descriptor_limit{};
  getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  const rlimit zero_limit{.rlim_cur = 0, .rlim_max = descriptor_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &zero_limit), 0);
  expect_no_blocked_event(borrower, lender.get_address());
  setrlimit(RLIMIT_NOFILE, &descriptor_limit);
}

}  // namespace
}  // namespace memtide
