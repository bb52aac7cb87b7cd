// What happens to the servers of a workload on several machines, in the phases with these names.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "tools/bench/systems/deployment.h"

namespace memtide::bench {

// The servers of is_in_lost_rack are paused or partitioned from the others.
inline constexpr std::string_view kRackLossPhase = "rack_loss";
// Each server is upgraded once, at get_upgrade_seconds.
inline constexpr std::string_view kUpgradePhase = "upgrade";

// True for the second rack, which has a seed but not the auditing server 0. Without racks, true for the last
// twentieth of the servers, rounded up.
bool is_in_lost_rack(const Workload& workload, uint32_t server_index);

// The racks take turns at equal intervals, and the last has three intervals until `phase` ends. Without
// racks, each server counts as one.
double get_upgrade_seconds(const Workload& workload, const Phase& phase, uint32_t server_index);

// Returns a script for `nft --file` that drops the IPv4 packets from the other side of the lost rack's
// boundary, if they use `peer_port` or the admin port. Once all hosts run theirs, the sides are partitioned,
// and no sender gets an error. All servers must have the same ports, and so a host each.
Result<std::string> format_partition_rules(const Workload& workload, const Deployment& deployment,
                                           uint32_t server_index, uint16_t peer_port);

// Removes those rules, if there are any.
inline constexpr std::string_view kHealingRules = "table ip memtide_bench\ndelete table ip memtide_bench\n";

}  // namespace memtide::bench
