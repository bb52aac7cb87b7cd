// Chooses a destination for each tenant of a server. No I/O.
#pragma once

#include <string>
#include <vector>

#include "admin/fleet/fleet_client.h"

namespace memtide {

struct PlannedMove {
  bool operator==(const PlannedMove&) const = default;

  std::string tenant;
  std::string destination;
};

// A destination is of the source's zone and page size, is not drained, and has no shard of the tenant. Among
// those with room, a shard prefers the server of its name, and otherwise that with the most room. Fails, with
// the causes, unless every tenant gets one. It avoids `refused_moves`.
//
// A tenant gives up the local pages beyond its size on arrival, and a drained source lends no replacement. So
// it prefers a destination with that much idle memory, and then moves before the neighbors that own the
// pages. Without one it moves after them, and borrows their idle memory at their destinations.
Result<std::vector<PlannedMove>> plan_evacuation(const RunningServer& source, const FleetStatus& fleet,
                                                 const std::vector<PlannedMove>& refused_moves = {});

}  // namespace memtide
