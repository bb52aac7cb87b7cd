// What a TLS server presents and which clients it trusts, as an OpenSSL context: TLS 1.2 and 1.3 with forward
// secrecy and AEAD ciphers only. Sessions resume by tickets, under a random key of the context, so the server
// stores none. Errors never quote a key.
//
// Thread-safe, except for set_ticket_keys.
#pragma once

#include <openssl/types.h>

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "base/result.h"

namespace memtide {

// These take PEM, check it at the Unix time `now`, and return the next time at which a certificate expires.
// All of a chain must be valid, and one of the authorities valid and strong. Without `now`, all pass.
Result<int64_t> check_certificate_chain(std::string_view chain, std::optional<int64_t> now);
Result<int64_t> check_authorities(std::string_view authorities, std::optional<int64_t> now);
// Also fails unless `key` belongs to the first certificate of `chain`.
Result<> check_private_key(std::string_view key, std::string_view chain);

class TlsServerContext {
 public:
  // The SHA-256 of the public key of the trusted certificate to which a client's chain has led.
  using AuthorityDigest = std::array<unsigned char, 32>;

  // With `client_authorities`, each client needs a certificate from one of them.
  static Result<std::shared_ptr<const TlsServerContext>> create(std::string_view chain, std::string_view key,
                                                                std::string_view client_authorities);

  SSL_CTX* get_native_context() const { return context_.get(); }

  // With these keys, another context of the same certificates resumes the sessions of this one.
  std::string get_ticket_keys() const;
  // Requires that no handshake has started. Ignores keys of another length, such as empty ones.
  void set_ticket_keys(std::string keys) const;

  // Fails if a client with OpenSSL's defaults would get no answer to its ClientHello.
  Result<> check_handshake() const;

  // Requires a finished handshake, which may have resumed a session. Returns nothing without a client
  // certificate.
  static std::optional<AuthorityDigest> get_authority(const SSL* connection);
  bool admits_client(const std::optional<AuthorityDigest>& authority) const {
    return authorities_.empty() || (authority && authorities_.contains(*authority));
  }

 private:
  Result<> use_certificate(std::string_view chain, std::string_view key);
  Result<> require_client_certificates(std::string_view authorities);
  Result<> restrict_sessions(std::string_view chain, std::string_view authorities);

  std::shared_ptr<SSL_CTX> context_;
  std::set<AuthorityDigest> authorities_;
};

}  // namespace memtide
