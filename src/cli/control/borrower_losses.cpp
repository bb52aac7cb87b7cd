#include "cli/control/borrower_losses.h"

#include <fmt/format.h>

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

constexpr Duration kPollInterval = std::chrono::milliseconds(50);
constexpr Duration kConfirmationTimeout = std::chrono::seconds(3);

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

uint64_t count_borrowed_pages(const json& status, const json& tenant_name, const json& lender_incarnation) {
  for (const json& lease : status.at("borrowed")) {
    if (lease.at("tenant") == tenant_name && lease.at("lender_incarnation") == lender_incarnation)
      return lease.at("page_count");
  }
  return 0;
}

// Sums `key` over the tenant's loss records at the lenders for which `includes_lender` is true.
template <typename Predicate>
uint64_t sum_losses(const json& status, const json& tenant_name, const char* key, Predicate includes_lender) {
  uint64_t sum = 0;
  for (const json& loss : status.at("losses")) {
    if (loss.at("tenant") == tenant_name && includes_lender(loss.at("lender_incarnation")))
      sum += loss.at(key).get<uint64_t>();
  }
  return sum;
}

}  // namespace

const json* find_tenant_status(const json& status, const json& name) {
  if (!status.is_object()) return nullptr;
  for (const json& tenant : status.at("tenants")) {
    if (tenant.at("name") == name) return &tenant;
  }
  return nullptr;
}

bool has_started_evicting_early(const json& before, const json& after) {
  return before.value("evictions_per_second", 0.0) == 0 && after.value("free_pages", uint64_t{0}) > 0;
}

LostItems& LostItems::operator+=(const LostItems& other) {
  recalled_count += other.recalled_count;
  evicted_count += other.evicted_count;
  lender_lost_count += other.lender_lost_count;
  return *this;
}

std::string LostItems::describe_causes() const {
  std::vector<std::string> causes;
  for (const auto& [count, cause] :
       {std::pair(recalled_count, "in pages that were taken back before their items had moved"),
        std::pair(evicted_count, "evicted because no other memory was reached in time"),
        std::pair(lender_lost_count, "at a lender that failed")}) {
    if (count > 0 && count == get_total()) return fmt::format("{} items ({})", count, cause);
    if (count > 0) causes.push_back(fmt::format("{} {}", count, cause));
  }
  return fmt::format("{} items ({})", get_total(), fmt::join(causes, ", "));
}

LostItems count_tenant_losses(const json& before, const json& after, const json& tenant_name,
                              const json& lender_incarnation) {
  const json* old_tenant = find_tenant_status(before, tenant_name);
  const json* new_tenant = find_tenant_status(after, tenant_name);
  if (old_tenant == nullptr || new_tenant == nullptr) return {};
  const auto get_increase = [&](const char* key, bool includes_all_lenders) {
    const auto includes_lender = [&](const json& lender) {
      const uint64_t old_page_count = count_borrowed_pages(before, tenant_name, lender);
      const bool is_replacement =
          old_page_count == 0 || count_borrowed_pages(after, tenant_name, lender) > old_page_count;
      return includes_all_lenders || lender == lender_incarnation || is_replacement;
    };
    return subtract_saturating(sum_losses(after, tenant_name, key, includes_lender),
                               sum_losses(before, tenant_name, key, includes_lender));
  };
  // A full tenant evicts in any case, so its evictions count only if it has found no replacement.
  const bool counts_evictions =
      get_increase("unreplaced_pages", false) > 0 || has_started_evicting_early(*old_tenant, *new_tenant);
  const auto evicted_count =
      subtract_saturating<uint64_t>(new_tenant->at("evicted_items"), old_tenant->at("evicted_items"));
  return {.recalled_count = get_increase("recalled_items", false),
          .evicted_count = counts_evictions ? evicted_count : 0,
          .lender_lost_count = get_increase("lender_lost_items", true)};
}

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
        borrower == fleet.servers.end() ? nullptr : find_tenant_status(borrower->status, lease.at("tenant"));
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

BorrowerLosses::BorrowerLosses(const std::vector<MemberSnapshot>& members, NodeIdentity lender,
                               const json& status, Duration timeout)
    : lender_(std::move(lender)),
      lender_incarnation_(status.at("incarnation")),
      leases_(status.at("lent")),
      timeout_(timeout) {
  for (const MemberSnapshot& member : members) {
    if (std::ranges::any_of(leases_, [&](const json& lease) { return lease.at("node") == member.node.name; }))
      borrowers_.push_back(member.node);
  }
  initial_statuses_ = fetch_statuses(borrowers_);
}

// A borrower counts the items of recalled pages as it drops them, and confirms the recall after that.
LostItems BorrowerLosses::count_lost_items() {
  if (borrowers_.empty()) return {};
  for (const TimePoint deadline = Clock::now() + kConfirmationTimeout;;
       std::this_thread::sleep_for(kPollInterval)) {
    const json status = fetch_statuses({lender_}).front();
    if (!status.is_object() || status.at("quarantined_pages") == 0) break;
    if (Clock::now() < deadline) continue;
    is_complete_ = false;
    break;
  }
  const std::vector<json> statuses = fetch_statuses(borrowers_);
  LostItems total;
  for (size_t index = 0; index < borrowers_.size(); ++index) {
    for (const json& lease : leases_) {
      if (lease.at("node") != borrowers_[index].name) continue;
      total += count_tenant_losses(initial_statuses_[index], statuses[index], lease.at("tenant"),
                                   lender_incarnation_);
    }
  }
  return total;
}

std::vector<json> BorrowerLosses::fetch_statuses(const std::vector<NodeIdentity>& servers) {
  std::vector<HttpCall> calls;
  calls.reserve(servers.size());
  for (const NodeIdentity& server : servers) calls.push_back(make_member_call(server, "/v1/status"));
  std::vector<json> statuses;
  for (const Result<std::string>& body : fetch_all(calls, {.timeout = timeout_})) {
    json status = json::parse(body.value_or(""), nullptr, /*allow_exceptions=*/false);
    is_complete_ &= status.contains("losses");
    statuses.push_back(status.contains("losses") ? std::move(status) : json());
  }
  return statuses;
}

}  // namespace memtide
