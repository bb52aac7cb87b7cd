// Where a workload's tenants are served, and the memtide configurations that serve them.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "config/config.h"
#include "tools/workload/workload.h"

namespace memtide::bench {

struct Deployment {
  std::vector<HostPort> tenant_addresses;  // For each tenant.
  std::vector<HostPort> admin_addresses;   // For each server. Empty unless the servers are memtide's.
};

// Returns one configuration for each server. Every listen address has port 0.
std::vector<Config> make_server_configs(const Workload& workload, TradingMode mode);

// `configs` came from make_server_configs and have their ports.
Deployment make_deployment(const Workload& workload, const std::vector<Config>& configs);

struct HostLayout {
  std::vector<std::string> hosts;  // Server i runs on hosts[i % hosts.size()].
  uint16_t first_port = 20000;     // Each host's servers take consecutive ports from here.
  std::vector<Network> allow;      // The clients that tenants admit.
  std::filesystem::path cluster_key_file;
};

// Writes HOST/SERVER.toml for each server, and endpoints.json for load_deployment, below `output_directory`.
Result<> write_deployment(const Workload& workload, TradingMode mode, const HostLayout& layout,
                          const std::filesystem::path& output_directory);

// Reads {"tenants": {"NAME": "HOST:PORT", ...}, "admin": ["HOST:PORT", ...]}, where "admin" is optional.
Result<Deployment> load_deployment(const Workload& workload, const std::filesystem::path& path);

}  // namespace memtide::bench
