#include "transport/peer/handshake_queue.h"

namespace memtide {

asio::awaitable<bool> HandshakeQueue::wait_for_turn(TcpSocket& socket, TimePoint deadline) {
  const auto [error] = co_await socket.async_wait(TcpSocket::wait_read, kAwait);
  if (error) co_return false;
  asio::steady_timer timer(socket.get_executor());
  timers_.push_back(&timer);
  if (!std::exchange(is_granting_, true)) spawn_task(socket.get_executor(), grant_turns());
  const bool has_expired = co_await wait_for_timer(timer, deadline - Clock::now());
  if (has_expired) timers_.remove(&timer);
  co_return !has_expired && is_connected(socket) && !has_received_fin(socket);
}

asio::awaitable<void> HandshakeQueue::grant_turns() {
  const auto executor = co_await asio::this_coro::executor;
  while (true) {
    co_await asio::post(executor, asio::use_awaitable);
    if (timers_.empty()) break;
    timers_.back()->cancel();
    timers_.pop_back();
  }
  is_granting_ = false;
}

}  // namespace memtide
