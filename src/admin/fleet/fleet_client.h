// Reads the status of every server of a fleet, starting from the member list of any one of them. It also asks
// the dead and the stopped ones, since a server that gossip cannot reach may well be running.
#pragma once

#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/system/address.h"
#include "cluster/core/snapshots.h"
#include "http/client.h"

namespace memtide {

struct RunningServer {
  NodeIdentity node;
  nlohmann::json status;  // Its /v1/status.
};

struct AbsentServer {
  MemberSnapshot member;
  std::string error;
};

// Each list is in the order of the servers' names.
struct FleetStatus {
  std::vector<RunningServer> servers;
  std::vector<AbsentServer> unreachable;  // Includes the dead ones.
  std::vector<AbsentServer> stopped;
  // The peer addresses of those `servers` that gossip does not reach, as with another peer protocol.
  std::set<std::string> split_addresses;
  std::vector<nlohmann::json> moved_shards;  // Of /v1/shards. Only fetch_fleet_placement sets them.
};

// A request that only `node` accepts. Servers on different machines may advertise the same loopback address.
HttpCall make_member_call(const NodeIdentity& node, std::string target);

// The server at `entry_address` comes first, under that address. Includes dead and stopped servers.
Result<std::vector<MemberSnapshot>> fetch_members(const HostPort& entry_address,
                                                  const HttpClientOptions& options);

// Fails only if the server at `entry_address` gives no member list.
Result<FleetStatus> fetch_fleet_status(const HostPort& entry_address, const HttpClientOptions& options);
// Likewise, with that server's directory of moved shards, if its release has one.
Result<FleetStatus> fetch_fleet_placement(const HostPort& entry_address, const HttpClientOptions& options);

// Returns the response of each running server. Moves the servers that give none to `fleet.unreachable`.
std::vector<std::string> fetch_documents(FleetStatus& fleet, const std::string& target,
                                         const HttpClientOptions& options);

}  // namespace memtide
