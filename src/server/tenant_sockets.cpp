#include "server/tenant_sockets.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <thread>

#include "base/log.h"

namespace memtide {
namespace {

// Above the round trip between a cache and its clients.
constexpr Duration kHandshakeTimeout = std::chrono::milliseconds(20);

ListeningSockets list_sockets(const TenantSockets& sockets_by_tenant) {
  ListeningSockets sockets;
  for (const auto& [tenant, tenant_sockets] : sockets_by_tenant)
    sockets.insert(sockets.end(), tenant_sockets.begin(), tenant_sockets.end());
  return sockets;
}

tl::unexpected<std::string> make_listen_error(const TenantConfig& tenant, const std::string& cause) {
  return make_error("tenant {:?} cannot listen on {}: {}", tenant.name, to_string(tenant.listen), cause);
}

// A dry run creates no file.
Result<> add_unix_socket(const std::filesystem::path& path, const ListeningSockets& open_sockets,
                         ReloadMode mode, ListeningSockets& sockets) {
  const auto open = std::ranges::find(open_sockets, path, &ListeningSocket::get_path);
  if (open != open_sockets.end() && (*open)->owns_file()) {
    sockets.push_back(*open);
    return {};
  }
  if (mode == ReloadMode::kDryRun) return check_unix_socket_path(path);
  return bind_unix_socket(path).and_then(
      [&](const auto& socket) { return sockets.emplace_back(socket)->start_listening(); });
}

// Adds to `sockets`, also if it fails.
Result<> add_tenant_sockets(const Config& config, const ListeningSockets& open_sockets, ReloadMode mode,
                            TenantSockets& sockets) {
  // Different host names can have one address. The kernel does not report that for a reused or shared port.
  std::multimap<uint16_t, std::pair<const ListeningSocket*, const TenantConfig*>> users_by_port;
  for (const TenantConfig& tenant : config.tenants) {
    const Result<ListeningSockets> bound =
        has_closed_port(tenant) ? ListeningSockets() : bind_sockets(tenant.listen, open_sockets);
    if (!bound) return make_listen_error(tenant, bound.error());
    sockets[tenant.name] = *bound;
    for (const auto& socket : *bound) {
      for (auto [user, end] = users_by_port.equal_range(tenant.listen.port); user != end; ++user) {
        const auto [other_socket, other_tenant] = user->second;
        if (other_socket->overlaps(socket->get_address()))
          return make_listen_error(tenant,
                                   fmt::format("tenant {:?} has that address too", other_tenant->name));
      }
      users_by_port.emplace(tenant.listen.port, std::pair(socket.get(), &tenant));
    }
    if (tenant.unix_socket.empty()) continue;
    if (const Result<> added = add_unix_socket(tenant.unix_socket, open_sockets, mode, sockets[tenant.name]);
        !added)
      return make_error("tenant {:?} cannot listen on {}: {}", tenant.name, tenant.unix_socket.string(),
                        added.error());
  }
  if (mode == ReloadMode::kDryRun) return {};
  for (const auto& [port, user] : users_by_port) {
    if (const Result<> listening = user.first->start_listening(); !listening)
      return make_listen_error(*user.second, listening.error());
  }
  return {};
}

}  // namespace

Result<TenantSockets> open_tenant_sockets(const Config& config, const TenantSockets& open_sockets,
                                          ReloadMode mode) {
  TenantSockets sockets;
  return add_tenant_sockets(config, list_sockets(open_sockets), mode, sockets).map([&] {
    return std::move(sockets);
  });
}

std::vector<SavedListener> save_listeners(const ListeningSockets& sockets) {
  std::vector<SavedListener> listeners;
  for (const auto& socket : sockets)
    listeners.push_back({socket->get_descriptor(), socket->get_path(), socket->get_inode()});
  return listeners;
}

ListeningSockets adopt_listeners(const std::vector<SavedListener>& listeners) {
  ListeningSockets sockets;
  for (const auto& [descriptor, path, inode] : listeners)
    sockets.push_back(std::make_shared<ListeningSocket>(descriptor, path, inode));
  return sockets;
}

int count_descriptors(const TenantSockets& sockets) {
  return static_cast<int>(list_sockets(sockets).size() + sockets.size());
}

void divert_replaced_sockets(const TenantSockets& current, const TenantSockets& next) {
  const ListeningSockets next_sockets = list_sockets(next);
  bool has_diverted = false;
  for (const auto& socket : list_sockets(current)) {
    if (std::ranges::count(next_sockets, socket) > 0 || !overlaps_any(next_sockets, socket->get_address()))
      continue;
    socket->divert_connections();
    has_diverted = true;
  }
  if (has_diverted) std::this_thread::sleep_for(kHandshakeTimeout);
}

void set_unix_socket_modes(const Config& config) {
  for (const TenantConfig& tenant : config.tenants) {
    if (!tenant.unix_socket.empty() && chmod(tenant.unix_socket.c_str(), tenant.unix_socket_mode) != 0)
      log_event(LogLevel::kError, "unix_socket_mode_failed", "tenant={:?} error={:?}", tenant.name,
                describe_errno());
  }
}

void make_ports_exclusive(const TenantSockets& sockets) {
  for (const auto& socket : list_sockets(sockets)) {
    if (socket->is_port_shared()) socket->make_port_exclusive();
  }
}

}  // namespace memtide
