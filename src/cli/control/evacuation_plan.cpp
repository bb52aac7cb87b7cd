#include "cli/control/evacuation_plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/arithmetic.h"
#include "base/units.h"

namespace memtide {
namespace {

using nlohmann::json;

// A received tenant lowers its server's `free_bytes` by its size, its overhead and its default max_buffered.
constexpr uint64_t kBufferBytes = 64 * kMiB;

// It arrives with the pages that it has gained from its neighbors.
uint64_t get_needed_bytes(const json& tenant, const RunningServer& source) {
  return std::max(tenant.at("size_pages").get<uint64_t>(), tenant.at("local_pages").get<uint64_t>()) *
         source.node.page_bytes;
}

uint64_t count_gained_pages(const json& tenant) {
  return subtract_saturating(tenant.at("local_pages").get<uint64_t>(),
                             tenant.at("size_pages").get<uint64_t>());
}

enum class MoveStage : uint8_t { kBeforeNeighbors, kWithinSize, kAfterNeighbors };

// Empty if `server` can take `tenant`, room aside.
std::string_view find_obstacle(const json& tenant, const RunningServer& source, const RunningServer& server) {
  const json& status = server.status;
  const auto is_shard = [&](const json& other) { return other.at("name") == tenant.at("name"); };
  const auto is_its_move = [&](const json& move) { return move.at("tenant") == tenant.at("name"); };
  if (!status.contains("free_bytes")) return "an earlier release";
  if (server.node.zone != source.node.zone || server.node.page_bytes != source.node.page_bytes)
    return "another zone or page_size";
  if (status.value("waiting", false)) return "waiting for its seeds";
  if (status.at("draining") == true) return "drained";
  if (std::ranges::any_of(status.at("tenants"), is_shard) ||
      std::ranges::any_of(status.at("moves"), is_its_move))
    return "a shard of that tenant";
  if (tenant.at("remote_pages") > 0 && status.at("mode") != "fleet") return "a mode that borrows nothing";
  const HostPort listen = parse_host_port(tenant.value("listen", "")).value_or(HostPort());
  if (is_loopback(listen.host) && !is_same_machine(source.node.peer_address, server.node.peer_address))
    return "another machine, while the tenant listens on loopback";
  return "";
}

}  // namespace

Result<std::vector<PlannedMove>> plan_evacuation(const RunningServer& source, const FleetStatus& fleet,
                                                 const std::vector<PlannedMove>& refused_moves) {
  std::vector<json> tenants = source.status.at("tenants");
  std::ranges::stable_sort(tenants, std::greater(),
                           [&](const json& tenant) { return get_needed_bytes(tenant, source); });
  std::map<const RunningServer*, uint64_t> free_bytes;
  std::map<const RunningServer*, uint64_t> idle_pages;
  for (const RunningServer& server : fleet.servers) {
    idle_pages[&server] = server.status.value("idle_pages", uint64_t{0});
    if (server.node.name != source.node.name && !fleet.split_addresses.contains(server.node.peer_address))
      free_bytes[&server] = server.status.value("free_bytes", uint64_t{0});
  }
  std::multimap<MoveStage, PlannedMove> moves;
  for (const json& tenant : tenants) {
    const std::string name = tenant.at("name");
    if (!tenant.at("warming").is_null())
      return make_error("tenant {:?} has warm_from; remove that and reload first", name);
    const uint64_t needed_bytes = get_needed_bytes(tenant, source);
    const uint64_t gained_pages = count_gained_pages(tenant);
    const auto get_rank = [&](const RunningServer* server) {
      return std::tuple(idle_pages.at(server) >= gained_pages, tenant.at("shard") == server->node.name,
                        free_bytes.at(server));
    };
    const RunningServer* best = nullptr;
    std::map<std::string_view, size_t> obstacle_counts;
    for (const auto& [server, byte_count] : free_bytes) {
      const std::string_view obstacle =
          std::ranges::count(refused_moves, PlannedMove{name, server->node.name}) > 0
              ? "has refused it"
              : find_obstacle(tenant, source, *server);
      if (!obstacle.empty() || byte_count < needed_bytes) {
        ++obstacle_counts[obstacle.empty() ? "too little memory" : obstacle];
      } else if (best == nullptr || get_rank(server) > get_rank(best)) {
        best = server;
      }
    }
    if (best == nullptr) {
      std::vector<std::string> causes{fmt::format("other running servers: {}", free_bytes.size())};
      for (const auto& [obstacle, count] : obstacle_counts)
        causes.push_back(fmt::format("{}: {}", obstacle, count));
      return make_error("no server has room for tenant {:?} of {} ({})", name, format_size(needed_bytes),
                        fmt::join(causes, "; "));
    }
    free_bytes[best] = subtract_saturating(free_bytes[best], needed_bytes + kBufferBytes);
    const MoveStage stage = gained_pages == 0                  ? MoveStage::kWithinSize
                            : idle_pages[best] >= gained_pages ? MoveStage::kBeforeNeighbors
                                                               : MoveStage::kAfterNeighbors;
    idle_pages[best] = subtract_saturating(idle_pages[best], gained_pages);
    moves.emplace(stage, PlannedMove{name, best->node.name});
  }
  std::vector<PlannedMove> plan;
  plan.reserve(moves.size());
  for (const auto& [stage, move] : moves) plan.push_back(move);
  return plan;
}

}  // namespace memtide
