#include "market/auction/herding_limits.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/arithmetic.h"
#include "base/hash.h"
#include "market/valuation/pacing.h"

namespace memtide {
namespace {

// A request and the renewals that follow it take about this long to show in gossip.
constexpr Duration kLoadInterval = 2 * kLeadTime;
// More requesting tenants than this within kLoadInterval are a herd.
constexpr uint32_t kMaxRequesterCount = 16;
// A lender that can grant each of them this many more requests has no need to send them elsewhere.
constexpr uint64_t kMinRequestRounds = 4;
// In a smaller fleet every server knows most offers, and there are too few buyers for a herd.
constexpr uint32_t kMinHerdingMemberCount = 64;
// Idle pages are scarce if a server's offers together have fewer than this multiple of the buyer's size.
constexpr uint64_t kScarceIdleSizes = 8;
// A refusal offsets this many grants, so the score falls while under a fifth of the requests are refused.
constexpr uint32_t kRefusalScore = 4;
// Fewer refusals in a row also occur while idle pages are plentiful. Each further such score doubles the
// pause.
constexpr uint32_t kManyRefusalsScore = 3 * kRefusalScore;
constexpr uint32_t kMaxRefusalScore = 4 * kManyRefusalsScore;
// Twice the longest pause.
constexpr Duration kRefusalLifetime = 16 * kLeadTime;
// Refusals say nothing about an offer of more than this multiple of the refused ones.
constexpr double kExceptionalSizeFactor = 4;
constexpr double kRefusedSizeWeight = 0.25;  // Of the latest one in their mean.
// Scarcity outlasts the refusals that show it, since its rule prevents most of them.
constexpr Duration kScarcityDuration = std::chrono::minutes(1);
// So many idle pages, as a share of the buyer's size, outlast the requests of a second.
constexpr double kAmpleSizeShare = 1.0 / 8;
// Prices rise with the bids, so one that a bid has only just passed is usually above it again.
constexpr double kMinBidFactor = 1.3;
// A busy tenant reports, and so may request pages, every 100 ms.
constexpr Duration kMaxSupplyAge = std::chrono::milliseconds(110);
// Of the 24 idle offers that a server knows. With fewer, they may be all that the fleet has.
constexpr uint32_t kMinCommonOfferCount = 12;

}  // namespace

void LenderLoad::record_request(LeaseId lease, uint32_t page_count, TimePoint now) {
  std::erase_if(requests_, [&](const auto& entry) { return now - entry.second.time > kLoadInterval; });
  requests_[lease] = {page_count, now};
}

bool LenderLoad::is_overloaded(uint32_t idle_pages, uint32_t member_count, TimePoint now) const {
  uint32_t requester_count = 0;
  uint64_t requested_pages = 0;
  for (const auto& [lease, request] : requests_) {
    if (now - request.time > kLoadInterval) continue;
    ++requester_count;
    requested_pages += request.page_count;
  }
  return member_count >= kMinHerdingMemberCount && requester_count > kMaxRequesterCount &&
         idle_pages < kMinRequestRounds * requested_pages;
}

void RefusalHistory::record_request(TenantId tenant, const LenderCandidate& candidate) {
  offered_pages_[{tenant, candidate.lender}] = candidate.idle_pages;
}

void RefusalHistory::remove_tenant(TenantId tenant) {
  std::erase_if(offered_pages_, [&](const auto& request) { return request.first.first == tenant; });
}

void RefusalHistory::record_outcome(const RequestOutcome& outcome, TimePoint now) {
  const auto request = offered_pages_.extract({outcome.tenant, outcome.lender});
  if (request.empty() || outcome.has_timed_out) return;
  if (outcome.granted_pages > 0) {
    score_ = subtract_saturating(score_, 1U);
    return;
  }
  if (now >= refusal_time_ + kRefusalLifetime) score_ = 0;
  if (request.mapped() > 0 || score_ == 0) {
    refused_page_log_ =
        std::lerp(refused_page_log_, std::log2(1.0 + request.mapped()), score_ == 0 ? 1 : kRefusedSizeWeight);
  }
  score_ = std::min(score_ + kRefusalScore, kMaxRefusalScore);
  refusal_time_ = now;
  pause_end_time_ =
      now + to_duration(to_seconds(kLeadTime) * std::exp2((1.0 * score_ / kManyRefusalsScore) - 1));
}

bool RefusalHistory::has_many_refusals(uint32_t member_count, TimePoint now) const {
  return member_count >= kMinHerdingMemberCount && score_ >= kManyRefusalsScore &&
         now < refusal_time_ + kRefusalLifetime;
}

void RefusalHistory::remove_stale_offers(std::vector<Offer>& offers) const {
  std::erase_if(offers, [&](const Offer& offer) {
    return offer.supply.idle_pages > 0 && !is_exceptional(offer.supply.idle_pages);
  });
}

bool RefusalHistory::allows_request(const LenderCandidate& candidate, TimePoint now) const {
  return is_exceptional(candidate.idle_pages) || (now >= pause_end_time_ && offered_pages_.empty());
}

bool RefusalHistory::has_recent_refusal(TimePoint now) const {
  return now < refusal_time_ + kScarcityDuration;
}

bool RefusalHistory::is_outdated(const LenderCandidate& candidate, const TenantState& tenant,
                                 TimePoint now) const {
  if (candidate.price.is_idle() && !has_recent_refusal(now)) return false;
  const bool is_ample = candidate.idle_pages >= kAmpleSizeShare * tenant.settings.size_pages;
  const bool can_wait = !is_ample && (candidate.has_session || !candidate.price.is_idle());
  return (can_wait && now > candidate.supply_time + kMaxSupplyAge) ||
         std::ranges::any_of(offered_pages_,
                             [&](const auto& request) { return request.first.second == candidate.lender; });
}

bool RefusalHistory::is_exceptional(uint32_t idle_pages) const {
  return idle_pages > kExceptionalSizeFactor * std::exp2(refused_page_log_);
}

bool is_marginal(const LenderCandidate& candidate, const Price& bid) {
  return !candidate.price.is_idle() && bid.hits_per_second < kMinBidFactor * candidate.price.hits_per_second;
}

void ignore_transient_pages(Supply& supply) {
  if (supply.idle_pages > kMarginPages) return;
  supply.lendable_pages = subtract_saturating(supply.lendable_pages, std::exchange(supply.idle_pages, 0));
}

bool is_gossip_slow(uint32_t member_count) { return member_count >= kMinHerdingMemberCount; }

void remove_rare_replica_offers(std::vector<Offer>& offers, uint32_t member_count, std::mt19937_64& random) {
  if (member_count < kMinHerdingMemberCount) return;
  const auto host_count = static_cast<uint32_t>(
      std::ranges::count_if(offers, [](const Offer& offer) { return offer.supply.replica_pages > 0; }));
  if (host_count < kMinCommonOfferCount && random() % member_count >= host_count) offers.clear();
}

bool is_filling_host(const Supply& supply, uint32_t page_count, const TenantState& tenant,
                     uint32_t member_count) {
  return member_count >= kMinHerdingMemberCount && supply.replica_pages == 0 &&
         supply.idle_pages < page_count + (tenant.settings.size_pages / 2);
}

uint32_t get_replica_host_count(uint32_t member_count) {
  return member_count < kMinHerdingMemberCount ? 4 : 2;
}

void sample_offers(std::vector<Offer>& offers, uint32_t member_count, const OfferBuyer& buyer,
                   TimePoint now) {
  if (member_count < kMinHerdingMemberCount) return;
  uint64_t idle_pages = 0;
  for (const Offer& offer : offers) idle_pages += offer.supply.idle_pages;
  // A buyer that can afford no offer is never refused, but would compete for the next idle pages.
  const bool is_scarce = idle_pages < kScarceIdleSizes * buyer.size_pages;
  if (!buyer.was_refused && !is_scarce) return;

  // Below 1 for as many servers as the lender can supply with their longest lead.
  const auto draw_rank = [&, interval_index = now.time_since_epoch() / kLoadInterval](const Offer& offer) {
    const double buyer_count = offer.supply.idle_pages / (buyer.size_pages * kBatchSizeShare * kMaxLeadTimes);
    return std::ldexp(hash_integer(offer.lender + interval_index, buyer.seed), -64) * member_count /
           std::max(1.0, buyer_count);
  };
  // While idle pages are plentiful, one offer stays, so that the buyer takes no live pages instead.
  double max_rank = 1;
  if (!is_scarce) {
    double min_rank = member_count;
    for (const Offer& offer : offers) {
      if (offer.supply.idle_pages > 0) min_rank = std::min(min_rank, draw_rank(offer));
    }
    max_rank = std::max(max_rank, min_rank);
  }
  std::erase_if(offers, [&](const Offer& offer) {
    return now - offer.time >= kLeadTime && draw_rank(offer) > (offer.supply.idle_pages > 0 ? max_rank : 1);
  });
}

void thin_candidates(std::vector<LenderCandidate>& candidates, std::span<const Offer> thinned_offers,
                     absl::FunctionRef<bool()> needs_idle_offers) {
  const auto is_visible = [&](const LenderCandidate& candidate) {
    return candidate.has_session || std::ranges::count(thinned_offers, candidate.lender, &Offer::lender) > 0;
  };
  const auto has_candidate = [&](bool expects_visible, bool expects_idle) {
    return std::ranges::any_of(candidates, [&](const LenderCandidate& candidate) {
      return is_visible(candidate) == expects_visible && candidate.price.is_idle() == expects_idle;
    });
  };
  const bool hides_all_idle_pages = has_candidate(false, true) && !has_candidate(true, true);
  const bool keeps_idle_pages = hides_all_idle_pages && (has_candidate(true, false) || needs_idle_offers());
  std::erase_if(candidates, [&](const LenderCandidate& candidate) {
    return !is_visible(candidate) && !(keeps_idle_pages && candidate.price.is_idle());
  });
}

}  // namespace memtide
