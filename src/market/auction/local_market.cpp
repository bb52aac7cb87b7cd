#include "market/auction/local_market.h"

#include <algorithm>
#include <utility>

#include "base/arithmetic.h"
#include "market/auction/bid_codec.h"

namespace memtide {
namespace {

uint32_t count_lent_pages(const TenantState& state) {
  return subtract_saturating(state.settings.size_pages, state.local_pages + state.incoming_pages);
}

// The holder of a page on credit has no hits to save, and the buyer has found no idle pages for it to move
// to.
Duration choose_notice(const Seller& lease) {
  return lease.sold_price <= kMaxCreditPrice ? kLeadTime / 2 : kLeadTime;
}

float get_measured_rate(const Price& price) { return price > kMaxCreditPrice ? price.hits_per_second : 0; }

RequestAnswer list_sales(std::span<const Seller> sellers) {
  RequestAnswer answer;
  for (const Seller& seller : sellers) {
    if (seller.sold_pages == 0) continue;
    if (seller.lease) {
      answer.preemptions.push_back(
          {*seller.lease, seller.sold_pages, choose_notice(seller), seller.sold_price.is_idle()});
    } else {
      answer.donations.push_back({seller.tenant, seller.sold_pages});
    }
  }
  return answer;
}

Price find_highest_sold_price(std::span<const Seller> sellers) {
  return sellers.empty() ? Price{} : std::ranges::max(sellers, {}, &Seller::sold_price).sold_price;
}

Price find_price_limit(const TenantAccount& buyer, const Alternatives& alternatives, double margin) {
  if (alternatives.allows_only_idle_pages) return kColdPrice;
  return find_lowest_price(alternatives.lenders) < buyer.get_remote_bid()
             ? compute_price_limit(alternatives.lenders, margin)
             : kUnavailablePrice;
}

}  // namespace

TradeReason explain_purchase(const Price& bid, const Price& ask) {
  if (bid <= kMaxCreditPrice) return {ask.is_idle() ? "idle memory, on credit" : "fair share of credit"};
  return {ask.is_idle() ? "idle memory" : "higher gain per page", bid.hits_per_second,
          get_measured_rate(ask)};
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

uint32_t LocalMarket::recall_own_pages(Market& market, const TenantAccount& buyer, uint32_t page_count,
                                       const Alternatives& alternatives) {
  const TenantState& state = buyer.get_state();
  page_count = std::min(page_count, count_lent_pages(state));
  if (page_count == 0) return 0;
  std::vector<Seller> sellers = list_tenants(state.id);
  lease_book_.append_all_sellers(sellers);
  for (Seller& seller : sellers) {
    bool can_move = true;
    if (seller.lease) {
      if (!alternatives.excludes_silent_leases) seller.sellable_pages = seller.held_pages;
    } else {
      // A neighbor yields only its idle pages and those beyond its size. Its index cannot move, so the owner
      // takes those pages only if it can borrow no idle ones.
      const TenantAccount& holder = accounts_.at(seller.tenant);
      const TenantState& held = holder.get_state();
      seller.sellable_pages = std::max(subtract_saturating(held.local_pages, held.settings.size_pages),
                                       holder.get_idle_local_pages());
      if (find_lowest_price(alternatives.lenders).is_idle())
        seller.sellable_pages = std::min(seller.sellable_pages, holder.get_sellable_local_pages());
      can_move = holder.get_remote_allowance_pages() > 0;
    }
    // The borrower rather than the owner goes elsewhere, if it will find idle pages. Others compete for
    // those. A reservation holds idle memory only, and so none of the owner's share.
    const bool is_reserved = seller.sellable_pages > 0 &&
                             seller.asks->get_price(seller.held_pages - 1).page_class == PageClass::kReserved;
    seller.capped_pages = is_reserved ? seller.sellable_pages : (can_move ? alternatives.idle_pages / 2 : 0);
    seller.price_cap = kCreditPrice;
  }
  const PriceSchedule& bids = buyer.get_valuation().recall_bids;
  const uint32_t position = buyer.get_position();
  PriceSchedule unlimited_bids;
  unlimited_bids.append_step(page_count, {PageClass::kReserved});
  uint32_t bought_pages =
      run_auction({&unlimited_bids, 0, std::min(page_count, buyer.get_protected_demand_pages()),
                   buyer.get_demand_seconds(), kUnavailablePrice, true},
                  sellers);
  const Price price_limit = std::max(alternatives.allows_only_idle_pages ? kCreditPrice : kMaxCreditPrice,
                                     find_price_limit(buyer, alternatives, options_.margin));
  bought_pages += run_auction({&bids, position + bought_pages, page_count - bought_pages,
                               buyer.get_demand_seconds(), price_limit, true},
                              sellers);
  if (bought_pages == 0)
    return alternatives.allows_only_idle_pages ? 0 : shorten_notices(market, buyer, page_count);
  return settle_sales(market, sellers, state.id, buyer.get_affordable_notice(), alternatives.idle_pages > 0,
                      {"owner needs its share", get_measured_rate(bids.get_price(position)),
                       get_measured_rate(find_highest_sold_price(sellers))});
}

uint32_t LocalMarket::shorten_notices(Market& market, const TenantAccount& owner, uint32_t page_count) {
  uint32_t moved_pages = 0;
  for (const LentLease& lease : lease_book_.list_noticed_leases()) {
    // While a lease has pages without a notice, a recall would take those.
    if (lease.page_count > 0 || moved_pages == page_count) continue;
    moved_pages += market.recall_pages(lease.id, page_count - moved_pages, owner.get_state().id,
                                       owner.get_affordable_notice(), {"owner needs its share"});
  }
  if (moved_pages > 0) update_accounts(market);
  return moved_pages;
}

bool LocalMarket::has_idle_neighbor(const TenantAccount& buyer) const {
  return std::ranges::any_of(accounts_, [&](const auto& entry) {
    return entry.first != buyer.get_state().id && entry.second.get_idle_local_pages() > 0;
  });
}

void LocalMarket::expedite_recalls(Market& market, const TenantAccount& owner) {
  const TenantId tenant = owner.get_state().id;
  if (const uint32_t page_count = owner.get_urgent_pages(); page_count > 0)
    end_notices(market, tenant, page_count);
  if (const uint32_t page_count = owner.get_awaited_pages(); page_count > 0)
    market.expedite_transfers(tenant, page_count);
  market.set_awaits_lent_pages(tenant, owner.should_await_lent_pages());
}

void LocalMarket::end_notices(Market& market, TenantId tenant, uint32_t page_count) {
  for (const auto& [id, holder] : accounts_) {
    if (id != tenant) page_count -= market.release_pending_recall_pages(id, page_count, tenant);
  }
  for (const LentLease& lease : lease_book_.list_noticed_leases()) {
    if (const uint32_t count = std::min(page_count, lease.pending_recall_pages); count > 0) {
      page_count -= market.recall_pages(lease.id, count, tenant, Duration::zero(),
                                        {"owner cannot wait for the notice"});
    }
  }
  update_accounts(market);
}

uint32_t LocalMarket::buy_pages(Market& market, const TenantAccount& buyer, uint32_t page_count,
                                const Alternatives& alternatives) {
  if (page_count == 0) return 0;
  const TenantId tenant = buyer.get_state().id;
  std::vector<Seller> sellers = list_sellers(tenant, page_count);
  const Order order{&buyer.get_valuation().bids, buyer.get_position(), page_count, buyer.get_demand_seconds(),
                    find_price_limit(buyer, alternatives, options_.margin)};
  if (run_auction(order, sellers) == 0) return 0;
  return settle_sales(market, sellers, tenant, kLeadTime, alternatives.idle_pages > 0,
                      explain_purchase(buyer.get_bid(), find_highest_sold_price(sellers)));
}

bool LocalMarket::can_buy_live_pages(const TenantAccount& buyer) const {
  const uint32_t page_count = buyer.get_demand_pages(buyer.get_state().pending_recall_pages);
  std::vector<Seller> sellers = list_sellers(buyer.get_state().id, page_count);
  run_auction({&buyer.get_valuation().bids, buyer.get_position(), page_count, buyer.get_demand_seconds()},
              sellers);
  return !find_highest_sold_price(sellers).is_idle();
}

void LocalMarket::buy_replacement_pages(Market& market, const TenantAccount& buyer, uint32_t page_count) {
  const TenantState& state = buyer.get_state();
  const uint32_t position = state.local_pages + state.incoming_pages;
  page_count = std::min(page_count, subtract_saturating(buyer.get_valued_pages(), position));
  if (page_count == 0) return;
  std::vector<Seller> sellers = list_tenants(state.id);
  const Order order{&buyer.get_valuation().bids, position, page_count, buyer.get_demand_seconds(),
                    kColdPrice};
  if (run_auction(order, sellers) > 0)
    settle_sales(market, sellers, state.id, kLeadTime, false, {"replaces remote pages"});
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
  std::vector<Seller> sellers = list_tenants(kNoTenant);
  const Supply unlisted =
      lease_book_.append_cheapest_sellers(request.page_count + get_lot_pages(), request.lease, sellers);
  run_auction({&bid.bids, 0, request.page_count, bid.demand_seconds, bid.price_limit}, sellers);

  if (options_.sheds_requests) load_.record_request(request.lease, request.page_count, view.get_time());
  const Supply supply = compute_offer(sellers, unlisted, bid.demand_seconds, view);
  RequestAnswer answer = list_sales(sellers);
  answer.quote = encode_quote(get_supply_price(supply).amortize_cost(bid.demand_seconds));
  supply_end_time_ = {};
  answer.reason = explain_purchase(bid.bids.get_price(0), find_highest_sold_price(sellers));
  return answer;
}

RequestAnswer LocalMarket::find_idle_pages(uint32_t page_count, const MarketView& view) {
  update_accounts(view);
  std::vector<Seller> sellers = list_sellers(kNoTenant, page_count);
  PriceSchedule bids;
  bids.append_step(page_count, kCreditPrice);
  run_auction({&bids, 0, page_count, to_seconds(kLeadTime)}, sellers);
  supply_end_time_ = {};
  return list_sales(sellers);
}

Supply LocalMarket::get_supply(const MarketView& view) {
  if (view.get_time() >= supply_end_time_) {
    update_accounts(view);
    // The offer is for a buyer whose demand has lasted long, by the measure of any tenant here.
    Duration idle_age = Duration::max();
    for (const auto& [id, account] : accounts_)
      idle_age = std::min(idle_age, account.get_state().settings.idle_age);
    std::vector<Seller> sellers = list_tenants(kNoTenant);
    const Supply unlisted = lease_book_.append_cheapest_sellers(get_lot_pages(), std::nullopt, sellers);
    supply_ = compute_offer(std::move(sellers), unlisted, to_seconds(idle_age), view);
    supply_end_time_ = view.get_time() + (kLeadTime / 2);
  }
  return supply_;
}

uint32_t LocalMarket::get_lot_pages() const {
  uint32_t pool_pages = 0;
  for (const auto& [id, account] : accounts_) pool_pages += account.get_state().settings.size_pages;
  const double mean_pages = pool_pages / std::max(1.0, static_cast<double>(accounts_.size()));
  return std::max(1U, static_cast<uint32_t>(mean_pages * kBatchSizeShare));
}

Supply LocalMarket::compute_offer(std::vector<Seller> sellers, const Supply& unlisted, double demand_seconds,
                                  const MarketView& view) const {
  const Supply supply = compute_supply(std::move(sellers), get_lot_pages(), demand_seconds, unlisted);
  return load_.is_overloaded(supply.idle_pages, view.get_member_count(), view.get_time()) ? Supply{} : supply;
}

std::vector<Seller> LocalMarket::list_sellers(TenantId buyer, uint32_t page_count) const {
  std::vector<Seller> sellers = list_tenants(buyer);
  lease_book_.append_cheapest_sellers(page_count, std::nullopt, sellers);
  return sellers;
}

std::vector<Seller> LocalMarket::list_tenants(TenantId buyer) const {
  std::vector<Seller> sellers;
  for (const auto& [id, account] : accounts_) {
    const TenantState& state = account.get_state();
    if (id == buyer) continue;
    // A tenant returns its idle remote pages by itself, so those do not make its local pages idle.
    const uint32_t held_pages =
        std::clamp(account.get_valued_pages(), state.local_pages, state.local_pages + state.remote_pages);
    sellers.push_back({.tenant = id,
                       .asks = &account.get_valuation().asks,
                       .held_pages = held_pages,
                       .sellable_pages = account.get_sellable_local_pages()});
  }
  return sellers;
}

uint32_t LocalMarket::settle_sales(Market& market, std::span<const Seller> sellers, TenantId buyer,
                                   Duration notice, bool can_move, const TradeReason& reason) {
  uint32_t moved_pages = 0;
  for (const Seller& seller : sellers) {
    if (seller.sold_pages == 0) continue;
    if (seller.lease) {
      moved_pages += market.recall_pages(*seller.lease, seller.sold_pages, buyer, notice, reason);
      continue;
    }
    const TenantAccount& holder = accounts_.at(seller.tenant);
    const uint32_t idle_pages = subtract_saturating(seller.held_pages, holder.get_valued_pages());
    const uint32_t pending_recall_pages = can_move && holder.get_remote_allowance_pages() > 0
                                              ? subtract_saturating(seller.sold_pages, idle_pages)
                                              : 0;
    moved_pages +=
        market.transfer_pages(seller.tenant, buyer, seller.sold_pages - pending_recall_pages, reason);
    moved_pages +=
        market.transfer_pages_with_notice(seller.tenant, buyer, pending_recall_pages, notice, reason);
  }
  supply_end_time_ = {};
  update_accounts(market);
  return moved_pages;
}

}  // namespace memtide
