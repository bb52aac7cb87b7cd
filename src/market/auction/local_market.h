// The market for one server's pages. Its sellers are the server's tenants and the remote tenants that lease
// pages here. Its buyers are its tenants and remote requests. Not thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "cluster/core/policy.h"
#include "market/auction/auction.h"
#include "market/auction/herding_limits.h"
#include "market/auction/lease_book.h"
#include "market/auction/lender_selector.h"
#include "market/valuation/market_options.h"
#include "market/valuation/tenant_account.h"

namespace memtide {

// What other servers offer a buyer.
struct Alternatives {
  std::span<const LenderCandidate> lenders;
  uint32_t idle_pages = 0;  // In all offers, to which the holder of a local page could move.
  bool allows_only_idle_pages = false;
  bool excludes_silent_leases = false;  // From an owner's recall.
  bool excludes_recalls = false;
};

class LocalMarket {
 public:
  explicit LocalMarket(const MarketOptions& options) : options_(options) {}

  void apply_report(TenantId tenant, const TenantReport& report, TimePoint now) {
    TenantAccount& account = accounts_[tenant];
    if (!account.has_report()) supply_end_time_ = {};  // Its pages go on sale, in time for the first gossip.
    account.apply_report(report, now);
  }
  // Brings the accounts up to date with the mechanism. References to those of current tenants stay valid.
  void update_accounts(const MarketView& view);
  LeaseBook& get_lease_book() { return lease_book_; }
  const std::map<TenantId, TenantAccount>& get_accounts() const { return accounts_; }

  // Takes back up to `page_count` pages of the buyer's size. Returns the count.
  uint32_t recall_own_pages(Market& market, const TenantAccount& buyer, uint32_t page_count,
                            const Alternatives& alternatives);
  // Whether a tenant of this server other than `buyer` has idle pages for sale.
  bool has_idle_neighbor(const TenantAccount& buyer) const;
  // Ends the notice of the pages that `owner` cannot wait for, and their local holders' wait for the network.
  void expedite_recalls(Market& market, const TenantAccount& owner);
  // Buys up to `page_count` pages that cost about as much as at `alternatives` or less. Returns the count.
  uint32_t buy_pages(Market& market, const TenantAccount& buyer, uint32_t page_count,
                     const Alternatives& alternatives);
  // Whether the buyer's bid exceeds the price of a page of this server that is not idle.
  bool can_buy_live_pages(const TenantAccount& buyer) const;
  // Buys up to `page_count` idle pages to replace remote pages that hold valued items.
  void buy_replacement_pages(Market& market, const TenantAccount& buyer, uint32_t page_count);
  // Gives up to `page_count` of the pages that `holder` has beyond its size to tenants below theirs.
  void return_local_pages(Market& market, const TenantAccount& holder, uint32_t page_count,
                          const TradeReason& reason);
  RequestAnswer answer_request(const PageRequest& request, const MarketView& view);
  RequestAnswer find_idle_pages(uint32_t page_count, const MarketView& view);
  Supply get_supply(const MarketView& view);

  void visit_state(auto& visit) { visit(accounts_, lease_book_, supply_, supply_end_time_, load_); }

 private:
  // Recalls up to `page_count` pages that a drain would take only later. Returns the count.
  uint32_t shorten_notices(Market& market, const TenantAccount& owner, uint32_t page_count);
  // Takes up to `page_count` pages under notice for `tenant` at once.
  void end_notices(Market& market, TenantId tenant, uint32_t page_count);
  // The supply to state in gossip and quotes.
  Supply compute_offer(std::vector<Seller> sellers, const Supply& unlisted, double demand_seconds,
                       const MarketView& view) const;
  // An offer's price is that of this many pages: a batch of a mean tenant, about the size of a request.
  uint32_t get_lot_pages() const;
  // This server's tenants other than `buyer`. The result points into this object.
  std::vector<Seller> list_tenants(TenantId buyer) const;
  // Those, and the leases that an auction for `page_count` pages can reach.
  std::vector<Seller> list_sellers(TenantId buyer, uint32_t page_count) const;
  // Moves the pages that `sellers` sold. A lease has `notice`, and so has a local tenant's live data if it
  // `can_move` to another server. Returns the count.
  uint32_t settle_sales(Market& market, std::span<const Seller> sellers, TenantId buyer, Duration notice,
                        bool can_move, const TradeReason& reason);

  const MarketOptions options_;
  std::map<TenantId, TenantAccount> accounts_;
  LeaseBook lease_book_;
  Supply supply_;
  TimePoint supply_end_time_;  // A trade ends it early.
  LenderLoad load_;
};

// The reason that the trade log shows for a purchase at these prices.
TradeReason explain_purchase(const Price& bid, const Price& ask);

}  // namespace memtide
