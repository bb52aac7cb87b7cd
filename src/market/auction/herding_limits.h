// Gossip tells every server about the same last offers. These two rules keep the requests at one lender from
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
