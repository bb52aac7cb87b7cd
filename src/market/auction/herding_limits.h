// Gossip tells every server about the same last offers. These rules keep the requests at one lender from
// growing with the fleet. Not thread-safe.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <random>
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

  void visit_state(auto& visit) { visit(requests_); }

 private:
  struct Request {
    void visit_state(auto& visit) { visit(page_count, time); }

    uint32_t page_count = 0;
    TimePoint time;
  };

  std::map<LeaseId, Request> requests_;  // The last one of each recent requester.
};

// When memory is scarce, many servers pursue each offer, and all but one are refused. So they back off as the
// stations of a shared medium do: a server that is refused in more than a fifth of its requests makes one at
// a time, and pauses after each refusal, for longer the more often that happens.
class RefusalHistory {
 public:
  void record_request(TenantId tenant, const LenderCandidate& candidate);
  void record_outcome(const RequestOutcome& outcome, TimePoint now);
  // Its open requests get no outcome.
  void remove_tenant(TenantId tenant);
  bool has_many_refusals(uint32_t member_count, TimePoint now) const;
  // These two require has_many_refusals.
  // Erases the gossiped offers of idle pages, unless they are exceptional. The lender's own tenants and
  // borrowers learn of such pages first, and take them.
  void remove_stale_offers(std::vector<Offer>& offers) const;
  // False during a pause or an open request, unless `candidate` is exceptional.
  bool allows_request(const LenderCandidate& candidate, TimePoint now) const;

  void visit_state(auto& visit) {
    visit(offered_pages_, score_, refused_page_log_, refusal_time_, pause_end_time_);
  }
  // True within a minute of a refusal.
  bool has_recent_refusal(TimePoint now) const;
  // Other requests may have taken its pages since it stated them. For idle pages this requires
  // has_recent_refusal, and an offer's age counts only if a renewal will replace it.
  bool is_outdated(const LenderCandidate& candidate, const TenantState& tenant, TimePoint now) const;

 private:
  // True for many more idle pages than the refused offers had, as at a server that has just joined.
  bool is_exceptional(uint32_t idle_pages) const;

  std::map<std::pair<TenantId, Incarnation>, uint32_t>
      offered_pages_;            // The idle ones, of the open requests.
  uint32_t score_ = 0;           // Rises with each refusal, and falls with each grant.
  double refused_page_log_ = 0;  // The moving mean of log2(1 + idle pages) of the refused offers.
  TimePoint refusal_time_ = TimePoint::min();
  TimePoint pause_end_time_;
};

// True for live pages whose price may have passed `bid` by now.
bool is_marginal(const LenderCandidate& candidate, const Price& bid);

// Leaves only the live pages of a supply with the few idle pages by which a cache's use varies. A buyer that
// will not ask for those must not take them for the price to beat.
void ignore_transient_pages(Supply& supply);
// True in a large fleet, where such pages are gone before gossip has spread their offer.
bool is_gossip_slow(uint32_t member_count);

// In a large fleet, the few servers that have room for replicas are known to all others, whose replicas can
// wait. Erases all offers with a probability that rises as such servers become rare.
void remove_rare_replica_offers(std::vector<Offer>& offers, uint32_t member_count, std::mt19937_64& random);

// True in a large fleet for a host that is running out of idle pages, so that `page_count` replicas there
// should not replace pages under notice. Ordinary requests prefer the larger offers, which would otherwise
// outlast the rest and draw a herd.
bool is_filling_host(const Supply& supply, uint32_t page_count, const TenantState& tenant,
                     uint32_t member_count);

// Promotions turn replicas into first copies, so no host gets copies of more than one in this many of a
// tenant's remote pages. It is lower in a large fleet, where further hosts raise the peak of requests at one
// lender. See journal/replicas-check.md.
uint32_t get_replica_host_count(uint32_t member_count);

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
