// Finds replica pages for a tenant, and buys those that are to take the place of its other pages.
#pragma once

#include <random>
#include <span>

#include "cluster/core/policy.h"
#include "market/valuation/tenant_account.h"

namespace memtide {

// Requests the replica pages that the tenant's cache lacks, each outside the rack of its first copy. A host
// gets more than its share by get_replica_host_count only if no other can. Does nothing while such a request
// is open.
void request_replicas(Market& market, const TenantAccount& account, std::span<const BorrowedLease> leases,
                      std::mt19937_64& random);
// Ends the smallest leases that hold only replicas, while the tenant has more than kMaxLendersPerTenant
// lenders.
void limit_replica_lenders(Market& market, TenantId tenant, std::span<const BorrowedLease> leases);
// Buys up to `page_count` of the replicas of the tenant's pages at `first_lender`, or of lost pages if that
// is 0. Returns the count that it has requested, or can request after the outcome of an open request.
uint32_t promote_replicas(Market& market, const TenantAccount& account, std::span<const BorrowedLease> leases,
                          Incarnation first_lender, uint32_t page_count);
// Buys all replicas whose first copy is lost or unreachable, whatever the tenant's demand is, since their
// hosts revoke replicas without notice. Returns the count, as promote_replicas does.
uint32_t promote_only_copies(Market& market, const TenantAccount& account,
                             std::span<const BorrowedLease> leases);

}  // namespace memtide
