// The output of the scale simulations: one JSON object for each policy.
#pragma once

#include <nlohmann/json.hpp>

#include "tools/sim/scale/tracker_fleet.h"

namespace memtide::sim::scale {

// The figures of `result` that need no other run for comparison.
nlohmann::ordered_json summarize_trading(const FleetModel& model, const RunResult& result);

// Prints one column for each of `rows`. Each is an object with the same keys.
void print_table(const nlohmann::ordered_json& rows);
// The same with one line for each of `rows`.
void print_rows(const nlohmann::ordered_json& rows);

// Returns a FleetOptions::report_progress that writes to a terminal's standard error.
std::function<void(double)> make_progress_printer(double end_seconds);

}  // namespace memtide::sim::scale
