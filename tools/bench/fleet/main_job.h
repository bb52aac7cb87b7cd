// The main job: a sixth of a fleet's tenants surge at once, and all of them are on a quarter of its machines.
// docs/scale.md describes its phases.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace memtide::bench {

// The phase during which the servers of is_in_lost_rack are paused.
inline constexpr std::string_view kRackLossPhase = "rack_loss";

// True for the last twentieth of the servers, rounded up.
bool is_in_lost_rack(uint32_t server_index, uint32_t server_count);

// Returns the text of the workload file. Fails unless `machine_count` is a multiple of 4, from 4 to 2,000.
Result<std::string> format_main_job(uint32_t machine_count);

}  // namespace memtide::bench
