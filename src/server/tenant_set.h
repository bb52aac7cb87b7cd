// The running tenants of a server. Keeps their endpoints in line with the configuration, and stops a
// tenant in the background, since that may wait for a silent lender. Used on the control thread.
#pragma once

#include <functional>
#include <future>
#include <list>
#include <map>
#include <memory>

#include "config/config.h"
#include "server/running_tenant.h"
#include "server/tenant_sockets.h"

namespace memtide {

class TenantSet {
 public:
  explicit TenantSet(const TenantResources& resources) : resources_(resources) {}

  void start_tenant(const effect::StartTenant& start, CacheCallbacks callbacks);
  // Calls `on_stopped`, on another thread, when nothing uses the tenant's pages any more.
  void stop_tenant(TenantId tenant, std::function<void()> on_stopped);

  // Null if the tenant is not running.
  RunningTenant* find_tenant(TenantId tenant) const;
  RunningTenant* find_tenant(const std::string& name) const;
  const std::map<TenantId, std::unique_ptr<RunningTenant>>& get_tenants() const { return tenants_; }

  // Fails if `next` has a size that a running tenant's index cannot work with.
  Result<> check_sizes(const Config& next) const;
  // Takes from each tenant the sockets that it does not have in `next`, and closes its connections to the
  // addresses that it loses.
  void release_sockets(const TenantSockets& next) const;
  // Requires that the running tenants are those of `config`, and that release_sockets has been called.
  void configure_endpoints(const Config& config, const TenantSockets& sockets) const;

 private:
  const TenantResources resources_;
  std::map<TenantId, std::unique_ptr<RunningTenant>> tenants_;
  std::list<std::future<void>> pending_stops_;
};

}  // namespace memtide
