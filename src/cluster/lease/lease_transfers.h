// The borrowers' side of TransferLease, by which a tenant keeps its remote pages when it moves to another
// server.
//
// The source tells its lenders a random token, and discloses it to the destination only at the commit, when
// it has stopped using the pages. So a claim with that token proves both the source's consent and the commit,
// even if the source has died since. The source renews the pages until they are claimed, and otherwise
// returns them. Not thread-safe.
#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/lease/borrowing.h"

namespace memtide {

class LeaseTransfers {
 public:
  LeaseTransfers(TrackerContext& context, Borrowing& borrowing) : context_(context), borrowing_(borrowing) {}

  // These seven are the Tracker methods of similar names.
  Result<> check_transfer(TenantId tenant) const;
  std::vector<NodeIdentity> list_lenders(TenantId tenant) const;
  const NodeIdentity* poll_lenders(std::span<const NodeIdentity> lenders, TimePoint start_time);
  void authorize_transfer(TenantId tenant, Incarnation destination);
  void cancel_transfer(TenantId tenant);
  std::string commit_transfer(TenantId tenant);
  Result<> claim_leases(TenantId tenant, std::string_view ticket_bytes, Duration timeout);
  // A committed transfer continues.
  void remove_tenant(TenantId tenant);
  // Finishes the claims that are answered or overdue, and the commits that have expired.
  void advance_transfers();
  TimePoint get_next_deadline() const;

  void visit_state(auto& visit) { visit(commit_deadlines_, claim_deadlines_, claimed_tokens_); }

 private:
  void return_transit_pages(TenantId tenant);
  void adopt_pages(TenantId tenant);

  TrackerContext& context_;
  Borrowing& borrowing_;
  std::map<TenantId, TimePoint> commit_deadlines_;
  std::map<TenantId, TimePoint> claim_deadlines_;
  std::map<TenantId, uint64_t> claimed_tokens_;
};

}  // namespace memtide
