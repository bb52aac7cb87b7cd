// Decides how many of this server's empty pages may hold replicas, and gives them back to their tenants.
//
// A revoked page is quarantined until its holder answers. It waits in escrow meanwhile, unless a local tenant
// needs it, so the empty pages in the caches can always be sold at once. Not thread-safe.
#pragma once

#include <deque>
#include <vector>

#include "cluster/core/policy.h"
#include "cluster/lease/local_pool.h"

namespace memtide {

class ReplicaHosting {
 public:
  // How long a holder normally takes to acknowledge a revocation, at most.
  static constexpr Duration kAcknowledgementTimeout = std::chrono::milliseconds(100);

  struct Excess {
    uint32_t page_count = 0;
    uint32_t substitute_pages = 0;  // More, from holders that answer, in place of overdue ones.
  };

  ReplicaHosting(TrackerContext& context, LocalPool& pool) : context_(context), pool_(pool) {}

  void visit_state(auto& visit) { visit(revoked_, grant_time_); }

  // The tenant with the most pages for further replicas. There are none shortly after a revocation.
  RequestAnswer::Donation find_donor() const;
  void record_grant(TenantId donor, uint32_t page_count);
  // Takes up to `page_count` leased replica pages from the tenants for good, first from `seller`. Returns the
  // count.
  uint32_t sell_pages(TenantId seller, uint32_t page_count);
  // Takes replica pages in escrow whose lease has ended. They are all quarantined, or none is. They stay in
  // escrow until `holder_expiry` at most.
  void accept_pages(std::vector<PageIndex> pages, TimePoint holder_expiry);

  // The leased replica pages to revoke now. That is all of them unless `can_host`.
  Excess count_excess_pages(bool can_host);
  // Gives the tenants the accepted pages whose quarantine has ended, and any others that they need now.
  void restore_pages(bool can_host);
  // Leased or in escrow.
  uint32_t get_page_count() const;
  TimePoint get_next_deadline() const;

 private:
  struct RevokedPages {
    void visit_state(auto& visit) { visit(pages, overdue_time, holder_expiry); }

    std::vector<PageIndex> pages;
    TimePoint overdue_time;
    TimePoint holder_expiry;
  };

  uint32_t count_empty_pages(const LocalTenant& tenant) const;
  // Those of the tenant's `replica_pages` that may stay leased.
  uint32_t count_allowed_pages(const LocalTenant& tenant) const;
  // Those that its own items or another local tenant need.
  uint32_t count_urgent_pages(const LocalTenant& tenant) const;

  TrackerContext& context_;
  LocalPool& pool_;
  std::deque<RevokedPages> revoked_;  // Oldest first. None is empty.
  TimePoint grant_time_;              // No replica page is granted earlier.
};

}  // namespace memtide
