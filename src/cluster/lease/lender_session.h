// The lender's record of one borrower: its leases, and the ordered log of changes that the borrower has
// not acknowledged yet. Every page that it takes back is fenced and left in escrow for the caller.
// Not thread-safe.
#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/lease/local_pool.h"

namespace memtide {

// What the sessions of one lender have changed, so that no step has to visit the others.
struct SessionChanges {
  void visit_state(auto& visit) { visit(due_renewals, changed_leases); }

  std::vector<Incarnation>
      due_renewals;  // Includes every change that makes a session's next deadline earlier.
  absl::btree_set<Incarnation> changed_leases;  // Since the policy was last told.
};

class LenderSession {
 public:
  struct Notice {
    bool is_for_owner() const { return destination.tenant != kNoTenant && !is_optional; }

    void visit_state(auto& visit) {
      visit(page_count, deadline, destination, expiry, progress_timeout, is_optional, is_conditional,
            sequence, start_time);
    }

    uint32_t page_count = 0;
    // As announced to the borrower. That of a drain or a reload follows `expiry`, so others can replace it.
    TimePoint deadline;
    PageDestination destination;
    TimePoint expiry;             // When the remaining pages are fenced, unless the notice is canceled.
    Duration progress_timeout{};  // Each returned page moves `expiry` at least this far ahead.
    // The pages are for a buyer and not for their owner, so an unacknowledged notice is canceled at `expiry`.
    bool is_optional = false;
    // Canceled at `expiry` even if acknowledged. Its `deadline` is much later, so the borrower evicts
    // nothing.
    bool is_conditional = false;
    uint64_t sequence = 0;  // Of the change that has announced it.
    TimePoint start_time;
  };
  using PageSet = absl::btree_set<std::pair<LeaseGeneration, PageIndex>>;
  struct Lease {
    uint32_t get_pending_recall_page_count() const;
    TimePoint get_notice_expiry() const;
    uint32_t get_unrecalled_page_count() const { return pages.size() - get_pending_recall_page_count(); }

    void visit_state(auto& visit) {
      visit(tenant_name, owner, pages, empty_pages, cold_pages, cold_page_expiry, notices, last_grant_time,
            bid, replica_pages);
    }

    std::string tenant_name;
    OwnerId owner = kNoOwner;
    PageSet pages;
    wire::Extents empty_pages;  // From the latest heartbeat, unless a later grant has outdated them.
    wire::Extents cold_pages;   // The latest list, likewise. It expires, since the borrower rewrites pages.
    TimePoint cold_page_expiry;
    std::vector<Notice> notices;  // By deadline. They never add up to more than `pages`.
    TimePoint last_grant_time;
    std::string bid;
    PageSet replica_pages;  // Of the same `owner`. Notices, bids and hints concern only `pages`.
  };

  // `message` is the session's first heartbeat.
  LenderSession(TrackerContext& context, LocalPool& pool, SessionChanges& session_changes,
                const wire::Control& message);

  // False for a stale or repeated heartbeat, which must then be ignored.
  bool is_new_heartbeat(const wire::Heartbeat& heartbeat) const;
  // Renews the term, and applies the acknowledgement, bids, returns and inventory.
  std::vector<PageBatch> apply_heartbeat(const wire::Heartbeat& heartbeat);

  // True unless the tenant's lease is under notice or the session would exceed kMaxSessionPages.
  bool can_grant(TenantId tenant, uint32_t page_count) const;
  // The descriptors that are set aside for the borrower. With 0 it is refused, and sees no supply.
  void set_connection_count(uint64_t count) { connection_count_ = count; }
  uint64_t get_connection_count() const { return connection_count_.value_or(0); }
  // Leases pages from escrow, none of them quarantined.
  void grant_pages(const wire::Request& request, std::vector<PageIndex> pages);
  // Those of the request's `promoted_pages` that are still its tenant's replica pages.
  std::vector<LeasedPage> find_promotable_pages(const wire::Request& request) const;
  // Takes some of those.
  void promote_pages(const wire::Request& request, std::vector<LeasedPage> pages);
  // Those of the claim's pages that this borrower still holds.
  std::vector<LeasedPage> find_claimed_pages(const wire::TransferClaim& claim) const;
  // True if this borrower's latest heartbeat has authorized `destination` to make `claim`.
  bool is_authorized(const wire::TransferClaim& claim, Incarnation destination) const;
  // Moves the result of find_claimed_pages to escrow without a fence, and returns it with its notices.
  Lease detach_pages(TenantId tenant, std::vector<LeasedPage> pages);
  // Leases the result of another session's detach_pages, which may be empty, and answers `claim`.
  void attach_pages(const wire::TransferClaim& claim, const Lease& detached);
  void finish_request(uint64_t request_id, std::string quote);

  // Takes back the pages that cost the borrower the least, and quarantines them.
  std::vector<PageIndex> recall_pages(TenantId tenant, uint32_t page_count);
  // Takes back up to `page_count` replica pages, the newest first, and quarantines them.
  std::vector<PageBatch> revoke_replica_pages(uint32_t page_count);
  // Returns the page count that the notice covers.
  uint32_t add_notice(TenantId tenant, Notice notice);
  void cancel_notices(PageDestination destination);
  // Cancels the notices for the owner `receiver` if is_overdue(). Returns their page count.
  uint32_t cancel_overdue_notices(TenantId receiver);
  std::vector<PageBatch> enforce_notices();
  // Recalls all pages. Their quarantine outlasts the borrower's use of them, even if its clock is slow.
  std::vector<PageBatch> expire_leases();
  // Takes back all pages. Requires that the borrower has stopped using them, or that none is lent again.
  std::vector<PageBatch> end_session();

  // Sends a renewal if there is a heartbeat to answer or a change to announce.
  void flush_renewal(uint32_t borrower_count);
  void send_close();
  void send_upgrade_notice() const;

  uint64_t get_id() const { return id_; }
  const std::string& get_borrower_address() const { return borrower_address_; }
  const std::string& get_borrower_name() const { return borrower_name_; }
  const std::map<TenantId, Lease>& get_leases() const { return leases_; }
  uint32_t get_page_count() const;  // Without replica pages.
  uint32_t get_replica_page_count() const;
  // Fenced pages whose recall the borrower has not acknowledged.
  uint32_t get_quarantined_page_count() const;
  bool has_notices() const;
  // True from the cancellation of an unacknowledged or overdue notice until the next heartbeat.
  bool is_silent() const { return is_silent_; }
  // True from get_overdue_time() until the next heartbeat.
  bool is_overdue() const { return is_overdue_; }
  TimePoint get_lease_expiry() const { return lease_expiry_; }
  // By then the borrower has stopped using all pages.
  TimePoint get_session_expiry() const { return session_expiry_; }
  TimePoint get_next_deadline() const;

  void visit_state(auto& visit) {
    visit(borrower_, id_, borrower_address_, borrower_name_, leases_, digest_, term_start_, lease_expiry_,
          session_expiry_, heartbeat_sequence_, heartbeat_send_time_, changes_, last_sequence_,
          sent_sequence_, acknowledged_generation_, is_renewal_due_, needs_inventory_, is_silent_,
          is_overdue_, connection_count_, authorizations_);
  }

 private:
  struct PendingChange {
    void visit_state(auto& visit) { visit(change, digest_delta, granted_generation, quarantined_pages); }

    wire::Change change;
    uint64_t digest_delta = 0;
    LeaseGeneration granted_generation = 0;
    std::vector<PageIndex> quarantined_pages;
  };

  wire::Control make_message() const;
  void renew_term(const wire::Heartbeat& heartbeat);
  void schedule_renewal();
  PendingChange& append_change();
  void acknowledge_changes(uint64_t sequence);
  // Restarts its `progress_timeout`.
  void extend_notice(Notice& notice) const;
  bool is_acknowledged(const Notice& notice) const;
  // When an owner's notice has been unacknowledged for kOverdueDelay, or is within that time of its expiry.
  TimePoint get_overdue_time() const;
  void record_page_hints(const wire::Heartbeat& heartbeat);
  void announce_notices(TenantId tenant, const Lease& lease);
  Lease& open_lease(const wire::Request& request);
  // Starts the lease's next grant or promotion.
  void renew_bid(Lease& lease, const wire::Request& request) const;
  // Fences `pages`, and moves them from `source`, which is a set of `lease`, to escrow.
  std::vector<PageIndex> fence_pages(TenantId tenant, const Lease& lease, PageSet& source,
                                     std::span<const LeasedPage> pages);
  // Quarantines fenced pages, and tells the borrower.
  void announce_recall(TenantId tenant, std::vector<LeasedPage> pages);
  // Fences pages of `lease`, moves them to escrow, and assigns them to its notices in order.
  std::vector<PageBatch> remove_pages(TenantId tenant, Lease& lease, const std::vector<LeasedPage>& pages);
  // Removes pages of `lease`, quarantines them and tells the borrower.
  std::vector<PageBatch> quarantine_pages(TenantId tenant, Lease& lease, uint32_t page_count);
  void accept_returns(TenantId tenant, std::vector<LeasedPage> pages, std::vector<PageBatch>& batches);
  void reconcile_inventory(const wire::Heartbeat& heartbeat, std::vector<PageBatch>& batches);
  uint64_t get_acknowledged_digest() const;

  TrackerContext& context_;
  LocalPool& pool_;
  SessionChanges& session_changes_;
  Incarnation borrower_;
  uint64_t id_;
  std::string borrower_address_;
  std::string borrower_name_;
  std::map<TenantId, Lease> leases_;
  uint64_t digest_ = 0;
  TimePoint term_start_;  // The borrower sent its latest heartbeat no later than this.
  TimePoint lease_expiry_;
  TimePoint session_expiry_;
  uint64_t heartbeat_sequence_ = 0;
  int64_t heartbeat_send_time_ = 0;
  std::deque<PendingChange> changes_;  // The last has last_sequence_.
  uint64_t last_sequence_ = 0;
  uint64_t sent_sequence_ = 0;
  LeaseGeneration acknowledged_generation_ = 0;  // The borrower has applied each grant up to this generation.
  bool is_renewal_due_ = false;
  bool needs_inventory_ = false;
  bool is_silent_ = false;
  bool is_overdue_ = false;
  std::optional<uint64_t> connection_count_;  // From the first request on.
  std::vector<wire::TransferAuthorization> authorizations_;
};

}  // namespace memtide
