// The clients of a tenant in the pause of its move. No function may run on the control thread.
#pragma once

#include <string>
#include <vector>

#include "server/control_loop.h"

namespace memtide {

// See PlacementHost::hold_clients. It closes the TLS connections, between requests if possible.
Result<> hold_tenant_clients(ControlLoop& control, const std::string& tenant);
void resume_tenant_clients(ControlLoop& control, const std::string& tenant);

// Opens the endpoint of a tenant that has arrived, with `connections` and without sockets, and holds it until
// resume_tenant_clients.
void attach_tenant_clients(ControlLoop& control, const TenantConfig& tenant,
                           std::vector<SavedConnection> connections);

struct DetachedClients {
  // It has no connection, but its destructor may wait for a silent lender.
  std::unique_ptr<TenantEndpoint> endpoint;
  std::vector<SavedRelay> relays;
};

// Takes the endpoint from a held tenant. It omits the connections that no other server can continue, and
// those of a Unix socket unless `includes_unix_clients`.
DetachedClients detach_tenant_clients(ControlLoop& control, const std::string& tenant,
                                      bool includes_unix_clients);

}  // namespace memtide
