// Gossip tells every server about the last offers of idle pages. While servers compete for pages, each tenant
// therefore ignores a random part of the offers, so that the requests at a lender do not grow with the fleet.
// Not thread-safe.
#pragma once

#include <cstdint>
#include <vector>

#include "cluster/core/policy.h"

namespace memtide {

class OfferThinner {
 public:
  struct Buyer {
    uint64_t seed = 0;  // Differs between all tenants of the fleet.
    uint32_t size_pages = 0;
    uint32_t demand_pages = 0;
  };

  void record_refusal(TimePoint now);
  // Erases each offer with a probability that grows with its age, unless its lender has idle pages for all
  // buyers. The choice changes once a second. Erases none in a small fleet, or unless repeated refusals or a
  // scarcity of idle pages have recently shown competition.
  void thin_offers(std::vector<Offer>& offers, uint32_t member_count, const Buyer& buyer, TimePoint now);

 private:
  uint64_t refusal_count_ = 0;  // Since the last long pause between two.
  TimePoint last_refusal_time_;
  TimePoint competition_end_time_;
};

}  // namespace memtide
