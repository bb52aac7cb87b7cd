#include "cli/inspection/tenant_endpoints.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "admin/fleet/fleet_summary.h"
#include "admin/reports.h"

namespace memtide {
namespace {

using nlohmann::json;

// That of twemproxy's examples. Each further pool takes the next one.
constexpr int kFirstProxyPort = 22121;

bool may_have_tenant(const ServerSummary& summary, const std::string& tenant) {
  return tenant.empty() ? summary.tenant_count > 0
                        : summary.tenant_count > summary.tenant_names.size() ||
                              std::ranges::count(summary.tenant_names, tenant) > 0;
}

}  // namespace

TenantEndpoints list_endpoints(const FleetStatus& fleet, const std::string& tenant) {
  TenantEndpoints endpoints;
  for (const auto& [node, status] : fleet.servers) {
    for (const json& shard : status.at("tenants")) {
      const std::string name = shard.at("name");
      if ((!tenant.empty() && name != tenant) || !shard.value("serving", true) || !shard.contains("listen"))
        continue;
      HostPort address = parse_host_port(shard.value("listen", "")).value_or(HostPort());
      if (is_wildcard(address.host)) address.host = parse_host_port(node.peer_address).value_or(address).host;
      endpoints.tenants[name].emplace(shard.value("shard", node.name), ShardEndpoint{node.name, address});
    }
  }
  for (const FleetProblem& problem : find_problems(fleet)) {
    // Servers that gossip does not reach have answered all the same.
    if (problem.kind != FleetProblem::Kind::kSplit && problem.kind != FleetProblem::Kind::kDuplicateName &&
        (tenant.empty() || problem.tenant.empty() || problem.tenant == tenant))
      endpoints.problems.push_back(problem.description);
  }
  for (const auto* absent_servers : {&fleet.unreachable, &fleet.stopped}) {
    for (const auto& [member, error] : *absent_servers) {
      if (may_have_tenant(member.summary, tenant))
        endpoints.problems.push_back(
            fmt::format("server {:?} has tenants, and does not answer; start it, or run `memtide forget`",
                        member.node.name));
    }
  }
  return endpoints;
}

// A JSON string is also one of YAML.
Result<std::string> format_twemproxy_pools(const TenantEndpoints& endpoints) {
  std::string text;
  int port = kFirstProxyPort;
  for (const auto& [tenant, shards] : endpoints.tenants) {
    text += fmt::format("{}:\n  listen: 127.0.0.1:{}\n  servers:\n", serialize_json(tenant), port++);
    for (const auto& [shard, endpoint] : shards) {
      if (std::ranges::any_of(shard, [](char character) { return absl::ascii_isspace(character); }))
        return make_error("twemproxy takes no white space in the name of shard {:?}; set `shard`", shard);
      text += fmt::format("    - {}\n", serialize_json(fmt::format("{}:{}:1 {}", endpoint.address.host,
                                                                   endpoint.address.port, shard)));
    }
  }
  return text;
}

// mcrouter hashes a key to a position in the list.
std::string format_mcrouter_pools(const TenantEndpoints& endpoints) {
  json document{{"pools", json::object()}};
  for (const auto& [tenant, shards] : endpoints.tenants) {
    for (const auto& [shard, endpoint] : shards)
      document["pools"][tenant]["servers"].push_back(to_string(endpoint.address));
    if (endpoints.tenants.size() == 1) document["route"] = {{"type", "PoolRoute"}, {"pool", tenant}};
  }
  return serialize_json(document, /*indent=*/2) + '\n';
}

}  // namespace memtide
