// Draws workloads for a small fleet: quiet, slow, bursty, periodic and write-only tenants beside sales, scans
// and batch jobs. Time is compressed 180 times, so idle_age is 20 s and a day is 8 minutes.
//
// The distributions define the population on which the market is measured. Changing them changes every seed's
// workload, and invalidates the recorded figures.
#pragma once

#include <cstdint>
#include <string>

#include "tools/workload/workload.h"

namespace memtide::sim {

// Returns a workload file.
std::string generate_fleet_file(uint64_t seed);

// Multiplies all memory and all values by `factor`, and keeps the requests. Values stay below 2 GiB.
Result<> scale_sizes(uint32_t factor, bench::Workload& workload);

}  // namespace memtide::sim
