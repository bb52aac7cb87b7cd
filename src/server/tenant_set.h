// The running tenants of a server. Keeps their endpoints in line with the configuration, and stops a
// tenant in the background, since that may wait for a silent lender. Used on the control thread.
#pragma once

#include <boost/asio/thread_pool.hpp>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "config/config.h"
#include "server/running_tenant.h"
#include "server/tenant_sockets.h"

namespace memtide {

class TenantSet {
 public:
  explicit TenantSet(TenantResources resources) : resources_(std::move(resources)) {}
  // Waits for the tenants that are stopping.
  ~TenantSet();
  TenantSet(const TenantSet&) = delete;
  TenantSet& operator=(const TenantSet&) = delete;

  RunningTenant& start_tenant(const effect::StartTenant& start, CacheCallbacks callbacks);
  // Calls `on_stopped`, on another thread, when nothing uses the tenant's pages any more. Requires
  // that prepare_change has accepted a configuration without it.
  void stop_tenant(TenantId tenant, std::function<void()> on_stopped);

  // Null if the tenant is not running.
  RunningTenant* find_tenant(TenantId tenant) const;
  RunningTenant* find_tenant(const std::string& name) const;
  const std::map<TenantId, std::unique_ptr<RunningTenant>>& get_tenants() const { return tenants_; }

  // Fails if `next` has a size that a running tenant's index cannot work with.
  Result<> check_sizes(const Config& next) const;
  // Fails unless the system grants what starting and stopping the tenants of `next` needs.
  Result<> prepare_change(const Config& next);
  // Takes from each tenant the sockets that it does not have in `next`, and closes its connections to the
  // addresses that it loses.
  void release_sockets(const TenantSockets& next) const;
  // Requires that the running tenants are those of `config`, and that release_sockets has been called.
  void configure_endpoints(const Config& config, const TenantSockets& sockets) const;

  // Requires that all tenants have their endpoints.
  void visit_endpoints(const std::function<void(TenantEndpoint&)>& visit) const;
  // Requires a Suspension.
  std::map<std::string, SavedEndpoint> save_endpoints(const TenantSockets& sockets) const;
  // Opens the endpoints of restored tenants with their connections, and holds them. Fails unless the running
  // tenants are those of `config` and of `saved`.
  Result<> restore_endpoints(const Config& config, const std::map<std::string, SavedEndpoint>& saved) const;

 private:
  const TenantResources resources_;
  std::map<TenantId, std::unique_ptr<RunningTenant>> tenants_;
  std::optional<boost::asio::thread_pool> stop_thread_;  // From the first removal on.
};

}  // namespace memtide
