// Messages on a new peer connection, inside its TLS or nonce session. Each has a length prefix, so the
// connection can continue unencrypted after the last one. Used on the socket's loop.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "serialization/state_codec.h"
#include "server/placement/key_proof.h"
#include "transport/peer/peer_connection.h"

namespace memtide {

class PeerExchange {
 public:
  // Closes `socket` after `timeout`, which fails the pending call.
  PeerExchange(std::shared_ptr<TcpSocket> socket, PeerSession session, Duration timeout);

  // Replaces the timeout with one that starts now.
  void set_timeout(Duration timeout);

  // Returns the bytes to send for the result of encode_state. Empty after an error.
  std::string seal_message(std::string_view message) const;
  asio::awaitable<bool> send_message(std::string_view message);
  template <typename Message>
  asio::awaitable<std::optional<Message>> receive_message() {
    const std::optional<std::string> bytes = co_await receive_bytes();
    Message message;
    if (!bytes || !decode_state(*bytes, message)) co_return std::nullopt;
    co_return message;
  }

  // Returns the bytes that follow the last message, once the peer has closed the connection.
  asio::awaitable<std::optional<std::string>> receive_rest();
  // Unencrypted.
  asio::awaitable<bool> send_bytes(std::string bytes);

  // Shows that the sender has `secret`, on this connection and in that direction only.
  std::string compute_proof(const std::string& secret, bool is_sender) const;
  // Likewise for each of `keys`.
  MacSet compute_key_macs(const ClusterKeys& keys) const;
  // `peer_macs` are the peer's result of that. Without them, it proves only the key of the handshake.
  KeyProof make_key_proof(const std::optional<MacSet>& peer_macs) const;
  const std::string& get_cluster_key() const { return session_.get_cluster_key(); }
  bool is_open() const { return (*socket_)->is_open(); }
  // Requires is_open().
  int release_descriptor() { return (*socket_)->release(); }

 private:
  asio::awaitable<std::optional<std::string>> receive_bytes();

  // Expires with this object and with set_timeout, so a timer that has already fired leaves the socket alone.
  std::shared_ptr<std::shared_ptr<TcpSocket>> socket_;
  const PeerSession session_;
  asio::steady_timer timer_;
};

}  // namespace memtide
