#include "tools/bench/fleet/fleet_events.h"

#include <fmt/format.h>

#include <vector>

namespace memtide::bench {
namespace {

constexpr uint32_t kLostRackIndex = 1;
constexpr uint32_t kServersPerLostServer = 20;
constexpr uint32_t kSpareUpgradeIntervals = 2;

}  // namespace

bool is_in_lost_rack(const Workload& workload, uint32_t server_index) {
  if (workload.rack_count != 0) return workload.get_rack_index(server_index) == kLostRackIndex;
  return (workload.server_count - 1 - server_index) * kServersPerLostServer < workload.server_count;
}

double get_upgrade_seconds(const Workload& workload, const Phase& phase, uint32_t server_index) {
  const uint32_t turn_count = workload.rack_count != 0 ? workload.rack_count : workload.server_count;
  return phase.start_seconds + (phase.get_duration_seconds() * workload.get_rack_index(server_index) /
                                (turn_count + kSpareUpgradeIntervals));
}

Result<std::string> format_partition_rules(const Workload& workload, const Deployment& deployment,
                                           uint32_t server_index, uint16_t peer_port) {
  const uint16_t admin_port = deployment.admin_addresses[server_index].port;
  std::vector<std::string> hosts;
  for (uint32_t index = 0; index < workload.server_count; ++index) {
    const HostPort& address = deployment.admin_addresses[index];
    if (address.port != admin_port) {
      return make_error(
          "--partition needs a host for each server, but servers {} and {} have different admin ports",
          server_index, index);
    }
    if (is_in_lost_rack(workload, index) != is_in_lost_rack(workload, server_index))
      hosts.push_back(address.host);
  }
  if (hosts.empty()) return make_error("--partition needs at least 2 servers");
  return fmt::format(R"({}table ip memtide_bench {{
  set hosts {{ type ipv4_addr; elements = {{ "{}" }}; }}
  set ports {{ type inet_service; elements = {{ {}, {} }}; }}
  chain input {{
    type filter hook input priority filter;
    ip saddr @hosts meta l4proto {{ tcp, udp }} th sport @ports drop
    ip saddr @hosts meta l4proto {{ tcp, udp }} th dport @ports drop
  }}
}}
)",
                     kHealingRules, fmt::join(hosts, R"(", ")"), peer_port, admin_port);
}

}  // namespace memtide::bench
