#include "admin/fleet/fleet_summary.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "admin/fleet/member_json.h"
#include "admin/reports.h"

namespace memtide {
namespace {

using nlohmann::json;
using Kind = FleetProblem::Kind;

constexpr size_t kMaxListedServers = 5;
// In the order of FleetProblem::Kind.
constexpr auto kKindNames = std::to_array<std::string_view>(
    {"duplicate_name", "unreachable_seeds", "split", "waiting", "duplicate_shard", "missing_shard"});

std::string format_list(std::vector<std::string> items) {
  if (items.size() > kMaxListedServers) {
    const size_t omitted_count = items.size() - kMaxListedServers;
    items.resize(kMaxListedServers);
    items.push_back(fmt::format("and {} more", omitted_count));
  }
  return fmt::format("{}", fmt::join(items, ", "));
}

std::vector<std::string> get_strings(const json& status, const char* key) {
  return status.value(key, std::vector<std::string>());
}

void find_duplicate_names(const FleetStatus& fleet, std::vector<FleetProblem>& problems) {
  std::map<std::string, std::vector<std::string>> addresses_by_name;
  std::set<std::string> duplicates;  // Gossip also finds those whose admin interface does not answer.
  for (const auto& [node, status] : fleet.servers) {
    addresses_by_name[node.name].push_back(node.peer_address);
    if (addresses_by_name[node.name].size() > 1) duplicates.insert(node.name);
    for (const std::string& name : get_strings(status, "duplicate_names")) duplicates.insert(name);
  }
  for (const auto& [member, error] : fleet.unreachable)
    addresses_by_name[member.node.name].push_back(member.node.peer_address);
  for (const std::string& name : duplicates) {
    problems.push_back(
        {Kind::kDuplicateName, fmt::format(R"(duplicate name: several servers are named "{}" ({}))", name,
                                           format_list(addresses_by_name[name]))});
  }
}

void find_unreachable_seeds(const FleetStatus& fleet, std::vector<FleetProblem>& problems) {
  std::map<std::vector<std::string>, std::vector<std::string>> names_by_seeds;
  for (const auto& [node, status] : fleet.servers) {
    if (const auto seeds = get_strings(status, "unreachable_seeds"); !seeds.empty())
      names_by_seeds[seeds].push_back(node.name);
  }
  for (const auto& [seeds, names] : names_by_seeds) {
    problems.push_back({Kind::kUnreachableSeeds, fmt::format("no seed: {} can reach none of the seeds {}",
                                                             format_list(names), format_list(seeds))});
  }
}

void find_split(const FleetStatus& fleet, std::vector<FleetProblem>& problems) {
  const size_t running_count = fleet.servers.size();
  const size_t listed_count = running_count + fleet.unreachable.size();
  std::vector<std::string> partial_views;
  std::vector<std::string> larger_views;
  for (const auto& [node, status] : fleet.servers) {
    const size_t member_count = status.value("member_count", running_count);
    const size_t known_count = member_count + status.value("dead_count", size_t{0});
    if (member_count < running_count)
      partial_views.push_back(fmt::format("{} reaches {}", node.name, member_count));
    if (known_count > listed_count)
      larger_views.push_back(fmt::format("{} knows {}", node.name, known_count));
  }
  if (!partial_views.empty()) {
    problems.push_back({Kind::kSplit, fmt::format("split: {} servers are running, but by gossip {}; check "
                                                  "UDP on the peer port, and the cluster key",
                                                  running_count, format_list(partial_views))});
  }
  if (!larger_views.empty()) {
    problems.push_back({Kind::kSplit, fmt::format("split: the member list has {} servers, but {}",
                                                  listed_count, format_list(larger_views))});
  }
}

// A field that another version of the server lacks counts as 0.
void find_waiting_servers(const FleetStatus& fleet, std::vector<FleetProblem>& problems) {
  std::vector<std::string> names;
  for (const auto& [node, status] : fleet.servers) {
    if (status.value("waiting", false)) names.push_back(node.name);
  }
  if (names.empty()) return;
  problems.push_back(
      {Kind::kWaiting, fmt::format("waiting: the tenants' ports of {} are closed; see waiting_for_seeds "
                                   "or placement_failed in the log",
                                   format_list(names))});
}

using ShardName = std::pair<std::string, std::string>;  // Of the tenant and the shard.

// The latest home of each shard that has moved or is moving, unless it was removed on purpose.
std::map<ShardName, std::string> list_expected_homes(const FleetStatus& fleet) {
  std::vector<json> reports = fleet.moved_shards;
  for (const RunningServer& server : fleet.servers) {
    for (const json& move : server.status.value("moves", json::array()))
      reports.push_back(
          {{"tenant", move.at("tenant")}, {"shard", move.at("shard")}, {"node", move.at("from")}});
    for (const json& shard : server.status.value("moved_shards", json::array())) {
      // Release 0.4.0 does not say whether a shard was removed.
      if (shard.contains("removed") || !shard.at("forwarded_from").is_null()) reports.push_back(shard);
    }
  }
  std::ranges::sort(reports, {}, [](const json& report) {
    return std::tuple(report.value("move_count", uint64_t{0}), report.value("revision", uint64_t{0}),
                      report.value("removed", false));
  });
  std::map<ShardName, std::string> homes;
  for (const json& report : reports) {
    const ShardName name(report.at("tenant"), report.at("shard"));
    homes[name] = report.at("node");
    if (report.value("removed", false)) homes.erase(name);
  }
  return homes;
}

void find_shard_problems(const FleetStatus& fleet, std::vector<FleetProblem>& problems) {
  std::map<ShardName, std::vector<std::string>> servers_by_shard;
  for (const auto& [node, status] : fleet.servers) {
    for (const json& tenant : status.at("tenants")) {
      if (tenant.value("serving", true))
        servers_by_shard[{tenant.at("name"), tenant.value("shard", node.name)}].push_back(node.name);
    }
  }
  for (const auto& [name, servers] : servers_by_shard) {
    if (servers.size() == 1) continue;
    problems.push_back({Kind::kDuplicateShard,
                        fmt::format("duplicate shard: {} serve shard {:?} of tenant {:?}",
                                    format_list(servers), name.second, name.first),
                        name.first});
  }
  for (const auto& [name, home] : list_expected_homes(fleet)) {
    if (servers_by_shard.contains(name)) continue;
    problems.push_back(
        {Kind::kMissingShard,
         fmt::format("missing shard: no running server serves shard {:?} of tenant {:?}, whose home is "
                     "{:?}; start that server, give it the shard's table, or forget it",
                     name.second, name.first, home),
         name.first});
  }
}

void add_shard(json& total, const RunningServer& server, const json& shard) {
  if (total.is_null()) total = {{"name", shard.at("name")}};
  total["nodes"].push_back(server.node.name);
  const uint64_t page_bytes = server.status.at("page_bytes");
  for (const std::string name : {"size", "floor", "local", "remote", "lent", "borrowed", "reserved"}) {
    total[name + "_bytes"] =
        total.value(name + "_bytes", uint64_t{0}) + shard.value(name + "_pages", uint64_t{0}) * page_bytes;
  }
  for (const char* key : {"gets_per_second", "misses_per_second", "evictions_per_second",
                          "misses_avoided_per_second", "capacity_misses_per_second", "misses_avoided",
                          "cpu_seconds_per_second", "client_bytes_per_second", "peer_bytes_per_second"})
    total[key] = total.value(key, 0.0) + shard.value(key, 0.0);
  for (const char* key : {"misses_per_second_by_cause", "removals_per_second_by_cause",
                          "request_seconds_per_second_by_state"}) {
    json& rates = *total.emplace(key, json::object()).first;
    for (const auto& [cause, rate] : shard.value(key, std::map<std::string, double>()))
      rates[cause] = rates.value(cause, 0.0) + rate;
  }
  for (const char* key : {"marginal_utility", "reserved_seconds"})
    total[key] = std::max(total.value(key, 0.0), shard.value(key, 0.0));
  for (const char* key : {"lender_survival_share", "rack_survival_share"}) {
    const bool has_remote_pages = shard.value("remote_pages", 0U) > 0;
    total[key] = std::min(total.value(key, 1.0), shard.value(key, has_remote_pages ? 0.0 : 1.0));
  }
  for (const char* key : {"live_bytes", "compression_saved_bytes"})
    total[key] = total.value(key, uint64_t{0}) + shard.value(key, uint64_t{0});
  total["compression_ratio"] = CacheUsage{.live_bytes = total["live_bytes"],
                                          .compression_saved_bytes = total["compression_saved_bytes"]}
                                   .get_compression_ratio();
  total["p99_seconds"] =
      std::max(total["p99_seconds"], shard.value("p99_seconds", json()));  // Null is least.
  total["largest_wait"] = describe_largest_wait(total["request_seconds_per_second_by_state"]);
  const double gets = total["gets_per_second"];
  total["hit_ratio"] = gets > 0 ? json(1 - total["misses_per_second"].get<double>() / gets) : json();
}

json describe_absent_servers(const std::vector<AbsentServer>& servers) {
  json array = json::array();
  for (const auto& [member, error] : servers)
    array.emplace_back(encode_member(member, Clock::now()))["error"] = error;
  return array;
}

}  // namespace

std::vector<FleetProblem> find_problems(const FleetStatus& fleet) {
  std::vector<FleetProblem> problems;
  find_duplicate_names(fleet, problems);
  find_unreachable_seeds(fleet, problems);
  find_split(fleet, problems);
  find_waiting_servers(fleet, problems);
  find_shard_problems(fleet, problems);
  return problems;
}

std::vector<json> summarize_tenants(const FleetStatus& fleet, bool combines_shards) {
  std::map<std::pair<std::string, const RunningServer*>, json> totals;
  std::set<ShardName> counted_shards;
  // During a move, both servers have the shard, and at most one serves it.
  for (const bool is_serving : {true, false}) {
    for (const RunningServer& server : fleet.servers) {
      for (const json& shard : server.status.at("tenants")) {
        if (shard.value("serving", true) != is_serving) continue;
        if (counted_shards.emplace(shard.at("name"), shard.value("shard", server.node.name)).second ||
            is_serving)
          add_shard(totals[{shard.at("name"), combines_shards ? nullptr : &server}], server, shard);
      }
    }
  }
  std::vector<json> tenants;
  tenants.reserve(totals.size());
  for (auto& [key, total] : totals) tenants.push_back(std::move(total));
  return tenants;
}

json describe_membership(const FleetStatus& fleet) {
  json problems = json::array();
  for (const auto& [kind, description, tenant] : find_problems(fleet))
    problems.push_back({{"kind", kKindNames.at(static_cast<size_t>(kind))}, {"description", description}});
  return {{"unreachable", describe_absent_servers(fleet.unreachable)},
          {"stopped", describe_absent_servers(fleet.stopped)},
          {"problems", problems}};
}

std::string format_fleet_status(const FleetStatus& fleet) {
  json document = describe_membership(fleet);
  document["tenants"] = summarize_tenants(fleet);
  json& servers = document["servers"] = json::array();
  for (const RunningServer& server : fleet.servers) servers.push_back(server.status);
  return serialize_json(document);
}

}  // namespace memtide
