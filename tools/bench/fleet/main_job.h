// The main job: a sixth of a fleet's tenants surge at once, and all of them are on a quarter of its machines.
// docs/scale.md describes its phases.
#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"

namespace memtide::bench {

// Fails unless `machine_count` is a multiple of 4, from 4 to 2,000.
Result<> check_machine_count(uint32_t machine_count);

// Returns the text of the workload file. Fails unless `machine_count` passes check_machine_count.
Result<std::string> format_main_job(uint32_t machine_count);

}  // namespace memtide::bench
