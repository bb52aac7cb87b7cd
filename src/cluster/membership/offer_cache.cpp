#include "cluster/membership/offer_cache.h"

#include <tuple>

#include "cluster/core/wire.h"

namespace memtide {
namespace {

constexpr size_t kMaxOffers = 32;
constexpr ptrdiff_t kMaxIdleOffers = 24;
constexpr Duration kMaxOfferAge = std::chrono::seconds(15);

bool has_pages(const Supply& supply) { return supply.lendable_pages > 0 || supply.idle_pages > 0; }

}  // namespace

void OfferCache::merge_offers(const wire::Probe& probe) {
  for (const wire::Offer& encoded : probe.offers()) {
    const Offer offer{.lender = encoded.lender(),
                      .supply = decode_supply(encoded.supply()),
                      .time = context_.now - std::chrono::milliseconds(encoded.age_ms())};
    auto known = std::ranges::find(offers_, offer.lender, &Offer::lender);
    if (known == offers_.end()) {
      if (!has_pages(offer.supply)) {
        continue;
      }
      known = offers_.insert(known, {offer, TimePoint::min()});
    }
    if (offer.supply.idle_pages > 0) {
      known->idle_expiry = std::max(known->idle_expiry, offer.time + kMaxOfferAge);
    }
    if (offer.time > std::max(known->time, known->refresh_time)) {
      *known = {offer, known->idle_expiry};
    }
  }
  trim_entries();
}

void OfferCache::trim_entries() {
  std::erase_if(offers_, [&](const Offer& offer) { return !is_current(offer); });
  std::ranges::sort(offers_, std::greater(), [&](const Entry& entry) {
    return std::tuple(entry.supply.idle_pages > 0, context_.now < entry.idle_expiry, entry.time,
                      entry.lender);
  });
  const auto others =
      std::ranges::find(offers_, 0U, [](const Offer& offer) { return offer.supply.idle_pages; });
  offers_.erase(offers_.begin() + std::min(others - offers_.begin(), kMaxIdleOffers), others);
  offers_.resize(std::min(offers_.size(), kMaxOffers));
}

void OfferCache::refresh_offer(Incarnation lender, const Supply& supply) {
  // The time stays, so that the lenders in use do not displace the rest of the sample.
  if (const auto known = std::ranges::find(offers_, lender, &Offer::lender); known != offers_.end()) {
    known->supply = supply;
    known->refresh_time = context_.now;
  }
}

void OfferCache::encode_offers(wire::Probe& probe) const {
  const auto add_offer = [&](const Offer& offer) {
    wire::Offer& encoded = *probe.add_offers();
    encoded.set_lender(offer.lender);
    // Rounding up keeps an offer from becoming younger as it is forwarded.
    encoded.set_age_ms(
        to_wire_milliseconds(std::chrono::ceil<std::chrono::milliseconds>(context_.now - offer.time)));
    *encoded.mutable_supply() = encode_supply(offer.supply);
  };
  add_offer({.lender = context_.node.incarnation, .supply = context_.supply, .time = context_.now});
  std::ranges::for_each(offers_, add_offer);
}

std::vector<Offer> OfferCache::get_offers() const {
  std::vector<Offer> offers;
  std::ranges::copy_if(offers_, std::back_inserter(offers),
                       [&](const Offer& offer) { return has_pages(offer.supply) && is_current(offer); });
  return offers;
}

bool OfferCache::is_current(const Offer& offer) const {
  const MemberTable::Record* member = members_.find_member(offer.lender);
  return member != nullptr && member->is_alive() && can_trade(member->node, context_.node) &&
         context_.now - offer.time <= kMaxOfferAge;
}

}  // namespace memtide
