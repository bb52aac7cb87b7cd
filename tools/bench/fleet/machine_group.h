// Statistics over the results of several machines. Functions with a `phase_index` cover that phase.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "tools/bench/fleet/machine_result.h"

namespace memtide::bench {

using MachineGroup = std::vector<const MachineResult*>;

MachineGroup select_machines(MachineGroup group,
                             const std::function<bool(const MachineResult&)>& is_selected);

Counters sum_counters(const MachineGroup& group, size_t phase_index);
LatencyHistogram merge_get_latencies(const MachineGroup& group, size_t phase_index);
RoundTrips merge_round_trips(const MachineGroup& group, size_t phase_index);

// Returns the increase of each sampled value whose name starts with `prefix`, by the rest of its name.
Sample get_increases(const MachineGroup& group, size_t phase_index, std::string_view prefix);
// Returns the sum of get_increases.
double sum_increases(const MachineGroup& group, size_t phase_index, std::string_view prefix);
// Returns the sum of the gauge `name` at the end of the phase.
double sum_final_values(const MachineGroup& group, size_t phase_index, std::string_view name);

// Returns the machines in ascending order of their gets' p99.
MachineGroup sort_by_p99(MachineGroup group, size_t phase_index);

// The number of machines, of `machine_count`, that make up `percent` of them, rounded up.
inline size_t count_share(size_t machine_count, size_t percent) {
  return (machine_count * percent + 99) / 100;
}

}  // namespace memtide::bench
