#include "tools/bench/systems/deployment.h"

#include <map>
#include <nlohmann/json.hpp>

#include "base/system/file.h"

namespace memtide::bench {
namespace {

constexpr size_t kSeedCount = 3;
constexpr uint64_t kMaxEndpointsBytes = 16 * kMiB;

Result<> assign_addresses(std::vector<Config>& configs, const HostLayout& layout) {
  std::map<std::string, uint32_t> used_port_counts;
  std::vector<HostPort> seeds;
  for (size_t index = 0; index < configs.size(); ++index) {
    Config& config = configs[index];
    const std::string& host = layout.hosts[index % layout.hosts.size()];
    std::vector<HostPort*> addresses = {&config.node.peer_listen, &config.node.admin_listen};
    for (TenantConfig& tenant : config.tenants) {
      addresses.push_back(&tenant.listen);
      tenant.allow = layout.allow;
    }
    for (HostPort* address : addresses) {
      const uint32_t port = layout.first_port + used_port_counts[host]++;
      if (port > UINT16_MAX) return make_error("host {} needs ports above {}", host, UINT16_MAX);
      *address = {host, static_cast<uint16_t>(port)};
    }
    config.node.cluster_key_file = layout.cluster_key_file;
    if (seeds.size() < kSeedCount) seeds.push_back(config.node.peer_listen);
  }
  for (Config& config : configs) {
    // Without trading a server may run alone, and would wait for its seeds.
    if (config.trading.mode == TradingMode::kFleet) config.node.seeds = seeds;
  }
  return {};
}

// A host name may resolve to a loopback address on the host itself, so remote hosts listen on all interfaces.
void listen_on_all_interfaces(Config& config) {
  NodeConfig& node = config.node;
  node.peer_advertise = node.peer_listen;
  node.admin_advertise = node.admin_listen;
  const char* wildcard = node.peer_listen.host.find(':') == std::string::npos ? "0.0.0.0" : "::";
  node.peer_listen.host = node.admin_listen.host = wildcard;
  for (TenantConfig& tenant : config.tenants) tenant.listen.host = wildcard;
}

std::string format_deployment(const Workload& workload, const Deployment& deployment) {
  nlohmann::ordered_json document;
  for (const HostPort& address : deployment.admin_addresses) document["admin"].push_back(to_string(address));
  nlohmann::json tenants;
  for (size_t index = 0; index < workload.tenants.size(); ++index) {
    tenants[workload.tenants[index].name] = to_string(deployment.tenant_addresses[index]);
  }
  document["tenants"] = tenants;
  return document.dump(2) + "\n";
}

Result<Deployment> parse_deployment(const Workload& workload, const nlohmann::json& document) {
  Deployment deployment;
  for (const Tenant& tenant : workload.tenants) {
    if (!document.at("tenants").contains(tenant.name))
      return make_error("no address for tenant {}", tenant.name);
    const auto address = parse_host_port(document.at("tenants").at(tenant.name).get<std::string>());
    if (!address) return make_error("tenant {}: {}", tenant.name, address.error());
    deployment.tenant_addresses.push_back(*address);
  }
  for (const std::string& text : document.value("admin", std::vector<std::string>())) {
    const auto address = parse_host_port(text);
    if (!address) return make_error("admin: {}", address.error());
    deployment.admin_addresses.push_back(*address);
  }
  if (const size_t count = deployment.admin_addresses.size(); count != 0 && count != workload.server_count) {
    return make_error("admin has {} addresses, but the workload has {} servers", count,
                      workload.server_count);
  }
  return deployment;
}

}  // namespace

std::vector<Config> make_server_configs(const Workload& workload, TradingMode mode) {
  const HostPort any_port{"127.0.0.1", 0};
  std::vector<Config> configs(workload.server_count);
  for (size_t index = 0; index < configs.size(); ++index) {
    configs[index].node = {.name = fmt::format("server-{}", index),
                           .peer_listen = any_port,
                           .admin_listen = any_port,
                           .worker_threads = workload.worker_threads,
                           .page_bytes = workload.page_bytes};
    if (workload.rack_count != 0)
      configs[index].node.rack =
          fmt::format("rack-{}", workload.get_rack_index(static_cast<uint32_t>(index)));
    configs[index].trading = {
        .mode = mode, .injected_latency = workload.injected_latency, .idle_age = workload.idle_age};
  }
  for (const Tenant& tenant : workload.tenants) {
    configs[tenant.server_index].tenants.push_back({.name = tenant.name,
                                                    .listen = any_port,
                                                    .size_bytes = tenant.size_bytes,
                                                    .floor_bytes = tenant.floor_bytes,
                                                    .weight = tenant.weight});
    configs[tenant.server_index].tenants.back().compresses_values = workload.compresses_values;
    configs[tenant.server_index].tenants.back().uses_replicas = workload.uses_replicas;
    configs[tenant.server_index].tenants.back().max_value_bytes =
        std::min(std::max<uint64_t>(kMiB, get_max_value_bytes(tenant)), tenant.size_bytes / 2);
  }
  return configs;
}

Deployment make_deployment(const Workload& workload, const std::vector<Config>& configs) {
  Deployment deployment;
  std::vector<size_t> tenant_counts(configs.size());
  for (const Tenant& tenant : workload.tenants) {
    const size_t server = tenant.server_index;
    deployment.tenant_addresses.push_back(configs[server].tenants[tenant_counts[server]++].listen);
  }
  for (const Config& config : configs) deployment.admin_addresses.push_back(config.node.admin_listen);
  return deployment;
}

Result<> write_deployment(const Workload& workload, TradingMode mode, const HostLayout& layout,
                          const std::filesystem::path& output_directory) {
  for (const std::string& host : layout.hosts) {
    if (!parse_ip_address(host) && !parse_host_port(host + ":1")) return make_error("invalid host {}", host);
    if (!is_loopback(host) && (layout.allow.empty() || layout.cluster_key_file.empty())) {
      return make_error("host {} is not a loopback address, so --allow and --cluster-key-file are required",
                        host);
    }
  }
  std::vector<Config> configs = make_server_configs(workload, mode);
  if (auto assigned = assign_addresses(configs, layout); !assigned) return assigned;
  const std::string endpoints = format_deployment(workload, make_deployment(workload, configs));
  for (Config& config : configs) {
    const auto path = output_directory / config.node.peer_listen.host / (config.node.name + ".toml");
    if (!is_loopback(config.node.peer_listen.host)) listen_on_all_interfaces(config);
    if (auto written = write_file(path, format_config(config)); !written) return written;
  }
  return write_file(output_directory / "endpoints.json", endpoints);
}

Result<Deployment> load_deployment(const Workload& workload, const std::filesystem::path& path) {
  return read_file(path, kMaxEndpointsBytes).and_then([&](const std::string& text) -> Result<Deployment> {
    try {
      return parse_deployment(workload, nlohmann::json::parse(text)).map_error([&](const std::string& cause) {
        return path.string() + ": " + cause;
      });
    } catch (const nlohmann::json::exception& error) {
      return make_error("{}: {}", path.string(), error.what());
    }
  });
}

}  // namespace memtide::bench
