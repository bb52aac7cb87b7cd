// Gossip tells every server about the same last offers. These rules keep the requests at one lender from
// growing with the fleet. Not thread-safe.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "cluster/core/policy.h"
#include "market/auction/lender_selector.h"

namespace memtide {

// A lender that many tenants are asking for much of its idle memory withdraws its offer, which sends them
// elsewhere before it has to refuse them.
class LenderLoad {
 public:
  void record_request(LeaseId lease, uint32_t page_count, TimePoint now);
  bool is_overloaded(uint32_t idle_pages, uint32_t member_count, TimePoint now) const;

 private:
  struct Request {
    uint32_t page_count = 0;
    TimePoint time;
  };

  std::map<LeaseId, Request> requests_;  // The last one of each recent requester.
};

// An offer of idle pages circulates for seconds after they are gone, and once idle memory has run out nearly
// all offers are such. So while most of its requests for idle pages are refused, a server believes only the
// offers that are newer than the last refusal, or much larger than the refused ones. A lender that still has
// idle pages states them again in each round of gossip.
class RefusalHistory {
 public:
  // Ignores a candidate without idle pages.
  void record_request(TenantId tenant, const LenderCandidate& candidate);
  void record_outcome(const RequestOutcome& outcome, TimePoint now);
  bool has_many_refusals(uint32_t member_count, TimePoint now) const;
  // These two require has_many_refusals.
  void remove_stale_offers(std::vector<Offer>& offers) const;
  // After a refusal, erases the idle candidates of a similar size for up to 2 s. Current lenders are
  // included.
  void apply_backoff(std::vector<LenderCandidate>& candidates, TimePoint now) const;

 private:
  bool resembles_refused_offer(uint32_t idle_pages) const;

  std::map<std::pair<TenantId, Incarnation>, uint32_t> offered_pages_;  // Of the open requests.
  uint32_t score_ = 0;              // The refusals that later grants have not offset.
  uint32_t max_refused_pages_ = 0;  // Since `score_` was 0.
  TimePoint refusal_time_;
};

struct OfferBuyer {
  uint64_t seed = 0;  // Differs between all tenants of the fleet.
  uint32_t size_pages = 0;
  bool was_refused = false;  // By its last request.
};

// While buyers compete, erases a random part of the offers that have had time to spread, so that each is
// pursued by as many servers as it can supply. The choice changes once a second.
void sample_offers(std::vector<Offer>& offers, uint32_t member_count, const OfferBuyer& buyer, TimePoint now);
// Erases the new lenders that are not among `thinned_offers`. If that would erase all idle ones, they stay
// for a buyer that `needs_idle_offers`, or that would take a remaining lender's live pages.
void thin_candidates(std::vector<LenderCandidate>& candidates, std::span<const Offer> thinned_offers,
                     absl::FunctionRef<bool()> needs_idle_offers);

}  // namespace memtide
