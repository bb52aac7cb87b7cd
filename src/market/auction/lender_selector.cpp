#include "market/auction/lender_selector.h"

#include <algorithm>
#include <functional>
#include <tuple>

#include "base/arithmetic.h"
#include "market/auction/auction.h"
#include "market/auction/bid_codec.h"
#include "market/valuation/pacing.h"

namespace memtide {
namespace {

// A quote lasts for kLeadTime with jitter, doubled for each consecutive refusal up to this many times.
constexpr uint32_t kMaxBackoffDoublings = 4;
// A tenant's remote pages are spread over this many racks and lenders, in lots of at least this share of its
// size.
constexpr uint32_t kSpreadCount = 8;
constexpr uint32_t kLotsPerSize = 64;
constexpr uint32_t kMinLotPages = 4;

// Limits what one lender's failure costs: the lease exceeds the tenant's size and half of its remote pages.
bool is_concentrated(const LenderCandidate& candidate, const TenantState& tenant) {
  return candidate.lease_pages > std::max(tenant.settings.size_pages, tenant.remote_pages / 2);
}

}  // namespace

std::vector<LenderCandidate> LenderSelector::list_candidates(TenantId tenant,
                                                             std::span<const BorrowedLease> leases,
                                                             std::span<const Offer> offers,
                                                             double demand_seconds, TimePoint now) {
  std::erase_if(contacts_, [&](const auto& entry) {
    return !entry.second.has_open_request &&
           now > entry.second.quote_end_time + (kLeadTime * (1U << kMaxBackoffDoublings));
  });
  std::vector<LenderCandidate> candidates;
  const auto add_candidate = [&](Incarnation lender, const Supply& supply, TimePoint supply_time,
                                 uint32_t lease_pages, bool has_session) {
    Price price = get_supply_price(supply).amortize_cost(demand_seconds);
    if (const auto found = contacts_.find(lender);
        found != contacts_.end() && now < found->second.quote_end_time) {
      price = std::max(price, found->second.quoted_price);
    }
    if (price != kUnavailablePrice)
      candidates.push_back({.lender = lender,
                            .price = price,
                            .idle_pages = price.is_idle() ? supply.idle_pages : 0,
                            .lease_pages = lease_pages,
                            .supply_time = supply_time,
                            .has_session = has_session});
  };

  std::vector<Incarnation> current_lenders;
  size_t lender_count = 0;  // Without those whose pages are all to be replaced.
  for (const BorrowedLease& lease : leases) {
    if (lease.tenant != tenant) continue;
    current_lenders.push_back(lease.lender);
    lender_count += lease.page_count > 0 ? 1 : 0;
    if (lease.pending_recall_pages == 0)
      add_candidate(lease.lender, lease.lender_supply, lease.supply_time, lease.page_count,
                    /*has_session=*/true);
  }
  const auto is_new = [&](Incarnation lender) {
    return std::ranges::find(current_lenders, lender) == current_lenders.end();
  };
  const auto pending_count = static_cast<size_t>(std::ranges::count_if(
      contacts_, [&](const auto& entry) { return entry.second.has_open_request && is_new(entry.first); }));
  if (lender_count + pending_count >= kMaxLendersPerTenant) return candidates;
  // Other tenants' lenders are worth sharing only for their idle pages, which gossip may not have reported.
  for (const BorrowedLease& lease : leases) {
    if (lease.lender_supply.idle_pages <= kMarginPages || lease.pending_recall_pages > 0 ||
        !is_new(lease.lender))
      continue;
    current_lenders.push_back(lease.lender);
    add_candidate(lease.lender, lease.lender_supply, lease.supply_time, 0, /*has_session=*/true);
  }
  for (const Offer& offer : offers) {
    if (is_new(offer.lender)) add_candidate(offer.lender, offer.supply, offer.time, 0, /*has_session=*/false);
  }
  // Offers also arrive through third parties, so a lender that has timed out is retried early only if needed.
  if (std::ranges::none_of(candidates, &LenderCandidate::idle_pages)) end_timeout_backoffs(offers);
  return candidates;
}

void LenderSelector::end_timeout_backoffs(std::span<const Offer> offers) {
  for (const Offer& offer : offers) {
    const auto found = contacts_.find(offer.lender);
    if (found == contacts_.end() || offer.time <= found->second.timeout_time) continue;
    Contact& contact = found->second;
    contact.quote_end_time = std::min(contact.quote_end_time, contact.timeout_time + kLeadTime);
    contact.refusal_count = 0;
  }
}

std::optional<LenderCandidate> LenderSelector::choose_lender(std::span<const LenderCandidate> candidates,
                                                             const Price& price_limit,
                                                             const TenantState& tenant,
                                                             std::mt19937_64& random) const {
  std::vector<LenderCandidate> eligible;
  bool is_waiting_for_preferred = false;
  const auto is_preferred = [&](const LenderCandidate& candidate) {
    return candidate.lease_pages > 0 && !is_concentrated(candidate, tenant);
  };
  for (const LenderCandidate& candidate : candidates) {
    if (candidate.price > price_limit) continue;
    if (const auto found = contacts_.find(candidate.lender);
        found != contacts_.end() && found->second.has_open_request) {
      is_waiting_for_preferred |= is_preferred(candidate);
    } else {
      eligible.push_back(candidate);
    }
  }
  if (is_waiting_for_preferred || std::ranges::any_of(eligible, is_preferred)) {
    std::erase_if(eligible, std::not_fn(is_preferred));
  }
  const auto is_shared = [&](const LenderCandidate& candidate) {
    return candidate.has_session && !is_concentrated(candidate, tenant);
  };
  if (std::ranges::any_of(eligible, is_shared)) std::erase_if(eligible, std::not_fn(is_shared));
  if (eligible.empty()) return std::nullopt;

  const auto get_rank = [&](const LenderCandidate& candidate) {
    return std::tuple(is_concentrated(candidate, tenant), candidate.price, -int64_t{candidate.idle_pages});
  };
  const LenderCandidate& first = eligible[random() % eligible.size()];
  const LenderCandidate& second = eligible[random() % eligible.size()];
  return std::ranges::min(first, second, {}, get_rank);
}

void LenderSelector::record_request(Incarnation lender, const Price& price_limit) {
  Contact& contact = contacts_[lender];
  contact.has_open_request = true;
  contact.price_limit = price_limit;
}

void LenderSelector::record_outcome(const RequestOutcome& outcome, TimePoint now, std::mt19937_64& random) {
  Contact& contact = contacts_[outcome.lender];
  contact.has_open_request = false;
  // A refusal does not inherit the backoff of earlier timeouts.
  if (!outcome.has_timed_out && contact.timeout_time != TimePoint::max()) contact.refusal_count = 0;
  contact.timeout_time = outcome.has_timed_out ? now : TimePoint::max();
  contact.quoted_price = outcome.has_timed_out ? kUnavailablePrice : decode_quote(outcome.quote);
  contact.refusal_count =
      outcome.granted_pages > 0 ? 0 : std::min(contact.refusal_count + 1, kMaxBackoffDoublings);
  // A refusal that the price does not explain would be repeated at once.
  if (outcome.granted_pages == 0 && contact.quoted_price <= contact.price_limit) {
    contact.quoted_price = kUnavailablePrice;
  }
  const double jitter = std::uniform_real_distribution(0.5, 1.5)(random);
  contact.quote_end_time = now + to_duration(to_seconds(kLeadTime) * jitter * (1U << contact.refusal_count));
}

uint32_t spread_candidates(std::vector<LenderCandidate>& candidates, const TenantState& tenant,
                           uint32_t page_count) {
  const uint32_t lot_pages = std::max(kMinLotPages, tenant.settings.size_pages / kLotsPerSize);
  const uint32_t share_pages =
      std::max(lot_pages, (tenant.remote_pages + tenant.requested_pages + page_count) / kSpreadCount);
  // A smaller offer may be gone already, and costs a request more.
  const auto is_ample = [&](const LenderCandidate& candidate) {
    return candidate.idle_pages >= 2 * lot_pages;
  };
  const auto ample_count = static_cast<uint32_t>(std::ranges::count_if(candidates, is_ample));
  if (ample_count == 0) return kUnlimitedPages;
  for (const auto held_pages : {&LenderCandidate::rack_pages, &LenderCandidate::lease_pages}) {
    uint32_t max_pages = kUnlimitedPages;
    for (const LenderCandidate& candidate : candidates) {
      if (is_ample(candidate))
        max_pages = std::min(max_pages, std::max(share_pages, candidate.*held_pages + lot_pages));
    }
    std::erase_if(candidates,
                  [&](const LenderCandidate& candidate) { return candidate.*held_pages >= max_pages; });
  }
  return std::max(lot_pages, 1 + ((page_count - 1) / std::min(kSpreadCount, ample_count)));
}

std::map<Incarnation, uint32_t> choose_returned_pages(std::vector<BorrowedLease> leases,
                                                      uint32_t page_count) {
  std::map<Incarnation, uint32_t> counts;
  const auto get_rank = [](const BorrowedLease& lease) {
    return std::pair(lease.page_count > 0 && lease.empty_pages > 0, lease.page_count);
  };
  for (; page_count > 0; --page_count) {
    const auto lease = std::ranges::max_element(leases, {}, get_rank);
    if (lease == leases.end() || lease->page_count == 0) break;
    --lease->page_count;
    lease->empty_pages = subtract_saturating(lease->empty_pages, 1U);
    ++counts[lease->lender];
  }
  return counts;
}

Price compute_price_limit(std::span<const LenderCandidate> candidates, double margin) {
  const Price lowest = find_lowest_price(candidates);
  if (!lowest.is_idle() && lowest <= kMaxCreditPrice) return kMaxCreditPrice;
  return {lowest.page_class, static_cast<float>(lowest.hits_per_second * margin)};
}

Price find_lowest_price(std::span<const LenderCandidate> candidates) {
  return candidates.empty() ? kUnavailablePrice
                            : std::ranges::min(candidates, {}, &LenderCandidate::price).price;
}

}  // namespace memtide
