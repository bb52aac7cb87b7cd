// One tenant of a running server: its cache, its maintenance job and its endpoint. Used on the control
// thread.
#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "config/resource_limits.h"
#include "frontend/frontend.h"
#include "migration/warming/tenant_warming.h"
#include "server/control/managed_cache.h"
#include "server/maintenance_pool.h"

namespace memtide {

// What all tenants share. Everything outlives them.
struct TenantResources {
  const PageArena& arena;
  PageTransfer& transfer;
  Frontend& frontend;
  MaintenancePool& maintenance;
  uint32_t worker_count;
  TimePoint start_time;
  const std::shared_ptr<MetadataBudget>& metadata_budget;
  WarmingService& warming;
  std::shared_ptr<ReplicationBudget> replication_budget =
      std::make_shared<ReplicationBudget>(count_available_cpus());
};

class RunningTenant {
 public:
  // Supplies `callbacks.request_maintenance` itself.
  RunningTenant(const TenantResources& resources, const effect::StartTenant& start, CacheCallbacks callbacks);
  // Waits for the tenant's connections and transfers. May run on any thread but a worker.
  ~RunningTenant();
  RunningTenant(const RunningTenant&) = delete;
  RunningTenant& operator=(const RunningTenant&) = delete;

  const std::string& get_name() const { return managed_->get_name(); }
  Cache& get_cache() const { return *managed_->get_cache(); }
  ManagedCache& get_managed_cache() const { return *managed_; }

  // Opens or updates the endpoint, unless it already has `config`. `warmer` is the previous program's
  // save_warmer.
  void apply_endpoint_config(const TenantConfig& config, const std::optional<SavedWarmer>& warmer = {});
  // For the endpoint that apply_endpoint_config will open. See TenantEndpoint::set_ticket_keys.
  void inherit_ticket_keys(std::string keys) { inherited_ticket_keys_ = std::move(keys); }
  // See TenantEndpoint::release_addresses.
  void release_addresses(const ListeningSockets& next);
  // No other tenant may have any of `sockets`. Requires an open endpoint, unless they are unchanged.
  void set_sockets(const ListeningSockets& sockets);
  bool has_endpoint() const { return endpoint_ != nullptr; }
  // These two require an open endpoint. The result of the second has no sockets, and must not outlive the
  // tenant.
  TenantEndpoint& get_endpoint() const { return *endpoint_; }
  std::unique_ptr<TenantEndpoint> take_endpoint();
  ConnectionCounters get_connection_counters() const;
  LatencyByTier get_latency() const { return endpoint_ ? endpoint_->get_latency() : LatencyByTier(); }
  std::optional<WarmingStatus> get_warming_status() const {
    return warming_ ? std::optional(warming_->get_status()) : std::nullopt;
  }
  // See Warmer::save_state.
  std::optional<SavedWarmer> save_warmer() const {
    return warming_ ? std::optional(warming_->save_state()) : std::nullopt;
  }
  Duration get_maintenance_cpu_time() const { return job_->get_cpu_time(); }
  const ObservedPageTransfer& get_transfer() const { return managed_->get_transfer(); }

  const MissCurve* get_curve() const { return managed_->get_curve(); }

 private:
  bool is_maintained() const { return has_started_ && !managed_->is_paused(); }
  // Returns true if more work is ready.
  bool run_maintenance_step() const;
  void replace_warming(const TenantConfig& config, const std::optional<SavedWarmer>& warmer);

  const TenantResources resources_;
  std::atomic<bool> has_started_{false};  // Set once `managed_` is.
  std::shared_ptr<MaintenancePool::Job> job_;
  std::unique_ptr<ManagedCache> managed_;
  std::unique_ptr<TenantEndpoint> endpoint_;
  std::unique_ptr<TenantWarming> warming_;
  TenantConfig endpoint_config_;
  std::string inherited_ticket_keys_;
  ListeningSockets sockets_;
};

}  // namespace memtide
