#include "tools/sim/scale/reference_allocators.h"

#include <algorithm>
#include <vector>

#include "tools/sim/scale/fluid_cache.h"

namespace memtide::sim::scale {
namespace {

constexpr double kBroadcastRoundsPerSecond = 1000;
// Keeps tenants of equal utility from exchanging pages at every step.
constexpr double kMinUtilityRatio = 1.02;
// A seller's utility is computed once a second, so one second's sale is limited to this share of its pages.
constexpr double kMaxSoldShare = 0.005;

struct Holder {
  FluidCache cache;
  uint32_t server_index = 0;
  PageFlow flow;
  double page_count = kTenantPages;
  double min_pages = kFloorPages;
  // For the coming second:
  double utility = 0;
  double demand_pages = 0;
  double supply_pages = 0;

  void prepare_trades() {
    utility = cache.compute_utility(page_count);
    const double needed_pages = (cache.get_live_bytes() + cache.get_fill_bytes_per_second()) / kPageBytes;
    demand_pages = std::max(0.0, std::min<double>(needed_pages, kPageLimit) - page_count);
    supply_pages = std::min(page_count - min_pages, page_count * kMaxSoldShare);
  }

  void add_pages(double seconds, double page_delta) {
    page_count += page_delta;
    cache.set_capacity(page_count);
    flow.record_change(seconds, page_delta);
  }
};

// Moves pages from the lowest to the highest utilities. `round_budgets`, if not null, limits the pages that
// each server receives, and makes them irrevocable. Returns the pages moved.
double match_holders(std::vector<Holder*> holders, double seconds, std::vector<double>* round_budgets) {
  std::ranges::stable_sort(holders, std::greater(), &Holder::utility);
  double moved_pages = 0;
  for (size_t high = 0, low = holders.size() - 1; high < low;) {
    Holder& buyer = *holders[high];
    Holder& seller = *holders[low];
    if (buyer.utility <= seller.utility * kMinUtilityRatio) break;
    const double demand_pages = round_budgets != nullptr
                                    ? std::min(buyer.demand_pages, (*round_budgets)[buyer.server_index])
                                    : buyer.demand_pages;
    const double page_count = std::min(demand_pages, seller.supply_pages);
    if (page_count <= 0) {
      demand_pages <= 0 ? ++high : --low;
      continue;
    }
    buyer.demand_pages -= page_count;
    seller.supply_pages -= page_count;
    buyer.add_pages(seconds, page_count);
    seller.add_pages(seconds, -page_count);
    moved_pages += page_count;
    if (round_budgets != nullptr) {
      (*round_budgets)[buyer.server_index] -= page_count;
      buyer.min_pages += page_count;
    }
  }
  return moved_pages;
}

}  // namespace

RunResult run_reference_allocator(const Scenario& scenario, ReferenceAllocator allocator) {
  std::vector<Holder> holders;
  holders.reserve(scenario.tenants.size());
  std::vector<Holder*> fleet;
  std::vector<std::vector<Holder*>> servers(scenario.server_count);
  const PageFlow flow(kSpikeStartSeconds, scenario.end_seconds);
  for (const TenantProfile& profile : scenario.tenants) {
    Holder& holder = holders.emplace_back(Holder{FluidCache(profile), profile.server_index, flow});
    fleet.push_back(&holder);
    servers[profile.server_index].push_back(&holder);
  }

  RunResult result;
  for (int second = 0; second < scenario.end_seconds; ++second) {
    if (allocator != ReferenceAllocator::kStatic) std::ranges::for_each(holders, &Holder::prepare_trades);
    if (allocator == ReferenceAllocator::kCentral) match_holders(fleet, second, nullptr);
    if (allocator == ReferenceAllocator::kMemExchangeModel) {
      for (const std::vector<Holder*>& server : servers) match_holders(server, second, nullptr);
      std::vector<double> round_budgets(scenario.server_count, kBroadcastRoundsPerSecond);
      const double round_count = match_holders(fleet, second, &round_budgets);
      if (second >= kSpikeStartSeconds) {
        result.messages += round_count * scenario.server_count;  // One broadcast, and a reply from each peer.
        result.peak_lender_requests = std::max(result.peak_lender_requests, round_count);
      }
    }
    for (Holder& holder : holders) holder.cache.advance_to(second + 1);
  }
  for (const Holder& holder : holders)
    result.add_tenant({holder.cache.get_totals().spike_period_misses}, holder.flow);
  return result;
}

}  // namespace memtide::sim::scale
