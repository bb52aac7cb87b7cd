// One server's tracker: its ledger, its leases as lender and as borrower, its view of the fleet and its
// market policy. It has no I/O, clock or threads. After each call, or each batch of calls, the caller
// carries out take_effects() in order and sets a timer to get_next_tick().
//
// Not thread-safe. `now` never decreases from one call to the next.
#pragma once

#include <bit>
#include <chrono>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/statistics/lender_event.h"
#include "cluster/core/effects.h"
#include "cluster/core/snapshots.h"
#include "cluster/core/tracker_types.h"

namespace memtide {

class MarketPolicy;
struct TenantReport;

struct TrackerOptions {
  NodeIdentity node;
  uint32_t max_page_count = 0;  // The arena's.
  uint64_t random_seed = 0;
  Duration lease_term = std::chrono::seconds(5);
  uint32_t worker_count = 1;
  uint64_t max_borrower_connections = UINT64_MAX;  // Of all borrowers. The first may exceed it.
};

// Long enough for a new offer to arrive by gossip: 2 s, and 1 s more for each doubling from 64 members on.
inline Duration compute_offer_delay(uint32_t member_count) {
  return std::chrono::seconds(2 + std::bit_width(member_count / 64));
}

class Tracker {
 public:
  // For each configured seed, its own address and the peer addresses of the members that have answered at it.
  using SeedMembers = std::map<std::string, std::set<std::string>>;

  // Starts with no tenants and no pages. Call apply_settings next.
  Tracker(const TrackerOptions& options, std::unique_ptr<MarketPolicy> policy, TimePoint now);
  ~Tracker();
  Tracker(const Tracker&) = delete;
  Tracker& operator=(const Tracker&) = delete;

  // Without one, no replica is promoted.
  void set_replica_lister(ReplicaLister lister);

  // Fails if apply_settings would. Success lasts until other settings are applied.
  Result<> check_settings(const TrackerSettings& settings) const;
  // Applies the first settings or a reload. After an error nothing has changed.
  Result<> apply_settings(const TrackerSettings& settings, TimePoint now);

  std::vector<Effect> take_effects();
  // When run_tick is next due. It may be in the past. An early tick is harmless.
  TimePoint get_next_tick() const;
  void run_tick(TimePoint now);

  // Messages from authenticated peers. An error describes a malformed or incompatible message.
  Result<> on_control_message(std::string_view bytes, TimePoint now);
  Result<> on_gossip_message(std::string_view bytes, TimePoint now);

  // The transport's verdict on page operations at `lender`.
  void on_lender_event(Incarnation lender, LenderEvent event, TimePoint now);
  // The result of effect::MeasureTransferRate.
  void on_transfer_rate(Incarnation lender, double bytes_per_second, TimePoint now);

  // The current setting of a running tenant, with which its reports are made.
  Duration get_idle_age(TenantId tenant) const;

  // Events of a tenant's cache. Those of a tenant that has stopped are ignored.
  void on_tenant_report(TenantId tenant, const TenantReport& report, TimePoint now);
  // Replaces the list of the tenant's remote pages that hold no items. Their lenders fence those first.
  void set_empty_remote_pages(TenantId tenant, PagesByLender pages);
  // The result of effect::ListColdPages: the pages that hold items, the cheapest to lose first.
  void set_cold_remote_pages(TenantId tenant, PagesByLender pages, TimePoint now);
  // The result of effect::DropRemotePages, for the status. It causes no effects.
  void record_dropped_items(const effect::DropRemotePages& drop, uint64_t item_count);
  void on_local_pages_released(TenantId tenant, std::span<const PageIndex> pages, TimePoint now);
  void on_remote_pages_released(TenantId tenant, Incarnation lender, std::span<const LeasedPage> pages,
                                TimePoint now);
  void on_tenant_stopped(TenantId tenant, TimePoint now);

  // Fails if one of the tenant's lenders would ignore the claim of a move's destination.
  Result<> check_lease_transfer(TenantId tenant) const;
  // The servers at which the tenant holds pages, also for replicas.
  std::vector<NodeIdentity> list_lenders(TenantId tenant) const;
  // Returns one of `lenders` that has answered no heartbeat since `start_time`, or null. Call it repeatedly.
  const NodeIdentity* poll_lenders(std::span<const NodeIdentity> lenders, TimePoint start_time,
                                   TimePoint now);
  // The source of a move lets `destination` take over the tenant's leases. The tenant keeps trading.
  void authorize_lease_transfer(TenantId tenant, Incarnation destination, TimePoint now);
  // Does nothing after the commit.
  void cancel_lease_transfer(TenantId tenant, TimePoint now);
  // Ends the tenant's use of its remote pages, without an effect for its cache, which must start no further
  // upload. Returns the ticket for claim_leases, which is valid for as long as an unrenewed lease is.
  // Requires authorize_lease_transfer. Call it once.
  std::string commit_lease_transfer(TenantId tenant, TimePoint now);
  // The destination of a move drops the remote pages of `tenant`, and asks for those of `ticket`. One
  // effect::AdoptRemotePages follows when all lenders have answered, or after `timeout`. A repeated call
  // does nothing.
  Result<> claim_leases(TenantId tenant, std::string_view ticket, Duration timeout, TimePoint now);

  // Takes back up to `max_page_count` lent pages at once, and returns their count. Lending may resume.
  uint32_t recall_lent_pages(uint32_t max_page_count, TimePoint now);
  // Stops lending. Borrowers have `notice` to move their items; what remains then is recalled.
  void start_drain(Duration notice, TimePoint now);
  // Likewise, but a lease is recalled only once its borrower has returned no page for kDrainStallTimeout.
  void start_open_ended_drain(TimePoint now);
  void stop_drain(TimePoint now);
  // Lets the tenant hold `page_count` pages in all, if they are idle, for `duration`. 0 pages cancels.
  Result<> reserve_pages(std::string_view tenant_name, uint32_t page_count, Duration duration, TimePoint now);
  // Removes the servers with this name from the fleet's records. One that is running joins again.
  Result<> forget_server(std::string_view name, TimePoint now);
  // Takes the result of an earlier incarnation's get_members. They are dead or stopped until gossip says
  // otherwise.
  void restore_members(std::span<const MemberSnapshot> members);
  // Takes the result of an earlier incarnation's get_forgotten_members.
  void restore_forgotten_members(std::span<const MemberSnapshot> members);
  // Takes the result of an earlier incarnation's get_seeds, after its members have been restored.
  void restore_seeds(const SeedMembers& seeds);
  // Tells the borrowers that this server is about to be upgraded. It changes no lease.
  void announce_upgrade();
  // Stops lending for good, and gives the borrowers `timeout` to move their items. From now on this server
  // ends its own leases as soon as a lender recalls pages, so servers that stop together do not wait for each
  // other.
  void prepare_shutdown(Duration timeout, TimePoint now);
  // True once nothing is lent, or the borrowers have stalled and no server offers idle pages. Requires
  // prepare_shutdown. Call it repeatedly.
  bool poll_shutdown(TimePoint now);
  // Ends all leases in both directions and leaves the fleet. The caller sends the resulting messages and
  // exits; it need not wait for replies.
  void shut_down(TimePoint now);

  StatusSnapshot get_status(TimePoint now) const;
  LedgerSnapshot get_ledger(TimePoint now) const;
  // This server first, and then all others that have not been forgotten, in any state.
  std::vector<MemberSnapshot> get_members() const;
  std::vector<MemberSnapshot> get_forgotten_members() const;
  SeedMembers get_seeds() const;
  // The latest trades, a few hundred at most, oldest first.
  std::vector<Trade> get_recent_trades() const;

  // The first page and the page count of each range of the pool.
  std::vector<std::pair<PageIndex, uint32_t>> list_pool_ranges() const;
  // True from effect::StopTenant until on_tenant_stopped.
  bool has_stopping_tenant() const;
  // The whole state, for an upgrade. Its times are absolute. Requires that the effects have been taken.
  std::string save_state() const;
  // Takes the place of the first apply_settings, in a tracker with the same incarnation and clock. It causes
  // no effects. After an error, the tracker can only be destroyed.
  Result<> restore_state(std::string_view bytes);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace memtide
