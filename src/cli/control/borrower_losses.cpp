#include "cli/control/borrower_losses.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <optional>
#include <random>
#include <thread>

#include "base/arithmetic.h"
#include "market/auction/lender_selector.h"

namespace memtide {
namespace {

using nlohmann::json;

constexpr Duration kPollInterval = std::chrono::milliseconds(250);
constexpr int kMaxPollCount = 8;

const json* find_tenant(const json& status, const json& name) {
  if (!status.is_object()) return nullptr;
  for (const json& tenant : status.at("tenants")) {
    if (tenant.at("name") == name) return &tenant;
  }
  return nullptr;
}

// The idle pages that the borrowers of `lender` could take at the server with `status`.
uint64_t count_idle_pages(const json& status, const json& lender) {
  uint64_t idle_pages = 0;
  bool has_borrower = false;
  for (const json& tenant : status.at("tenants")) {
    const bool is_borrower = std::ranges::any_of(lender.at("lent"), [&](const json& lease) {
      return lease.at("node") == status.at("node") && lease.at("tenant") == tenant.at("name");
    });
    has_borrower |= is_borrower;
    idle_pages += is_borrower ? 0 : tenant.value("idle_pages", uint64_t{0});
  }
  const bool can_lend = status.at("mode") == "fleet" && status.at("draining") != true;
  // The offer also has the idle pages of leases, but it is withdrawn at times.
  return can_lend || has_borrower ? std::max<uint64_t>(idle_pages, status.at("idle_pages")) : 0;
}

// Gossip shows a borrower a random part of the `offers`, so it cannot choose the largest. Returns the pages
// that `lender_count` random ones reach in 95% of all draws. The result is the same for the same input.
uint64_t estimate_sampled_pages(const std::vector<uint64_t>& offers, size_t lender_count) {
  constexpr size_t kDrawCount = 200;
  std::mt19937_64 random(offers.size());
  std::vector<uint64_t> page_counts;
  for (size_t index = 0; index < kDrawCount; ++index) {
    std::vector<uint64_t> sample;
    std::ranges::sample(offers, std::back_inserter(sample), static_cast<ptrdiff_t>(lender_count), random);
    page_counts.push_back(std::reduce(sample.begin(), sample.end()));
  }
  std::ranges::sort(page_counts);
  return page_counts[kDrawCount / 20];
}

// The idle pages that `tenant` of `borrower` can take within its limit of lenders. `idle_pages` has those of
// each server, by its name.
uint64_t count_reachable_pages(std::map<std::string, uint64_t> idle_pages, const json& borrower,
                               const json& tenant, const json& drained_node) {
  const auto take_pages = [&](const json& node) { return std::exchange(idle_pages[node], 0); };
  uint64_t page_count = take_pages(borrower.at("node"));
  size_t lender_count = 0;
  for (const json& lease : borrower.at("borrowed")) {
    if (lease.at("tenant") != tenant || lease.at("node") == drained_node) continue;
    page_count += take_pages(lease.at("node"));
    ++lender_count;
  }
  std::vector<uint64_t> offers;
  for (const auto& [node, offered_pages] : idle_pages) {
    if (offered_pages > 0) offers.push_back(offered_pages);
  }
  return page_count + estimate_sampled_pages(offers, subtract_saturating(kMaxLendersPerTenant, lender_count));
}

// A tenant evicts for other reasons too, so evictions count only if its server found no replacement.
uint64_t count_removed_items(const json& before, const json& after, const json& tenant_name) {
  const json* old_tenant = find_tenant(before, tenant_name);
  const json* new_tenant = find_tenant(after, tenant_name);
  if (old_tenant == nullptr || new_tenant == nullptr) return 0;
  const auto get_increase = [](const json& old_object, const json& new_object, const char* key) {
    return subtract_saturating(new_object.value(key, uint64_t{0}), old_object.value(key, uint64_t{0}));
  };
  return get_increase(*old_tenant, *new_tenant, "recalled_items") +
         (get_increase(before, after, "unreplaced_pages") > 0
              ? get_increase(*old_tenant, *new_tenant, "evicted_items")
              : 0);
}

}  // namespace

DrainForecast forecast_drain(const FleetStatus& fleet, const json& lender) {
  const uint64_t page_bytes = lender.at("page_bytes");
  std::map<std::string, uint64_t> idle_pages;
  for (const auto& [node, status] : fleet.servers) {
    if (status.at("incarnation") != lender.at("incarnation") && status.at("zone") == lender.at("zone") &&
        status.at("page_bytes") == page_bytes && !fleet.split_addresses.contains(node.peer_address)) {
      idle_pages[node.name] += count_idle_pages(status, lender);
    }
  }
  for (const auto& [member, error] : fleet.unreachable) {
    if (member.is_member() && lender.at("zone") == member.node.zone && member.node.page_bytes == page_bytes)
      idle_pages[member.node.name] += member.summary.pool_pages;
  }
  DrainForecast forecast;
  for (const auto& [name, page_count] : idle_pages) forecast.idle_bytes += page_count * page_bytes;
  // Borrowers replace their empty pages too, so only the last one to buy can do without them.
  std::optional<uint64_t> spare_pages;
  for (const json& lease : lender.at("lent")) {
    const auto borrower = std::ranges::find(fleet.servers, lease.at("node").get<std::string>(),
                                            [](const RunningServer& server) { return server.node.name; });
    const json* tenant =
        borrower == fleet.servers.end() ? nullptr : find_tenant(borrower->status, lease.at("tenant"));
    const uint64_t free_pages = tenant == nullptr ? 0 : tenant->value("free_pages", uint64_t{0});
    const uint64_t page_count = lease.at("page_count");
    forecast.needed_bytes += page_count * page_bytes;
    if (free_pages >= page_count) continue;
    spare_pages = std::min(spare_pages.value_or(free_pages), free_pages);
    if (tenant == nullptr) continue;
    const uint64_t reachable_pages =
        count_reachable_pages(idle_pages, borrower->status, lease.at("tenant"), lender.at("node"));
    if (reachable_pages < page_count - free_pages)
      return {(page_count - free_pages) * page_bytes, reachable_pages * page_bytes};
  }
  // Without a borrower that needs any of its lent pages, nothing can be lost.
  forecast.needed_bytes = spare_pages ? forecast.needed_bytes - (*spare_pages * page_bytes) : 0;
  return forecast;
}

BorrowerLosses::BorrowerLosses(const std::vector<MemberSnapshot>& members, const json& lender,
                               Duration timeout)
    : leases_(lender.at("lent")), timeout_(timeout) {
  for (const MemberSnapshot& member : members) {
    if (std::ranges::any_of(leases_, [&](const json& lease) { return lease.at("node") == member.node.name; }))
      borrowers_.push_back(member.node);
  }
  initial_statuses_ = fetch_statuses();
}

uint64_t BorrowerLosses::count_lost_items() {
  uint64_t item_count = 0;
  for (int poll_index = 0; poll_index < kMaxPollCount && !borrowers_.empty(); ++poll_index) {
    std::this_thread::sleep_for(kPollInterval);
    const std::vector<json> statuses = fetch_statuses();
    const uint64_t previous_count = std::exchange(item_count, 0);
    for (size_t index = 0; index < borrowers_.size(); ++index) {
      for (const json& lease : leases_) {
        if (lease.at("node") == borrowers_[index].name)
          item_count += count_removed_items(initial_statuses_[index], statuses[index], lease.at("tenant"));
      }
    }
    if (poll_index > 0 && (item_count == previous_count || !is_complete_)) break;
  }
  return item_count;
}

std::vector<json> BorrowerLosses::fetch_statuses() {
  std::vector<HttpCall> calls;
  calls.reserve(borrowers_.size());
  for (const NodeIdentity& borrower : borrowers_) calls.push_back(make_member_call(borrower, "/v1/status"));
  std::vector<json> statuses;
  for (const Result<std::string>& body : fetch_all(calls, {.timeout = timeout_})) {
    statuses.push_back(json::parse(body.value_or(""), nullptr, /*allow_exceptions=*/false));
    is_complete_ &= statuses.back().contains("unreplaced_pages");
  }
  return statuses;
}

}  // namespace memtide
