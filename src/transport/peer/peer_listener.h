// Accepts connections on the peer port and hands over those that authenticate. Runs on the control loop.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "transport/peer/peer_connection.h"

namespace memtide {

// Beyond this, or an eighth of the descriptor limit, the oldest connection still in its handshake is closed.
inline constexpr size_t kMaxUnauthenticatedConnections = 1024;

class PeerListener {
 public:
  using Handler = std::function<void(TcpSocket, PeerSession)>;

  PeerListener(asio::ip::tcp::acceptor acceptor, const PeerConnector& connector, Handler on_authenticated);

 private:
  asio::awaitable<void> accept_connections();
  asio::awaitable<void> authenticate_peer(std::shared_ptr<TcpSocket> socket, uint64_t connection_number);

  asio::ip::tcp::acceptor acceptor_;
  const PeerConnector& connector_;
  const Handler on_authenticated_;
  std::map<uint64_t, std::shared_ptr<TcpSocket>> unauthenticated_;  // By connection number.
  HandshakeQueue handshake_queue_;
};

}  // namespace memtide
