#include "cli/control/reservation_plan.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <tuple>

#include "base/arithmetic.h"

namespace memtide {
namespace {

using nlohmann::json;

// Servers with equal keys can use each other's memory: the zone, the page size, and the name of a server that
// does not trade with others.
using GroupKey = std::tuple<std::string, uint64_t, std::string>;

struct TradingGroup {
  uint64_t capacity_bytes = 0;  // Above the floors of all other tenants.
  uint64_t idle_bytes = 0;
  uint64_t held_bytes = 0;
  uint64_t limit_bytes = 0;  // Of the shards' reservations, as far as max_remote allows.
};

const json* find_shard(const RunningServer& server, const std::string& tenant) {
  for (const json& shard : server.status.at("tenants")) {
    if (shard.at("name") == tenant) return &shard;
  }
  return nullptr;
}

// The pages of `server` that are above the floors of all tenants but `shard`.
uint64_t count_capacity_pages(const json& server, const json* shard) {
  if (server.at("mode") == "off") return shard == nullptr ? 0 : shard->at("size_pages").get<uint64_t>();
  if (server.at("draining") == true && shard == nullptr) return 0;
  uint64_t page_count = server.at("total_pages");
  for (const json& tenant : server.at("tenants")) {
    if (&tenant != shard)
      page_count = subtract_saturating(
          page_count, std::max(tenant.at("floor_pages").get<uint64_t>(), uint64_t{kMinTenantPages}));
  }
  return page_count;
}

// Without the pages at lenders that do not answer, or that are being drained.
uint64_t count_lasting_remote_pages(const FleetStatus& fleet, const json& server, const std::string& tenant) {
  uint64_t page_count = 0;
  for (const json& lease : server.at("borrowed")) {
    const bool is_lasting = std::ranges::any_of(fleet.servers, [&](const RunningServer& lender) {
      const auto is_this_lease = [&](const json& lent) {
        return lent.at("node") == server.at("node") && lent.at("tenant") == tenant;
      };
      return lease.at("node") == lender.node.name && lender.status.at("draining") != true &&
             std::ranges::any_of(lender.status.at("lent"), is_this_lease);
    });
    if (lease.at("tenant") == tenant && is_lasting) page_count += lease.at("page_count").get<uint64_t>();
  }
  return page_count;
}

}  // namespace

std::vector<ShardReservation> split_reservation(const FleetStatus& fleet, const std::string& tenant,
                                                uint64_t total_bytes, Duration duration) {
  std::vector<ShardReservation> shards;
  double size_sum = 0;
  for (const RunningServer& server : fleet.servers) {
    const json* shard = find_shard(server, tenant);
    if (shard == nullptr) continue;
    shards.push_back({server.node, shard->at("size_pages").get<uint64_t>(), duration});
    shards.back().server.page_bytes = server.status.at("page_bytes");
    shards.back().size_bytes *= shards.back().server.page_bytes;
    size_sum += static_cast<double>(shards.back().size_bytes);
  }
  // Each shard takes its share of what remains, so that rounding does not add up.
  for (auto& [server, size_bytes, shard_duration] : shards) {
    const double share = static_cast<double>(size_bytes) / size_sum;
    size_sum -= static_cast<double>(size_bytes);
    size_bytes = std::llround(std::ceil(share * static_cast<double>(total_bytes) / server.page_bytes)) *
                 server.page_bytes;
    total_bytes = subtract_saturating(total_bytes, size_bytes);
  }
  return shards;
}

std::vector<ShardReservation> list_reservations(const FleetStatus& fleet, const std::string& tenant) {
  std::vector<ShardReservation> shards;
  for (const RunningServer& server : fleet.servers) {
    const json* shard = find_shard(server, tenant);
    if (shard == nullptr) continue;
    const uint64_t page_bytes = server.status.at("page_bytes");
    shards.push_back({server.node, shard->at("reserved_pages").get<uint64_t>() * page_bytes,
                      to_duration(shard->at("reserved_seconds").get<double>())});
  }
  return shards;
}

ReservationProgress measure_progress(const FleetStatus& fleet, const std::string& tenant,
                                     const std::vector<ShardReservation>& shards) {
  std::map<GroupKey, TradingGroup> groups;
  for (const RunningServer& server : fleet.servers) {
    const json& status = server.status;
    const uint64_t page_bytes = status.at("page_bytes");
    TradingGroup& group =
        groups[{status.at("zone"), page_bytes, status.at("mode") == "fleet" ? "" : server.node.name}];
    const auto reservation = std::ranges::find(shards, server.node.peer_address,
                                               [](const auto& shard) { return shard.server.peer_address; });
    const json* shard = reservation == shards.end() ? nullptr : find_shard(server, tenant);
    const uint64_t capacity_pages = count_capacity_pages(status, shard);
    group.capacity_bytes += capacity_pages * page_bytes;
    group.idle_bytes += status.at("idle_pages").get<uint64_t>() * page_bytes;
    if (shard == nullptr) continue;
    const auto limit_pages = [&](uint64_t page_count) {
      return std::min(reservation->size_bytes, page_count * page_bytes);
    };
    group.held_bytes += limit_pages(shard->at("local_pages").get<uint64_t>() +
                                    count_lasting_remote_pages(fleet, status, tenant));
    const TenantSettings settings{.size_pages = shard->at("size_pages"),
                                  .floor_pages = shard->at("floor_pages"),
                                  .max_remote_pages = shard->value("max_remote_pages", kUnlimitedPages)};
    group.limit_bytes += limit_pages(settings.is_pinned() && status.at("mode") == "fleet"
                                         ? settings.size_pages
                                         : capacity_pages + settings.max_remote_pages);
  }
  // A server that is only slow to answer may still lend.
  for (const auto& [member, error] : fleet.unreachable) {
    if (member.is_member())
      groups[{member.node.zone, member.node.page_bytes, ""}].capacity_bytes +=
          uint64_t{member.summary.pool_pages} * member.node.page_bytes;
  }
  ReservationProgress progress;
  for (const auto& [key, group] : groups) {
    const uint64_t attainable_bytes = std::min(group.capacity_bytes, group.limit_bytes);
    progress.held_bytes += group.held_bytes;
    progress.available_bytes += std::min(attainable_bytes, group.held_bytes + group.idle_bytes);
    progress.attainable_bytes += attainable_bytes;
  }
  return progress;
}

}  // namespace memtide
