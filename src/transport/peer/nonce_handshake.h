// Authenticates a peer connection without a key exchange, in microseconds instead of milliseconds:
//
//   client -> server   NonceHello     its nonce, the Hello, and a MAC under each of its cluster keys
//   server -> client   NonceWelcome   its nonce, the Welcome, and a MAC of both frames under a common key
//   client -> server   Mac            of both frames under that key
//
// The session's keys are derived from that key and both frames. So nothing can be replayed, but there is no
// forward secrecy, and it is only for a channel that protects no lasting secret. See
// journal/forwarding-admission.md.
#pragma once

#include <memory>
#include <optional>

#include "crypto/aes_gcm.h"
#include "transport/peer/cluster_keys.h"
#include "transport/peer/handshake.h"
#include "transport/peer/networking.h"

namespace memtide {

// No TLS record starts with it.
inline constexpr char kNonceHelloType = 'N';

using HandshakeNonce = std::array<Wire64, 2>;

struct NonceHello {
  struct Body {
    char type = kNonceHelloType;
    HandshakeNonce nonce;
    Hello hello;
  } body;
  MacSet macs{};
};

struct NonceWelcome {
  struct Body {
    HandshakeNonce nonce;
    Welcome welcome;
  } body;
  Mac mac{};
};

// Encrypts the messages that follow the handshake, each direction in its order. Not thread-safe.
class NonceSession {
 public:
  NonceSession(std::string cluster_key, std::string_view transcript, bool is_server);

  std::string encrypt_message(std::string_view plaintext);
  // After a failure the connection must be closed.
  std::optional<std::string> decrypt_message(std::string_view ciphertext);
  // For other purposes than the messages. The peer's receiving key is this side's sending key.
  const AesGcm::Key& export_sending_key() const { return sending_.exported_key; }
  const AesGcm::Key& export_receiving_key() const { return receiving_.exported_key; }
  const std::string& get_cluster_key() const { return cluster_key_; }

 private:
  struct Direction {
    Direction(const std::string& cluster_key, std::string_view transcript, bool is_from_server);
    AesGcm::Nonce take_nonce();

    std::unique_ptr<AesGcm> cipher;
    AesGcm::Key exported_key;
    uint64_t message_count = 0;
  };

  const std::string cluster_key_;
  Direction sending_;
  Direction receiving_;
};

struct NonceHandshake {
  Hello hello;
  Welcome welcome;
  std::shared_ptr<NonceSession> session;
};

// Returns null unless one of `keys` has authenticated `welcome` as the answer to `hello`.
std::shared_ptr<NonceSession> open_client_session(const ClusterKeys& keys, const NonceHello& hello,
                                                  const NonceWelcome& welcome);

// The two sides, on a connected socket. They fail if it is closed, or if the peer has none of `keys`.
asio::awaitable<std::optional<NonceHandshake>> start_nonce_handshake(TcpSocket& socket,
                                                                     const ClusterKeys& keys, Hello hello);
asio::awaitable<std::optional<NonceHandshake>> answer_nonce_handshake(TcpSocket& socket,
                                                                      const ClusterKeys& keys,
                                                                      Welcome welcome);

}  // namespace memtide
