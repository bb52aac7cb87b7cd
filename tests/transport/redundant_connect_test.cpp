// A connect whose first SYN gets no answer.
#include "transport/peer/redundant_connect.h"

#include <gtest/gtest.h>
#include <linux/filter.h>

namespace memtide {
namespace {

using namespace std::chrono_literals;

void drop_incoming_segments(int descriptor) {
  sock_filter instruction{.code = BPF_RET | BPF_K, .k = 0};
  const sock_fprog program{.len = 1, .filter = &instruction};
  ASSERT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)), 0);
}

class RedundantConnectTest : public testing::Test {
 protected:
  // Fails if an attempt outlives the connect. The socket is closed after `timeout`.
  ErrorCode connect_socket(Duration timeout = 30s) {
    asio::steady_timer timer(context_, timeout);
    timer.async_wait([&](const ErrorCode& error) {
      if (!error) abort_socket(*socket_);
    });
    ErrorCode result;
    asio::co_spawn(context_, connect_redundantly(socket_, endpoint_, 1h),
                   [&](const std::exception_ptr&, const ErrorCode& error) {
                     result = error;
                     timer.cancel();
                   });
    context_.run_for(60s);
    EXPECT_TRUE(context_.stopped());
    return result;
  }

  asio::io_context context_;
  asio::ip::tcp::acceptor acceptor_{context_, {asio::ip::address_v4::loopback(), 0}};
  asio::ip::tcp::endpoint endpoint_ = acceptor_.local_endpoint();
  std::shared_ptr<TcpSocket> socket_ = std::make_shared<TcpSocket>(context_, endpoint_.protocol());
};

TEST_F(RedundantConnectTest, LaterAttemptReplacesAnUnansweredOne) {
  drop_incoming_segments(socket_->native_handle());
  ASSERT_EQ(connect_socket(), ErrorCode());
  EXPECT_EQ(acceptor_.accept().remote_endpoint(), socket_->local_endpoint());
}

TEST_F(RedundantConnectTest, ClosingTheSocketCancelsAllAttempts) {
  drop_incoming_segments(acceptor_.native_handle());
  EXPECT_EQ(connect_socket(35ms), asio::error::operation_aborted);
  EXPECT_FALSE(socket_->is_open());
}

TEST_F(RedundantConnectTest, RefusalIsReturned) {
  // A bound socket that does not listen keeps the port from other processes.
  const TcpSocket bound_socket(context_, {asio::ip::address_v4::loopback(), 0});
  endpoint_ = bound_socket.local_endpoint();
  EXPECT_EQ(connect_socket(), asio::error::connection_refused);
}

}  // namespace
}  // namespace memtide
