// One incarnation of a simulated server: the production tracker, with models of the caches, the fence
// table and the clock. It carries out effects as the real server does, and throws Violation for one that
// would let two users reach a page. Not thread-safe.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/core/policy.h"
#include "cluster/tracker/tracker.h"
#include "tools/sim/faults/cache/model_cache.h"
#include "tools/sim/faults/event_queue.h"

namespace memtide::sim {

// How long the caches take to carry out a release.
struct CacheTiming {
  Duration min_delay = std::chrono::microseconds(100);
  Duration max_delay = std::chrono::microseconds(100);
  uint32_t max_batch_pages = kUnlimitedPages;  // Vacated after each delay.
  uint32_t max_remote_batch_pages = max_batch_pages;
  Duration remote_batch_time{};  // The least time from one such batch of a lease to its next.
};

class ServerProcess : public std::enable_shared_from_this<ServerProcess> {
 public:
  // `now` is the server's own time.
  using Step = std::function<void(Tracker& tracker, TimePoint now)>;

  struct Environment {
    EventQueue& events;
    Random& random;
    CacheTiming cache_timing;
    std::function<void(const std::string& address, const std::string& bytes, bool is_gossip)> send_message;
    std::function<void()> after_step;
  };
  struct Tenant {
    std::string name;
    ModelCache cache;
    bool is_stopping = false;
    bool awaits_lent_pages = false;
    PagesByLender arriving_pages;  // Of the manifest that it is about to restore.
  };
  // What the source of a move sends to its destination.
  struct MoveCommit {
    std::string ticket;
    PagesByLender pages;
  };
  // Who can access a page of the arena.
  struct PageUse {
    bool is_populated = false;
    TenantId tenant = kNoTenant;
    Incarnation borrower = 0;
    LeaseGeneration generation = 0;  // Of the latest exposure.
  };

  ServerProcess(Environment environment, const TrackerOptions& options, std::unique_ptr<MarketPolicy> policy);

  // Runs `step` and its effects now or, while the process is paused, when it resumes.
  void run_step(Step step);
  // Replaces the tracker by one with `policy` and the saved state, as an upgrade does.
  void upgrade_tracker(std::unique_ptr<MarketPolicy> policy);
  void set_paused(bool is_paused);
  // The server's clock advances by `rate` seconds in each simulated second.
  void set_clock_rate(double rate);

  TimePoint get_local_time() const;
  bool is_paused() const { return is_paused_; }
  const NodeIdentity& get_node() const { return options_.node; }
  const Tracker& get_tracker() const { return *tracker_; }
  const std::map<TenantId, Tenant>& get_tenants() const { return tenants_; }
  const std::vector<PageUse>& get_page_uses() const { return page_uses_; }
  // True if the lease deadline lets the caches use their pages at `lender` now.
  bool can_use_lender(Incarnation lender) const;

  // Carries out up to `max_page_count` pages of the tenant's pending release at `lender`.
  void vacate_remote_pages(TenantId tenant, Incarnation lender, uint32_t max_page_count);
  // These two run inside a step. They are Tracker::commit_lease_transfer and Tracker::claim_leases.
  MoveCommit commit_move(TenantId tenant);
  Result<> accept_move(TenantId tenant, const MoveCommit& commit, Duration timeout);
  // The pages that tenants have kept through their moves to this server.
  uint64_t get_adopted_page_count() const { return adopted_page_count_; }

 private:
  // The action does not run if the process has ended.
  void schedule_action(Duration delay, std::function<void(ServerProcess&)> action);
  void connect_tracker();
  void schedule_tick();
  Duration draw_cache_delay();
  void schedule_local_release(TenantId tenant);
  void schedule_remote_release(TenantId tenant, Incarnation lender);
  void schedule_return(TenantId tenant, Incarnation lender, std::vector<LeasedPage> pages);
  void return_unused_replicas(TenantId tenant);
  ModelCache* find_cache(TenantId tenant);
  ModelCache& get_cache(TenantId tenant);
  PageUse& get_unused_page(PageIndex page);

  void apply_effect(const effect::SendControl& effect) const;
  void apply_effect(const effect::SendGossip& effect) const;
  void apply_effect(const effect::PopulatePages& effect);
  void apply_effect(const effect::DiscardPages& effect);
  void apply_effect(const effect::StartTenant& effect);
  void apply_effect(const effect::StopTenant& effect);
  void apply_effect(const effect::AddLocalPages& effect);
  void apply_effect(const effect::SetTargetPageCount& effect);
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
  void apply_effect(const effect::ExposePages& effect);
  void apply_effect(const effect::TransferPages& effect);
  void apply_effect(const effect::FencePages& effect);
  void apply_effect(const effect::SetAwaitsLentPages& effect) {
    tenants_.at(effect.tenant).awaits_lent_pages = effect.is_enabled;
  }
  static void apply_effect(const effect::ExpediteLocalPages& /*effect*/) {}
  static void apply_effect(const effect::ExpectLenderUpgrade& /*effect*/) {}
  static void apply_effect(const effect::MeasureTransferRate& /*effect*/) {}
  void apply_effect(const effect::ListColdPages& effect);
  static void apply_effect(const effect::Log& /*effect*/) {}

  Environment environment_;
  // The clock showed clock_base_ at the simulated time clock_base_time_.
  TimePoint clock_base_;
  TimePoint clock_base_time_;
  double clock_rate_ = 1;
  const TrackerOptions options_;
  std::optional<Tracker> tracker_;
  TimePoint scheduled_tick_ = TimePoint::max();
  uint64_t tick_generation_ = 0;
  bool is_paused_ = false;
  std::vector<Step> deferred_steps_;
  std::map<TenantId, Tenant> tenants_;
  std::map<Incarnation, TimePoint> lease_deadlines_;
  std::set<std::pair<TenantId, Incarnation>> scheduled_releases_;  // Only with a remote_batch_time.
  std::vector<PageUse> page_uses_;
  std::map<Incarnation, std::string> racks_;
  uint64_t adopted_page_count_ = 0;
};

}  // namespace memtide::sim
