// The parts of one tracker, and the Market through which the policy sees and drives them. Not thread-safe.
#pragma once

#include <memory>

#include "cluster/core/policy.h"
#include "cluster/lease/borrowing.h"
#include "cluster/lease/lease_transfers.h"
#include "cluster/lease/lending.h"
#include "cluster/membership/gossip.h"
#include "cluster/tracker/tracker.h"

namespace memtide {

struct Mechanism : Market {
  Mechanism(const TrackerOptions& options, std::unique_ptr<MarketPolicy> market_policy, TimePoint now);

  TimePoint get_time() const override { return context.now; }
  const NodeIdentity& get_node() const override { return context.node; }
  TradingMode get_mode() const override { return pool.get_mode(); }
  bool can_lend() const override { return lending.can_lend(); }
  bool has_penalized_lender() const override { return borrowing.has_penalized_lender(); }
  uint32_t get_member_count() const override { return gossip.get_members().get_member_count(); }
  uint64_t get_max_bandwidth() const override { return context.max_bandwidth; }
  std::vector<TenantState> get_tenants() const override;
  std::vector<LentLease> get_lent_leases() const override;
  std::vector<BorrowedLease> get_borrowed_leases() const override;
  std::vector<Offer> get_offers() const override;
  std::vector<ReplicaLease> get_replica_leases() const override;
  PagesByLender list_replica_pages(TenantId tenant, Incarnation first_lender,
                                   uint32_t max_page_count) const override;
  RackId get_rack(Incarnation server) const override;

  uint32_t transfer_pages(TenantId donor, TenantId receiver, uint32_t page_count,
                          const TradeReason& reason) override;
  uint32_t transfer_pages_with_notice(TenantId donor, TenantId receiver, uint32_t page_count, Duration notice,
                                      const TradeReason& reason) override;
  uint32_t release_pending_recall_pages(TenantId donor, uint32_t page_count, TenantId receiver) override;
  void expedite_transfers(TenantId receiver, uint32_t page_count) override {
    pool.expedite_releases(receiver, page_count);
  }
  void set_awaits_lent_pages(TenantId tenant, bool is_enabled) override {
    pool.set_awaits_lent_pages(tenant, is_enabled);
  }
  uint32_t request_pages(TenantId tenant, Incarnation lender, uint32_t page_count, std::string bid,
                         const TradeReason& reason) override;
  uint32_t recall_pages(LeaseId lease, uint32_t page_count, TenantId receiver, Duration notice,
                        const TradeReason& reason) override;
  uint32_t cancel_overdue_recalls(TenantId receiver) override;
  void end_penalties() override { borrowing.end_penalties(); }
  uint32_t return_pages(TenantId tenant, Incarnation lender, uint32_t page_count,
                        const TradeReason& reason) override;
  void set_replica_floor(TenantId tenant, uint32_t page_count) override {
    pool.set_replica_floor(tenant, page_count);
  }
  uint32_t request_replica_pages(TenantId tenant, Incarnation lender, uint32_t page_count) override;
  uint32_t promote_replica_pages(TenantId tenant, Incarnation lender, std::span<const LeasedPage> pages,
                                 Incarnation first_lender, std::string bid,
                                 const TradeReason& reason) override {
    return borrowing.promote_replica_pages(tenant, lender, pages, first_lender, std::move(bid), reason);
  }
  void end_replica_lease(TenantId tenant, Incarnation lender) override {
    borrowing.end_replica_lease(tenant, lender);
  }

  // Null unless it is a lender or a member.
  const NodeIdentity* find_node(Incarnation server) const;
  // Calls MarketPolicy::on_leases_changed.
  void publish_lease_changes();
  RequestAnswer answer_request(const PageRequest& request);
  // Takes the pages that floors, a shrinking pool and the mode need: idle ones first, and others with notice.
  void reclaim_required_pages();
  // The longer notice if the offers have idle pages for at least half of `page_count`, and all floors are
  // met.
  Duration choose_reload_notice(uint32_t page_count) const;
  // Reduces `page_count` to the local pages that `receiver` may gain.
  uint32_t limit_local_gain(TenantId receiver, uint32_t page_count) const;

  // Without the policy.
  void visit_state(auto& visit) {
    visit(context, pool, lending, borrowing, gossip, is_supply_stale, transfers, is_shrinking_for_move);
  }

  TrackerContext context;
  std::unique_ptr<MarketPolicy> policy;
  LocalPool pool;
  Lending lending;
  Borrowing borrowing;
  LeaseTransfers transfers{context, borrowing};
  Gossip gossip;
  bool is_supply_stale = true;
  // Only arrivals have caused the pool's surplus, if any. Nobody waits for it, so it gets the notice of a
  // drain.
  bool is_shrinking_for_move = false;
  ReplicaLister replica_lister;
};

}  // namespace memtide
