// Where the shards that this server has sent or received belong. The records override its configuration file.
//
// Version 1 of NAME.placement.json, which only the server's user can read, has these fields:
// - `version` and `node`, as in the state file.
// - `placements`: each ShardPlacement, with the names of its members. Bytes are in base64.
// - `arrivals`: each undecided Arrival.
#pragma once

#include <compare>
#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "config/config.h"
#include "migration/move/placement_host.h"

namespace memtide {

struct ShardId {
  void visit_state(auto& visit) { visit(tenant, shard); }
  auto operator<=>(const ShardId&) const = default;

  std::string tenant;
  std::string shard;
};

// The result of a committed move. Every server of the fleet may know it.
struct ShardLocation {
  void visit_state(auto& visit) { visit(id, move_count, address_revision, node, peer_address, signature); }
  bool operator==(const ShardLocation&) const = default;

  bool is_newer_than(const ShardLocation& other) const {
    return std::pair(move_count, address_revision) > std::pair(other.move_count, other.address_revision);
  }
  // Of the other members, under the shard's `secret`.
  std::string compute_signature(const std::string& secret) const;
  bool is_signed_with(const std::string& secret) const;

  ShardId id;
  uint64_t move_count = 0;
  uint64_t address_revision = 0;  // Rises if `node` starts with another `peer_address`.
  std::string node;
  std::string peer_address;
  std::string signature;
};

struct ShardPlacement {
  bool operator==(const ShardPlacement&) const = default;

  ShardLocation location;
  // Only the shard's past and present homes have it, so no other server can forward to it or redirect its
  // clients. Empty if this server has only learned of the move.
  std::string secret;
  MoveId departure_id = 0;     // Of its latest departure from this server.
  bool is_configured = false;  // The configuration file has the shard.
  // While the shard is here, and the configuration file has never had it.
  std::optional<TenantTexts> settings;
  // While the old address forwards. It has only the addresses, `allow` and `max_connections`.
  std::optional<TenantConfig> old_address;
};

// A move that this server has agreed to receive.
struct Arrival {
  Move move;
  ShardPlacement placement;  // After the commit.
};

struct PlacementRecords {
  static constexpr int kVersion = 1;

  bool empty() const { return placements.empty() && arrivals.empty(); }
  // Null if there is none.
  const ShardPlacement* find_placement(const ShardId& id) const;

  // Returns `file` without the shards that are elsewhere or undecided, and with those that have moved here.
  // Fails if their names or addresses conflict with those of `file`, or with a forwarded one.
  Result<Config> override_config(Config file) const;
  // Fails if one of the addresses of `tenant` is in use by `config`, or forwarded for another shard.
  Result<> check_addresses(const Config& config, const TenantConfig& tenant) const;
  // A table of `file` replaces the settings that came with its shard, and removing one ends its forwarding.
  void adopt_config(const Config& file);
  // Records `location` if it is newer than what this server knows of one of its shards. `config` is in force.
  // Returns true if it has.
  bool adopt_location(const ShardLocation& location, const Config& config);

  std::map<ShardId, ShardPlacement> placements;
  std::map<std::string, Arrival> arrivals;  // By tenant name.
};

// In constant time.
bool is_equal_mac(std::string_view actual, std::string_view expected);
// Null unless `config` has the shard.
const TenantConfig* find_shard(const Config& config, const ShardId& id);
// Returns ShardPlacement::old_address.
TenantConfig select_old_address(const TenantConfig& tenant);

std::string format_placements(const PlacementRecords& records, const std::string& node);
// An empty `text` has no records.
Result<PlacementRecords> parse_placements(std::string_view text, const std::string& node);
// A missing file has no records. Any other failure is an error, since the file may forbid serving a tenant.
Result<PlacementRecords> load_placements(const std::filesystem::path& path, const std::string& node);

}  // namespace memtide
