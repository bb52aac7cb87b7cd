#include "market/auction/offer_thinner.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/hash.h"
#include "market/auction/lender_load.h"

namespace memtide {
namespace {

// Exceeds the longest retry delay of a buyer.
constexpr Duration kCompetitionDuration = std::chrono::seconds(30);
// A single buyer is refused too, once by each lender that it exhausts.
constexpr uint32_t kMinCompetitionRefusals = 3;
// Idle pages are scarce if all offers together have fewer than this multiple of the buyer's size.
constexpr uint64_t kScarceIdleSizes = 8;
// The factor by which the servers that know an offer multiply, unless newer offers displace it.
constexpr double kGossipGrowthPerSecond = 50;
// The servers that answer an offer with a request in one second, or more if it has idle pages for this many
// requests of each. Every request counts as at least 1 / kRequestsPerSize of the buyer's size.
constexpr uint32_t kServersPerOffer = 4;
constexpr uint32_t kRequestsPerRequester = 8;
constexpr uint32_t kRequestsPerSize = 128;
// A lender emits offers continuously, so its requesters are a sum over offers of all ages. With an exponent
// of 1, that sum would grow with the logarithm of the fleet's size.
constexpr double kInformedCountExponent = 3;

}  // namespace

void OfferThinner::record_refusal(TimePoint now) {
  if (now - std::exchange(last_refusal_time_, now) > kCompetitionDuration) refusal_count_ = 0;
  if (++refusal_count_ >= kMinCompetitionRefusals) competition_end_time_ = now + kCompetitionDuration;
}

void OfferThinner::thin_offers(std::vector<Offer>& offers, uint32_t member_count, const Buyer& buyer,
                               TimePoint now) {
  if (member_count < kMinHerdingMemberCount) return;
  uint64_t idle_pages = 0;
  for (const Offer& offer : offers) idle_pages += offer.supply.idle_pages;
  // A buyer that can afford no offer is never refused, but would compete for the next idle pages.
  if (idle_pages < kScarceIdleSizes * buyer.size_pages) competition_end_time_ = now + kCompetitionDuration;
  if (now >= competition_end_time_) return;

  const uint32_t request_pages = std::max({1U, buyer.demand_pages, buyer.size_pages / kRequestsPerSize});
  const auto second = static_cast<uint64_t>(now.time_since_epoch() / std::chrono::seconds(1));
  std::erase_if(offers, [&](const Offer& offer) {
    const double informed_count = std::pow(kGossipGrowthPerSecond, to_seconds(now - offer.time));
    const double requester_count =
        std::max(kServersPerOffer, offer.supply.idle_pages / request_pages / kRequestsPerRequester);
    const double probability = std::max(std::pow(requester_count / informed_count, kInformedCountExponent),
                                        requester_count / member_count);
    return std::ldexp(hash_integer(offer.lender + second, buyer.seed), -64) >= probability;
  });
}

}  // namespace memtide
