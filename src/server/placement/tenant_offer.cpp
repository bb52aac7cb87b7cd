#include "server/placement/tenant_offer.h"

#include <fmt/format.h>
#include <sys/socket.h>

#include <ctime>

#include "base/system/listening_socket.h"
#include "base/units.h"
#include "crypto/tls_server_context.h"
#include "transport/peer/cluster_keys.h"

namespace memtide {
namespace {

// The default start of ip_local_port_range. Tenants on such ports have no sequence to continue.
constexpr uint32_t kFirstEphemeralPort = 32768;
constexpr int kMaxPortAttempts = 1000;

// Returns the port that a socket gets, which the kernel chooses for port 0.
Result<uint16_t> try_listen(const HostPort& address) {
  return open_listening_sockets(address).map([](const ListeningSockets& sockets) {
    ListeningSocket::Address bound;
    auto byte_count = static_cast<socklen_t>(bound.capacity());
    getsockname(sockets.front()->get_descriptor(), bound.data(), &byte_count);
    return bound.port();
  });
}

// The directory still has the ports that this server's records have lost.
Result<> check_addresses(const TenantConfig& tenant, const Config& config, const PlacementRecords& records,
                         const PortAssignments& ports) {
  return records.check_addresses(config, tenant).and_then([&] {
    return check_reserved_port(tenant, config, ports);
  });
}

// Keeps the port if that is free, and otherwise takes the next free one. The ports of `file` are never free,
// since clients of a tenant that has left may still use them.
Result<> choose_port(TenantConfig& tenant, const Config& file, const Config& config,
                     const PlacementRecords& records, const PortAssignments& ports) {
  const uint32_t first_port = tenant.listen.port;
  std::string error;
  for (uint32_t port = first_port; port < first_port + kMaxPortAttempts; ++port) {
    tenant.listen.port = port == first_port || port < kFirstEphemeralPort ? port : 0;
    const Result<> is_free = try_listen(tenant.listen).and_then([&](uint16_t bound_port) {
      tenant.listen.port = bound_port;
      if (std::ranges::any_of(file.tenants, [&](const TenantConfig& other) {
            return do_addresses_overlap(other.listen, tenant.listen);
          }))
        return Result<>(make_error("the configuration file has port {}", bound_port));
      return check_addresses(tenant, config, records, ports);
    });
    if (is_free) return {};
    error = is_free.error();
  }
  return make_error("tenant {:?} finds no free port on {}: {}", tenant.name, tenant.listen.host, error);
}

bool has_expired_certificate(const TenantConfig& tenant) {
  const int64_t now = std::time(nullptr);
  const std::optional<TlsConfig>& tls = tenant.tls;
  return tls && (!check_certificate_chain(tls->certificate_chain, now) ||
                 (!tls->client_authorities.empty() && !check_authorities(tls->client_authorities, now)));
}

// Returns the key of a guard that differs, or null. The users of a Unix socket and a server's own certificate
// belong to one machine.
const char* find_changed_guard(TenantConfig left, TenantConfig right) {
  if (left.allow.empty() != right.allow.empty()) return "allow";
  for (TenantConfig* tenant : {&left, &right})
    std::erase_if(tenant->allow, [](const Network& network) { return is_user_address(network.address); });
  if (!std::ranges::is_permutation(left.allow, right.allow)) return "allow";
  if (!std::ranges::is_permutation(left.credentials, right.credentials)) return "password_file";
  if (!std::ranges::is_permutation(left.read_only_users, right.read_only_users)) return "read_only_users";
  if (left.allows_flush != right.allows_flush) return "allow_flush";
  if (left.tls.has_value() != right.tls.has_value()) return "tls_certificate_file";
  if (left.tls && right.tls && left.tls->client_authorities != right.tls->client_authorities)
    return "tls_client_ca_file";
  return nullptr;
}

// Returns the differences in the other settings, except those that belong to one machine.
std::vector<std::string> describe_changed_settings(TenantConfig configured, const TenantConfig& offered) {
  configured.shard = offered.shard;
  configured.listen = offered.listen;
  configured.tls = offered.tls;
  configured.unix_socket = offered.unix_socket;
  configured.unix_socket_mode = offered.unix_socket_mode;
  configured.allow = offered.allow;
  configured.password_file = offered.password_file;
  configured.credentials = offered.credentials;
  configured.read_only_users = offered.read_only_users;
  configured.warm_timeout = offered.warm_timeout;
  configured.warm_bandwidth = offered.warm_bandwidth;
  return describe_changes({.tenants = {offered}}, {.tenants = {std::move(configured)}});
}

// The table replaces the offered settings. It may be as old as the shard's departure, so the two must agree.
Result<TenantConfig> select_configured_tenant(const TenantConfig& configured, const TenantConfig& offered,
                                              bool has_fixed_address) {
  const auto refuse = [&](const std::string& setting) {
    return make_error("the configuration file has tenant {:?} with {}; change that and reload",
                      configured.name, setting);
  };
  if (configured.size_bytes != offered.size_bytes)
    return refuse(fmt::format("a size of {}, not {}", format_size(configured.size_bytes),
                              format_size(offered.size_bytes)));
  if (configured.warm_from) return refuse("warm_from");
  if (const char* key = find_changed_guard(configured, offered))
    return refuse(fmt::format("another `{}`", key));
  if (const std::vector<std::string> changes = describe_changed_settings(configured, offered);
      !changes.empty())
    return refuse(fmt::format("other settings ({})", fmt::join(changes, "; ")));
  if (has_expired_certificate(configured)) return refuse("an expired certificate");
  if (has_fixed_address && configured.listen != offered.listen) return refuse("another `listen`");
  return configured;
}

}  // namespace

std::string TenantOffer::compute_authorization(const std::string& operator_key) const {
  if (operator_key.empty()) return "";
  const Mac mac =
      compute_mac(operator_key, {"memtide tenant offer", location.compute_signature(secret), settings.table});
  return {mac.begin(), mac.end()};
}

Result<> check_reserved_port(const TenantConfig& tenant, const Config& config, const PortAssignments& ports) {
  const auto entry = ports.find(tenant.listen.port);
  if (entry == ports.end() || entry->second.id == ShardId{tenant.name, config.get_shard(tenant)}) return {};
  return make_error(
      "tenant {:?} cannot listen on {}: clients of shard {:?} of tenant {:?} may use that port until "
      "`memtide stop-forwarding` at {:?}",
      tenant.name, to_string(tenant.listen), entry->second.id.shard, entry->second.id.tenant,
      entry->second.node);
}

const std::string& get_tenant_host(const NodeConfig& node) {
  return is_wildcard(node.peer_listen.host) ? node.peer_advertise.host : node.peer_listen.host;
}

Result<TenantConfig> place_tenant(const Move& move, const TenantOffer& offer, const Config& file,
                                  const Config& config, const PlacementRecords& records,
                                  const PortAssignments& ports) {
  if (const std::string& key = config.node.operator_key;
      !key.empty() && !is_equal_mac(offer.authorization, offer.compute_authorization(key)))
    return make_error("the two servers' operator_key_file differs");
  const ShardId& id = offer.location.id;
  const ShardPlacement* known = records.find_placement(id);
  Result<TenantConfig> tenant = parse_tenant(offer.settings, config.node.page_bytes);
  if (!tenant) return tenant;
  if (move.destination_name != config.node.name || offer.location.node != config.node.name)
    return make_error("its address belongs to server {:?}", config.node.name);
  if (move.tenant != id.tenant || tenant->name != id.tenant || tenant->shard != id.shard ||
      offer.secret.empty())
    return make_error("the description of the move is inconsistent");
  if (offer.zone != config.node.zone)
    return make_error("it is in zone {:?}, not {:?}", config.node.zone, offer.zone);
  if (config.find_tenant(id.tenant) != nullptr)
    return make_error("it has a shard of tenant {:?} already", id.tenant);
  // The secret may differ from the known one, since a home that was replaced has a new one.
  if (known != nullptr && offer.location.move_count <= known->location.move_count)
    return make_error("it has a conflicting record, which puts that shard on {:?}", known->location.node);
  if (!tenant->idle_age && offer.default_idle_age != config.trading.idle_age)
    tenant->idle_age = offer.default_idle_age;
  if (const TenantConfig* configured = find_shard(file, id)) {
    // Whether the table or [trading] has the value makes no difference.
    if (tenant->idle_age.value_or(config.trading.idle_age) ==
        configured->idle_age.value_or(config.trading.idle_age))
      tenant->idle_age = configured->idle_age;
    tenant = select_configured_tenant(*configured, *tenant, offer.has_fixed_address);
  } else if (!offer.has_fixed_address && known != nullptr && known->old_address) {
    tenant->listen = known->old_address->listen;
  } else if (!offer.has_fixed_address) {
    std::string& host = tenant->listen.host;
    if (!is_wildcard(host) && !is_same_machine(move.source_address, move.destination_address))
      host = get_tenant_host(config.node);
    return choose_port(*tenant, file, config, records, ports).map([&] { return *tenant; });
  }
  return tenant.and_then([&](const TenantConfig& placed) {
    return check_addresses(placed, config, records, ports).map([&] { return placed; });
  });
}

}  // namespace memtide
