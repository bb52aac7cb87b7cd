// Connects a server's tracker to its caches: it feeds the tracker their reports and events, and carries out
// its effects. Threads, sockets and the clock belong to the Host, so the same code runs in virtual time.
//
// Used on the control thread. After each call of the tracker or of run_due_work, the host calls
// execute_effects and sets its timer to get_wake_time.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string_view>
#include <unordered_map>

#include "cluster/tracker/tracker.h"
#include "server/control/managed_cache.h"
#include "transport/page/page_fence.h"

namespace memtide {

// The size of the maintenance pool, and of the page server's.
inline uint32_t get_background_thread_count(const Config& config) {
  return (config.node.worker_threads + 1) / 2;
}
NodeIdentity make_node_identity(const NodeConfig& node, Incarnation incarnation);
TrackerSettings make_tracker_settings(const Config& config);

class ControlPlane {
 public:
  class Host {
   public:
    // These two are thread-safe. `task` runs later on the control thread, and execute_effects follows it.
    virtual TimePoint get_time() const = 0;
    virtual void post_task(std::function<void()> task) = 0;

    virtual void send_message(const std::string& address, std::string bytes) = 0;
    virtual void send_datagram(const std::string& address, std::string bytes) = 0;
    virtual void populate_pages(PageIndex first_page, uint32_t page_count) = 0;
    virtual void discard_pages(PageIndex first_page, uint32_t page_count) = 0;
    virtual PageFence& get_fence() = 0;
    virtual PageTransfer& get_page_transfer() = 0;
    // The host supplies `callbacks.request_maintenance`. The result is valid until stop_tenant.
    virtual ManagedCache& start_tenant(const effect::StartTenant& start, CacheCallbacks callbacks) = 0;
    // Calls `on_stopped`, on any thread, when nothing uses the tenant's pages any more.
    virtual void stop_tenant(TenantId tenant, std::function<void()> on_stopped) = 0;

   protected:
    ~Host() = default;
  };

  // It must outlive the host's tenants and transfers, whose callbacks refer to it.
  ControlPlane(Tracker& tracker, Host& host, TimePoint start_time);

  // Requests periodic maintenance, and gives the tracker the reports and the tick that are due.
  void run_due_work(TimePoint now);
  // When run_due_work is next due. It may be in the past.
  TimePoint get_wake_time() const;
  void execute_effects();
  void execute_effect(Effect& effect);
  // Gives the tenant that starts with this name and is_arriving the geometry of `header`. Returns false if
  // one is expected already.
  bool expect_arrival(const std::string& name, const TenantManifest::Header& header) {
    return arrivals_.emplace(name, header).second;
  }
  void end_arrival(const std::string& name) { arrivals_.erase(name); }
  // Null if this server has no session with `lender`.
  Lender* find_lender(Incarnation lender) const;

  // Returns the lenders and tenants, the tracker's state, and then the parts of each TenantManifest. Requires
  // what saving those does, and that the tasks which the tenants have posted have run. The server can
  // continue afterwards.
  Result<std::vector<std::string>> save_state() const;
  // Takes the place of the tracker's first settings, and starts the tenants. Neither workers nor maintenance
  // may run meanwhile. It does not change the arena. After an error, the server can only be destroyed.
  Result<> restore_state(std::span<const std::string_view> parts);

 private:
  struct SavedTenant;

  void apply_effect(effect::SendControl& effect);
  void apply_effect(effect::SendGossip& effect);
  void apply_effect(const effect::PopulatePages& effect);
  void apply_effect(const effect::DiscardPages& effect);
  void apply_effect(const effect::StartTenant& effect);
  void apply_effect(const effect::StopTenant& effect);
  void apply_effect(const effect::AddLocalPages& effect);
  void apply_effect(const effect::SetTargetPageCount& effect);
  void apply_effect(const effect::ExpediteLocalPages& effect);
  void apply_effect(const effect::SetAwaitsLentPages& effect);
  void apply_effect(const effect::AddRemotePages& effect);
  void apply_effect(const effect::ReleaseRemotePages& effect);
  void apply_effect(const effect::CancelRemoteRelease& effect);
  void apply_effect(const effect::AddReplicaPages& effect);
  void apply_effect(const effect::PromoteReplicaPages& effect);
  void apply_effect(const effect::LimitReplicaPages& effect);
  void apply_effect(const effect::DropRemotePages& effect);
  void apply_effect(const effect::AdoptRemotePages& effect);
  void apply_effect(const effect::SetLeaseDeadline& effect);
  void apply_effect(const effect::RemoveLender& effect);
  void apply_effect(const effect::ExpectLenderUpgrade& effect) const;
  void apply_effect(const effect::MeasureTransferRate& effect);
  void apply_effect(const effect::ListColdPages& effect);
  void apply_effect(const effect::ExposePages& effect);
  void apply_effect(const effect::TransferPages& effect);
  void apply_effect(const effect::FencePages& effect);
  static void apply_effect(const effect::Log& effect);

  // Throws StateError.
  void restore_tenants(std::span<const SavedTenant> tenants, std::span<const std::string_view> parts);

  // The tenant's usage is about to change, so this also expedites its report.
  Cache& get_changing_cache(TenantId tenant);
  std::vector<RemotePage> to_remote_pages(Incarnation lender, std::span<const LeasedPage> pages) const;
  // Thread-safe.
  void return_remote_pages(TenantId tenant, Incarnation lender, std::vector<LeasedPage> pages);

  Tracker& tracker_;
  Host& host_;
  TimePoint next_maintenance_time_;
  std::map<TenantId, ManagedCache*> tenants_;
  std::unordered_map<Incarnation, std::shared_ptr<Lender>> lenders_;
  std::map<std::string, TenantManifest::Header> arrivals_;
};

}  // namespace memtide
