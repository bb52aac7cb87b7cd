// The addresses of a fleet's shards, and their forms as a proxy's pool. No I/O.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "admin/fleet/fleet_client.h"

namespace memtide {

struct ShardEndpoint {
  std::string node;
  HostPort address;  // With the server's host in place of a wildcard.
};

struct TenantEndpoints {
  // By tenant and shard name, so a move changes no shard's position.
  std::map<std::string, std::map<std::string, ShardEndpoint>> tenants;
  // Why a shard may be missing. A pool without it would send its keys to the other shards.
  std::vector<std::string> problems;
};

// Of `tenant`, or of all if that is empty.
TenantEndpoints list_endpoints(const FleetStatus& fleet, const std::string& tenant);

// Fails for a shard name that twemproxy would not read back.
Result<std::string> format_twemproxy_pools(const TenantEndpoints& endpoints);
std::string format_mcrouter_pools(const TenantEndpoints& endpoints);

}  // namespace memtide
