// Who may use a tenant, under one version of its configuration. Immutable, and so thread-safe.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "config/config.h"

namespace memtide {

// The SHA-256 of a username and a password. Comparing digests takes the same time for every guess.
using CredentialDigest = std::array<uint8_t, 32>;

CredentialDigest compute_credential_digest(std::string_view username, std::string_view password);

class AccessPolicy {
 public:
  explicit AccessPolicy(TenantConfig config);

  const TenantConfig& get_config() const { return config_; }
  bool allows_address(const IpAddress& address) const;
  bool requires_authentication() const { return !digests_.empty(); }
  bool accepts_credential(const CredentialDigest& digest) const;

 private:
  TenantConfig config_;
  std::vector<CredentialDigest> digests_;
};

}  // namespace memtide
