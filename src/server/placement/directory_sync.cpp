#include "server/placement/directory_sync.h"

#include "admin/backend.h"
#include "base/log.h"
#include "server/placement/tenant_offer.h"

namespace memtide {
namespace {

uint16_t get_arrival_port(const Arrival& arrival) {
  return parse_host_port(arrival.move.endpoints).value_or(HostPort()).port;
}

// The assignments of this server that are later than its records.
PortAssignments list_unknown_ports(const PlacementRecords& records, const ShardDirectory& directory,
                                   const NodeConfig& node) {
  PortAssignments ports = directory.find_ports(node);
  std::erase_if(ports, [&](const auto& entry) {
    const auto known = records.port_revisions.find(entry.first);
    return entry.second.node != node.name ||
           (known != records.port_revisions.end() && known->second >= entry.second.revision);
  });
  return ports;
}

bool is_reassigned(const PortAssignments& ports, uint16_t port, const ShardId& id) {
  const auto entry = ports.find(port);
  return entry != ports.end() && (entry->second.is_released || entry->second.id != id);
}

// Returns the earlier names of this server. A table without `shard` keeps the shard of such a name.
std::set<std::string> adopt_earlier_names(PlacementRecords& records, const ShardDirectory& directory,
                                          const Config& file, bool is_new_name) {
  std::set<std::string> names;
  for (const auto& [port, assignment] : directory.find_ports(file.node)) {
    if (assignment.is_released || (assignment.node != file.node.name && !is_new_name)) continue;
    names.insert(assignment.node);
    const TenantConfig* table = file.find_tenant(assignment.id.tenant);
    if (table != nullptr && table->shard.empty() && table->listen.port == port &&
        assignment.is_default_shard && assignment.id.shard != file.node.name)
      records.default_shards[table->name] = assignment.id.shard;
  }
  names.erase(file.node.name);
  return names;
}

// A move binds a tenant to the server's host, unless it listens on all.
void follow_new_host(ShardPlacement& placement, const NodeConfig& node) {
  const std::string old_host = parse_host_port(placement.location.peer_address).value_or(HostPort()).host;
  if (!placement.settings || old_host == node.peer_advertise.host) return;
  Result<TenantConfig> tenant = parse_tenant(*placement.settings, node.page_bytes);
  if (!tenant || tenant->listen.host != old_host) return;
  tenant->listen.host = get_tenant_host(node);
  placement.settings = format_tenant(*std::move(tenant));
}

// Without `node`, `revision` and `machine_address`. `ports` are those in the directory.
PortAssignments list_used_ports(const PlacementRecords& records, const Config& file, const Config& config,
                                const PortAssignments& ports) {
  PortAssignments used;
  const auto add_port = [&](uint16_t port, const ShardId& id, bool is_default_shard) {
    used.emplace(port, PortAssignment{.port = port, .id = id, .is_default_shard = is_default_shard});
  };
  for (const auto& [id, placement] : records.placements) {
    if (placement.location.move_count == 0 && !placement.location.pending_move) continue;
    if (const TenantConfig* table = find_shard(file, id)) {
      const auto default_shard = records.default_shards.find(id.tenant);
      add_port(table->listen.port, id,
               table->shard.empty() ||
                   (default_shard != records.default_shards.end() && default_shard->second == id.shard));
    }
    if (placement.old_address) add_port(placement.old_address->listen.port, id, false);
    if (!placement.settings) continue;
    if (const TenantConfig* tenant = find_shard(config, id); tenant != nullptr && !has_closed_port(*tenant)) {
      add_port(tenant->listen.port, id, false);
      continue;
    }
    for (const auto& [port, assignment] : ports) {  // The tenant has failed to start.
      if (assignment.id == id && !assignment.is_released) add_port(port, id, false);
    }
  }
  for (const auto& [tenant, arrival] : records.arrivals)
    add_port(get_arrival_port(arrival), arrival.placement.location.id, false);
  return used;
}

PortAssignment release_port(PortAssignment assignment, const NodeConfig& node) {
  assignment.node = node.name;
  assignment.is_released = true;
  ++assignment.revision;
  return assignment;
}

void publish_ports(PlacementRecords& records, ShardDirectory& directory, const Config& file,
                   const Config& config) {
  const std::string machine_address = directory.get_machine_address(file.node);
  PortAssignments ports = directory.find_ports(file.node);
  PortAssignments used = list_used_ports(records, file, config, ports);
  DirectoryEntries changes;
  for (const auto& [port, revision] : std::map(records.port_revisions)) {
    if (used.contains(port)) continue;
    records.port_revisions.erase(port);
    PortAssignment assignment = ports.contains(port) ? ports.at(port) : PortAssignment{.port = port};
    assignment.revision = std::max(assignment.revision, revision);
    changes.ports.push_back(release_port(std::move(assignment), file.node));
  }
  for (auto& [port, assignment] : used) {
    const PortAssignment& listed = ports[port];
    uint64_t& revision = records.port_revisions[port];
    assignment.node = file.node.name;
    assignment.machine_address = machine_address.empty() ? listed.machine_address : machine_address;
    assignment.revision = revision = std::max(revision, listed.revision);
    if (assignment == listed) continue;
    assignment.revision = ++revision;
    changes.ports.push_back(assignment);
  }
  directory.merge_entries(changes);
}

}  // namespace

void merge_records(const PlacementRecords& records, ShardDirectory& directory) {
  DirectoryEntries entries;
  for (const auto& [id, placement] : records.placements) entries.locations.push_back(placement.location);
  directory.merge_entries(entries);
}

void catch_up_records(PlacementRecords& records, ShardDirectory& directory, const Config& file,
                      bool is_new_name) {
  const std::set<std::string> earlier_names = adopt_earlier_names(records, directory, file, is_new_name);
  const Config named_file = records.apply_default_shards(file);
  records.adopt_config(named_file);
  for (auto& [id, placement] : records.placements) follow_new_host(placement, file.node);
  merge_records(records, directory);
  for (const ShardLocation& location : directory.list_entries().locations) {
    // The previous process may have committed it.
    if (location.pending_move && (earlier_names.contains(location.node) || location.node == file.node.name))
      directory.merge_location(location.commit_pending_move());
  }
  const PortAssignments unknown_ports = list_unknown_ports(records, directory, file.node);
  std::set<std::string> arriving_tenants;
  std::erase_if(records.arrivals, [&](const auto& entry) {
    const ShardLocation& location = entry.second.placement.location;
    return directory.find_location(location.id).move_count > location.move_count ||
           is_reassigned(unknown_ports, get_arrival_port(entry.second), location.id);
  });
  for (const auto& [tenant, arrival] : records.arrivals) arriving_tenants.insert(tenant);
  locate_new_tables(records, directory, named_file);
  follow_directory(records, directory, records.override_config(file).value_or(named_file), arriving_tenants);
  // Only at a start: a tenant that runs has items, and shows that its server was forgotten by mistake.
  for (auto& [id, placement] : records.placements) {
    if (placement.location.is_removed) placement.settings.reset();
  }
}

bool follow_directory(PlacementRecords& records, const ShardDirectory& directory, const Config& config,
                      const std::set<std::string>& moving_tenants) {
  bool has_changed = false;
  for (const ShardLocation& location : directory.list_entries().locations) {
    const ShardPlacement* known = records.find_placement(location.id);
    const bool is_new_move = location.move_count > (known != nullptr ? known->location.move_count : 0);
    if (moving_tenants.contains(location.id.tenant) || !records.adopt_location(location, config)) continue;
    has_changed = true;
    if (is_new_move)
      log_event(LogLevel::kInfo, "move_learned", "tenant={:?} shard={:?} node={:?}", location.id.tenant,
                location.id.shard, location.node);
  }
  const PortAssignments unknown_ports = list_unknown_ports(records, directory, config.node);
  for (auto& [id, placement] : records.placements) {
    if (!placement.old_address || !is_reassigned(unknown_ports, placement.old_address->listen.port, id))
      continue;
    placement.old_address.reset();
    has_changed = true;
  }
  // Outdated records must not release a port.
  for (const auto& [port, assignment] : unknown_ports) records.port_revisions.erase(port);
  return has_changed;
}

void locate_new_tables(PlacementRecords& records, const ShardDirectory& directory, const Config& file) {
  const PortAssignments ports = directory.find_ports(file.node);
  for (const TenantConfig& table : file.tenants) {
    const ShardId id{table.name, file.get_shard(table)};
    if (records.find_placement(id) != nullptr || records.arrivals.contains(id.tenant)) continue;
    ShardLocation location = directory.find_location(id);
    const bool replaces_home = std::ranges::any_of(ports, [&](const auto& entry) {
      return entry.second.id == id && entry.second.node == location.node && !entry.second.is_released;
    });
    // A shard that has never moved may get another server if its own has died, also within its first move.
    if (location.node != file.node.name &&
        (location.move_count == 0 ? location.pending_move.has_value()
                                  : replaces_home && !location.pending_move)) {
      location.node = file.node.name;
      location.pending_move.reset();
      location.raise_revision("");
    }
    records.adopt_location(location, file);
  }
}

bool publish_records(PlacementRecords& records, ShardDirectory& directory, const Config& file,
                     const Config& config, const std::set<std::string>& moving_tenants) {
  const uint64_t digest = directory.get_digest();
  const std::string peer_address = to_string(file.node.peer_advertise);
  for (auto& [id, placement] : records.placements) {
    ShardLocation& location = placement.location;
    if (location.node != file.node.name || moving_tenants.contains(id.tenant)) continue;
    const ShardLocation previous = location;
    location.peer_address = peer_address;
    location.is_removed &= !placement.is_configured && !placement.settings;
    location.pending_move.reset();  // It has ended without a commit.
    if (location != previous || (!placement.secret.empty() && !location.is_signed_with(placement.secret)))
      location.raise_revision(placement.secret);
  }
  merge_records(records, directory);
  publish_ports(records, directory, file, config);
  return directory.get_digest() != digest;
}

std::vector<uint16_t> release_lost_ports(const PlacementRecords& records, ShardDirectory& directory,
                                         const NodeConfig& node, const std::string& tenant) {
  DirectoryEntries changes;
  std::vector<uint16_t> ports;
  for (const auto& [port, assignment] : directory.find_ports(node)) {
    if (assignment.is_released || records.port_revisions.contains(port) ||
        (!tenant.empty() && tenant != assignment.id.tenant))
      continue;
    changes.ports.push_back(release_port(assignment, node));
    ports.push_back(port);
  }
  directory.merge_entries(changes);
  return ports;
}

size_t mark_shards_removed(ShardDirectory& directory, const std::string& node) {
  DirectoryEntries changes;
  for (ShardLocation& location : directory.list_entries().locations) {
    if (location.node != node || location.move_count == 0 || location.is_removed) continue;
    location.is_removed = true;
    location.raise_revision("");
    changes.locations.push_back(location);
  }
  directory.merge_entries(changes);
  return changes.locations.size();
}

}  // namespace memtide
