// Opens and accepts authenticated peer connections, and receives on them.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>

#include "transport/peer/address_resolver.h"
#include "transport/peer/handshake.h"
#include "transport/peer/handshake_queue.h"
#include "transport/peer/networking.h"
#include "transport/peer/nonce_handshake.h"
#include "transport/peer/tls_stream.h"

namespace memtide {

// Bounds connecting and the handshake. A new attempt then starts without TCP's backoff.
inline constexpr Duration kConnectTimeout = std::chrono::seconds(2);
// A connection that has been unused for this long is closed by the side that has opened it.
inline constexpr Duration kIdleTimeout = std::chrono::seconds(20);
// The most that one call takes from a socket into a buffer of the thread.
inline constexpr size_t kMaxReceiveBytes = 128 * kKiB;

// The result of a successful handshake.
struct PeerSession {
  const std::string& get_cluster_key() const {
    return tls ? tls->get_cluster_key() : nonces->get_cluster_key();
  }
  AesGcm::Key export_sending_key() const {
    return tls ? tls->export_sending_key() : nonces->export_sending_key();
  }
  AesGcm::Key export_receiving_key() const {
    return tls ? tls->export_receiving_key() : nonces->export_receiving_key();
  }

  Channel channel = Channel::kControl;
  Incarnation peer_incarnation = 0;
  std::shared_ptr<TlsStream> tls;
  std::shared_ptr<NonceSession> nonces;  // In place of `tls`, on a page or forwarding channel.
};

enum class ConnectFailure : uint8_t { kOther, kRefused, kOtherIncarnation, kNoLocalDescriptor };

// Thread-safe.
class PeerConnector {
 public:
  PeerConnector(const PeerIdentity& identity, const ClusterKeys& keys, AddressResolver& resolver)
      : identity_(identity), keys_(keys), resolver_(resolver) {}

  // Connects `socket`, on whose loop this runs. `incarnation` 0 accepts any server. Logs a failure.
  // See connect_redundantly for `redundancy_duration`. Sets `failure` if the cause is not kOther.
  // A page channel uses TLS only if the server rejects the nonce handshake, as release 0.4.0 does.
  // It gives up without a handshake if `can_start_handshake` returns false once TCP has connected.
  asio::awaitable<std::optional<PeerSession>> connect_peer(
      std::shared_ptr<TcpSocket> socket, std::string address, Channel channel, Incarnation incarnation,
      Duration redundancy_duration = {}, ConnectFailure* failure = nullptr,
      std::function<bool()> can_start_handshake = {}) const;
  // Likewise for Channel::kForwarding, without a key exchange. Sets `is_rejected` if the server has accepted
  // the connection and closed it, as one without that handshake or with another key does.
  asio::awaitable<std::optional<PeerSession>> connect_with_nonces(std::shared_ptr<TcpSocket> socket,
                                                                  std::string address,
                                                                  bool& is_rejected) const;
  // Performs the server's half of the handshake. Logs a refusal.
  asio::awaitable<std::optional<PeerSession>> accept_peer(std::shared_ptr<TcpSocket> socket,
                                                          HandshakeQueue& queue) const;

  const ClusterKeys& get_keys() const { return keys_; }
  // The shorter one of the latest two successes of connect_peer, so that one lost segment does not count.
  Duration get_handshake_duration() const { return handshake_duration_; }

 private:
  void record_handshake_duration(Duration duration) const {
    handshake_duration_ = std::min(duration, latest_handshake_duration_.exchange(duration));
  }

  const PeerIdentity identity_;
  const ClusterKeys& keys_;
  AddressResolver& resolver_;
  mutable std::atomic<Duration> latest_handshake_duration_{};
  mutable std::atomic<Duration> handshake_duration_{};
};

// Like receive_available, but returns what TlsStream::decrypt does. Logs a record that fails verification.
std::optional<std::string_view> receive_plaintext(TcpSocket& socket, TlsStream& tls);

}  // namespace memtide
