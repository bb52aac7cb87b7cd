// Reads a document from every server of a fleet, starting from the member list of any one of them.
#pragma once

#include <string>
#include <vector>

#include "base/address.h"
#include "base/result.h"
#include "http/client.h"

namespace memtide {

struct FleetMember {
  std::string node;
  HostPort admin_address;

  auto operator<=>(const FleetMember&) const = default;
};

struct UnreachableMember {
  FleetMember member;
  std::string error;
};

struct FleetDocuments {
  std::vector<std::string> documents;  // Valid JSON, in the order of the servers' names.
  std::vector<UnreachableMember> unreachable;
};

// A request that only `member` accepts. Servers on different machines may advertise the same loopback
// address.
HttpCall make_member_call(const FleetMember& member, std::string target);

// The server at `entry_address` comes first, under that address.
Result<std::vector<FleetMember>> fetch_members(const HostPort& entry_address,
                                               const HttpClientOptions& options);

// Fails only if the server at `entry_address` gives no member list.
Result<FleetDocuments> fetch_fleet_documents(const HostPort& entry_address, const std::string& target,
                                             const HttpClientOptions& options);

// Returns the JSON array of {"node", "admin", "error"}.
std::string format_unreachable_members(const std::vector<UnreachableMember>& members);

// Returns the JSON object {"servers": documents, "unreachable": members}.
std::string format_fleet_documents(const FleetDocuments& fleet);

}  // namespace memtide
