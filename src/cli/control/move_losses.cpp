#include "cli/control/move_losses.h"

#include <map>
#include <set>
#include <thread>

#include "base/arithmetic.h"
#include "base/units.h"
#include "cli/common/server_requests.h"
#include "cli/control/drain_steps.h"

namespace memtide {
namespace {

using nlohmann::json;

constexpr Duration kPollInterval = std::chrono::milliseconds(50);
constexpr Duration kSilentWait = std::chrono::seconds(1);

// A server's name and a tenant's.
using TenantLocation = std::pair<std::string, std::string>;
// The server that has each tenant after the moves, by its location before them.
using TenantHomes = std::map<TenantLocation, std::string>;

const RunningServer* find_running_server(const FleetStatus& fleet, const std::string& name) {
  const auto server =
      std::ranges::find(fleet.servers, name, [](const auto& entry) { return entry.node.name; });
  return server != fleet.servers.end() ? &*server : nullptr;
}

const json* find_located_tenant(const FleetStatus& fleet, const TenantLocation& location) {
  const RunningServer* server = find_running_server(fleet, location.first);
  return server != nullptr ? find_tenant_status(server->status, location.second) : nullptr;
}

uint64_t sum_idle_pages(const json& status) {
  uint64_t page_count = 0;
  for (const json& tenant : status.at("tenants")) page_count += tenant.value("idle_pages", uint64_t{0});
  return std::max<uint64_t>(page_count, status.at("idle_pages"));
}

// The source and the destinations, as of `fleet`.
std::set<const RunningServer*> list_changed_servers(const FleetStatus& fleet, const RunningServer& source,
                                                    const json& moves) {
  std::set<const RunningServer*> servers{find_running_server(fleet, source.node.name)};
  for (const json& move : moves) servers.insert(find_running_server(fleet, move.at("to")));
  servers.erase(nullptr);
  return servers;
}

// Without the source's borrowers, which BorrowerLosses counts.
TenantHomes list_affected_tenants(const FleetStatus& before, const RunningServer& source, const json& moves) {
  TenantHomes homes;
  for (const RunningServer* server : list_changed_servers(before, source, moves)) {
    for (const json& tenant : server->status.at("tenants"))
      homes[{server->node.name, tenant.at("name")}] = server->node.name;
    for (const json& lease : server->status.at("lent"))
      homes[{lease.at("node"), lease.at("tenant")}] = lease.at("node");
  }
  for (const json& lease : source.status.at("lent")) homes.erase({lease.at("node"), lease.at("tenant")});
  for (const json& move : moves) homes[{source.node.name, move.at("tenant")}] = move.at("to");
  return homes;
}

// A tenant's counters move with it.
LostItems count_losses(const FleetStatus& before, const FleetStatus& after, const RunningServer& source,
                       const TenantHomes& homes) {
  LostItems total;
  for (const auto& [location, home] : homes) {
    const json* old_tenant = find_located_tenant(before, location);
    const json* new_tenant = find_located_tenant(after, {home, location.second});
    if (old_tenant == nullptr || new_tenant == nullptr) continue;
    const auto get_increase = [&](const char* key) {
      // Release 0.4.0 does not report every cause.
      return subtract_saturating(new_tenant->value(key, uint64_t{0}), old_tenant->value(key, UINT64_MAX));
    };
    const auto count_pages = [](const json& tenant) {
      return tenant.at("local_pages").get<uint64_t>() + tenant.at("remote_pages").get<uint64_t>();
    };
    const bool has_lost_gained_pages = location.first == source.node.name &&
                                       old_tenant->at("local_pages") > old_tenant->at("size_pages") &&
                                       count_pages(*new_tenant) < count_pages(*old_tenant);
    total += {.recalled_count = get_increase("recalled_items"),
              .evicted_count = has_lost_gained_pages || has_started_evicting_early(*old_tenant, *new_tenant)
                                   ? get_increase("evicted_items")
                                   : 0,
              .lender_lost_count = get_increase("lender_lost_items")};
  }
  return total;
}

std::vector<MemberSnapshot> list_members(const FleetStatus& fleet) {
  std::vector<MemberSnapshot> members;
  members.reserve(fleet.servers.size() + fleet.unreachable.size());
  for (const RunningServer& server : fleet.servers) members.push_back({.node = server.node});
  for (const AbsentServer& server : fleet.unreachable) members.push_back(server.member);
  return members;
}

}  // namespace

Result<> check_move_capacity(const FleetStatus& fleet, const RunningServer& source, const std::string& tenant,
                             const std::string& destination, bool are_neighbors_lenders) {
  const json& shard = *find_tenant_status(source.status, tenant);
  const json& target = find_running_server(fleet, destination)->status;
  const uint64_t page_bytes = source.status.at("page_bytes");
  const uint64_t size_pages = shard.at("size_pages");
  const uint64_t remote_pages = shard.at("remote_pages");
  const auto gained_pages = subtract_saturating<uint64_t>(shard.at("local_pages"), size_pages);
  const uint64_t needed_pages = std::min(
      gained_pages,
      subtract_saturating(shard.at("live_bytes").get<uint64_t>() / page_bytes, size_pages + remote_pages));
  uint64_t lendable_pages = are_neighbors_lenders ? gained_pages : 0;
  for (const auto& [node, status] : fleet.servers) {
    if (node.name != destination && node.zone == source.node.zone && status.at("mode") == "fleet" &&
        status.at("draining") != true)
      lendable_pages += sum_idle_pages(status);
  }
  const uint64_t max_borrowed_pages =
      target.at("mode") == "fleet" ? subtract_saturating<uint64_t>(shard.at("max_remote_pages"), remote_pages)
                                   : 0;
  const uint64_t idle_pages = (target.at("mode") == "off" ? 0 : sum_idle_pages(target)) +
                              std::min(lendable_pages, max_borrowed_pages);
  if (needed_pages <= idle_pages) return {};
  return make_error(
      "tenant {:?} would lose items at server {:?}: it has {} in its neighbors' pages, and {} is idle within "
      "its "
      "reach there. Nothing has changed; raise its size or max_remote, add memory, or pass --force",
      tenant, destination, format_size(needed_pages * page_bytes), format_size(idle_pages * page_bytes));
}

MoveLosses::MoveLosses(const ClientOptions& client, const FleetStatus& fleet, const RunningServer& source)
    : client_(client),
      fleet_(fleet),
      source_(source),
      borrowers_(list_members(fleet), source.node, source.status, client.http.timeout) {}

std::string MoveLosses::record_losses(const json& moves, Duration timeout, json& result) {
  const TimePoint start_time = Clock::now();
  const TimePoint deadline = start_time + timeout;
  for (const RunningServer* server : list_changed_servers(fleet_, source_, moves)) {
    for (bool has_printed = client_.prints_json; Clock::now() < deadline;
         std::this_thread::sleep_for(kPollInterval)) {
      if (!fetch_status(client_, server->node).value_or(json::object()).value("reloading", false)) break;
      if (Clock::now() >= start_time + kSilentWait && !std::exchange(has_printed, true))
        print_progress(server->node, "waits until the tenant's pages have been vacated");
    }
  }
  LostItems items = borrowers_.count_lost_items();
  const TenantHomes homes = list_affected_tenants(fleet_, source_, moves);
  std::set<std::string> names;
  for (const auto& [location, home] : homes) names.insert(home);
  FleetStatus after;
  for (const RunningServer& server : fleet_.servers) {
    if (names.contains(server.node.name)) after.servers.push_back({server.node});
  }
  // A cache counts the items of a lost page as it removes them from its index, which takes a moment.
  LostItems others;
  for (std::optional<uint64_t> previous_count;; std::this_thread::sleep_for(kPollInterval)) {
    const std::vector<std::string> documents = fetch_documents(after, "/v1/status", client_.http);
    for (size_t index = 0; RunningServer & server : after.servers)
      server.status = json::parse(documents[index++], nullptr, /*allow_exceptions=*/false);
    others = count_losses(fleet_, after, source_, homes);
    if (std::exchange(previous_count, others.lender_lost_count) == others.lender_lost_count) break;
  }
  items += others;
  const bool is_complete =
      borrowers_.is_complete() && after.servers.size() == names.size() && Clock::now() < deadline;
  return record_lost_items(items, is_complete, "tenants", result);
}

}  // namespace memtide
