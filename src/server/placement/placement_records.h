// Where the shards that this server has sent or received belong. The records override its configuration file.
//
// Version 1 of NAME.placement.json, which only the server's user can read, has these fields:
// - `version` and `node`, as in the state file.
// - `placements`: each ShardPlacement, with the names of its members. Bytes are in base64.
// - `arrivals`: each undecided Arrival.
// - `port_revisions` and `default_shards` (optional): as in PlacementRecords.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "config/config.h"
#include "migration/move/placement_host.h"
#include "server/placement/directory_entries.h"

namespace memtide {

struct ShardPlacement {
  bool operator==(const ShardPlacement&) const = default;

  // Whether `old_address` forwards. Any peer can announce a location, so only a signed one gets clients.
  bool is_forwarded() const { return old_address && location.is_signed_with(secret); }

  ShardLocation location;
  // Only the shard's past and present homes have it, so no other server can forward to it or redirect its
  // clients. Empty if this server has only learned of the move.
  std::string secret;
  MoveId departure_id = 0;     // Of its latest departure from this server.
  bool is_configured = false;  // The configuration file has the shard.
  // While the shard is here, and the configuration file has never had it.
  std::optional<TenantTexts> settings;
  // While clients may still use the old address. It has only the addresses, `allow` and `max_connections`.
  std::optional<TenantConfig> old_address;
};

// A move that this server has agreed to receive.
struct Arrival {
  bool operator==(const Arrival& other) const { return move.id == other.move.id; }

  Move move;
  ShardPlacement placement;  // After the commit.
};

struct PlacementRecords {
  static constexpr int kVersion = 1;

  bool operator==(const PlacementRecords&) const = default;
  bool empty() const { return placements.empty() && arrivals.empty() && default_shards.empty(); }
  // Null if there is none.
  const ShardPlacement* find_placement(const ShardId& id) const;

  // Returns `file` with `default_shards` in its tables. The other methods require that, except
  // override_config.
  Config apply_default_shards(Config file) const;
  // Returns `file` without the shards that are elsewhere or undecided, and with those that have moved here.
  // Fails if their names or addresses conflict with those of `file`, or with a forwarded one.
  Result<Config> override_config(Config file) const;
  // Fails if one of the addresses of `tenant` is in use by `config`, or forwarded for another shard.
  Result<> check_addresses(const Config& config, const TenantConfig& tenant) const;
  // A table of `file` replaces the settings that came with its shard. Removing one ends its forwarding, or
  // marks the shard as removed if it is here.
  void adopt_config(const Config& file);
  // Records `location` if it is newer than what this server knows of one of its shards. `config` is in force.
  // Returns true if it has.
  bool adopt_location(const ShardLocation& location, const Config& config);

  std::map<ShardId, ShardPlacement> placements;
  std::map<std::string, Arrival> arrivals;  // By tenant name.
  // Of this server's PortAssignments. A higher one in the directory shows that the records are outdated.
  std::map<uint16_t, uint64_t> port_revisions;
  // By tenant name, the shard of a table without `shard`, where that is an earlier name of this server.
  std::map<std::string, std::string> default_shards;
};

// Null unless `config` has the shard.
const TenantConfig* find_shard(const Config& config, const ShardId& id);
// Returns ShardPlacement::old_address. `stays_on_machine` is true if the new home is on the same machine.
TenantConfig select_old_address(const TenantConfig& tenant, bool stays_on_machine);

std::string format_placements(const PlacementRecords& records, const std::string& node);
// An empty `text` has no records.
Result<PlacementRecords> parse_placements(std::string_view text, const std::string& node);
// A missing file has no records. Any other failure is an error, since the file may forbid serving a tenant.
Result<PlacementRecords> load_placements(const std::filesystem::path& path, const std::string& node);

}  // namespace memtide
