// Exit codes and terminal output that all commands share.
#pragma once

#include <string>
#include <string_view>

#include "admin/fleet/fleet_client.h"

namespace memtide {

inline constexpr int kExitSuccess = 0;
inline constexpr int kExitFailure = 1;   // A violation, or a refused command.
inline constexpr int kExitNoResult = 2;  // Invalid input, an unreachable server, or unwritable output.

// Writes to standard output and flushes it. Reports the first failure, and writes nothing after it.
void print_text(std::string_view text);
bool has_output_failed();
// Writes to standard error, and returns `exit_code`.
int report_error(int exit_code, std::string_view message);

// One line for each problem of the membership, each unreachable server and each stopped one.
std::string describe_fleet_faults(const FleetStatus& fleet, size_t max_line_count = SIZE_MAX);

}  // namespace memtide
