// What follows from the statuses of all servers together: faults of the membership, and each tenant's totals.
#pragma once

#include <string>
#include <vector>

#include "admin/fleet/fleet_client.h"

namespace memtide {

struct FleetProblem {
  enum class Kind : uint8_t {
    kDuplicateName,
    kUnreachableSeeds,
    kSplit,
    kWaiting,
    kDuplicateShard,
    kMissingShard
  };

  // A duplicate is certain to be a fault. The others mean that the view of the fleet may be incomplete.
  bool is_duplicate() const { return kind == Kind::kDuplicateName || kind == Kind::kDuplicateShard; }

  Kind kind = Kind::kSplit;
  std::string description;
  std::string tenant;  // Of a duplicate or missing shard.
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
