// Opens and accepts authenticated peer connections.
#pragma once

#include <memory>
#include <string>

#include "transport/peer/address_resolver.h"
#include "transport/peer/handshake.h"
#include "transport/peer/networking.h"

namespace memtide {

// Bounds connecting and the handshake. A new attempt then starts without TCP's backoff.
inline constexpr Duration kConnectTimeout = std::chrono::seconds(2);

// Thread-safe.
class PeerConnector {
 public:
  PeerConnector(const PeerIdentity& identity, AddressResolver& resolver)
      : identity_(identity), resolver_(resolver) {}

  // Connects `socket`, on whose loop this runs. `incarnation` 0 accepts any server. Logs a failure.
  asio::awaitable<std::optional<PeerSession>> connect_peer(std::shared_ptr<TcpSocket> socket,
                                                           std::string address, Channel channel,
                                                           Incarnation incarnation) const;

 private:
  const PeerIdentity identity_;
  AddressResolver& resolver_;
};

// Performs the server's half of the handshake. Logs a refusal.
asio::awaitable<std::optional<PeerSession>> accept_handshake(std::shared_ptr<TcpSocket> socket,
                                                             PeerIdentity identity);

}  // namespace memtide
