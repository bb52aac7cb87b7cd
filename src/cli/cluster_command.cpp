// `memtide cluster`.
#include <algorithm>
#include <bit>
#include <csignal>
#include <nlohmann/json.hpp>

#include "admin/reports.h"
#include "base/system/signals.h"
#include "base/text_table.h"
#include "cli/common/commands.h"
#include "cli/common/output.h"
#include "config/resource_limits.h"
#include "launcher/local_fleet.h"

namespace memtide {
namespace {

constexpr auto kJoinTimeout = std::chrono::seconds(120);
constexpr uint64_t kDefaultTenantBytes = 64 * kMiB;
constexpr uint64_t kDefaultFleetBytes = 2 * kGiB;

uint64_t count_tenants(const ClusterOptions& options) {
  return uint64_t{options.server_count} * options.tenants_per_server;
}

uint64_t select_tenant_bytes(const ClusterOptions& options) {
  const uint64_t share_bytes =
      std::min(kDefaultTenantBytes, std::bit_floor(kDefaultFleetBytes / count_tenants(options)));
  return options.size_bytes.value_or(std::max(share_bytes, uint64_t{kMinTenantPages} * options.page_bytes));
}

// Each server checks only its own pool, but all of them share this machine.
Result<> check_fleet_fits_memory(const ClusterOptions& options) {
  const uint64_t tenant_bytes =
      std::min(select_tenant_bytes(options), UINT64_MAX / 2 / count_tenants(options));
  MemoryLimits limits = read_memory_limits();
  limits.address_space_bytes = UINT64_MAX;  // Each process has its own.
  return fit_to_memory({.tenants = {{.size_bytes = tenant_bytes * count_tenants(options)}}}, limits)
      .map([](const Config&) {});
}

std::vector<Config> make_configs(const ClusterOptions& options) {
  const uint64_t size_bytes = select_tenant_bytes(options);
  std::vector<Config> configs(options.server_count);
  const size_t digit_count = std::to_string(options.server_count - 1).size();
  size_t tenant_index = 0;
  for (size_t i = 0; i < configs.size(); ++i) {
    configs[i].node = {.name = fmt::format("server-{:0{}}", i, digit_count),
                       .worker_threads = options.worker_threads,
                       .page_bytes = options.page_bytes};
    configs[i].trading = {
        .mode = options.mode, .injected_latency = options.injected_latency, .idle_age = options.idle_age};
    for (uint32_t j = 0; j < options.tenants_per_server; ++j) {
      configs[i].tenants.push_back({.name = fmt::format("tenant-{}", tenant_index++),
                                    .size_bytes = size_bytes,
                                    .floor_bytes = size_bytes / 2});
    }
  }
  return configs;
}

std::string format_endpoints_json(LocalFleet& fleet) {
  nlohmann::json servers;
  for (size_t i = 0; i < fleet.get_server_count(); ++i) {
    const Config& config = fleet.get_config(i);
    nlohmann::json tenants;
    for (const TenantConfig& tenant : config.tenants)
      tenants.push_back({{"name", tenant.name}, {"listen", to_string(tenant.listen)}});
    servers.push_back({{"node", config.node.name},
                       {"pid", fleet.get_process(i).get_pid()},
                       {"peer", to_string(config.node.peer_listen)},
                       {"admin", to_string(config.node.admin_listen)},
                       {"config", fleet.get_config_path(i).string()},
                       {"log", fleet.get_log_path(i).string()},
                       {"tenants", tenants}});
  }
  return serialize_json({{"servers", servers}}) + '\n';
}

std::string format_endpoints_text(LocalFleet& fleet) {
  std::vector<TextRow> rows = {{"SERVER", "ADMIN", "TENANT", "MEMCACHED ENDPOINT", "PID"}};
  for (size_t i = 0; i < fleet.get_server_count(); ++i) {
    const Config& config = fleet.get_config(i);
    for (const TenantConfig& tenant : config.tenants) {
      rows.push_back({config.node.name, to_string(config.node.admin_listen), tenant.name,
                      to_string(tenant.listen), std::to_string(fleet.get_process(i).get_pid())});
    }
  }
  return fmt::format(
      "{0}\nDashboard:  http://{1}/\nStatus:     memtide status --admin {1}\nFiles:      {2}\nPress Ctrl-C "
      "to stop the fleet.\n",
      format_text_table(rows, 4), to_string(fleet.get_config(0).node.admin_listen),
      fleet.get_directory().string());
}

// Returns after a termination signal, or when no server is left.
int supervise_fleet(LocalFleet& fleet, const sigset_t& signals) {
  std::vector<bool> has_exited(fleet.get_server_count());
  int signal_number = 0;
  while (sigwait(&signals, &signal_number) == 0 && signal_number == SIGCHLD) {
    for (size_t i = 0; i < fleet.get_server_count(); ++i) {
      const std::optional<int> exit_code = fleet.get_process(i).wait_for_exit(TimePoint());
      if (!exit_code || has_exited[i]) continue;
      has_exited[i] = true;
      report_error(kExitFailure,
                   fmt::format("{} exited with code {}; its log is {}", fleet.get_config(i).node.name,
                               *exit_code, fleet.get_log_path(i).string()));
    }
    if (std::ranges::all_of(has_exited, std::identity())) return kExitFailure;
  }
  return kExitSuccess;
}

}  // namespace

int run_cluster(const ClusterOptions& options) {
  if (const Result<> fits = check_fleet_fits_memory(options); !fits)
    return report_error(kExitNoResult, fits.error() + "; lower --size or --servers");
  const sigset_t signals = block_signals({SIGINT, SIGTERM, SIGHUP, SIGCHLD});

  const auto fleet = LocalFleet::start({.directory = options.directory, .servers = make_configs(options)});
  if (!fleet) return report_error(kExitFailure, fleet.error());
  if (const Result<> joined = (*fleet)->wait_until_joined(kJoinTimeout); !joined)
    return report_error(kExitFailure, joined.error());
  print_text(options.prints_json ? format_endpoints_json(**fleet) : format_endpoints_text(**fleet));
  return supervise_fleet(**fleet, signals);
}

}  // namespace memtide
