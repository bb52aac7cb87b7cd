#include "market/auction/market_policy.h"

#include <algorithm>
#include <map>
#include <random>
#include <vector>

#include "base/arithmetic.h"
#include "base/hash.h"
#include "market/auction/bid_codec.h"
#include "market/auction/herding_limits.h"
#include "market/auction/lender_selector.h"
#include "market/auction/local_market.h"
#include "market/auction/replica_planner.h"
#include "serialization/state_codec.h"

namespace memtide {
namespace {

// For this long, a refusal shows that other buyers compete for the idle pages on offer.
constexpr Duration kCompetitionDuration = std::chrono::seconds(4);
// A request that would turn more of the tenant's gets into hits is worth any chance of a refusal.
constexpr double kMaxDeferredGainShare = 0.01;

// Returns at once the pages under notice that the tenant does not need meanwhile, and their count.
uint32_t return_pending_recall_pages(Market& market, const TenantAccount& account,
                                     std::span<const BorrowedLease> leases) {
  const TenantId tenant = account.get_state().id;
  const uint32_t page_count = account.get_returnable_pages();
  uint32_t returned_pages = market.release_pending_recall_pages(tenant, page_count, kNoTenant);
  for (const BorrowedLease& lease : leases) {
    const uint32_t count =
        lease.tenant == tenant ? std::min(page_count - returned_pages, lease.pending_recall_pages) : 0;
    if (count > 0)
      returned_pages += market.return_pages(tenant, lease.lender, count, {"recalled, and not needed"});
  }
  return returned_pages;
}

// Even where memory is scarce, an offer may have a margin of pages that were just emptied.
uint32_t count_offered_idle_pages(std::span<const Offer> offers) {
  uint32_t page_count = 0;
  for (const Offer& offer : offers)
    page_count += std::min(kMaxRequestPages, subtract_saturating(offer.supply.idle_pages, kMarginPages));
  return page_count;
}

// Any chance of a page is worth a request for items that no database has, or for a reservation.
bool can_forgo_pages(const TenantAccount& account) {
  return account.is_filled_after_misses() && account.get_state().reserved_pages == 0;
}

std::vector<Offer> list_offers(const MarketView& view) {
  return view.get_mode() == TradingMode::kFleet ? view.get_offers() : std::vector<Offer>();
}

class UtilityMarketPolicy final : public MarketPolicy {
 public:
  UtilityMarketPolicy(uint64_t random_seed, const MarketOptions& options)
      : options_(options), random_(random_seed), local_market_(options) {}

  void on_tenant_report(TenantId tenant, const TenantReport& report, TimePoint now) override {
    local_market_.apply_report(tenant, report, now);
  }
  void on_request_outcome(const RequestOutcome& outcome, TimePoint now) override {
    Buyer& buyer = buyers_[outcome.tenant];
    if (outcome.is_promotion) {
      if (outcome.granted_pages == 0) buyer.next_promotion_time = now + kLeadTime;
      return;
    }
    buyer.selector.record_outcome(outcome, now, random_);
    refusals_.record_outcome(outcome, now);
    buyer.has_failed = outcome.granted_pages == 0;
    buyer.refusal_time = buyer.has_failed ? std::optional(now) : std::nullopt;
  }
  void on_leases_changed(Incarnation borrower, std::span<const LentLease> leases) override {
    local_market_.get_lease_book().replace_leases(borrower, leases);
  }
  RequestAnswer answer_request(const PageRequest& request, const MarketView& view) override {
    return local_market_.answer_request(request, view);
  }
  RequestAnswer find_idle_pages(uint32_t page_count, const MarketView& view) override {
    return local_market_.find_idle_pages(page_count, view);
  }
  Supply get_supply(const MarketView& view) override { return local_market_.get_supply(view); }
  TenantPrices get_prices(TenantId tenant) const override {
    const auto found = local_market_.get_accounts().find(tenant);
    return found != local_market_.get_accounts().end() ? found->second.get_prices() : TenantPrices{};
  }
  TimePoint plan_trades(Market& market) override;
  std::string get_bid(TenantId tenant, Incarnation lender, const MarketView& view) override;
  std::string save_state() const override { return encode_state(*this); }
  Result<> restore_state(std::string_view bytes) override { return decode_state(bytes, *this); }

  void visit_state(auto& visit) { visit(random_, local_market_, buyers_, refusals_); }

 private:
  struct Buyer {
    void visit_state(auto& visit) {
      visit(selector, next_return_time, refusal_time, has_failed, growth_bytes, attempt_time,
            next_replica_time, next_promotion_time, awaits_supply);
    }

    bool has_competitors(TimePoint now) const {
      return refusal_time && now < *refusal_time + kCompetitionDuration;
    }

    LenderSelector selector;
    TimePoint next_return_time;
    std::optional<TimePoint> refusal_time;  // Of its last request, if that was refused.
    // Of the last attempt to acquire pages.
    bool has_failed = false;
    double growth_bytes = 0;
    TimePoint attempt_time;
    TimePoint next_replica_time;
    bool awaits_supply = false;     // It has passed over a lender whose stated supply was outdated.
    TimePoint next_promotion_time;  // After a refusal.
  };

  // Whether a tenant that may borrow has a demand that the idle pages on offer do not cover. A miss costs
  // more than a slow hit, so no penalty of a lender outlasts that.
  bool lacks_idle_pages(const MarketView& view);
  // Covers the tenant's demand from this server and then from others.
  void acquire_pages(Market& market, const TenantAccount& account, std::span<const BorrowedLease> leases);
  // Buys the replicas of up to `page_count` of the tenant's pages under notice. Returns the count.
  uint32_t promote_noticed_pages(Market& market, const TenantAccount& account, uint32_t page_count);
  // Requests the replicas that the tenant lacks.
  void maintain_replicas(Market& market, const TenantAccount& account, std::span<const BorrowedLease> leases);
  // Acquires idle pages for the items in the tenant's `unreplaced_pages`.
  void replace_releasing_pages(Market& market, const TenantAccount& account,
                               std::span<const BorrowedLease> leases);
  // An owner whose recalled pages arrive too slowly buys idle ones, so that their holder can finish its move.
  void bridge_late_recalls(Market& market, const TenantAccount& account,
                           std::span<const BorrowedLease> leases);
  // Recalls, buys and requests up to `page_count` pages. Returns the count that it has not found.
  uint32_t cover_demand(Market& market, const TenantAccount& account, uint32_t page_count,
                        Alternatives alternatives);
  // Whether idle pages that the tenant can fill in time are for sale, at this server or in an offer.
  bool can_buy_idle_pages(const MarketView& view, const TenantAccount& account) const;
  bool should_limit_requests(const MarketView& view, const TenantAccount& account) const;
  // True if `page_count` pages at `price` would gain the tenant little.
  bool can_defer_request(const TenantAccount& account, uint32_t page_count, const Price& price) const;
  // True if a request for `page_count` pages would gain little, and is likely to be refused. Sets
  // `awaits_supply`.
  bool should_defer_request(const TenantAccount& account, const LenderCandidate& candidate,
                            uint32_t page_count, TimePoint now);
  // The lenders whose price is below the tenant's remote bid.
  std::vector<LenderCandidate> list_lenders(const MarketView& view, const TenantAccount& account,
                                            std::span<const BorrowedLease> held_leases,
                                            std::vector<Offer> offers);
  void request_remote_pages(Market& market, const TenantAccount& account, uint32_t page_count,
                            std::vector<LenderCandidate> candidates);
  // Replaces remote pages by idle local ones, and returns idle borrowed pages, remote ones first.
  void return_borrowed_pages(Market& market, const TenantAccount& account, std::vector<BorrowedLease> leases);

  const MarketOptions options_;
  std::mt19937_64 random_;
  LocalMarket local_market_;
  std::map<TenantId, Buyer> buyers_;
  RefusalHistory refusals_;
};

TimePoint UtilityMarketPolicy::plan_trades(Market& market) {
  const TimePoint now = market.get_time();
  local_market_.update_accounts(market);
  std::erase_if(buyers_, [&](const auto& entry) {
    const bool is_removed = !local_market_.get_accounts().contains(entry.first);
    if (is_removed) refusals_.remove_tenant(entry.first);
    return is_removed;
  });
  if (market.has_penalized_lender() && lacks_idle_pages(market)) {
    market.end_penalties();
    local_market_.update_accounts(market);
  }
  const std::vector<BorrowedLease> leases = market.get_borrowed_leases();
  if (market.get_mode() == TradingMode::kOff) {
    for (const auto& [id, account] : local_market_.get_accounts()) {
      return_pending_recall_pages(market, account, leases);
      local_market_.expedite_recalls(market, account);
    }
    return now + kLeadTime;
  }

  std::vector<const TenantAccount*> accounts;
  for (const auto& [id, account] : local_market_.get_accounts()) accounts.push_back(&account);
  std::ranges::stable_sort(accounts, std::greater(), &TenantAccount::get_bid);
  // Any tenant's purchase could displace these.
  for (const TenantAccount* account : accounts) {
    if (now >= buyers_[account->get_state().id].next_promotion_time &&
        promote_only_copies(market, *account, leases) > 0)
      local_market_.update_accounts(market);
  }
  for (const TenantAccount* account : accounts) {
    maintain_replicas(market, *account, leases);
    acquire_pages(market, *account, leases);
    replace_releasing_pages(market, *account, leases);
    bridge_late_recalls(market, *account, leases);
    if (const uint32_t page_count = account->get_fallback_pages(); page_count > 0) {
      local_market_.recall_own_pages(market, *account, page_count,
                                     {.idle_pages = count_offered_idle_pages(list_offers(market))});
    }
    local_market_.expedite_recalls(market, *account);
    Buyer& buyer = buyers_[account->get_state().id];
    if (account->get_borrowed_pages() > 0 && now >= buyer.next_return_time) {
      buyer.next_return_time = now + kLeadTime;
      return_borrowed_pages(market, *account, leases);
    }
  }
  for (const TenantAccount* account : accounts)
    market.set_replica_floor(account->get_state().id, account->get_replica_floor());
  return now + kLeadTime;
}

std::string UtilityMarketPolicy::get_bid(TenantId tenant, Incarnation lender, const MarketView& view) {
  local_market_.update_accounts(view);
  const auto found = local_market_.get_accounts().find(tenant);
  if (found == local_market_.get_accounts().end()) return {};
  uint32_t lease_pages = 0;
  for (const BorrowedLease& lease : view.get_borrowed_leases()) {
    if (lease.tenant == tenant && lease.lender == lender) lease_pages = lease.page_count;
  }
  const TenantAccount& account = found->second;
  return encode_bid({.asks = slice_asks(account.get_valuation().asks, account.get_state(), lease_pages)});
}

bool UtilityMarketPolicy::lacks_idle_pages(const MarketView& view) {
  const std::vector<BorrowedLease> leases = view.get_borrowed_leases();
  return std::ranges::any_of(local_market_.get_accounts(), [&](const auto& entry) {
    const TenantAccount& account = entry.second;
    const TenantState& state = account.get_state();
    const uint32_t demand_pages =
        std::min(account.get_demand_pages(state.pending_recall_pages + state.unreplaced_pages),
                 account.get_remote_allowance_pages());
    if (demand_pages == 0) return false;
    uint64_t idle_pages = 0;
    for (const LenderCandidate& candidate : list_lenders(view, account, leases, list_offers(view)))
      idle_pages += candidate.idle_pages;
    // A move off a slow lender continues as long as it finds any page.
    return idle_pages < std::max(1U, subtract_saturating(demand_pages, state.leaving_pages));
  });
}

void UtilityMarketPolicy::acquire_pages(Market& market, const TenantAccount& account,
                                        std::span<const BorrowedLease> leases) {
  const TimePoint now = market.get_time();
  const TenantState& state = account.get_state();
  Buyer& buyer = buyers_[state.id];
  const uint32_t pending_recall_pages =
      state.pending_recall_pages - return_pending_recall_pages(market, account, leases);
  // A lender cannot tell which of a silent borrower's pages are empty, so idle pages go before all of them.
  uint32_t canceled_pages = 0;
  if (state.overdue_pages > 0 && can_buy_idle_pages(market, account)) {
    canceled_pages = market.cancel_overdue_recalls(state.id);
    local_market_.update_accounts(market);
  }
  uint32_t demand_pages = std::max(canceled_pages, account.get_demand_pages(pending_recall_pages));
  demand_pages -= promote_noticed_pages(market, account, std::min(demand_pages, pending_recall_pages));
  if (demand_pages == 0) return;
  // A tenant that found no pages tries again when it has written another batch.
  const double growth_bytes = account.get_fill().get_total_growth_bytes();
  const double retry_bytes = kBatchSizeShare * state.settings.size_pages * market.get_node().page_bytes;
  const bool is_due =
      growth_bytes >= buyer.growth_bytes + retry_bytes || pending_recall_pages > 0 || canceled_pages > 0 ||
      account.get_protected_demand_pages() > 0 ||
      (state.reserved_pages > account.get_position() && now >= buyer.attempt_time + kLeadTime);
  // Meanwhile it keeps looking for idle pages, since a batch may be much more than its lead.
  const bool is_early = buyer.has_failed && !is_due;
  if (is_early && now < buyer.attempt_time + kLeadTime) return;

  const std::vector<Offer> offers = list_offers(market);
  const uint32_t fleet_idle_pages = count_offered_idle_pages(offers);
  const uint32_t old_position = account.get_position();
  if (state.local_pages < state.settings.size_pages && local_market_.get_lease_book().has_silent_lease() &&
      can_buy_idle_pages(market, account)) {
    demand_pages = cover_demand(market, account, demand_pages,
                                {.lenders = list_lenders(market, account, leases, offers),
                                 .idle_pages = fleet_idle_pages,
                                 .allows_only_idle_pages = true,
                                 .excludes_silent_leases = true});
  }
  buyer.awaits_supply = false;
  // The pages at a slow or unreachable lender keep their items, and a silent one may still grant, so no other
  // tenant's items replace them.
  cover_demand(market, account, demand_pages,
               {.lenders = list_lenders(market, account, leases, offers),
                .idle_pages = fleet_idle_pages,
                .allows_only_idle_pages = state.leaving_pages > 0 || state.has_overdue_request || is_early});
  if (buyer.awaits_supply && account.get_position() == old_position) return;
  buyer.has_failed = account.get_position() == old_position;
  if (!is_early) buyer.growth_bytes = growth_bytes;
  buyer.attempt_time = now;
}

uint32_t UtilityMarketPolicy::promote_noticed_pages(Market& market, const TenantAccount& account,
                                                    uint32_t page_count) {
  const TenantId tenant = account.get_state().id;
  if (page_count == 0 || market.get_time() < buyers_[tenant].next_promotion_time) return 0;
  const std::vector<BorrowedLease> leases = market.get_borrowed_leases();  // Without the pages just returned.
  uint32_t promoted_pages = 0;
  for (const BorrowedLease& lease : leases) {
    if (lease.tenant != tenant) continue;
    promoted_pages += promote_replicas(market, account, leases, lease.lender,
                                       std::min(page_count - promoted_pages, lease.pending_recall_pages));
  }
  if (promoted_pages > 0) local_market_.update_accounts(market);
  return promoted_pages;
}

void UtilityMarketPolicy::maintain_replicas(Market& market, const TenantAccount& account,
                                            std::span<const BorrowedLease> leases) {
  const TimePoint now = market.get_time();
  const TenantId tenant = account.get_state().id;
  Buyer& buyer = buyers_[tenant];
  if (now < buyer.next_replica_time || account.get_state().remote_pages == 0) return;
  buyer.next_replica_time = now + (kLeadTime / 2);
  limit_replica_lenders(market, tenant, leases);
  // Where first copies are refused, replicas would be too.
  if (options_.requests_replicas && !buyer.has_competitors(now))
    request_replicas(market, account, leases, random_);
}

void UtilityMarketPolicy::replace_releasing_pages(Market& market, const TenantAccount& account,
                                                  std::span<const BorrowedLease> leases) {
  const TenantState& state = account.get_state();
  if (state.unreplaced_pages == 0) return;
  local_market_.update_accounts(market);
  const uint32_t page_count = std::min(
      state.unreplaced_pages, account.get_demand_pages(state.pending_recall_pages + state.unreplaced_pages));
  if (page_count == 0) return;
  const std::vector<Offer> offers = list_offers(market);
  cover_demand(market, account, page_count,
               {.lenders = list_lenders(market, account, leases, offers),
                .idle_pages = count_offered_idle_pages(offers),
                .allows_only_idle_pages = true});
}

void UtilityMarketPolicy::bridge_late_recalls(Market& market, const TenantAccount& account,
                                              std::span<const BorrowedLease> leases) {
  const uint32_t page_count = account.get_bridging_pages();
  if (page_count == 0 || !can_buy_idle_pages(market, account)) return;
  cover_demand(market, account, page_count,
               {.lenders = list_lenders(market, account, leases, list_offers(market)),
                .allows_only_idle_pages = true,
                .excludes_recalls = true});
}

uint32_t UtilityMarketPolicy::cover_demand(Market& market, const TenantAccount& account, uint32_t page_count,
                                           Alternatives alternatives) {
  std::vector<LenderCandidate> candidates;
  std::ranges::copy_if(alternatives.lenders, std::back_inserter(candidates),
                       [&](const LenderCandidate& candidate) {
                         return !alternatives.allows_only_idle_pages || candidate.price.is_idle();
                       });
  alternatives.lenders = candidates;
  if (!alternatives.excludes_recalls)
    page_count -= local_market_.recall_own_pages(market, account, page_count, alternatives);
  page_count -= local_market_.buy_pages(market, account, page_count, alternatives);
  const uint32_t old_requested_pages = account.get_state().requested_pages;
  request_remote_pages(market, account, std::min(page_count, account.get_remote_allowance_pages()),
                       candidates);
  return subtract_saturating(page_count, account.get_state().requested_pages - old_requested_pages);
}

bool UtilityMarketPolicy::can_buy_idle_pages(const MarketView& view, const TenantAccount& account) const {
  if (local_market_.has_idle_neighbor(account)) return true;
  const TenantState& state = account.get_state();
  // After an overdue request, this server may be cut off from all offers. A reservation waits for that
  // request.
  if (state.has_overdue_request || state.reserved_pages > state.local_pages + state.remote_pages)
    return false;
  if (account.is_limited_by_uploads()) return false;
  const double fill_bytes_per_second = account.get_fill().get_lead_bytes() / to_seconds(kLeadTime);
  const auto max_bandwidth = static_cast<double>(view.get_max_bandwidth());
  return (max_bandwidth == 0 || 2 * fill_bytes_per_second <= max_bandwidth) &&
         account.get_remote_allowance_pages() > 0 && count_offered_idle_pages(list_offers(view)) > 0;
}

bool UtilityMarketPolicy::should_limit_requests(const MarketView& view, const TenantAccount& account) const {
  return options_.tracks_refusals && can_forgo_pages(account) &&
         refusals_.has_many_refusals(view.get_member_count(), view.get_time());
}

bool UtilityMarketPolicy::can_defer_request(const TenantAccount& account, uint32_t page_count,
                                            const Price& price) const {
  return options_.tracks_refusals && can_forgo_pages(account) &&
         account.estimate_gain_share(page_count, price) <= kMaxDeferredGainShare;
}

bool UtilityMarketPolicy::should_defer_request(const TenantAccount& account, const LenderCandidate& candidate,
                                               uint32_t page_count, TimePoint now) {
  if (candidate.idle_pages > 0) page_count = std::min(page_count, candidate.idle_pages);
  if (!can_defer_request(account, page_count, candidate.price)) return false;
  if (is_marginal(candidate, account.get_remote_bid())) return true;
  const bool is_outdated = refusals_.is_outdated(candidate, account.get_state(), now);
  buyers_[account.get_state().id].awaits_supply |= is_outdated;
  return is_outdated;
}

std::vector<LenderCandidate> UtilityMarketPolicy::list_lenders(const MarketView& view,
                                                               const TenantAccount& account,
                                                               std::span<const BorrowedLease> held_leases,
                                                               std::vector<Offer> offers) {
  if (view.get_mode() != TradingMode::kFleet || account.get_remote_allowance_pages() == 0) return {};
  const TenantState& state = account.get_state();
  const bool limits_requests = should_limit_requests(view, account);
  const bool expects_refusals = limits_requests || (refusals_.has_recent_refusal(view.get_time()) &&
                                                    can_defer_request(account, 1, kColdPrice));
  std::vector<BorrowedLease> leases(held_leases.begin(), held_leases.end());
  if (expects_refusals) {
    for (BorrowedLease& lease : leases) ignore_transient_pages(lease.lender_supply);
  }
  if (expects_refusals ||
      (options_.thins_offers && can_forgo_pages(account) && is_gossip_slow(view.get_member_count()))) {
    for (Offer& offer : offers) ignore_transient_pages(offer.supply);
  }
  if (limits_requests) refusals_.remove_stale_offers(offers);
  std::vector<LenderCandidate> candidates = buyers_[state.id].selector.list_candidates(
      state.id, leases, offers, account.get_demand_seconds(), view.get_time());
  std::erase_if(candidates, [&, bid = account.get_remote_bid()](const LenderCandidate& candidate) {
    // A few idle pages would not even open the remote tier.
    return candidate.price >= bid ||
           (candidate.price.is_idle() && candidate.idle_pages <= account.get_opening_pages());
  });
  // No renewal will confirm such a price, so it must not keep the tenant from pages at a higher one.
  const uint32_t demand_pages = std::max(1U, account.get_demand_pages(state.pending_recall_pages));
  std::erase_if(candidates, [&](const LenderCandidate& candidate) {
    return !candidate.has_session && !candidate.price.is_idle() &&
           refusals_.is_outdated(candidate, state, view.get_time()) &&
           can_defer_request(account, demand_pages, candidate.price);
  });
  if (limits_requests) {
    std::erase_if(candidates, [&](const LenderCandidate& candidate) {
      return !refusals_.allows_request(candidate, view.get_time());
    });
  }
  if (options_.thins_offers) {
    const uint64_t seed = hash_integer(state.id, view.get_node().incarnation);
    const std::optional<TimePoint> refusal_time = buyers_[state.id].refusal_time;
    sample_offers(offers, view.get_member_count(),
                  {seed, state.settings.size_pages, refusal_time.has_value()}, view.get_time());
    thin_candidates(candidates, offers, [&] {
      return !buyers_[state.id].has_competitors(view.get_time()) ||
             (state.pending_recall_pages > 0 && !limits_requests) ||
             local_market_.can_buy_live_pages(account);
    });
  }
  std::map<RackId, uint32_t> rack_pages;
  for (const BorrowedLease& lease : leases) {
    if (lease.tenant == state.id) rack_pages[view.get_rack(lease.lender)] += lease.page_count;
  }
  for (LenderCandidate& candidate : candidates) {
    candidate.rack = view.get_rack(candidate.lender);
    candidate.rack_pages = rack_pages[candidate.rack];
  }
  return candidates;
}

void UtilityMarketPolicy::request_remote_pages(Market& market, const TenantAccount& account,
                                               uint32_t page_count, std::vector<LenderCandidate> candidates) {
  LenderSelector& selector = buyers_[account.get_state().id].selector;
  const Valuation& valuation = account.get_valuation();
  const Price price_limit = compute_price_limit(candidates, options_.margin);
  const bool spreads_pages =
      options_.spreads_pages && !buyers_[account.get_state().id].has_competitors(market.get_time());
  uint32_t max_page_count = 0;  // Of one request.
  while (page_count > 0 && find_lowest_price(candidates) < account.get_remote_bid()) {
    const Price bid = account.get_remote_bid();
    std::vector<LenderCandidate> eligible = candidates;
    max_page_count =
        std::max(max_page_count, spreads_pages ? spread_candidates(eligible, account.get_state(), page_count)
                                               : kUnlimitedPages);
    std::erase_if(eligible, [&](const LenderCandidate& other) {
      return other.price <= std::min(price_limit, bid) &&
             should_defer_request(account, other, page_count, market.get_time());
    });
    const std::optional<LenderCandidate> candidate =
        selector.choose_lender(eligible, std::min(price_limit, bid), account.get_state(), random_);
    if (!candidate ||
        (should_limit_requests(market, account) && !refusals_.allows_request(*candidate, market.get_time())))
      return;
    const uint32_t opening_pages = account.get_opening_pages();
    page_count = std::min(page_count + opening_pages, account.get_remote_allowance_pages());
    const uint32_t count =
        std::min({page_count, std::min(max_page_count, kMaxRequestPages - opening_pages) + opening_pages,
                  candidate->idle_pages > 0 ? candidate->idle_pages : page_count});
    LeaseBid lease_bid{.asks = slice_asks(valuation.asks, account.get_state(), candidate->lease_pages),
                       .price_limit = price_limit,
                       .demand_seconds = account.get_demand_seconds()};
    if (opening_pages > 0) {
      // The pages beyond the tenant's claim must be idle ones.
      const uint32_t claimed_pages =
          subtract_saturating(valuation.bids.count_pages_above(kCreditPrice), account.get_position());
      lease_bid.bids.append_step(std::min(count, opening_pages + claimed_pages), bid);
      lease_bid.bids.raise_prices(count, kCreditPrice);
    } else {
      lease_bid.bids = slice_bids(valuation.bids, account.get_position(), count);
    }
    const uint32_t accepted_pages =
        market.request_pages(account.get_state().id, candidate->lender, count, encode_bid(lease_bid),
                             explain_purchase(bid, candidate->price));
    selector.record_request(candidate->lender, std::min(price_limit, bid));
    if (accepted_pages == 0) {
      selector.record_outcome({.lender = candidate->lender, .has_timed_out = true}, market.get_time(),
                              random_);
      return;
    }
    refusals_.record_request(account.get_state().id, *candidate);
    page_count -= accepted_pages;
    for (LenderCandidate& other : candidates)
      other.rack_pages += other.rack == candidate->rack ? accepted_pages : 0;
    local_market_.update_accounts(market);
  }
}

void UtilityMarketPolicy::return_borrowed_pages(Market& market, const TenantAccount& account,
                                                std::vector<BorrowedLease> leases) {
  const TenantId tenant = account.get_state().id;
  // The replaced pages become a surplus only once the local ones have arrived, so no item is evicted for
  // them.
  local_market_.buy_replacement_pages(market, account, account.get_state().remote_pages);
  uint32_t page_count = account.get_surplus_pages(market.get_time());
  const TradeReason reason{"pages are idle"};
  if (page_count == 0) return;

  std::erase_if(leases, [&](const BorrowedLease& lease) { return lease.tenant != tenant; });
  for (const auto& [lender, count] : choose_returned_pages(std::move(leases), page_count))
    page_count -= market.return_pages(tenant, lender, count, reason);
  local_market_.update_accounts(market);
  local_market_.return_local_pages(market, account, page_count, reason);
}

}  // namespace

std::unique_ptr<MarketPolicy> make_market_policy(uint64_t random_seed, const MarketOptions& options) {
  return std::make_unique<UtilityMarketPolicy>(random_seed, options);
}

}  // namespace memtide
