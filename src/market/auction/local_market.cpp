#include "market/auction/local_market.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/arithmetic.h"
#include "market/auction/bid_codec.h"

namespace memtide {
namespace {

// Lets a borrower evict its least valuable items, or move them, instead of losing an arbitrary page.
constexpr Duration kRecallNotice = std::chrono::milliseconds(400);
// A lease gets no notice if even its best page earns less than this share of the buyer's price.
constexpr float kNoticeBidShare = 0.05F;
// An owner recalls without notice what it lacks to fill for this long.
constexpr double kUrgentFillSeconds = 0.05;
// Even where memory is scarce, an offer may have this many idle pages that were just emptied or recalled.
constexpr uint32_t kTransientIdlePages = 3;
// The supply is recomputed after this time, or after a trade.
constexpr Duration kSupplyInterval = std::chrono::milliseconds(200);
// Offers and quotes state the price of one such share of the pool, about the size of a request.
constexpr uint32_t kLotsPerPool = 1024;
// A borrower gives up its remote pages before its local ones, which are faster and hold its index. So it
// prices a local page as if it had this many remote pages fewer, and higher by this factor.
constexpr uint32_t kBorrowerReservePages = 16;
constexpr float kBorrowerLocalPriceFactor = 1.5F;

uint32_t count_lent_pages(const TenantState& state) {
  return subtract_saturating(state.settings.size_pages, state.local_pages + state.incoming_pages);
}

Duration choose_notice(const Seller& lease, float price) {
  return lease.asks->get_price(0) < price * kNoticeBidShare && price > kIdlePrice ? Duration::zero()
                                                                                  : kRecallNotice;
}

float find_highest_sold_price(std::span<const Seller> sellers) {
  return sellers.empty() ? 0 : std::ranges::max(sellers, {}, &Seller::sold_price).sold_price;
}

}  // namespace

TradeReason explain_purchase(float bid, float ask) {
  if (bid == kIdlePrice) return {"reservation"};
  if (bid < kIdlePrice) return {"eviction pressure, on credit"};
  return ask <= kIdlePrice ? TradeReason{"idle memory", bid} : TradeReason{"higher gain per page", bid, ask};
}

void LocalMarket::update_accounts(const MarketView& view) {
  const std::vector<TenantState> states = view.get_tenants();
  for (const TenantState& state : states) {
    accounts_[state.id].apply_state(state, view.get_node().page_bytes, options_, view.get_time());
  }
  if (accounts_.size() == states.size()) return;
  std::erase_if(accounts_, [&](const auto& entry) {
    return std::ranges::find(states, entry.first, &TenantState::id) == states.end();
  });
}

uint32_t LocalMarket::buy_pages(Market& market, const TenantAccount& buyer, uint32_t page_count,
                                std::span<const LenderCandidate> alternatives) {
  const TenantState& state = buyer.get_state();
  const float bid = buyer.get_bid();
  const uint32_t lent_pages = count_lent_pages(state);
  const bool needs_own_share = lent_pages > 0 && bid > kIdlePrice;
  std::vector<Seller> sellers = list_sellers(market, state.id);
  if (needs_own_share) {
    page_count = std::min(page_count, lent_pages);
    prefer_own_share(sellers, buyer, alternatives);
  }
  const bool can_borrow = find_lowest_price(alternatives) < buyer.get_remote_bid();
  const float price_limit = can_borrow ? compute_price_limit(alternatives, bid) : kInfinitePrice;
  if (run_auction({&buyer.get_valuation().bids, buyer.get_position(), page_count, price_limit}, sellers) == 0)
    return 0;

  const float ask = find_highest_sold_price(sellers);
  if (!needs_own_share) return settle_sales(market, sellers, state.id, 0, explain_purchase(bid, ask));
  const auto urgent_pages =
      static_cast<uint32_t>(std::lround(buyer.get_fill_pages_per_second() * kUrgentFillSeconds));
  return settle_sales(market, sellers, state.id,
                      subtract_saturating(urgent_pages, buyer.get_headroom_pages()),
                      {"owner needs its share", bid, ask});
}

uint32_t LocalMarket::buy_replacement_pages(Market& market, const TenantAccount& buyer, uint32_t page_count) {
  const TenantState& state = buyer.get_state();
  const PriceSchedule& bids = buyer.get_valuation().bids;
  const uint32_t position = state.local_pages + state.incoming_pages;
  page_count = std::min(page_count, subtract_saturating(bids.count_pages_above(kIdlePrice), position));
  if (page_count == 0) return 0;
  std::vector<Seller> sellers = list_sellers(market, state.id);
  std::erase_if(sellers, [](const Seller& seller) { return seller.lease.has_value(); });
  if (run_auction({&bids, position, page_count, 0}, sellers) == 0) return 0;
  return settle_sales(market, sellers, state.id, 0, {"replaces remote pages"});
}

void LocalMarket::return_local_pages(Market& market, const TenantAccount& holder, uint32_t page_count,
                                     const TradeReason& reason) {
  const TenantState& state = holder.get_state();
  page_count = std::min({page_count, holder.get_sellable_local_pages(),
                         subtract_saturating(state.local_pages, state.settings.size_pages)});
  if (page_count == 0) return;
  for (const auto& [id, owner] : accounts_) {
    const uint32_t count = std::min(page_count, count_lent_pages(owner.get_state()));
    if (count > 0) page_count -= market.transfer_pages(state.id, id, count, reason);
  }
  update_accounts(market);
}

RequestAnswer LocalMarket::answer_request(const PageRequest& request, const MarketView& view) {
  update_accounts(view);
  const LeaseBid bid = decode_bid(request.bid);
  std::vector<Seller> sellers = list_sellers(view, kNoTenant);
  // A surge's bid is low while it may still hold older items. Its ask states what its new items earn.
  float buyer_price = bid.valuation.asks.get_price(0);
  if (const auto own = std::ranges::find(sellers, request.lease, &Seller::lease); own != sellers.end()) {
    buyer_price = bid.valuation.asks.get_price(own->held_pages);
    sellers.erase(own);
  }
  run_auction({&bid.valuation.bids, 0, request.page_count, bid.price_limit}, sellers);

  const size_t lease_count = sellers.size() - accounts_.size();
  load_.record_request(request.page_count, view.get_member_count(), lease_count, view.get_time());
  const float first_bid = bid.valuation.bids.get_price(0);
  RequestAnswer answer{.quote = encode_quote(compute_offer(sellers, view.get_time()).price)};
  supply_end_time_ = {};
  for (const Seller& seller : sellers) {
    if (seller.sold_pages == 0) continue;
    if (seller.lease) {
      answer.preemptions.push_back(
          {*seller.lease, seller.sold_pages, choose_notice(seller, std::max(first_bid, buyer_price))});
    } else {
      answer.donations.push_back({seller.tenant, seller.sold_pages});
    }
  }
  answer.reason = explain_purchase(first_bid, find_highest_sold_price(sellers));
  return answer;
}

Supply LocalMarket::get_supply(const MarketView& view) {
  if (view.get_time() >= supply_end_time_) {
    update_accounts(view);
    supply_ = compute_offer(list_sellers(view, kNoTenant), view.get_time());
    supply_end_time_ = view.get_time() + kSupplyInterval;
  }
  return supply_.lendable_pages > 0 ? supply_ : Supply{};
}

Supply LocalMarket::compute_offer(std::vector<Seller> sellers, TimePoint now) const {
  uint32_t pool_pages = 0;
  for (const auto& [id, account] : accounts_) pool_pages += account.get_state().settings.size_pages;
  const uint32_t lot_pages = std::max({1U, pool_pages / kLotsPerPool, load_.get_expected_demand_pages(now)});
  Supply supply = compute_supply(std::move(sellers), lot_pages);
  supply.price *= load_.get_price_factor(now);
  return supply;
}

std::vector<Seller> LocalMarket::list_sellers(const MarketView& view, TenantId buyer) {
  std::vector<LentLease> leases = view.get_lent_leases();
  std::vector<Seller> sellers;
  sellers.reserve(accounts_.size() + leases.size());
  for (const auto& [id, account] : accounts_) {
    const TenantState& state = account.get_state();
    if (id == buyer) continue;
    sellers.push_back(
        {.tenant = id,
         .asks = &account.get_valuation().asks,
         .held_pages = state.local_pages + subtract_saturating(state.remote_pages, kBorrowerReservePages),
         .sellable_pages = account.get_sellable_local_pages(),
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

void LocalMarket::prefer_own_share(std::span<Seller> sellers, const TenantAccount& buyer,
                                   std::span<const LenderCandidate> alternatives) const {
  const float bid = buyer.get_bid();
  const float remote_price = find_lowest_price(alternatives);
  uint32_t idle_pages = 0;
  for (const LenderCandidate& candidate : alternatives) {
    if (candidate.price < kIdlePrice)
      idle_pages += subtract_saturating(candidate.idle_pages, kTransientIdlePages);
  }
  const uint32_t replaceable_pages = idle_pages / 2;
  for (Seller& seller : sellers) {
    if (seller.held_pages > 0 && seller.asks->get_price(seller.held_pages - 1) >= kReservedPrice) {
      // A reservation applies only to idle memory, and so not to the buyer's share.
      const uint32_t own_pages =
          seller.lease ? 0 : accounts_.at(seller.tenant).get_state().settings.size_pages;
      seller.capped_pages = subtract_saturating(seller.held_pages, own_pages);
      seller.price_cap = std::min(remote_price, kIdlePrice);
    } else if (seller.lease) {
      // The borrower rather than the buyer goes elsewhere: if it bids less, or if it will find idle pages.
      seller.capped_pages = std::max(
          replaceable_pages, subtract_saturating(seller.held_pages, seller.asks->count_pages_above(bid)));
      seller.price_cap = remote_price;
    } else if (const TenantState& holder = accounts_.at(seller.tenant).get_state();
               holder.remote_pages > 0 && remote_price >= buyer.get_remote_bid()) {
      // So does a neighbor that has a remote tier, if the buyer is too little short to open one.
      seller.capped_pages =
          std::min(replaceable_pages, subtract_saturating(holder.local_pages, holder.settings.size_pages));
      seller.price_cap = remote_price;
    }
  }
}

uint32_t LocalMarket::settle_sales(Market& market, std::span<const Seller> sellers, TenantId buyer,
                                   uint32_t urgent_pages, const TradeReason& reason) {
  uint32_t moved_pages = 0;
  for (const Seller& seller : sellers) {
    if (seller.sold_pages == 0) continue;
    if (!seller.lease) {
      moved_pages += market.transfer_pages(seller.tenant, buyer, seller.sold_pages, reason);
      continue;
    }
    const uint32_t immediate_pages = std::min(urgent_pages, seller.sold_pages);
    urgent_pages -= immediate_pages;
    for (const auto& [count, notice] : {std::pair(immediate_pages, Duration::zero()),
                                        std::pair(seller.sold_pages - immediate_pages, kRecallNotice)}) {
      if (count > 0) moved_pages += market.recall_pages(*seller.lease, count, buyer, notice, reason);
    }
  }
  supply_end_time_ = {};
  update_accounts(market);
  return moved_pages;
}

}  // namespace memtide
