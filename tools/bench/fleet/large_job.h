// The large job: the main job with small values and ten tenants on each machine. During its sale a rack is
// lost, the fleet is upgraded, a donor recalls its memory from most borrowers, and the load rises in steps.
// journal/main-job-1000.md describes it.
#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"

namespace memtide::bench {

// Returns the text of the workload file. Fails unless `machine_count` passes check_machine_count.
Result<std::string> format_large_job(uint32_t machine_count);

}  // namespace memtide::bench
