// Turns the servers' /v1/status documents into the text of `memtide status` and `memtide top`.
#pragma once

#include <map>
#include <string>

#include "admin/fleet/fleet_client.h"
#include "cli/common/commands.h"

namespace memtide {

// Maps the name of each sort order to the tenant field that it sorts by, highest first. "name" maps to none.
const std::map<std::string, std::string>& get_sort_orders();

// Shortens the tables so that the text has at most about `max_line_count` lines.
std::string format_fleet_view(const FleetStatus& fleet, const ViewOptions& options,
                              size_t max_line_count = SIZE_MAX);

}  // namespace memtide
