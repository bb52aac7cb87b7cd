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

  // Fails if a reload from `current` to `next` needs a port that is unusable, or a size that a running
  // tenant's index cannot work with.
  Result<> check_reload(const Config& current, const Config& next) const;
  // Opens or updates each endpoint that differs from `config`, and returns the first error. A port can
  // still be held by a tenant that is stopping, so a later call may succeed.
  Result<> sync_endpoints(const Config& config) const;

 private:
  const TenantResources resources_;
  std::map<TenantId, std::unique_ptr<RunningTenant>> tenants_;
  std::list<std::future<void>> pending_stops_;
};

}  // namespace memtide
