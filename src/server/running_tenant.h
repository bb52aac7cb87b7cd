// One tenant of a running server: its cache, its estimator, its maintenance job and its endpoint, and the
// schedule of its reports to the tracker. Used on the control thread.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>

#include "cache/cache.h"
#include "cluster/core/effects.h"
#include "frontend/frontend.h"
#include "market/curve/tenant_report.h"
#include "server/burst_detector.h"
#include "server/maintenance_pool.h"
#include "server/observed_page_transfer.h"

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
};

class RunningTenant {
 public:
  // Supplies `callbacks.request_maintenance` itself. Calls `callbacks.report_memory_pressure` at most once
  // between two reports.
  RunningTenant(const TenantResources& resources, const effect::StartTenant& start, CacheCallbacks callbacks);
  // Waits for the tenant's connections and transfers. May run on any thread but a worker.
  ~RunningTenant();
  RunningTenant(const RunningTenant&) = delete;
  RunningTenant& operator=(const RunningTenant&) = delete;

  const std::string& get_name() const { return name_; }
  Cache& get_cache() const { return *cache_; }

  // Opens or updates the endpoint, unless it already has `config`.
  void apply_endpoint_config(const TenantConfig& config);
  // See TenantEndpoint::release_addresses.
  void release_addresses(const ListeningSockets& next);
  // No other tenant may have any of `sockets`. Requires an open endpoint, unless they are unchanged.
  void set_sockets(const ListeningSockets& sockets);
  ConnectionCounters get_connection_counters() const;
  LatencyByTier get_latency() const { return endpoint_ ? endpoint_->get_latency() : LatencyByTier(); }
  Duration get_maintenance_cpu_time() const { return job_->get_cpu_time(); }
  const ObservedPageTransfer& get_transfer() const { return transfer_; }

  void request_maintenance() { resources_.maintenance.request_run(job_); }

  TimePoint get_next_report_time() const { return next_report_time_; }
  // Makes the next report due as soon as the minimum interval allows.
  void expedite_report();
  TenantReport make_report(Duration idle_age, TimePoint now);
  // As of the last report. Null before the first one.
  const MissCurve* get_curve() const { return curve_.get(); }

 private:
  // Returns true if more work is ready.
  bool run_maintenance_step();
  // Thread-safe.
  void report_pressure();

  const TenantResources resources_;
  const std::string name_;
  CurveEstimator estimator_;
  const std::function<void()> on_pressure_;
  std::atomic<bool> has_reported_pressure_{false};
  BurstDetector burst_detector_;
  std::atomic<bool> needs_transfer_retry_{false};  // The retry comes with the next report.
  ObservedPageTransfer transfer_;
  uint32_t poll_count_ = 0;               // Of consecutive maintenance steps.
  std::atomic<bool> has_started_{false};  // Set once `cache_` is.
  std::shared_ptr<MaintenancePool::Job> job_;
  std::shared_ptr<Cache> cache_;
  std::unique_ptr<TenantEndpoint> endpoint_;
  TenantConfig endpoint_config_;
  ListeningSockets sockets_;

  bool has_logged_metadata_limit_ = false;
  TimePoint last_report_time_;
  TimePoint next_report_time_;
  CacheCounters reported_counters_;
  std::shared_ptr<const MissCurve> curve_;
};

}  // namespace memtide
