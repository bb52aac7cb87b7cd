#include "tracker/market/market_policy.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <random>
#include <utility>
#include <vector>

#include "base/arithmetic.h"
#include "tracker/market/auction.h"
#include "tracker/market/bid_codec.h"
#include "tracker/market/lender_selector.h"
#include "tracker/market/tenant_account.h"

namespace memtide {
namespace {

using std::chrono::milliseconds;

// Lets a borrower evict its least valuable items, or move them, instead of losing an arbitrary page.
constexpr Duration kRecallNotice = milliseconds(400);
// A tenant that is evicting takes this much of its fill from its own share without notice.
constexpr double kUrgentFillSeconds = 0.05;
constexpr Duration kActivePlanInterval = milliseconds(100);
constexpr Duration kIdlePlanInterval = milliseconds(500);
constexpr uint32_t kMaxRequestsPerPlan = 4;
// A tenant that found no pages tries again when it has written this share of its size, or after this time.
constexpr double kRetryFillShare = 0.01;
constexpr double kMaxRetrySeconds = 1;
// The supply is recomputed after this time, or after a trade.
constexpr Duration kSupplyInterval = milliseconds(200);
// A borrower gives up its remote pages before its local ones, which are faster and hold its index.
constexpr float kBorrowerLocalPriceFactor = 1.5F;
// Limits the traffic of returning remote pages and of exchanging them for local ones.
constexpr Duration kReturnInterval = milliseconds(250);
constexpr uint32_t kMaxReturnPages = 64;

class UtilityMarketPolicy final : public MarketPolicy {
 public:
  UtilityMarketPolicy(uint64_t random_seed, const MarketOptions& options)
      : options_(options), random_(random_seed) {}

  void on_tenant_report(TenantId tenant, const TenantReport& report, TimePoint now) override {
    tenants_[tenant].account.apply_report(report, now);
  }
  void on_request_outcome(const RequestOutcome& outcome, TimePoint now) override {
    if (const auto found = tenants_.find(outcome.tenant); found != tenants_.end()) {
      found->second.selector.record_outcome(outcome, now, random_);
      found->second.retry_time = now;
    }
  }
  TenantPrices get_prices(TenantId tenant) const override {
    const auto found = tenants_.find(tenant);
    return found != tenants_.end() ? found->second.account.get_prices() : TenantPrices{};
  }
  TimePoint plan_trades(Market& market) override;
  RequestAnswer answer_request(const PageRequest& request, const MarketView& view) override;
  std::string get_bid(TenantId tenant, Incarnation lender, const MarketView& view) override;
  Supply get_supply(const MarketView& view) override;

 private:
  struct Tenant {
    TenantAccount account;
    LenderSelector selector;
    TimePoint next_return_time;
    // After an attempt that acquired nothing, the next one waits for this time, an outcome or a higher bid.
    TimePoint retry_time;
    float failed_bid = 0;
  };
  struct ParsedBid {
    std::string bytes;
    PriceSchedule asks;
  };

  void update_accounts(const MarketView& view);
  // The holders of this server's pages, other than `buyer`, which is kNoTenant for a remote buyer. The
  // result points into tenants_ and lease_bids_.
  std::vector<Seller> list_sellers(const MarketView& view, TenantId buyer);
  void acquire_pages(Market& market, Tenant& buyer, uint32_t page_count,
                     std::span<const BorrowedLease> leases);
  // Returns the page count bought.
  uint32_t buy_local_pages(Market& market, const TenantAccount& buyer, uint32_t page_count,
                           std::span<const LenderCandidate> candidates);
  // Caps the prices of `sellers` for a buyer that holds less than its size.
  void prefer_own_share(std::span<Seller> sellers, float bid,
                        std::span<const LenderCandidate> candidates) const;
  void request_remote_pages(Market& market, Tenant& buyer, uint32_t page_count,
                            std::span<const LenderCandidate> candidates);
  // Returns worthless remote pages, and those that idle local pages can replace.
  void reduce_remote_pages(Market& market, const TenantAccount& account, std::vector<BorrowedLease> leases);
  uint32_t buy_idle_local_pages(Market& market, const TenantAccount& buyer, uint32_t page_count);

  const MarketOptions options_;
  std::mt19937_64 random_;
  std::map<TenantId, Tenant> tenants_;
  std::map<LeaseId, ParsedBid> lease_bids_;
  Supply supply_;
  TimePoint supply_end_time_;
};

float get_next_bid(const TenantAccount& account) {
  return account.get_valuation().bids.get_price(account.get_position());
}

TradeReason explain_purchase(float bid, float ask) {
  if (bid == kIdlePrice) return {"reservation"};
  if (bid < kIdlePrice) return {"eviction pressure, on credit"};
  return ask <= kIdlePrice ? TradeReason{"idle memory", bid} : TradeReason{"higher gain per page", bid, ask};
}

TimePoint UtilityMarketPolicy::plan_trades(Market& market) {
  const TimePoint now = market.get_time();
  update_accounts(market);
  if (market.get_mode() == TradingMode::kOff) return now + kIdlePlanInterval;

  const std::vector<BorrowedLease> leases = market.get_borrowed_leases();
  std::vector<Tenant*> buyers;
  for (auto& [id, tenant] : tenants_) buyers.push_back(&tenant);
  std::ranges::stable_sort(buyers, std::greater(),
                           [](const Tenant* buyer) { return get_next_bid(buyer->account); });

  bool is_active = false;
  for (Tenant* buyer : buyers) {
    const TenantAccount& account = buyer->account;
    uint32_t noticed_pages = 0;
    for (const BorrowedLease& lease : leases) {
      if (lease.tenant == account.get_state().id) noticed_pages += lease.noticed_pages;
    }
    const uint32_t old_position = account.get_position();
    const uint32_t demand_pages =
        std::min(account.get_demand_pages(noticed_pages),
                 subtract_saturating(account.get_valuation().bids.count_pages_above(0), old_position));
    const float bid = get_next_bid(account);
    if (demand_pages > 0 && (now >= buyer->retry_time || bid > 2 * buyer->failed_bid)) {
      acquire_pages(market, *buyer, demand_pages, leases);
      const bool has_acquired = account.get_position() > old_position;
      is_active |= has_acquired;
      buyer->failed_bid = bid;
      buyer->retry_time =
          has_acquired
              ? now
              : now + to_duration(std::min(kMaxRetrySeconds, kRetryFillShare *
                                                                 account.get_state().settings.size_pages /
                                                                 account.get_fill_pages_per_second()));
    }
    if (account.get_state().remote_pages > 0 && now >= buyer->next_return_time) {
      buyer->next_return_time = now + kReturnInterval;
      reduce_remote_pages(market, account, leases);
    }
  }
  return now + (is_active ? kActivePlanInterval : kIdlePlanInterval);
}

RequestAnswer UtilityMarketPolicy::answer_request(const PageRequest& request, const MarketView& view) {
  update_accounts(view);
  const LeaseBid bid = decode_bid(request.bid);
  std::vector<Seller> sellers = list_sellers(view, kNoTenant);
  std::erase_if(sellers, [&](const Seller& seller) { return seller.lease == request.lease; });
  run_auction({&bid.valuation.bids, 0, request.page_count, bid.price_limit}, sellers);

  RequestAnswer answer{.quote = encode_quote(compute_supply(sellers).price)};
  supply_end_time_ = {};
  float highest_ask = 0;
  for (const Seller& seller : sellers) {
    if (seller.sold_pages == 0) continue;
    highest_ask = std::max(highest_ask, seller.sold_price);
    if (seller.lease) {
      answer.preemptions.push_back({*seller.lease, seller.sold_pages, kRecallNotice});
    } else {
      answer.donations.push_back({seller.tenant, seller.sold_pages});
    }
  }
  answer.reason = explain_purchase(bid.valuation.bids.get_price(0), highest_ask);
  return answer;
}

std::string UtilityMarketPolicy::get_bid(TenantId tenant, Incarnation lender, const MarketView& view) {
  update_accounts(view);
  const auto found = tenants_.find(tenant);
  if (found == tenants_.end()) return {};
  uint32_t lease_pages = 0;
  for (const BorrowedLease& lease : view.get_borrowed_leases()) {
    if (lease.tenant == tenant && lease.lender == lender) lease_pages = lease.page_count;
  }
  const TenantAccount& account = found->second.account;
  return encode_bid({{.asks = slice_asks(account.get_valuation().asks, account.get_state(), lease_pages)}});
}

Supply UtilityMarketPolicy::get_supply(const MarketView& view) {
  if (view.get_time() >= supply_end_time_) {
    update_accounts(view);
    supply_ = compute_supply(list_sellers(view, kNoTenant));
    supply_end_time_ = view.get_time() + kSupplyInterval;
  }
  return supply_.lendable_pages > 0 ? supply_ : Supply{};
}

void UtilityMarketPolicy::update_accounts(const MarketView& view) {
  const std::vector<TenantState> states = view.get_tenants();
  for (const TenantState& state : states) {
    tenants_[state.id].account.apply_state(state, view.get_node().page_bytes, options_, view.get_time());
  }
  if (tenants_.size() == states.size()) return;
  std::erase_if(tenants_, [&](const auto& entry) {
    return std::ranges::find(states, entry.first, &TenantState::id) == states.end();
  });
}

std::vector<Seller> UtilityMarketPolicy::list_sellers(const MarketView& view, TenantId buyer) {
  std::vector<LentLease> leases = view.get_lent_leases();
  std::vector<Seller> sellers;
  sellers.reserve(tenants_.size() + leases.size());
  for (const auto& [id, tenant] : tenants_) {
    const TenantState& state = tenant.account.get_state();
    if (id == buyer) continue;
    sellers.push_back({.tenant = id,
                       .asks = &tenant.account.get_valuation().asks,
                       .held_pages = state.local_pages + state.remote_pages,
                       .sellable_pages = tenant.account.get_sellable_local_pages(),
                       .price_factor = state.remote_pages > 0 ? kBorrowerLocalPriceFactor : 1});
  }
  if (lease_bids_.size() > 2 * leases.size()) lease_bids_.clear();  // Drops the entries of ended leases.
  for (LentLease& lease : leases) {
    ParsedBid& parsed = lease_bids_[lease.id];
    if (parsed.bytes != lease.bid) {
      parsed.asks = decode_bid(lease.bid).valuation.asks;
      parsed.bytes = std::move(lease.bid);
    }
    sellers.push_back({.lease = lease.id,
                       .asks = &parsed.asks,
                       .held_pages = lease.page_count,
                       .sellable_pages = lease.page_count});
  }
  return sellers;
}

void UtilityMarketPolicy::acquire_pages(Market& market, Tenant& buyer, uint32_t page_count,
                                        std::span<const BorrowedLease> leases) {
  const TenantAccount& account = buyer.account;
  std::vector<LenderCandidate> candidates;
  if (market.get_mode() == TradingMode::kFleet && account.get_remote_room_pages() > 0) {
    candidates = buyer.selector.list_candidates(account.get_state().id, leases, market.get_offers(),
                                                market.get_time());
    std::erase_if(candidates, [bid = account.get_remote_bid()](const LenderCandidate& candidate) {
      return candidate.price >= bid;
    });
  }
  page_count -= buy_local_pages(market, account, page_count, candidates);
  request_remote_pages(market, buyer, std::min(page_count, account.get_remote_room_pages()), candidates);
}

uint32_t UtilityMarketPolicy::buy_local_pages(Market& market, const TenantAccount& buyer, uint32_t page_count,
                                              std::span<const LenderCandidate> candidates) {
  const TenantState& state = buyer.get_state();
  const float bid = get_next_bid(buyer);
  const uint32_t lent_pages = bid > kIdlePrice ? subtract_saturating(state.settings.size_pages,
                                                                     state.local_pages + state.incoming_pages)
                                               : 0;
  std::vector<Seller> sellers = list_sellers(market, state.id);
  if (lent_pages > 0) {
    page_count = std::min(page_count, lent_pages);
    prefer_own_share(sellers, bid, candidates);
  }
  const Order order{&buyer.get_valuation().bids, buyer.get_position(), page_count,
                    find_lowest_price(candidates) * kPriceTolerance};
  if (run_auction(order, sellers) == 0) return 0;
  supply_end_time_ = {};

  const bool is_starved = lent_pages > 0 && buyer.get_headroom_pages() == 0;
  auto urgent_pages =
      is_starved ? static_cast<uint32_t>(std::ceil(buyer.get_fill_pages_per_second() * kUrgentFillSeconds))
                 : 0;
  uint32_t bought_pages = 0;
  for (const Seller& seller : sellers) {
    if (seller.sold_pages == 0) continue;
    const TradeReason reason = lent_pages > 0 ? TradeReason{"owner needs its share", bid, seller.sold_price}
                                              : explain_purchase(bid, seller.sold_price);
    if (!seller.lease) {
      bought_pages += market.transfer_pages(seller.tenant, state.id, seller.sold_pages, reason);
      continue;
    }
    const uint32_t immediate_pages = std::min(urgent_pages, seller.sold_pages);
    urgent_pages -= immediate_pages;
    for (const auto& [count, notice] : {std::pair(immediate_pages, Duration::zero()),
                                        std::pair(seller.sold_pages - immediate_pages, kRecallNotice)}) {
      if (count > 0) bought_pages += market.recall_pages(*seller.lease, count, state.id, notice, reason);
    }
  }
  update_accounts(market);
  return bought_pages;
}

void UtilityMarketPolicy::prefer_own_share(std::span<Seller> sellers, float bid,
                                           std::span<const LenderCandidate> candidates) const {
  const float remote_price = find_lowest_price(candidates);
  uint32_t idle_pages = 0;
  for (const LenderCandidate& candidate : candidates) {
    if (candidate.price < kIdlePrice) idle_pages += candidate.idle_pages;
  }
  for (Seller& seller : sellers) {
    if (seller.held_pages > 0 && seller.asks->get_price(seller.held_pages - 1) >= kReservedPrice) {
      // A reservation applies only to idle memory, and so not to the buyer's share.
      const uint32_t own_pages =
          seller.lease ? 0 : tenants_.at(seller.tenant).account.get_state().settings.size_pages;
      seller.capped_pages = subtract_saturating(seller.held_pages, own_pages);
      seller.price_cap = std::min(remote_price, kIdlePrice);
    } else if (seller.lease) {
      // The borrower rather than the buyer goes elsewhere: if it bids less, or if it will find idle pages.
      seller.capped_pages = std::max(
          idle_pages / 2, subtract_saturating(seller.held_pages, seller.asks->count_pages_above(bid)));
      seller.price_cap = remote_price;
    }
  }
}

void UtilityMarketPolicy::request_remote_pages(Market& market, Tenant& buyer, uint32_t page_count,
                                               std::span<const LenderCandidate> candidates) {
  const TenantAccount& account = buyer.account;
  const Valuation& valuation = account.get_valuation();
  const float price_limit = find_lowest_price(candidates) * kPriceTolerance;
  for (uint32_t request = 0; request < kMaxRequestsPerPlan && page_count > 0; ++request) {
    const float bid = account.get_remote_bid();
    const std::optional<LenderCandidate> candidate =
        buyer.selector.choose_lender(candidates, std::min(price_limit, std::nextafter(bid, -1.0F)),
                                     account.get_state(), options_.lender_selection, random_);
    if (!candidate) return;
    const uint32_t count = std::min(
        {page_count, kMaxRequestPages, candidate->idle_pages > 0 ? candidate->idle_pages : page_count});
    const LeaseBid lease_bid{{slice_bids(valuation.bids, account.get_position(), count),
                              slice_asks(valuation.asks, account.get_state(), candidate->lease_pages)},
                             price_limit};
    const uint32_t accepted_pages =
        market.request_pages(account.get_state().id, candidate->lender, count, encode_bid(lease_bid),
                             explain_purchase(bid, candidate->price));
    buyer.selector.record_request(candidate->lender, std::min(price_limit, bid));
    if (accepted_pages == 0) {
      buyer.selector.record_outcome({.lender = candidate->lender, .has_timed_out = true}, market.get_time(),
                                    random_);
    }
    page_count -= accepted_pages;
    update_accounts(market);
  }
}

void UtilityMarketPolicy::reduce_remote_pages(Market& market, const TenantAccount& account,
                                              std::vector<BorrowedLease> leases) {
  const TenantId tenant = account.get_state().id;
  const uint32_t max_pages = std::min(account.get_state().remote_pages, kMaxReturnPages);
  uint32_t page_count = std::min(account.get_surplus_remote_pages(market.get_time()), max_pages);
  const TradeReason reason{page_count > 0 ? "pages earn no hits" : "replaced by local pages"};
  if (page_count == 0) page_count = buy_idle_local_pages(market, account, max_pages);
  if (page_count == 0) return;

  std::erase_if(leases, [&](const BorrowedLease& lease) { return lease.tenant != tenant; });
  std::ranges::stable_sort(leases, {}, &BorrowedLease::page_count);  // Ends small leases first.
  for (const BorrowedLease& lease : leases) {
    const uint32_t count = std::min(page_count, lease.page_count);
    if (count > 0) page_count -= market.return_pages(tenant, lease.lender, count, reason);
  }
  update_accounts(market);
}

uint32_t UtilityMarketPolicy::buy_idle_local_pages(Market& market, const TenantAccount& buyer,
                                                   uint32_t page_count) {
  const TenantState& state = buyer.get_state();
  // Only for remote pages that earn hits.
  const PriceSchedule& bids = buyer.get_valuation().bids;
  page_count = std::min(page_count, subtract_saturating(bids.count_pages_above(kIdlePrice),
                                                        state.local_pages + state.incoming_pages));
  if (page_count == 0) return 0;
  std::vector<Seller> sellers = list_sellers(market, state.id);
  std::erase_if(sellers, [](const Seller& seller) { return seller.lease.has_value(); });
  run_auction({&bids, state.local_pages, page_count, 0}, sellers);
  uint32_t bought_pages = 0;
  for (const Seller& seller : sellers) {
    if (seller.sold_pages == 0) continue;
    bought_pages +=
        market.transfer_pages(seller.tenant, state.id, seller.sold_pages, {"replaces remote pages"});
  }
  return bought_pages;
}

}  // namespace

std::unique_ptr<MarketPolicy> make_market_policy(uint64_t random_seed, const MarketOptions& options) {
  return std::make_unique<UtilityMarketPolicy>(random_seed, options);
}

}  // namespace memtide
