// The listening sockets that a configuration needs. They are opened before anything else changes, so that
// applying the configuration cannot fail halfway.
#pragma once

#include <map>
#include <string>

#include "admin/backend.h"
#include "base/system/listening_socket.h"
#include "config/config.h"
#include "migration/handover/saved_endpoint.h"

namespace memtide {

// By tenant name.
using TenantSockets = std::map<std::string, ListeningSockets>;

// Returns the sockets of every tenant of `config`, and reuses those of `open_sockets` that have the same
// address. All of `open_sockets` keep listening. In a dry run, new sockets are bound and do not listen.
// Blocks while it resolves names.
Result<TenantSockets> open_tenant_sockets(const Config& config, const TenantSockets& open_sockets,
                                          ReloadMode mode);

// For the next program, which takes ownership of the descriptors with adopt_listeners.
std::vector<SavedListener> save_listeners(const ListeningSockets& sockets);
ListeningSockets adopt_listeners(const std::vector<SavedListener>& listeners);

// Those of the sockets, and one for each tenant's endpoint.
int count_descriptors(const TenantSockets& sockets);

// Diverts new connections from each socket of `current` that an overlapping one of `next` replaces, and waits
// for the handshakes in progress.
void divert_replaced_sockets(const TenantSockets& current, const TenantSockets& next);

// Requires that the sockets of `config` are open. Until then a new one admits only the server's own user.
void set_unix_socket_modes(const Config& config);

// Lets no other socket bind the ports that open_tenant_sockets has shared with a socket that is closed now.
void make_ports_exclusive(const TenantSockets& sockets);

}  // namespace memtide
