#include "market/auction/replica_planner.h"

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "base/arithmetic.h"
#include "market/auction/bid_codec.h"
#include "market/auction/herding_limits.h"
#include "market/auction/lender_selector.h"

namespace memtide {
namespace {

// Of one tenant at a time. A new lender costs a handshake on each connection, so a round has at most one.
constexpr size_t kMaxOpenRequests = 4;

struct Host {
  enum class Source : uint8_t { kTenant, kServer, kGossip };  // Who already uses it. In order of preference.

  Incarnation lender = 0;
  RackId rack = 0;
  uint32_t page_count = 0;  // On offer.
  Source source = Source::kTenant;
};

// The tenant's lenders and the others that it may ask, as far as they offer replica pages.
std::vector<Host> list_hosts(const MarketView& view, TenantId tenant, std::span<const BorrowedLease> leases,
                             std::span<const ReplicaLease> replica_leases, std::mt19937_64& random) {
  std::map<Incarnation, uint32_t> current;
  for (const ReplicaLease& lease : replica_leases) {
    if (lease.tenant == tenant) current[lease.lender] = lease.lender_supply.replica_pages;
  }
  for (const BorrowedLease& lease : leases) {
    if (lease.tenant == tenant)
      current[lease.lender] = lease.pending_recall_pages > 0 ? 0 : lease.lender_supply.replica_pages;
  }
  std::vector<Host> hosts;
  for (const auto& [lender, page_count] : current) {
    if (page_count > 0) hosts.push_back({lender, view.get_rack(lender), page_count, Host::Source::kTenant});
  }
  if (current.size() >= kMaxLendersPerTenant) return hosts;
  const auto add_host = [&](Incarnation lender, uint32_t page_count, Host::Source source) {
    if (current.emplace(lender, page_count).second && page_count > 0)
      hosts.push_back({lender, view.get_rack(lender), page_count, source});
  };
  for (const BorrowedLease& lease : leases) {
    add_host(lease.lender, lease.pending_recall_pages > 0 ? 0 : lease.lender_supply.replica_pages,
             Host::Source::kServer);
  }
  for (const ReplicaLease& lease : replica_leases)
    add_host(lease.lender, lease.lender_supply.replica_pages, Host::Source::kServer);
  std::vector<Offer> offers = view.get_offers();
  remove_rare_replica_offers(offers, view.get_member_count(), random);
  for (const Offer& offer : offers) add_host(offer.lender, offer.supply.replica_pages, Host::Source::kGossip);
  return hosts;
}

}  // namespace

void request_replicas(Market& market, const TenantAccount& account, std::span<const BorrowedLease> leases,
                      std::mt19937_64& random) {
  const TenantId tenant = account.get_state().id;
  if (account.get_missing_replicas().empty()) return;
  const std::vector<ReplicaLease> replica_leases = market.get_replica_leases();
  if (std::ranges::any_of(replica_leases, [&](const ReplicaLease& lease) {
        return lease.tenant == tenant && lease.requested_pages > 0;
      }))
    return;
  std::map<RackId, uint32_t> missing_pages;
  for (const auto& [lender, page_count] : account.get_missing_replicas())
    missing_pages[market.get_rack(lender)] += page_count;

  std::vector<Host> hosts = list_hosts(market, tenant, leases, replica_leases, random);
  std::ranges::shuffle(hosts, random);
  std::ranges::stable_sort(hosts, {}, &Host::source);
  std::map<Incarnation, uint32_t> held_pages;
  for (const ReplicaLease& lease : replica_leases) {
    if (lease.tenant == tenant) held_pages[lease.lender] = lease.page_count;
  }
  for (const BorrowedLease& lease : leases) {
    if (lease.tenant == tenant) held_pages[lease.lender] += lease.page_count;
  }
  size_t request_count = 0;
  for (uint32_t host_count = get_replica_host_count(market.get_member_count());
       host_count > 0 && request_count == 0; --host_count) {
    const uint32_t share = (account.get_state().remote_pages + host_count - 1) / host_count;
    for (const Host& host : hosts) {
      const uint32_t max_count =
          std::min(host.page_count,
                   host_count == 1 ? kUnlimitedPages : subtract_saturating(share, held_pages[host.lender]));
      uint32_t page_count = 0;
      for (auto& [rack, missing_count] : missing_pages) {
        const uint32_t count = rack == host.rack ? 0 : std::min(missing_count, max_count - page_count);
        missing_count -= count;
        page_count += count;
      }
      if (page_count == 0) continue;
      if (market.request_replica_pages(tenant, host.lender, page_count) == 0 ||
          host.source != Host::Source::kTenant || ++request_count == kMaxOpenRequests)
        return;
    }
  }
}

void limit_replica_lenders(Market& market, TenantId tenant, std::span<const BorrowedLease> leases) {
  std::set<Incarnation> first_lenders;
  for (const BorrowedLease& lease : leases) {
    if (lease.tenant == tenant && lease.page_count > 0) first_lenders.insert(lease.lender);
  }
  std::vector<ReplicaLease> others = market.get_replica_leases();
  std::erase_if(others, [&](const ReplicaLease& lease) {
    return lease.tenant != tenant || first_lenders.contains(lease.lender);
  });
  std::ranges::stable_sort(others, std::greater(), &ReplicaLease::page_count);
  for (size_t index = subtract_saturating(kMaxLendersPerTenant, first_lenders.size()); index < others.size();
       ++index)
    market.end_replica_lease(tenant, others[index].lender);
}

uint32_t promote_replicas(Market& market, const TenantAccount& account, std::span<const BorrowedLease> leases,
                          Incarnation first_lender, uint32_t page_count) {
  if (page_count == 0) return 0;
  const TenantState& state = account.get_state();
  const bool are_only_copies =
      first_lender == 0 || std::ranges::any_of(leases, [&](const BorrowedLease& lease) {
        return lease.lender == first_lender && !lease.is_reachable;
      });
  uint32_t requested_pages = 0;
  uint32_t deferred_pages = 0;
  const std::vector<ReplicaLease> replica_leases = market.get_replica_leases();
  for (const auto& entry : market.list_replica_pages(state.id, first_lender, page_count)) {
    const Incarnation lender = entry.first;
    const std::vector<LeasedPage>& pages = entry.second;
    const auto is_busy = [&](const ReplicaLease& other) {
      return other.tenant == state.id && other.lender == lender && other.has_open_request;
    };
    const auto is_filling = [&](const ReplicaLease& other) {
      return other.lender == lender &&
             is_filling_host(other.lender_supply, pages.size(), state, market.get_member_count());
    };
    if (!are_only_copies && std::ranges::any_of(replica_leases, is_filling)) continue;
    if (std::ranges::any_of(replica_leases, is_busy)) {
      deferred_pages += pages.size();
      continue;
    }
    const auto lease = std::ranges::find_if(leases, [&](const BorrowedLease& other) {
      return other.tenant == state.id && other.lender == lender;
    });
    // The pages are empty ones to their lender, so credit buys them. They hold items from the start.
    const uint32_t lease_pages = lease == leases.end() ? 0 : lease->page_count;
    LeaseBid bid{.asks = slice_asks(account.get_valuation().asks, state, lease_pages),
                 .bids = slice_bids(account.get_valuation().bids, account.get_position() + requested_pages,
                                    pages.size()),
                 .price_limit = kColdPrice,
                 .demand_seconds = account.get_demand_seconds()};
    bid.bids.raise_prices(pages.size(), kCreditPrice);
    bid.asks.raise_prices(lease_pages + pages.size(), kCreditPrice);
    requested_pages += market.promote_replica_pages(state.id, lender, pages, first_lender, encode_bid(bid),
                                                    {"replica promoted"});
  }
  return requested_pages + deferred_pages;
}

uint32_t promote_only_copies(Market& market, const TenantAccount& account,
                             std::span<const BorrowedLease> leases) {
  uint32_t page_count = promote_replicas(market, account, leases, 0, account.get_orphan_pages());
  for (const BorrowedLease& lease : leases) {
    if (lease.tenant == account.get_state().id && !lease.is_reachable)
      page_count += promote_replicas(market, account, leases, lease.lender, kUnlimitedPages);
  }
  return page_count;
}

}  // namespace memtide
