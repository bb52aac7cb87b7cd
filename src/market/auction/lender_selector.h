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
#include "market/valuation/market_options.h"
#include "market/valuation/price_schedule.h"

namespace memtide {

inline constexpr size_t kMaxLendersPerTenant = 32;

struct LenderCandidate {
  Incarnation lender = 0;
  float price = 0;
  uint32_t idle_pages = 0;
  uint32_t lease_pages = 0;  // That the tenant holds there.
};

class LenderSelector {
 public:
  // The lenders that have pages for `tenant`, including those at which it has an open request.
  std::vector<LenderCandidate> list_candidates(TenantId tenant, std::span<const BorrowedLease> leases,
                                               std::span<const Offer> offers, TimePoint now);
  // Picks among the candidates up to `price_limit` that have no open request.
  std::optional<LenderCandidate> choose_lender(std::span<const LenderCandidate> candidates, float price_limit,
                                               const TenantState& tenant, LenderSelection selection,
                                               std::mt19937_64& random) const;

  void record_request(Incarnation lender, float price_limit);
  void record_outcome(const RequestOutcome& outcome, TimePoint now, std::mt19937_64& random);

 private:
  struct Contact {
    bool has_open_request = false;
    float price_limit = 0;  // Of the last request.
    float quoted_price = 0;
    TimePoint quote_end_time;
    uint32_t refusal_count = 0;                 // Consecutive.
    TimePoint timeout_time = TimePoint::max();  // If the last request has timed out.
  };

  // Ends the backoff from each lender that has stated an offer since its request timed out.
  void end_timeout_backoffs(std::span<const Offer> offers);

  std::map<Incarnation, Contact> contacts_;
};

// The lowest price among `candidates`, or infinity.
float find_lowest_price(std::span<const LenderCandidate> candidates);
// Prices up to this count as equal to the lowest one, so that locality and current lenders decide.
float compute_price_limit(std::span<const LenderCandidate> candidates, float bid);

}  // namespace memtide
