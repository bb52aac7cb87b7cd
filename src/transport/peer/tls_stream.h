// One TLS 1.3 connection between peers, without a socket. A pre-shared key that is derived from a cluster key
// authenticates both sides, and there are no certificates.
//
// Not thread-safe. The views that encrypt and decrypt return are in buffers of the calling thread, so an idle
// connection holds none. Each is valid until the thread's next call of the same method on any stream.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "crypto/aes_gcm.h"
#include "crypto/tls_engine.h"
#include "transport/peer/cluster_keys.h"

namespace memtide {

class TlsStream {
 public:
  // The accepting side, which takes any of `keys`. They outlive the handshake.
  explicit TlsStream(const ClusterKeys& keys) : accepted_keys_(&keys) {}
  // The connecting side. A handshake offers one key, so `has_next_key` tells the server of another attempt.
  TlsStream(std::string key, bool has_next_key);
  ~TlsStream() = default;
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;

  // Consumes all of `ciphertext`, and returns the plaintext of the records that it completes. It also
  // advances the handshake, which a client starts with no input. After an error the connection must be
  // closed.
  Result<std::string_view> decrypt(std::string_view ciphertext);
  // What the handshake, or an alert, needs sent after a call of decrypt.
  std::string take_handshake_output() { return engine_ ? engine_->take_output() : std::string(); }
  // These require is_established(). After an error the connection must be closed.
  Result<std::string_view> encrypt(std::string_view plaintext);
  // For a protocol that leaves TLS after the handshake. The peer's receiving key is this side's sending key.
  AesGcm::Key export_sending_key() const;
  AesGcm::Key export_receiving_key() const;

  bool is_established() const;
  // The key that the handshake has proved.
  const std::string& get_cluster_key() const { return key_; }
  // Whether the client will try another key after a refusal.
  bool has_next_key() const { return has_next_key_; }

 private:
  struct Callbacks;

  void create_connection();
  AesGcm::Key export_key(bool is_from_server) const;
  Result<std::string_view> receive_client_hello(std::string_view ciphertext);

  std::optional<TlsEngine> engine_;  // On the accepting side, empty until the first record is complete.
  std::string first_record_;
  const ClusterKeys* accepted_keys_ = nullptr;
  std::string key_;
  bool has_next_key_ = false;
  bool has_unknown_key_ = false;
};

}  // namespace memtide
