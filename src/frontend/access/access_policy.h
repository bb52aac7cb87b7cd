// Who may use a tenant, under one version of its configuration. Immutable, and so thread-safe.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "config/config.h"
#include "crypto/tls_server_context.h"
#include "protocol/permissions.h"

namespace memtide {

// The SHA-256 of a username and a password. Comparing digests takes the same time for every guess.
using CredentialDigest = std::array<uint8_t, 32>;

CredentialDigest compute_credential_digest(std::string_view username, std::string_view password);

// How a client's connection has reached this server.
struct ClientOrigin {
  bool is_forwarded() const { return hop != 0; }

  uint64_t hop = 0;               // The SavedRelay::hop of the old address that forwards it, if any.
  IpAddress sender_address{};     // Of that server.
  bool crosses_machines = false;  // Or may do so, before that server.
};

class AccessPolicy {
 public:
  // Takes the TLS context of `previous` if its certificates are the same, so that sessions still resume.
  // Throws std::runtime_error if `config.tls` is invalid, which it is not after load_config.
  explicit AccessPolicy(TenantConfig config, const AccessPolicy* previous = nullptr);

  const TenantConfig& get_config() const { return config_; }
  // The guards that need nothing from the client, for new and open connections alike. The address of a Unix
  // socket's client is its user.
  bool allows_client(const IpAddress& address, const ClientOrigin& origin) const;
  bool requires_tls(const IpAddress& address) const { return tls_context_ && !is_user_address(address); }
  // Null without TLS.
  const std::shared_ptr<const TlsServerContext>& get_tls_context() const { return tls_context_; }
  bool requires_authentication() const { return !digests_.empty(); }
  bool accepts_credential(const CredentialDigest& digest) const;
  Permissions get_permissions(const std::optional<CredentialDigest>& digest) const {
    return {.may_write = read_only_digests_.empty() || !digest || !is_read_only(*digest),
            .may_flush = config_.allows_flush};
  }

 private:
  bool allows_address(const IpAddress& address) const;
  bool is_read_only(const CredentialDigest& digest) const;

  TenantConfig config_;
  std::vector<CredentialDigest> digests_;
  std::vector<CredentialDigest> read_only_digests_;
  std::shared_ptr<const TlsServerContext> tls_context_;
};

}  // namespace memtide
