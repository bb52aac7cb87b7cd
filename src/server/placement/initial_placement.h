// The placement with which a server starts or resumes.
#pragma once

#include <filesystem>
#include <memory>

#include "server/placement/directory_exchange.h"
#include "server/placement/placement_records.h"
#include "server/saved_state.h"

namespace memtide {

struct InitialPlacement {
  // The configuration to start with. Without `has_caught_up`, see close_tenant_ports.
  Result<Config> derive_config() const;

  std::filesystem::path config_path;
  Config file;
  PlacementRecords records;
  PlacementRecords saved_records;  // Those in the placement file.
  std::shared_ptr<ShardDirectory> directory = std::make_shared<ShardDirectory>();
  bool has_caught_up = true;
  // These two are for a server that has not.
  bool is_new_name = false;                               // See catch_up_records.
  std::optional<std::vector<std::string>> saved_members;  // See QuorumPeers.
};

// Reads the placement and directory files, and tries once to catch up with a majority.
Result<InitialPlacement> load_initial_placement(const Config& file, const std::filesystem::path& config_path,
                                                const SavedState& state);

// The configuration of a server that has not caught up, whose `records` may be outdated. Its tenants have
// their memory, and no `listen` or `unix_socket`.
Config close_tenant_ports(const Config& file, PlacementRecords records);

// The homes of the shards that this server has had.
std::vector<std::string> list_known_homes(const PlacementRecords& records);

}  // namespace memtide
