// Best-effort delivery of authenticated datagrams to peer addresses. The first datagram to a peer, and the
// first after its restart, waits one round trip for the peer's token (see datagram_codec.h).
//
// Runs on the control loop.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <string>

#include "transport/peer/address_resolver.h"
#include "transport/peer/datagram_codec.h"
#include "transport/peer/networking.h"

namespace memtide {

class DatagramChannel {
 public:
  using Handler = std::function<void(std::string_view payload)>;

  DatagramChannel(asio::ip::udp::socket socket, AddressResolver& resolver, const ClusterKeys& keys,
                  Handler on_datagram);

  void send_datagram(const std::string& address, std::string payload);

 private:
  using Endpoint = asio::ip::udp::endpoint;

  // Kept in case the receiver answers with its token.
  struct RecentDatagram {
    uint64_t counter;
    Endpoint destination;
    std::string payload;
  };

  asio::awaitable<void> resolve_and_send(std::string address, std::string payload);
  void send_payload(const Endpoint& destination, std::string payload);
  void send_bytes(const Endpoint& destination, std::string_view bytes);
  asio::awaitable<void> receive_datagrams();
  void handle_datagram(const Endpoint& source, std::string_view datagram);
  void resend_payload(const DatagramHeader& token_header);
  void store_token(const Endpoint& peer, uint64_t token);

  asio::ip::udp::socket socket_;
  AddressResolver& resolver_;
  DatagramCodec codec_;
  const Handler on_datagram_;
  absl::flat_hash_map<Endpoint, uint64_t> tokens_;
  std::deque<RecentDatagram> recent_datagrams_;
};

}  // namespace memtide
