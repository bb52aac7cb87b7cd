#include "frontend/access/access_policy.h"

#include <fmt/core.h>
#include <openssl/crypto.h>
#include <openssl/sha.h>

#include <algorithm>
#include <string>
#include <utility>

namespace memtide {

CredentialDigest compute_credential_digest(std::string_view username, std::string_view password) {
  const std::string text = fmt::format("{}:{}{}", username.size(), username, password);
  CredentialDigest digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return digest;
}

AccessPolicy::AccessPolicy(TenantConfig config) : config_(std::move(config)) {
  for (const Credential& credential : config_.credentials) {
    digests_.push_back(compute_credential_digest(credential.username, credential.password));
  }
}

bool AccessPolicy::allows_address(const IpAddress& address) const {
  return config_.allow.empty() || std::ranges::any_of(config_.allow, [&](const Network& network) {
           return network.contains(address);
         });
}

bool AccessPolicy::accepts_credential(const CredentialDigest& digest) const {
  return std::ranges::any_of(digests_, [&](const CredentialDigest& expected) {
    return CRYPTO_memcmp(expected.data(), digest.data(), digest.size()) == 0;
  });
}

}  // namespace memtide
