// The lender's side of all leases: opens and ends sessions, fills requests as pages become free, and
// routes the pages that come back. Not thread-safe.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "cluster/core/policy.h"
#include "cluster/lease/lender_session.h"
#include "cluster/lease/replica_hosting.h"

namespace memtide {

class Lending {
 public:
  using RequestHandler = std::function<RequestAnswer(const PageRequest&)>;

  Lending(TrackerContext& context, LocalPool& pool, RequestHandler answer_request);

  void on_heartbeat(const wire::Control& message);
  void on_close(const wire::Control& message);
  // Enforces the terms of sessions, the deadlines of notices and the timeouts of orders.
  void enforce_deadlines();
  TimePoint get_next_deadline() const;
  // Grants each held page that is not quarantined, and finishes the orders that are complete or overdue.
  void advance_orders();
  // Revokes the replica pages that the tenants' fill and sales have displaced, or all unless `can_host`.
  void settle_replica_pages(bool can_host);
  void flush_renewals();

  // Gives pages in escrow to their order, or else to local tenants.
  void route_pages(std::vector<PageBatch> batches);
  uint32_t recall_pages(LeaseId lease, uint32_t page_count, PageDestination destination, Duration notice,
                        const TradeReason& reason, bool is_conditional = false);
  // Recalls up to `page_count` pages from any leases.
  uint32_t recall_any_pages(uint32_t page_count, Duration notice, const TradeReason& reason);
  uint32_t cancel_overdue_recalls(TenantId receiver);
  // Without a `notice`, each lease lasts until its borrower has returned no page for kDrainStallTimeout.
  void start_drain(std::optional<Duration> notice);
  void stop_drain();
  // A drain that cannot be undone, and that does not count as the operator's.
  void start_final_drain(Duration notice);
  // Puts the pages of canceled notices under the notice of the running drain or final drain, if any.
  void restore_drain_notices();
  // Cancels the notices that have no destination, unless a drain needs them.
  void cancel_reload_notices();
  void shut_down();

  bool can_lend() const;
  // For Supply::replica_pages.
  uint32_t count_offered_replica_pages() const;
  bool is_draining() const { return is_draining_; }
  uint32_t get_drain_initial_page_count() const { return drain_initial_page_count_; }
  uint32_t get_lent_page_count() const;
  // Of the notices that end by `deadline`.
  uint32_t get_pending_recall_page_count(TimePoint deadline) const;
  const std::map<Incarnation, LenderSession>& get_sessions() const { return sessions_; }
  // Includes the borrower of each session that has a notice.
  const absl::btree_set<Incarnation>& get_noticed_borrowers() const { return noticed_borrowers_; }
  // The borrowers whose leases have changed or ended since the last call.
  absl::btree_set<Incarnation> take_changed_borrowers() {
    return std::exchange(session_changes_.changed_leases, {});
  }

  void visit_state(auto& visit) {
    visit(visit.construct_values(sessions_,
                                 [&] { return LenderSession(context_, pool_, session_changes_, {}); }),
          ended_sessions_, session_changes_, noticed_borrowers_, admitted_connection_count_,
          session_deadline_, orders_, last_order_, visit.kRemovedField, visit.kRemovedField, is_draining_,
          is_drain_open_ended_, drain_deadline_, is_stopping_, stop_deadline_, is_shut_down_,
          drain_initial_page_count_, next_refusal_warning_time_, replica_hosting_);
  }

 private:
  // A request whose pages are being vacated or recalled.
  struct Order {
    void visit_state(auto& visit) {
      visit(borrower, request, answer, deadline, awaited_pages, granted_pages, held_pages);
    }

    Incarnation borrower = 0;
    wire::Request request;
    RequestAnswer answer;
    TimePoint deadline;
    uint32_t awaited_pages = 0;
    uint32_t granted_pages = 0;
    std::vector<PageIndex> held_pages;  // In escrow.
  };
  struct EndedSession {
    void visit_state(auto& visit) { visit(id, time); }

    uint64_t id = 0;
    TimePoint time;
  };

  LenderSession* find_or_open_session(const wire::Control& message);
  void end_session(Incarnation borrower);
  // How long a borrower under `notice` may return no page before the rest is fenced.
  Duration get_progress_timeout(Duration notice, PageDestination destination) const;
  // False if the borrower's connections would exceed max_borrower_connections.
  bool try_admit_borrower(LenderSession& session, const wire::Request& request);
  void open_order(Incarnation borrower, const wire::Request& request);
  bool is_compatible(const wire::Request& request) const;
  // Gives `destination` the pages of a tenant that has moved there.
  void transfer_lease(Incarnation destination, const wire::TransferClaim& claim);
  // Sells the replica pages that the request names.
  void promote_pages(Order& order, LenderSession& session);
  // From the largest holders first, and from those that have not answered a revocation last.
  void revoke_replica_pages(uint32_t page_count, bool includes_silent_holders);
  void grant_held_pages(Order& order, LenderSession& session);
  void finish_order(Order& order, LenderSession& session);

  TrackerContext& context_;
  LocalPool& pool_;
  RequestHandler answer_request_;
  std::map<Incarnation, LenderSession> sessions_;
  std::map<Incarnation, EndedSession> ended_sessions_;  // So that a delayed heartbeat cannot reopen one.
  // These four let a heartbeat cost nothing for each other session.
  SessionChanges session_changes_;
  absl::btree_set<Incarnation> noticed_borrowers_;
  uint64_t admitted_connection_count_ = 0;
  TimePoint session_deadline_ = TimePoint::max();  // No session has an earlier deadline.
  std::map<uint64_t, Order> orders_;
  uint64_t last_order_ = 0;
  bool is_draining_ = false;
  bool is_drain_open_ended_ = false;
  TimePoint drain_deadline_ = TimePoint::max();  // All pages that are still lent then are recalled.
  bool is_stopping_ = false;                     // The final drain has started.
  TimePoint stop_deadline_ = TimePoint::max();   // The end of the final drain's notice.
  bool is_shut_down_ = false;
  uint32_t drain_initial_page_count_ = 0;
  TimePoint next_refusal_warning_time_ = TimePoint::min();
  ReplicaHosting replica_hosting_{context_, pool_};
};

}  // namespace memtide
