#include "transport/peer/redundant_connect.h"

namespace memtide {
namespace {

// The attempts beside that of `socket_`.
class RedundantAttempts : public std::enable_shared_from_this<RedundantAttempts> {
 public:
  RedundantAttempts(std::shared_ptr<TcpSocket> socket, asio::ip::tcp::endpoint endpoint)
      : socket_(std::move(socket)),
        endpoint_(std::move(endpoint)),
        second_socket_(socket_->get_executor()),
        timer_(socket_->get_executor()) {}

  void schedule_attempts(int64_t attempt_count) {
    if (attempt_count == 0) return;
    timer_.expires_after(kSynInterval);
    timer_.async_wait([this, self = shared_from_this(), attempt_count](const ErrorCode&) {
      // On a busy thread, the timer can run ahead of the handler of a completed connect.
      if (is_stopped_ || is_connected(*socket_) || is_connected(second_socket_)) return;
      start_attempt();
      schedule_attempts(attempt_count - 1);
    });
  }

  void stop_attempts() {
    is_stopped_ = true;
    timer_.cancel();
    abort_socket(second_socket_);
  }

  bool has_replaced_socket() const { return has_replaced_socket_; }

 private:
  void start_attempt() {
    abort_socket(second_socket_);
    ErrorCode open_error;
    if (second_socket_.open(endpoint_.protocol(), open_error)) return;
    configure_peer_socket(second_socket_);
    second_socket_.async_connect(endpoint_, [this, self = shared_from_this()](const ErrorCode& error) {
      if (error || !is_connected(second_socket_) || !socket_->is_open()) return;
      abort_socket(*socket_);
      *socket_ = std::move(second_socket_);
      is_stopped_ = has_replaced_socket_ = true;
    });
  }

  const std::shared_ptr<TcpSocket> socket_;
  const asio::ip::tcp::endpoint endpoint_;
  TcpSocket second_socket_;
  asio::steady_timer timer_;
  bool is_stopped_ = false;
  bool has_replaced_socket_ = false;
};

}  // namespace

asio::awaitable<ErrorCode> connect_redundantly(std::shared_ptr<TcpSocket> socket,
                                               asio::ip::tcp::endpoint endpoint, Duration duration) {
  const auto attempts = std::make_shared<RedundantAttempts>(socket, endpoint);
  attempts->schedule_attempts(duration / kSynInterval);
  const auto [error] = co_await socket->async_connect(endpoint, kAwait);
  attempts->stop_attempts();
  co_return attempts->has_replaced_socket() && socket->is_open() ? ErrorCode() : error;
}

}  // namespace memtide
