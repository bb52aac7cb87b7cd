#include "server/placement/initial_placement.h"

#include "base/random.h"
#include "server/placement/directory_file.h"
#include "server/placement/directory_sync.h"
#include "server/tenant_sockets.h"

namespace memtide {

Result<Config> InitialPlacement::derive_config() const {
  if (has_caught_up) return records.override_config(file);
  // A port that is in use is an error of the start, also if it is opened later.
  Config tables = records.apply_default_shards(file);
  std::erase_if(tables.tenants, [&](const TenantConfig& tenant) {
    return records.find_placement({tenant.name, tables.get_shard(tenant)}) != nullptr;
  });
  return open_tenant_sockets(tables, {}, ReloadMode::kDryRun).map([&](const TenantSockets&) {
    return close_tenant_ports(file, records);
  });
}

Result<InitialPlacement> load_initial_placement(const Config& file, const std::filesystem::path& config_path,
                                                const SavedState& state) {
  const NodeConfig& node = file.node;
  const Result<PlacementRecords> saved =
      load_placements(get_state_path(file, config_path, "placement"), node.name);
  if (!saved) return tl::unexpected(saved.error());
  InitialPlacement initial{
      .config_path = config_path, .file = file, .records = *saved, .saved_records = *saved};
  const std::optional<DirectoryEntries> entries =
      load_directory(get_state_path(file, config_path, "directory"), node.name);
  initial.is_new_name = !entries;
  if (!has_changed_fleet(state, node)) {
    initial.directory->merge_entries(entries.value_or(DirectoryEntries()));
    if (!state.members.empty() || !state.forgotten_members.empty()) {
      std::vector<std::string>& addresses = initial.saved_members.emplace();
      for (const MemberSnapshot& member : state.members) addresses.push_back(member.node.peer_address);
    }
  }
  merge_records(initial.records, *initial.directory);
  DirectoryQuorum quorum(initial.directory, {node, initial.saved_members, list_known_homes(initial.records)},
                         ExchangeGoal::kMerge);
  const ClusterKeys keys(node.cluster_keys);
  AddressResolver resolver(get_peer_protocol(node));
  const PeerConnector connector({.incarnation = generate_secret(), .page_bytes = node.page_bytes}, keys,
                                resolver);
  initial.has_caught_up = quorum.run_round(connector);
  if (initial.has_caught_up) catch_up_records(initial.records, *initial.directory, file, initial.is_new_name);
  return initial;
}

Config close_tenant_ports(const Config& file, PlacementRecords records) {
  records.adopt_config(records.apply_default_shards(file));
  Config config = records.override_config(file).value_or(file);
  for (TenantConfig& tenant : config.tenants) {
    tenant.listen = {};
    tenant.unix_socket.clear();
  }
  return config;
}

std::vector<std::string> list_known_homes(const PlacementRecords& records) {
  std::set<std::string> addresses;
  for (const auto& [id, placement] : records.placements) {
    if (!placement.location.is_removed) addresses.insert(placement.location.peer_address);
  }
  return {addresses.begin(), addresses.end()};
}

}  // namespace memtide
