// The listening sockets that a configuration needs. They are opened before anything else changes, so that
// applying the configuration cannot fail halfway.
#pragma once

#include <map>
#include <string>

#include "admin/backend.h"
#include "base/listening_socket.h"
#include "config/config.h"

namespace memtide {

// By tenant name.
using TenantSockets = std::map<std::string, ListeningSockets>;

// Returns the sockets of every tenant of `config`, and reuses those of `open_sockets` that have the same
// address. All of `open_sockets` keep listening. In a dry run, new sockets are bound and do not listen.
// Blocks while it resolves names.
Result<TenantSockets> open_tenant_sockets(const Config& config, const TenantSockets& open_sockets,
                                          ReloadMode mode);

}  // namespace memtide
