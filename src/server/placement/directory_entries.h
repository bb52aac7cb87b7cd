// What every server of a fleet may know of the shards that have moved. See ShardDirectory.
#pragma once

#include <compare>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "migration/move/placement_host.h"

namespace memtide {

struct ShardId {
  void visit_state(auto& visit) { visit(tenant, shard); }
  auto operator<=>(const ShardId&) const = default;

  std::string tenant;
  std::string shard;
};

// A move that its source may commit at any time.
struct PendingMove {
  void visit_state(auto& visit) { visit(id, node, peer_address, signature); }
  bool operator==(const PendingMove&) const = default;

  MoveId id = 0;
  std::string node;  // These three are of the location after the commit.
  std::string peer_address;
  std::string signature;
};

// A shard's home. Only the home changes it, except for the marker of `memtide forget`.
struct ShardLocation {
  void visit_state(auto& visit) {
    visit(id, move_count, address_revision, node, peer_address, signature, move_id, is_removed, pending_move);
  }
  bool operator==(const ShardLocation&) const = default;

  bool is_newer_than(const ShardLocation& other) const {
    return std::pair(move_count, address_revision) > std::pair(other.move_count, other.address_revision);
  }
  // Also true for the same revision with more members, since release 0.4.0 drops those that it lacks. Two
  // homes with one `move_count` and revision have no order: either may hold old values.
  bool supersedes(const ShardLocation& other) const;
  // Of the members before `signature`, under the shard's `secret`.
  std::string compute_signature(const std::string& secret) const;
  // False for an empty `secret`.
  bool is_signed_with(const std::string& secret) const;
  // Call it after a change.
  void raise_revision(const std::string& secret);
  // The location after the commit of `pending_move`, which must be set.
  ShardLocation commit_pending_move() const;

  ShardId id;
  uint64_t move_count = 0;
  uint64_t address_revision = 0;  // Rises with each change.
  std::string node;
  std::string peer_address;
  std::string signature;
  MoveId move_id = 0;       // Of the move to `node`.
  bool is_removed = false;  // An operator has removed the shard's table, or has forgotten `node`.
  std::optional<PendingMove> pending_move;
};

// A port at which clients may expect a shard that has moved: its present one, or an earlier one.
struct PortAssignment {
  void visit_state(auto& visit) {
    visit(node, port, revision, machine_address, id, is_default_shard, is_released);
  }
  auto operator<=>(const PortAssignment&) const = default;

  // The other members decide between equal revisions, so that the server sees the one that it must correct.
  bool supersedes(const PortAssignment& other) const {
    return std::tie(revision, *this) > std::tie(other.revision, other);
  }

  std::string node;  // Only that server changes the assignment.
  uint16_t port = 0;
  uint64_t revision = 0;
  std::string machine_address;  // See ShardDirectory::get_machine_address.
  ShardId id;
  bool is_default_shard = false;  // The server has a table with that port, and without `shard`.
  bool is_released = false;
};

using PortAssignments = std::map<uint16_t, PortAssignment>;  // Of one server.

struct DirectoryEntries {
  void visit_state(auto& visit) { visit(locations, ports); }
  bool operator==(const DirectoryEntries&) const = default;

  std::vector<ShardLocation> locations;
  std::vector<PortAssignment> ports;
};

// In constant time.
bool is_equal_mac(std::string_view actual, std::string_view expected);

}  // namespace memtide
