// Chooses the lenders that one tenant asks for pages. Gossip is only a hint, so a lender's answer overrides
// its offer for a while. Not thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <random>
#include <span>
#include <vector>

#include "cluster/core/policy.h"
#include "market/valuation/price.h"

namespace memtide {

// Each lease costs heartbeats, and each lender is one more that can fail.
inline constexpr size_t kMaxLendersPerTenant = 32;

struct LenderCandidate {
  Incarnation lender = 0;
  Price price;  // With its one-off cost amortized.
  uint32_t idle_pages = 0;
  uint32_t lease_pages = 0;  // That the tenant holds there.
  RackId rack = 0;
  uint32_t rack_pages = 0;   // That it holds in that rack.
  TimePoint supply_time;     // When the lender stated its supply.
  bool has_session = false;  // A tenant of this server has pages there, so renewals repeat that statement.
};

class LenderSelector {
 public:
  // The lenders that have pages for `tenant`, including those at which it has an open request. `leases` are
  // those of all of the server's tenants.
  std::vector<LenderCandidate> list_candidates(TenantId tenant, std::span<const BorrowedLease> leases,
                                               std::span<const Offer> offers, double demand_seconds,
                                               TimePoint now);
  // Picks among the candidates up to `price_limit` that have no open request. It prefers the tenant's
  // lenders, and then the server's, since each further one costs connections and heartbeats.
  std::optional<LenderCandidate> choose_lender(std::span<const LenderCandidate> candidates,
                                               const Price& price_limit, const TenantState& tenant,
                                               std::mt19937_64& random) const;

  void record_request(Incarnation lender, const Price& price_limit);
  void record_outcome(const RequestOutcome& outcome, TimePoint now, std::mt19937_64& random);

  void visit_state(auto& visit) { visit(contacts_); }

 private:
  struct Contact {
    void visit_state(auto& visit) {
      visit(has_open_request, price_limit, quoted_price, quote_end_time, refusal_count, timeout_time);
    }

    bool has_open_request = false;
    Price price_limit;  // Of the last request.
    Price quoted_price;
    TimePoint quote_end_time;
    uint32_t refusal_count = 0;                 // Consecutive.
    TimePoint timeout_time = TimePoint::max();  // If the last request has timed out.
  };

  // Ends the backoff from each lender that has stated an offer since its request timed out.
  void end_timeout_backoffs(std::span<const Offer> offers);

  std::map<Incarnation, Contact> contacts_;
};

// Limits what the failure of one rack or lender costs, as far as others have ample idle pages. Erases the
// candidates that hold too many of the tenant's pages, or whose rack does, and returns the most pages for one
// request. `page_count` is all that the tenant is about to request.
uint32_t spread_candidates(std::vector<LenderCandidate>& candidates, const TenantState& tenant,
                           uint32_t page_count);

// Divides a return of `page_count` pages among one tenant's `leases`. Empty pages go first, since they need
// no transfer, and then those of the largest lease, which keeps the rest spread.
std::map<Incarnation, uint32_t> choose_returned_pages(std::vector<BorrowedLease> leases, uint32_t page_count);

// The lowest price among `candidates`, or kUnavailablePrice.
Price find_lowest_price(std::span<const LenderCandidate> candidates);
// Prices up to this count as equal to the lowest one, so that locality and current lenders decide. A borrower
// that is outbid within the margin would not buy the lowest one instead.
Price compute_price_limit(std::span<const LenderCandidate> candidates, double margin);

}  // namespace memtide
