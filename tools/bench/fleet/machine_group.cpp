#include "tools/bench/fleet/machine_group.h"

#include <algorithm>

namespace memtide::bench {
namespace {

double get_value(const Sample& sample, std::string_view name) {
  const auto entry = sample.find(name);
  return entry == sample.end() ? 0 : entry->second;
}

}  // namespace

MachineGroup select_machines(MachineGroup group,
                             const std::function<bool(const MachineResult&)>& is_selected) {
  std::erase_if(group, [&](const MachineResult* machine) { return !is_selected(*machine); });
  return group;
}

Counters sum_counters(const MachineGroup& group, size_t phase_index) {
  Counters total;
  for (const MachineResult* machine : group) {
    for (const TenantResult& tenant : machine->get_system().tenants) total += tenant.phases[phase_index];
  }
  return total;
}

LatencyHistogram merge_get_latencies(const MachineGroup& group, size_t phase_index) {
  LatencyHistogram total;
  for (const MachineResult* machine : group) total += machine->get_system().get_latencies[phase_index].cache;
  return total;
}

RoundTrips merge_round_trips(const MachineGroup& group, size_t phase_index) {
  RoundTrips total;
  for (const MachineResult* machine : group) {
    total.sent_count += machine->samples.round_trips[phase_index].sent_count;
    total.latencies += machine->samples.round_trips[phase_index].latencies;
  }
  return total;
}

Sample get_increases(const MachineGroup& group, size_t phase_index, std::string_view prefix) {
  Sample increases;
  for (const MachineResult* machine : group) {
    const std::vector<Sample>& boundaries = machine->samples.boundaries;
    for (const auto& [name, value] : boundaries[phase_index + 1]) {
      if (!name.starts_with(prefix)) continue;
      // A sum falls when a thread ends, or when a lender is forgotten.
      increases[name.substr(prefix.size())] +=
          std::max(0.0, value - get_value(boundaries[phase_index], name));
    }
  }
  return increases;
}

double sum_increases(const MachineGroup& group, size_t phase_index, std::string_view prefix) {
  double total = 0;
  for (const auto& [name, increase] : get_increases(group, phase_index, prefix)) total += increase;
  return total;
}

double sum_final_values(const MachineGroup& group, size_t phase_index, std::string_view name) {
  double total = 0;
  for (const MachineResult* machine : group) {
    total += get_value(machine->samples.boundaries[phase_index + 1], name);
  }
  return total;
}

MachineGroup sort_by_p99(MachineGroup group, size_t phase_index) {
  std::ranges::sort(group, {}, [&](const MachineResult* machine) {
    return std::pair(machine->get_system().get_latencies[phase_index].cache.get_quantile(0.99),
                     machine->samples.server_index);
  });
  return group;
}

}  // namespace memtide::bench
