// The borrower's side of all leases: opens and ends sessions, and enforces each tenant's max_remote.
// Not thread-safe.
#pragma once

#include <map>
#include <span>

#include "cluster/lease/borrower_session.h"

namespace memtide {

class Borrowing {
 public:
  // Only `get_bid` and `report_outcome` of `callbacks` need to be set.
  Borrowing(TrackerContext& context, const LocalPool& pool, BorrowerCallbacks callbacks);

  void on_renewal(const wire::Control& message);
  void on_close(const wire::Control& message);
  void on_pages_released(TenantId tenant, Incarnation lender, std::span<const LeasedPage> pages);
  // An unreachable lender's pages are replaced as other pages are found, and keep their items.
  void set_lender_reachable(Incarnation lender, bool is_reachable);
  // Ends the lease, unless late heartbeat replies show that the link may only be full.
  void on_lender_blocked(Incarnation lender);
  void set_transfer_rate(Incarnation lender, double bytes_per_second);
  // Avoids the lender for kSlowLenderPenalty and moves off it, if another server has idle pages.
  void on_lender_slow(Incarnation lender, std::span<const Offer> offers);
  // Requests no pages from the lender for a moment, unless no other has idle ones.
  void on_lender_congested(Incarnation lender, std::span<const Offer> offers);
  // Whether `lender` is unreachable, or has an overdue request.
  bool is_silent(Incarnation lender) const;
  // Whether `lender` is silent or has a penalty, so that requests for further pages are refused.
  bool is_avoided(Incarnation lender) const;
  // These two are the Market methods of the same names.
  bool has_penalized_lender() const;
  void end_penalties();
  // Enforces the terms of sessions, the deadlines of notices and the timeouts of requests.
  void enforce_deadlines();
  TimePoint get_next_deadline() const;
  // Ends unused sessions, and sends all heartbeats that are due.
  void flush_heartbeats();

  uint32_t request_pages(TenantId tenant, const NodeIdentity& lender, uint32_t page_count, std::string bid,
                         const TradeReason& reason);
  // These three are the Market methods of the same names.
  uint32_t request_replica_pages(TenantId tenant, const NodeIdentity& lender, uint32_t page_count);
  uint32_t promote_replica_pages(TenantId tenant, Incarnation lender, std::span<const LeasedPage> pages,
                                 Incarnation first_lender, std::string bid, const TradeReason& reason);
  void end_replica_lease(TenantId tenant, Incarnation lender);
  // Tells the caches to give up the replica pages that the settings or their other pages no longer allow.
  void limit_replica_pages();
  uint32_t release_pages(TenantId tenant, Incarnation lender, uint32_t page_count, const TradeReason& reason);
  // The tenant gains `page_count` pages, so it vacates as many of those that are under notice, less those
  // that it is already vacating without a replacement.
  void replace_pending_recall_pages(TenantId tenant, uint32_t page_count);
  void set_empty_pages(TenantId tenant, PagesByLender pages);
  void send_cold_pages(TenantId tenant, PagesByLender pages);
  void remove_tenant(TenantId tenant);
  // Puts the pages that the current settings no longer allow under notice, and cancels the releases that
  // neither the settings nor a lender's notice still require.
  void notice_excess_pages();
  void shut_down();

  const std::map<Incarnation, BorrowerSession>& get_sessions() const { return sessions_; }
  // For LeaseTransfers.
  std::map<Incarnation, BorrowerSession>& get_sessions() { return sessions_; }
  BorrowerSession& open_session(const NodeIdentity& lender);

  void visit_state(auto& visit) {
    visit(visit.construct_values(sessions_,
                                 [&] { return BorrowerSession(context_, pool_, callbacks_, {}, 0); }),
          penalty_end_times_, congestion_end_times_, last_session_, replica_backoff_, replica_request_time_);
  }

 private:
  struct PageCounts {
    uint32_t limited = 0;  // Count against max_remote.
    uint32_t noticed = 0;
    uint32_t unreplaced = 0;
    uint32_t retained = 0;
    uint32_t requested = 0;
    uint32_t replicas = 0;
    uint32_t requested_replicas = 0;
    uint32_t promoted = 0;  // Those of `requested` that are among `replicas`.
  };

  BorrowerSession* find_session(const wire::Control& message);
  void end_session(Incarnation lender, const std::string& cause);
  uint32_t get_page_limit(TenantId tenant) const;
  uint32_t get_replica_limit(TenantId tenant, const PageCounts& counts) const;
  // Reduces `page_count` to what the tenant may request at `lender` with `bid`.
  uint32_t limit_request(TenantId tenant, Incarnation lender, size_t page_count,
                         const std::string& bid) const;
  void record_replica_outcome(bool is_granted);
  PageCounts count_pages(TenantId tenant) const;

  TrackerContext& context_;
  const LocalPool& pool_;
  BorrowerCallbacks callbacks_;
  std::map<Incarnation, BorrowerSession> sessions_;
  std::map<Incarnation, TimePoint> penalty_end_times_;  // Of slow lenders. They outlast the sessions.
  std::map<Incarnation, TimePoint> congestion_end_times_;
  uint64_t last_session_ = 0;
  Duration replica_backoff_{};      // Doubles with each refusal or revocation, and halves with each grant.
  TimePoint replica_request_time_;  // No replica page is requested earlier.
};

}  // namespace memtide
