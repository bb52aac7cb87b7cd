// The settings and connection counters of one tenant's endpoint. Plain values.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/types.h"

namespace memtide {

struct Credential {
  std::string user;
  std::string password;
};

struct EndpointOptions {
  std::string listen_host;   // An IP address or a host name.
  uint16_t listen_port = 0;  // 0 selects a free port.
  // Networks in CIDR notation, or single addresses. Empty allows every client.
  std::vector<std::string> allowed_networks;
  // Empty requires no authentication.
  std::vector<Credential> credentials;
  uint32_t max_connections = 16384;
  // Bound on the incomplete requests and unsent replies of all connections together.
  uint64_t max_buffered_bytes = 64 * kMiB;
  uint32_t page_bytes = kMiB;  // For `stats`.
  uint64_t size_bytes = 0;     // The tenant's configured size, for `stats`.
};

// Cumulative, except for the first two members.
struct ConnectionCounters {
  uint64_t open_connections = 0;
  uint64_t buffered_bytes = 0;
  uint64_t accepted_connections = 0;
  uint64_t rejected_connections = 0;  // Over max_connections, or over the tenant's share of descriptors.
  uint64_t denied_connections = 0;    // Not in allowed_networks.
  uint64_t evicted_connections = 0;   // Closed because of max_buffered_bytes.
  uint64_t authentication_commands = 0;
  uint64_t authentication_failures = 0;
  uint64_t bytes_read = 0;
  uint64_t bytes_written = 0;
};

}  // namespace memtide
