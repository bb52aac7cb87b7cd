#include "frontend/access/access_policy.h"

#include <fmt/core.h>
#include <openssl/crypto.h>
#include <openssl/sha.h>

#include <algorithm>
#include <stdexcept>
#include <string>
#include <utility>

namespace memtide {

CredentialDigest compute_credential_digest(std::string_view username, std::string_view password) {
  const std::string text = fmt::format("{}:{}{}", username.size(), username, password);
  CredentialDigest digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return digest;
}

AccessPolicy::AccessPolicy(TenantConfig config, const AccessPolicy* previous) : config_(std::move(config)) {
  for (const Credential& credential : config_.credentials) {
    digests_.push_back(compute_credential_digest(credential.username, credential.password));
    if (std::ranges::count(config_.read_only_users, credential.username) > 0)
      read_only_digests_.push_back(digests_.back());
  }
  if (previous != nullptr && previous->config_.tls == config_.tls) {
    tls_context_ = previous->tls_context_;
  } else if (const std::optional<TlsConfig>& tls = config_.tls) {
    auto context =
        TlsServerContext::create(tls->certificate_chain, tls->private_key, tls->client_authorities);
    if (!context) throw std::runtime_error(context.error());
    tls_context_ = std::move(*context);
  }
}

// Unless the list names a user, only its file's mode restricts a Unix socket.
bool AccessPolicy::allows_address(const IpAddress& address) const {
  const bool is_restricted = is_user_address(address)
                                 ? std::ranges::any_of(config_.allow, is_user_address, &Network::address)
                                 : !config_.allow.empty();
  return !is_restricted || std::ranges::any_of(config_.allow, [&](const Network& network) {
    return network.contains(address);
  });
}

bool AccessPolicy::allows_client(const IpAddress& address, const ClientOrigin& origin) const {
  if (!origin.is_forwarded()) return allows_address(address);
  // A Unix client uses no TLS, so its bytes would be the tenant's only plaintext on the network.
  if (tls_context_ && is_user_address(address) && origin.crosses_machines) return false;
  // A tenant without a guard relies on its loopback address, whereas its old address may be public.
  const bool has_guard = !config_.allow.empty() || requires_authentication() ||
                         (config_.tls && !config_.tls->client_authorities.empty());
  return (has_guard || is_loopback(address) || is_user_address(address)) && allows_address(address);
}

bool AccessPolicy::is_read_only(const CredentialDigest& digest) const {
  return std::ranges::count(read_only_digests_, digest) > 0;
}

bool AccessPolicy::accepts_credential(const CredentialDigest& digest) const {
  return std::ranges::any_of(digests_, [&](const CredentialDigest& expected) {
    return CRYPTO_memcmp(expected.data(), digest.data(), digest.size()) == 0;
  });
}

}  // namespace memtide
