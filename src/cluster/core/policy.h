// The boundary between the tracker's mechanism and its market policy. The policy decides which pages
// should move. The mechanism moves them and enforces floors, max_remote, pinning, the trading mode, zones and
// drains, by reducing or refusing an action. No policy can break a promise.
//
// Bids and quotes are serialized Protobuf messages of the policy, opaque to the mechanism.
// The tracker makes all calls on its own thread.
#pragma once

#include <chrono>
#include <compare>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "cluster/core/effects.h"
#include "cluster/core/tracker_types.h"

namespace memtide {

struct TenantReport;

inline constexpr uint32_t kMaxRequestPages = 65536;
inline constexpr size_t kMaxBidBytes = 4096;
// A request waits for the pages of a cheaper lease, so the notice of that recall is limited.
inline constexpr Duration kMaxPreemptionNotice = std::chrono::seconds(1);

// A local tenant. Its empty pages that hold replicas count as local ones, so no price depends on replicas.
struct TenantState {
  void visit_state(auto& visit) {
    visit(id, settings, local_pages, incoming_pages, arriving_pages, recall_delay, overdue_pages,
          remote_pages, pending_recall_pages, pending_recall_local_pages, leaving_pages, unreplaced_pages,
          requested_pages, overdue_requested_pages, has_overdue_request, reserved_pages);
  }

  TenantId id = kNoTenant;
  TenantSettings settings;            // `floor_pages` is at least kMinTenantPages.
  uint32_t local_pages = 0;           // Without those that it is vacating or that are under notice.
  uint32_t incoming_pages = 0;        // Local pages on their way from a transfer or a recall with notice.
  uint32_t arriving_pages = 0;        // Those of `incoming_pages` that their donor is vacating already.
  Duration recall_delay{};            // The age of the oldest notice for those, if its borrower answers.
  uint32_t overdue_pages = 0;         // Those of `incoming_pages` whose borrower is silent or late.
  uint32_t remote_pages = 0;          // Without those that it is vacating or that are under notice.
  uint32_t pending_recall_pages = 0;  // Remote and local pages under notice.
  uint32_t pending_recall_local_pages = 0;  // Included in `pending_recall_pages`.
  uint32_t leaving_pages = 0;     // Those of `pending_recall_pages` whose lender is only slow or unreachable.
  uint32_t unreplaced_pages = 0;  // Remote pages that it is vacating without a replacement.
  uint32_t requested_pages = 0;   // In requests that have no outcome yet.
  uint32_t overdue_requested_pages = 0;  // Those of `requested_pages` whose lender is silent.
  bool has_overdue_request =
      false;                    // Its lender is silent, so it counts as requested only under a reservation.
  uint32_t reserved_pages = 0;  // The operator's reservation, local and remote together; 0 if none.
};

// Identifies the pages that one remote tenant leases at this server.
struct LeaseId {
  void visit_state(auto& visit) { visit(borrower, tenant); }

  Incarnation borrower = 0;
  TenantId tenant = kNoTenant;  // Of the borrower's server.

  auto operator<=>(const LeaseId&) const = default;
};

struct LentLease {
  void visit_state(auto& visit) {
    visit(id, page_count, pending_recall_pages, last_grant_time, bid, is_silent);
  }

  LeaseId id;
  uint32_t page_count = 0;            // Without those under notice.
  uint32_t pending_recall_pages = 0;  // Recalled with notice, and not yet back.
  TimePoint last_grant_time;
  std::string bid;         // From the latest request or heartbeat.
  bool is_silent = false;  // The borrower has not answered a notice.
};

// The pages that one local tenant leases at one lender.
struct BorrowedLease {
  TenantId tenant = kNoTenant;
  Incarnation lender = 0;
  uint32_t page_count = 0;  // Without those that it is vacating or that are under notice.
  // The lender recalls these. The mechanism vacates one for each page that another lender grants, and the
  // rest just in time for the end of the notice. The pages at a slow or unreachable lender count as noticed
  // too, and have no deadline.
  uint32_t pending_recall_pages = 0;
  TimePoint last_grant_time;
  Supply lender_supply;      // From the latest renewal.
  TimePoint supply_time;     // When that arrived.
  uint32_t empty_pages = 0;  // As of the tenant's latest report, which lists a limited number.
  bool is_reachable = true;
};

// The replica pages that one local tenant leases or has requested at one lender.
struct ReplicaLease {
  TenantId tenant = kNoTenant;
  Incarnation lender = 0;
  uint32_t page_count = 0;
  uint32_t requested_pages = 0;
  bool has_open_request = false;  // For other pages, so that no promotion can be requested yet.
  Supply lender_supply;
};

// Equal for servers that fail together.
using RackId = uint64_t;

// A gossiped supply of a live member with the same zone and page size.
struct Offer {
  void visit_state(auto& visit) { visit(lender, supply, time); }

  Incarnation lender = 0;
  Supply supply;
  TimePoint time;  // When the lender stated it.
};

struct PageRequest {
  LeaseId lease;
  uint32_t page_count = 0;
  std::string bid;
};

// Where the pages for a request come from. Each source is reduced to what it can give.
struct RequestAnswer {
  struct Donation {
    void visit_state(auto& visit) { visit(donor, page_count); }

    TenantId donor = kNoTenant;
    uint32_t page_count = 0;
  };
  struct Preemption {
    void visit_state(auto& visit) { visit(lease, page_count, notice, is_conditional); }

    LeaseId lease;
    uint32_t page_count = 0;
    Duration notice{};
    // The holder has offered the pages as idle. That bid may be stale, so it keeps those that it still needs.
    bool is_conditional = false;
  };

  void visit_state(auto& visit) { visit(donations, preemptions, quote, reason); }

  std::vector<Donation> donations;
  std::vector<Preemption> preemptions;
  std::string quote;  // Passed to the borrower's policy.
  TradeReason reason;
};

// Each accepted request has exactly one outcome, within 3 seconds. Its pages arrive in batches before that.
struct RequestOutcome {
  TenantId tenant = kNoTenant;
  Incarnation lender = 0;
  uint32_t requested_pages = 0;
  uint32_t granted_pages = 0;
  bool has_timed_out = false;  // `lender_supply` and `quote` are then empty.
  Supply lender_supply;
  std::string quote;
  bool is_promotion = false;
};

// The mechanism's state. Lists are copies, in a deterministic order, and cost nothing per page.
class MarketView {
 public:
  virtual ~MarketView() = default;

  virtual TimePoint get_time() const = 0;
  virtual const NodeIdentity& get_node() const = 0;
  virtual TradingMode get_mode() const = 0;
  // False unless the mode is kFleet and there is no drain or shrinking pool.
  virtual bool can_lend() const = 0;
  // Whether the offers and the leases omit the supply of a lender because it was slow or congested.
  virtual bool has_penalized_lender() const = 0;
  virtual uint32_t get_member_count() const = 0;
  // As in TrackerSettings.
  virtual uint64_t get_max_bandwidth() const = 0;
  virtual std::vector<TenantState> get_tenants() const = 0;
  virtual std::vector<LentLease> get_lent_leases() const = 0;
  virtual std::vector<BorrowedLease> get_borrowed_leases() const = 0;
  virtual std::vector<ReplicaLease> get_replica_leases() const = 0;
  // As ReplicaLister, without the lenders that do not answer.
  virtual PagesByLender list_replica_pages(TenantId tenant, Incarnation first_lender,
                                           uint32_t max_page_count) const = 0;
  virtual RackId get_rack(Incarnation server) const = 0;
  // A random sample of the fleet's recent offers: at most 32, renewed twice a second. Up to 24 of them are
  // reserved for offers with idle pages, so that a few idle servers in a large fleet are still found.
  virtual std::vector<Offer> get_offers() const = 0;
};

// Each action returns the page count that the mechanism accepted, and shows in the view at once.
class Market : public MarketView {
 public:
  virtual uint32_t transfer_pages(TenantId donor, TenantId receiver, uint32_t page_count,
                                  const TradeReason& reason) = 0;
  // Like transfer_pages, but `donor` has `notice` to find other pages before it vacates these.
  virtual uint32_t transfer_pages_with_notice(TenantId donor, TenantId receiver, uint32_t page_count,
                                              Duration notice, const TradeReason& reason) = 0;
  // Vacates local pages of `donor` that are under notice now. Those of a reload's notice go to `receiver`,
  // unless that is kNoTenant.
  virtual uint32_t release_pending_recall_pages(TenantId donor, uint32_t page_count, TenantId receiver) = 0;
  // The donors of the next `page_count` of the receiver's `arriving_pages` stop waiting for a slow network.
  virtual void expedite_transfers(TenantId receiver, uint32_t page_count) = 0;
  // While enabled, the tenant's writers wait briefly for further local pages instead of evicting.
  virtual void set_awaits_lent_pages(TenantId tenant, bool is_enabled) = 0;
  // `lender` is any live member. A tenant has at most one open request at each lender.
  virtual uint32_t request_pages(TenantId tenant, Incarnation lender, uint32_t page_count, std::string bid,
                                 const TradeReason& reason) = 0;
  // With a `notice` of zero, `receiver` has the pages at once, and they count towards the lease's earlier
  // notices. Otherwise it gets them as the borrower returns them, and the rest when the notice ends.
  virtual uint32_t recall_pages(LeaseId lease, uint32_t page_count, TenantId receiver, Duration notice,
                                const TradeReason& reason) = 0;
  // Cancels the notices of the receiver's `overdue_pages`. Their leases are silent until the next heartbeat.
  virtual uint32_t cancel_overdue_recalls(TenantId receiver) = 0;
  // Makes the slow and congested lenders available again, and stops the moves off them.
  virtual void end_penalties() = 0;
  // Vacates and returns pages. The lender gives them to its tenants that are furthest below their size.
  virtual uint32_t return_pages(TenantId tenant, Incarnation lender, uint32_t page_count,
                                const TradeReason& reason) = 0;

  // Other servers' replicas may use most of the tenant's local pages beyond `page_count`, which are empty.
  virtual void set_replica_floor(TenantId tenant, uint32_t page_count) = 0;
  // Has no RequestOutcome. It is refused during the backoff that follows a refusal or a revocation.
  virtual uint32_t request_replica_pages(TenantId tenant, Incarnation lender, uint32_t page_count) = 0;
  // Like request_pages, for the tenant's replica `pages` at `lender`. The granted ones replace pages under
  // notice at `first_lender`, unless that is 0.
  virtual uint32_t promote_replica_pages(TenantId tenant, Incarnation lender,
                                         std::span<const LeasedPage> pages, Incarnation first_lender,
                                         std::string bid, const TradeReason& reason) = 0;
  // Drops and returns all of the tenant's replica pages at `lender`.
  virtual void end_replica_lease(TenantId tenant, Incarnation lender) = 0;
};

class MarketPolicy {
 public:
  virtual ~MarketPolicy() = default;

  virtual void on_tenant_report(TenantId tenant, const TenantReport& report, TimePoint now) = 0;
  virtual void on_request_outcome(const RequestOutcome& outcome, TimePoint now) = 0;
  // Replaces all leases of `borrower`. It precedes each call that takes a view, and follows each recall, so a
  // policy can keep its own index of the leases.
  virtual void on_leases_changed(Incarnation borrower, std::span<const LentLease> leases) = 0;

  // Acts, and returns the latest time of the next call. It is also called on the tick after a report, an
  // outcome, a notice, a loss of remote pages, a reload or an operator's command, in every mode.
  virtual TimePoint plan_trades(Market& market) = 0;
  // Called only while can_lend() is true.
  virtual RequestAnswer answer_request(const PageRequest& request, const MarketView& view) = 0;
  // The holders of up to `page_count` idle pages of this server, which a reload takes before any others.
  virtual RequestAnswer find_idle_pages(uint32_t page_count, const MarketView& view) = 0;

  // The bid for the tenant's pages at `lender`. Called for each heartbeat.
  virtual std::string get_bid(TenantId tenant, Incarnation lender, const MarketView& view) = 0;
  // Called after each plan_trades and answer_request, while can_lend() is true.
  virtual Supply get_supply(const MarketView& view) = 0;
  virtual TenantPrices get_prices(TenantId tenant) const = 0;

  // As those of the Tracker.
  virtual std::string save_state() const = 0;
  virtual Result<> restore_state(std::string_view bytes) = 0;
};

}  // namespace memtide
