#include "transport/peer/peer_listener.h"

#include <unistd.h>

#include <algorithm>

#include "base/log.h"

namespace memtide {
namespace {

constexpr Duration kAcceptRetryInterval = std::chrono::milliseconds(100);

}  // namespace

PeerListener::PeerListener(asio::ip::tcp::acceptor acceptor, const PeerConnector& connector,
                           Handler on_authenticated)
    : acceptor_(std::move(acceptor)), connector_(connector), on_authenticated_(std::move(on_authenticated)) {
  configure_peer_acceptor(acceptor_);
  acceptor_.non_blocking(true);
  spawn_task(acceptor_.get_executor(), accept_connections());
}

asio::awaitable<void> PeerListener::accept_connections() {
  asio::steady_timer retry_timer(acceptor_.get_executor());
  for (uint64_t connection_number = 0;; ++connection_number) {
    const auto socket = std::make_shared<TcpSocket>(acceptor_.get_executor());
    const auto is_full = [this] {
      return unauthenticated_.size() >=
             std::min<size_t>(kMaxUnauthenticatedConnections, sysconf(_SC_OPEN_MAX) / 8);
    };
    // The kernel's queue is emptied without a turn of the loop, since it has the oldest connection first.
    ErrorCode error;
    if (is_full() || acceptor_.accept(*socket, error))
      std::tie(error) = co_await acceptor_.async_accept(*socket, kAwait);
    if (error) {
      log_event(LogLevel::kWarning, "peer_accept_failed", "error={:?}", error.message());
      co_await wait_for_timer(retry_timer, kAcceptRetryInterval);
      continue;
    }
    if (is_full()) {
      abort_socket(*unauthenticated_.begin()->second);
      unauthenticated_.erase(unauthenticated_.begin());
    }
    unauthenticated_.emplace(connection_number, socket);
    spawn_task(acceptor_.get_executor(), authenticate_peer(socket, connection_number));
  }
}

asio::awaitable<void> PeerListener::authenticate_peer(std::shared_ptr<TcpSocket> socket,
                                                      uint64_t connection_number) {
  std::optional<PeerSession> session = co_await connector_.accept_peer(socket, handshake_queue_);
  unauthenticated_.erase(connection_number);
  if (session && socket->is_open()) on_authenticated_(std::move(*socket), std::move(*session));
}

}  // namespace memtide
