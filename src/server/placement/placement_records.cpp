#include "server/placement/placement_records.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "admin/reports.h"
#include "admin/state_file.h"
#include "base/system/file.h"
#include "serialization/state_codec.h"
#include "server/placement/directory_file.h"

namespace memtide {
namespace {

using nlohmann::json;

constexpr uint64_t kMaxFileBytes = 256 * kMiB;

template <typename T>
T get_value_or_throw(Result<T> result) {
  if (!result) throw StateError(result.error());
  return *std::move(result);
}

json encode_old_address(const TenantConfig& tenant) {
  json allow = json::array();
  for (const Network& network : tenant.allow) allow.push_back(to_string(network));
  return {{"listen", to_string(tenant.listen)},
          {"unix_socket", tenant.unix_socket.string()},
          {"unix_socket_mode", tenant.unix_socket_mode},
          {"allow", allow},
          {"max_connections", tenant.max_connections}};
}

TenantConfig decode_old_address(const json& record, const ShardId& id) {
  TenantConfig tenant{.name = id.tenant,
                      .listen = get_value_or_throw(parse_host_port(record.at("listen").get<std::string>())),
                      .unix_socket = record.at("unix_socket").get<std::string>(),
                      .unix_socket_mode = record.at("unix_socket_mode"),
                      .max_connections = record.at("max_connections")};
  for (const std::string network : record.at("allow"))
    tenant.allow.push_back(get_value_or_throw(parse_network(network)));
  return tenant;
}

json encode_placement(const ShardPlacement& placement) {
  json record = encode_location(placement.location);
  record.update({{"secret", absl::Base64Escape(placement.secret)},
                 {"departure_id", placement.departure_id},
                 {"is_configured", placement.is_configured}});
  if (placement.old_address) record["old_address"] = encode_old_address(*placement.old_address);
  if (placement.settings) {
    record["settings"] = {{"table", placement.settings->table}, {"files", json::object()}};
    for (const auto& [name, text] : placement.settings->files)
      record["settings"]["files"][name] = absl::Base64Escape(text);
  }
  return record;
}

ShardPlacement decode_placement(const json& record) {
  ShardPlacement placement{.location = decode_location(record),
                           .secret = decode_bytes(record.at("secret")),
                           .departure_id = record.at("departure_id"),
                           .is_configured = record.at("is_configured")};
  if (record.contains("old_address"))
    placement.old_address = decode_old_address(record.at("old_address"), placement.location.id);
  if (record.contains("settings")) {
    TenantTexts& settings =
        placement.settings.emplace(TenantTexts{.table = record.at("settings").at("table")});
    for (const auto& [name, text] : record.at("settings").at("files").items())
      settings.files[name] = decode_bytes(text);
  }
  return placement;
}

PlacementRecords decode_records(const json& document) {
  PlacementRecords records;
  for (const json& record : document.at("placements")) {
    ShardPlacement placement = decode_placement(record);
    // Release 0.4.0 has no marker, and keeps just this of a shard whose table was removed at its home.
    if (!record.contains("is_removed"))
      placement.location.is_removed =
          document.at("node") == placement.location.node && !placement.is_configured && !placement.settings;
    records.placements[placement.location.id] = placement;
  }
  for (const json& record : document.at("arrivals")) {
    Arrival arrival{.placement = decode_placement(record.at("placement"))};
    read_state(decode_bytes(record.at("move")), arrival.move);
    records.arrivals[arrival.move.tenant] = arrival;
  }
  records.port_revisions = document.value("port_revisions", records.port_revisions);
  records.default_shards = document.value("default_shards", records.default_shards);
  return records;
}

bool do_tenants_overlap(const TenantConfig& left, const TenantConfig& right) {
  return do_addresses_overlap(left.listen, right.listen) ||
         (!left.unix_socket.empty() && left.unix_socket == right.unix_socket);
}

}  // namespace

const TenantConfig* find_shard(const Config& config, const ShardId& id) {
  const TenantConfig* tenant = config.find_tenant(id.tenant);
  return tenant != nullptr && config.get_shard(*tenant) == id.shard ? tenant : nullptr;
}

TenantConfig select_old_address(const TenantConfig& tenant, bool stays_on_machine) {
  return {.name = tenant.name,
          .listen = tenant.listen,
          // Its clients' bytes would be the tenant's only plaintext on the network.
          .unix_socket = tenant.tls && !stays_on_machine ? "" : tenant.unix_socket,
          .unix_socket_mode = tenant.unix_socket_mode,
          .allow = tenant.allow,
          .max_connections = tenant.max_connections};
}

const ShardPlacement* PlacementRecords::find_placement(const ShardId& id) const {
  const auto entry = placements.find(id);
  return entry == placements.end() ? nullptr : &entry->second;
}

Config PlacementRecords::apply_default_shards(Config file) const {
  for (TenantConfig& tenant : file.tenants) {
    if (tenant.shard.empty() && default_shards.contains(tenant.name))
      tenant.shard = default_shards.at(tenant.name);
  }
  return file;
}

Result<Config> PlacementRecords::override_config(Config file) const {
  if (empty()) return file;
  file = apply_default_shards(std::move(file));
  Config config = file;
  config.tenants.clear();
  std::vector<TenantConfig> tenants;
  for (const TenantConfig& tenant : file.tenants) {
    const ShardId id{tenant.name, file.get_shard(tenant)};
    const ShardPlacement* placement = find_placement(id);
    const auto arrival = arrivals.find(tenant.name);
    if ((placement == nullptr || placement->location.node == file.node.name) &&
        (arrival == arrivals.end() || arrival->second.placement.location.id != id))
      tenants.push_back(tenant);
  }
  for (const auto& [id, placement] : placements) {
    if (!placement.settings || find_shard(file, id) != nullptr) continue;
    Result<TenantConfig> tenant = parse_tenant(*placement.settings, file.node.page_bytes);
    if (!tenant)
      return make_error("tenant {:?} has moved here, and needs a [[tenant]] table with shard = {:?}: {}",
                        id.tenant, id.shard, tenant.error());
    tenants.push_back(std::move(*tenant));
  }
  for (TenantConfig& tenant : tenants) {
    if (config.find_tenant(tenant.name) != nullptr)
      return make_error(
          "shard {1:?} of tenant {0:?} has moved here; add shard = {1:?} to its [[tenant]] table",
          tenant.name, tenant.shard);
    if (Result<> is_free = check_addresses(config, tenant); !is_free) return tl::unexpected(is_free.error());
    config.tenants.push_back(std::move(tenant));
  }
  return config;
}

Result<> PlacementRecords::check_addresses(const Config& config, const TenantConfig& tenant) const {
  const auto refuse = [&](const std::string& user) {
    return make_error("tenant {:?} cannot listen on {}: {}", tenant.name, to_string(tenant.listen), user);
  };
  if (do_addresses_overlap(tenant.listen, config.node.peer_listen) ||
      do_addresses_overlap(tenant.listen, config.node.admin_listen))
    return refuse("that is the server's peer_listen or admin_listen");
  for (const TenantConfig& other : config.tenants) {
    if (other.name != tenant.name && do_tenants_overlap(tenant, other))
      return refuse(fmt::format("tenant {:?} has that address too", other.name));
  }
  const ShardId own_id{tenant.name, config.get_shard(tenant)};
  for (const auto& [id, placement] : placements) {
    if (id != own_id && placement.old_address && do_tenants_overlap(tenant, *placement.old_address))
      return refuse(fmt::format("that address forwards tenant {:?} to {:?} until `memtide stop-forwarding`",
                                id.tenant, placement.location.node));
  }
  for (const auto& [name, arrival] : arrivals) {
    if (arrival.placement.location.id == own_id) continue;
    if (name == tenant.name || arrival.move.endpoints == to_string(tenant.listen))
      return refuse(fmt::format("tenant {:?} is moving here from {:?}", name, arrival.move.source_name));
  }
  return {};
}

void PlacementRecords::adopt_config(const Config& file) {
  for (auto& [id, placement] : placements) {
    const bool is_configured = find_shard(file, id) != nullptr;
    if (is_configured) placement.settings.reset();
    if (!std::exchange(placement.is_configured, is_configured) || is_configured) continue;
    placement.old_address.reset();
    if (placement.location.node != file.node.name || placement.location.pending_move) continue;
    placement.location.is_removed = true;
    placement.location.raise_revision(placement.secret);
  }
}

bool PlacementRecords::adopt_location(const ShardLocation& location, const Config& config) {
  const TenantConfig* tenant = find_shard(config, location.id);
  const ShardPlacement* known = find_placement(location.id);
  if (known == nullptr && tenant == nullptr) return false;
  ShardPlacement placement = known != nullptr ? *known : ShardPlacement{.is_configured = true};
  const bool is_here = location.node == config.node.name;
  // A shard that has never moved belongs to whichever server has its table.
  if (!location.supersedes(placement.location) || (location.move_count == 0 && !is_here)) return false;
  // The settings of an earlier stay can have passwords and a port that are no longer the shard's.
  if (!is_here || location.move_count != placement.location.move_count) placement.settings.reset();
  placement.location = location;
  if (is_here) {
    placement.old_address.reset();
  } else if (tenant != nullptr && !has_closed_port(*tenant) && location.is_signed_with(placement.secret)) {
    placement.old_address = select_old_address(
        *tenant, is_same_machine(to_string(config.node.peer_advertise), location.peer_address));
  }
  placements[location.id] = placement;
  return true;
}

std::string format_placements(const PlacementRecords& records, const std::string& node) {
  json document{{"version", PlacementRecords::kVersion},
                {"node", node},
                {"placements", json::array()},
                {"arrivals", json::array()},
                {"port_revisions", records.port_revisions},
                {"default_shards", records.default_shards}};
  for (const auto& [id, placement] : records.placements)
    document["placements"].push_back(encode_placement(placement));
  for (const auto& [tenant, arrival] : records.arrivals) {
    document["arrivals"].push_back({{"move", absl::Base64Escape(encode_state(arrival.move))},
                                    {"placement", encode_placement(arrival.placement)}});
  }
  return serialize_json(document, /*indent=*/1) + '\n';
}

Result<PlacementRecords> parse_placements(std::string_view text, const std::string& node) {
  PlacementRecords records;
  if (text.empty()) return records;
  try {
    const StateFile file{.node = node, .version = PlacementRecords::kVersion};
    return file.parse_document(text, [&](const json& document) { records = decode_records(document); })
        .map([&] { return std::move(records); });
  } catch (const StateError& error) {
    return make_error("it is malformed: {}", error.what());
  }
}

Result<PlacementRecords> load_placements(const std::filesystem::path& path, const std::string& node) {
  std::error_code ignored;
  if (std::filesystem::symlink_status(path, ignored).type() == std::filesystem::file_type::not_found)
    return PlacementRecords();
  return read_file(path, kMaxFileBytes)
      .and_then([&](const std::string& text) -> Result<PlacementRecords> {
        if (text.empty()) return make_error("it is empty");
        return parse_placements(text, node);
      })
      .map_error([&](const std::string& error) {
        return fmt::format(
            "{}, which says where moved tenants belong, is unusable: {}. Restore it or the server's `name`, "
            "or delete it, which removes the tenants that have moved here and have no table",
            path.string(), error);
      });
}

}  // namespace memtide
