// What follows from the statuses of all servers together: faults of the membership, and each tenant's totals.
#pragma once

#include <string>
#include <vector>

#include "admin/fleet/fleet_client.h"

namespace memtide {

struct FleetProblem {
  // A duplicate name is certain to be a fault. The others mean that the view of the fleet may be incomplete.
  enum class Kind : uint8_t { kDuplicateName, kUnreachableSeeds, kSplit };

  Kind kind = Kind::kSplit;
  std::string description;
};

std::vector<FleetProblem> find_problems(const FleetStatus& fleet);

// One object for each tenant name, with the names of its servers in "nodes". It has the fields of a tenant in
// /v1/status, combined over its shards, with "_bytes" in place of "_pages". Unless `combines_shards` is true,
// there is one object for each shard.
std::vector<nlohmann::json> summarize_tenants(const FleetStatus& fleet, bool combines_shards = true);

// The JSON object with the arrays "unreachable", "stopped" and "problems".
nlohmann::json describe_membership(const FleetStatus& fleet);

// The document of /v1/fleet: describe_membership, with the arrays "servers" and "tenants".
std::string format_fleet_status(const FleetStatus& fleet);

}  // namespace memtide
