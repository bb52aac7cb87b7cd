// The borrower's record of one lender: the pages that its tenants hold there, their open requests, and
// the deadline until which the pages may be used. Not thread-safe.
#pragma once

#include <functional>
#include <limits>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cluster/core/policy.h"
#include "cluster/lease/holding.h"
#include "cluster/lease/local_pool.h"

namespace memtide {

// How a session reaches the policy and the server's other sessions.
struct BorrowerCallbacks {
  std::function<std::string(TenantId tenant, Incarnation lender)> get_bid;
  std::function<void(const RequestOutcome& outcome)> report_outcome;
  // How many more remote pages the tenant may hold.
  std::function<uint32_t(TenantId tenant)> get_page_allowance;
  std::function<uint32_t(TenantId tenant)> get_replica_allowance;
  // The tenant's remote pages that are under notice, or being vacated without a replacement.
  std::function<uint32_t(TenantId tenant)> count_pending_recall_pages;
  std::function<bool(TenantId tenant)> has_open_request;  // At any lender.
  // The pages replace those under notice at `first_lender` before any others.
  std::function<void(TenantId tenant, uint32_t page_count, Incarnation first_lender)> report_gain;
  // A request for replicas was granted. Otherwise it was refused, or replica pages were revoked.
  std::function<void(bool is_granted)> report_replica_outcome;
  // Of dropped pages that the tenant was not vacating.
  std::function<void(TenantId tenant, uint32_t page_count)> report_loss;
};

class BorrowerSession {
 public:
  struct OpenRequest {
    void visit_state(auto& visit) {
      visit(id, page_count, granted_pages, send_time, reason, unconfirmed, transmission_time, is_overdue,
            first_lender);
    }

    uint64_t id = 0;
    uint32_t page_count = 0;
    uint32_t granted_pages = 0;
    TimePoint send_time;
    TradeReason reason;
    std::optional<wire::Request> unconfirmed;  // Until the lender has answered the heartbeat that carried it.
    TimePoint transmission_time;               // Of that heartbeat.
    bool is_overdue =
        false;  // The lender has answered nothing since `send_time`, for longer than a round trip.
    std::optional<Incarnation> first_lender;  // Of a promotion.
  };
  // It is not repeated if it is lost.
  struct ReplicaRequest {
    void visit_state(auto& visit) { visit(id, page_count, granted_pages, deadline); }

    uint64_t id = 0;
    uint32_t page_count = 0;
    uint32_t granted_pages = 0;
    TimePoint deadline;
  };
  // For the pages of a tenant that has moved to this server.
  struct Claim {
    void visit_state(auto& visit) { visit(lease, message, is_answered, replica_pages); }

    wire::TransferTicket::Lease lease;
    wire::TransferClaim message;
    bool is_answered = false;
    wire::Extents replica_pages;  // Of the answer. A promotion may have been under way at the commit.
  };

  BorrowerSession(TrackerContext& context, const LocalPool& pool, const BorrowerCallbacks& callbacks,
                  NodeIdentity lender, uint64_t id);

  void set_lender_version(uint32_t version) { lender_version_ = version; }
  void apply_renewal(const wire::Renewal& renewal);
  // Requires that the tenant has no open request.
  void request_pages(TenantId tenant, uint32_t page_count, std::string bid, const TradeReason& reason);
  // Likewise. See Market::promote_replica_pages.
  void request_promotion(TenantId tenant, std::span<const LeasedPage> pages, Incarnation first_lender,
                         std::string bid, const TradeReason& reason);
  // Requires that the tenant has no open request for replicas.
  void request_replica_pages(TenantId tenant, uint32_t page_count);
  void end_replica_lease(TenantId tenant);
  // Tells the tenant's cache to vacate up to `page_count` pages. Returns the count.
  uint32_t release_pages(TenantId tenant, uint32_t page_count, const TradeReason& reason);
  // Like release_pages, unless the lender is unreachable. The cache could not move the items then, so the
  // pages only count as released until the lender is reachable again.
  uint32_t release_optional_pages(TenantId tenant, uint32_t page_count, const TradeReason& reason);
  // Retains up to `max_page_count` of the pages that the cache is vacating without a replacement, as far as
  // the lender's latest notice allows. Returns the count.
  uint32_t cancel_release(TenantId tenant, uint32_t max_page_count);
  // Vacates up to `page_count` of the pages under notice, since the tenant has gained others.
  uint32_t replace_pending_recall_pages(TenantId tenant, uint32_t page_count);
  // Counts up to `page_count` of the pages that the cache is already vacating as replaced. Returns the count.
  uint32_t replace_releasing_pages(TenantId tenant, uint32_t page_count);
  // The inverse, since the tenant has lost `page_count` other pages. Returns the count.
  uint32_t revoke_replacements(TenantId tenant, uint32_t page_count);
  // Puts up to `excess_pages` under notice until `release_time`, in place of the previous call's. Returns the
  // count.
  uint32_t limit_pages(TenantId tenant, uint32_t excess_pages, TimePoint release_time);
  void on_pages_released(TenantId tenant, std::span<const LeasedPage> pages);
  void set_empty_pages(TenantId tenant, std::vector<LeasedPage> pages);
  // Sends `pages` at once, if this lender's notice or recall has asked for them.
  void send_cold_pages(TenantId tenant, std::span<const LeasedPage> pages);
  // Drops and returns all pages of `tenant`, and discards its request.
  void remove_tenant(TenantId tenant);
  // Puts all pages of `tenant` in transit, discards its requests, and returns the pages.
  wire::TransferTicket::Lease detach_pages(TenantId tenant);
  // Asks the lender for the pages of `lease`, which are in transit from its answer until attach_pages.
  void claim_pages(TenantId tenant, const wire::TransferTicket& ticket,
                   const wire::TransferTicket::Lease& lease);
  bool has_open_claim(TenantId tenant) const;
  // Ends the tenant's claim, and returns the pages that it has gained. The lender has meanwhile promoted
  // those that are appended to `promoted`.
  std::vector<TransferredPage> attach_pages(TenantId tenant, std::vector<LeasedPage>& promoted);
  // Returns the tenant's pages in transit to the lender, and discards its claim.
  void return_transit_pages(TenantId tenant);
  void expedite_heartbeat() { heartbeat_time_ = context_.now; }
  // True if the lender has answered a heartbeat that was sent at `time` or later. Otherwise the session lasts
  // until it has, or expires.
  bool poll_renewal(TimePoint time);
  // While the lender is unreachable, all pages count as noticed.
  void set_reachable(bool is_reachable);
  // Notices start their evacuation in time for the higher of the last two samples.
  void set_transfer_rate(double bytes_per_second);
  // All pages count as noticed for kSlowLenderPenalty. They are vacated only as they are replaced.
  void leave_slow_lender();
  void end_penalty();
  // Enforces request timeouts and notices.
  void enforce_deadlines();
  // Sends a heartbeat if one is due.
  void flush_heartbeat();
  // Drops all pages, fails all requests, and notifies the lender.
  void end_session(const std::string& cause);

  uint64_t get_id() const { return id_; }
  const NodeIdentity& get_lender() const { return lender_; }
  uint32_t get_lender_version() const { return lender_version_; }
  uint32_t get_borrower_count() const { return borrower_count_; }
  const Supply& get_lender_supply() const { return lender_supply_; }
  TimePoint get_supply_time() const { return supply_time_; }
  const std::map<TenantId, Holding>& get_holdings() const { return holdings_; }
  const std::map<TenantId, OpenRequest>& get_requests() const { return requests_; }
  const std::map<TenantId, Holding>& get_replicas() const { return replicas_; }
  const std::map<TenantId, ReplicaRequest>& get_replica_requests() const { return replica_requests_; }
  bool has_pages(TenantId tenant) const { return holdings_.contains(tenant) || replicas_.contains(tenant); }
  bool is_reachable() const { return is_reachable_; }
  bool is_leaving() const { return !is_reachable() || penalty_end_time_ != TimePoint::max(); }
  bool has_overdue_request() const;
  bool has_cancelable_release() const;
  // True if no recent heartbeat was answered late enough for a full link to explain failed handshakes.
  bool has_prompt_renewals() const;
  bool is_expired(TimePoint now) const { return now >= deadline_; }
  // True if a periodic heartbeat is due and there is nothing to renew.
  bool is_unused() const;
  TimePoint get_next_deadline() const;

  void visit_state(auto& visit) {
    visit(lender_, id_, holdings_, requests_, digest_, start_time_, term_, deadline_, is_reachable_,
          penalty_end_time_, renewed_send_time_, heartbeat_time_, heartbeat_, heartbeat_sequence_,
          last_send_time_, applied_sequence_, is_confirmed_, last_request_id_, measured_bytes_per_second_,
          measurement_time_, last_measurement_time_, last_sample_bytes_per_second_, last_sample_time_,
          late_renewal_time_, lender_supply_, borrower_count_, replicas_, replica_requests_, supply_time_,
          transit_pages_, claims_, lender_version_);
  }

 private:
  wire::Control make_message() const;
  void extend_deadline(const wire::Renewal& renewal);
  void apply_change(const wire::Change& change);
  wire::Request make_request(TenantId tenant) const;
  wire::Request& add_request(TenantId tenant, uint32_t page_count);
  // Adds up to `allowance` of `pages` to the tenant's entry of `holdings`, and returns the others to the
  // lender.
  std::vector<LeasedPage> accept_pages(std::map<TenantId, Holding>& holdings, const wire::Extents& pages,
                                       uint32_t allowance);
  // Follows the addition of `page_count` pages of `grant` to its tenant's holding. Returns its request, if
  // that is open.
  const OpenRequest* record_grant(const wire::Grant& grant, uint32_t page_count);
  void apply_grant(const wire::Grant& grant);
  void apply_replica_grant(const wire::Grant& grant);
  void apply_promotion(const wire::Grant& promotion);
  void apply_transfer(const wire::TransferLease& transfer);
  void apply_recall(const wire::Extents& recall);
  void apply_outcome(const wire::Outcome& outcome);
  void apply_notice(const wire::Notice& notice);
  // Starts to act on a new notice.
  void plan_evacuation();
  // Does nothing if the lender takes all of the tenant's pages in any case.
  void request_cold_pages(TenantId tenant);
  void schedule_evacuations();
  uint32_t count_due_pages() const;
  // Asks for a measurement if a notice has time left to use it.
  void measure_transfer_rate();
  void record_unreplaced_pages(TenantId tenant, uint32_t page_count);
  void retransmit_requests(TimePoint answered_send_time);
  void update_holdings();
  // Removes those of `pages` that the tenant holds with the same generation, and returns them.
  std::vector<LeasedPage> remove_pages(std::map<TenantId, Holding>& holdings, TenantId tenant,
                                       std::span<const LeasedPage> pages);
  void emit_drop(TenantId tenant, std::span<const LeasedPage> pages, Cause cause);
  std::vector<LeasedPage> drop_replica_pages(TenantId tenant, std::span<const LeasedPage> pages, Cause cause);
  std::vector<LeasedPage> drop_pages(TenantId tenant, std::span<const LeasedPage> pages, Cause cause,
                                     const std::string& reason);
  void return_pages(TenantId tenant, std::vector<LeasedPage> pages);
  void finish_request(TenantId tenant, const wire::Outcome* outcome);
  TimePoint get_request_deadline(const OpenRequest& request) const;
  // TimePoint::max() if the request is overdue already, or cannot become so.
  TimePoint get_overdue_time(const OpenRequest& request) const;
  void record_trade(TradeKind kind, TenantId tenant, uint32_t page_count, const TradeReason& reason);

  TrackerContext& context_;
  const LocalPool& pool_;
  const BorrowerCallbacks& callbacks_;
  NodeIdentity lender_;
  uint64_t id_;
  std::map<TenantId, Holding> holdings_;  // None is empty.
  std::map<TenantId, OpenRequest> requests_;
  uint64_t digest_ = 0;
  TimePoint start_time_;
  Duration term_;  // The shorter of the two servers'.
  TimePoint deadline_;
  bool is_reachable_ = true;
  TimePoint penalty_end_time_ = TimePoint::max();   // While the lender is avoided as slow.
  TimePoint renewed_send_time_ = TimePoint::min();  // Of the latest heartbeat that the lender has answered.
  TimePoint heartbeat_time_;                        // When the next heartbeat is due.
  wire::Heartbeat heartbeat_;                       // The next one, with its requests, returns and flags.
  uint64_t heartbeat_sequence_ = 0;
  TimePoint last_send_time_;
  uint64_t applied_sequence_ = 0;
  bool is_confirmed_ = false;  // The first grant is acknowledged at once; see get_unconfirmed_validity.
  uint64_t last_request_id_ = 0;
  double measured_bytes_per_second_ = std::numeric_limits<double>::infinity();
  TimePoint measurement_time_ = TimePoint::max();  // When the next one is due.
  TimePoint last_measurement_time_ = TimePoint::min();
  double last_sample_bytes_per_second_ = std::numeric_limits<double>::infinity();
  TimePoint last_sample_time_ = TimePoint::min();   // When it ended.
  TimePoint late_renewal_time_ = TimePoint::min();  // When the latest late renewal arrived.
  Supply lender_supply_;
  uint32_t borrower_count_ = 0;           // Of the lender, from the latest renewal.
  std::map<TenantId, Holding> replicas_;  // Only their `pages` are used. None is empty.
  std::map<TenantId, ReplicaRequest> replica_requests_;
  TimePoint supply_time_;  // When `lender_supply_` arrived.
  // The pages of moving tenants. They are leased to this server, but no cache uses them. None is empty.
  std::map<TenantId, Holding> transit_pages_;
  std::map<TenantId, Claim> claims_;
  uint32_t lender_version_ = 0;               // Of the tracker protocol, from the latest renewal.
  TimePoint polled_time_ = TimePoint::min();  // The latest argument of poll_renewal.
};

}  // namespace memtide
