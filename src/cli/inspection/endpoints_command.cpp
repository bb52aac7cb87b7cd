// `memtide endpoints`.
#include "admin/reports.h"
#include "base/text_table.h"
#include "cli/common/commands.h"
#include "cli/common/output.h"
#include "cli/inspection/tenant_endpoints.h"

namespace memtide {
namespace {

using nlohmann::json;

std::string format_json(const TenantEndpoints& endpoints) {
  json rows = json::array();
  for (const auto& [tenant, shards] : endpoints.tenants) {
    for (const auto& [shard, endpoint] : shards)
      rows.push_back({{"tenant", tenant},
                      {"shard", shard},
                      {"node", endpoint.node},
                      {"address", to_string(endpoint.address)}});
  }
  return serialize_json({{"endpoints", rows}, {"problems", endpoints.problems}}) + '\n';
}

std::string format_rows(const TenantEndpoints& endpoints) {
  std::vector<TextRow> rows{{"TENANT", "SHARD", "SERVER", "ADDRESS"}};
  for (const auto& [tenant, shards] : endpoints.tenants) {
    for (const auto& [shard, endpoint] : shards)
      rows.push_back({tenant, shard, endpoint.node, to_string(endpoint.address)});
  }
  return format_text_table(rows, rows.front().size());
}

}  // namespace

int run_endpoints(const ClientOptions& client, const EndpointsOptions& options) {
  const Result<FleetStatus> fleet = fetch_fleet_placement(client.admin_address, client.http);
  if (!fleet) return report_error(kExitNoResult, fleet.error());
  const TenantEndpoints endpoints = list_endpoints(*fleet, options.tenant);
  const bool is_complete = endpoints.problems.empty();
  if (is_complete && endpoints.tenants.empty() && !options.tenant.empty())
    return report_error(kExitNoResult, fmt::format("the fleet has no tenant {:?}", options.tenant));
  Result<std::string> text;
  if (options.format.empty()) {
    text = client.prints_json ? format_json(endpoints) : format_rows(endpoints);
  } else if (is_complete) {
    text =
        options.format == "twemproxy" ? format_twemproxy_pools(endpoints) : format_mcrouter_pools(endpoints);
  }
  if (!text) return report_error(kExitNoResult, text.error());
  print_text(*text);
  for (const std::string& problem : endpoints.problems)
    report_error(kExitNoResult, escape_control_characters(problem));
  return is_complete ? kExitSuccess : kExitNoResult;
}

}  // namespace memtide
