// The freshest supply offers that this server has received. Peers merge their caches in each gossip exchange,
// so each cache is a changing random sample of the fleet, whose size does not depend on the fleet's.
// Not thread-safe.
#pragma once

#include <vector>

#include "cluster/core/context.h"
#include "cluster/core/policy.h"
#include "cluster/membership/member_table.h"

namespace memtide {

class OfferCache {
 public:
  OfferCache(const TrackerContext& context, const MemberTable& members)
      : context_(context), members_(members) {}

  void merge_offers(const wire::Probe& probe);
  // Applies a supply that the lender has just stated, if the cache has an offer of it.
  void refresh_offer(Incarnation lender, const Supply& supply);
  // Adds this server's own offer, and then the cached ones in order of priority.
  void encode_offers(wire::Probe& probe) const;
  std::vector<Offer> get_offers() const;

  void visit_state(auto& visit) { visit(offers_); }

 private:
  struct Entry : Offer {
    void visit_state(auto& visit) { visit(static_cast<Offer&>(*this), idle_expiry, refresh_time); }

    // Until then, other caches may hold an offer of idle pages that this entry must replace.
    TimePoint idle_expiry;
    TimePoint refresh_time = TimePoint::min();  // When the lender itself last stated `supply` in a renewal.
  };

  // Keeps the freshest entries: idle offers first, then their withdrawals, then all others.
  void trim_entries();
  bool is_current(const Offer& offer) const;

  const TrackerContext& context_;
  const MemberTable& members_;
  // An offer of no pages is kept only where it replaces another, so that it spreads as far as that did.
  std::vector<Entry> offers_;
};

}  // namespace memtide
