// Draws workloads for a small fleet: quiet, slow, bursty, periodic and write-only tenants beside sales, scans
// and batch jobs. Time is compressed 180 times, so idle_age is 20 s and a day is 8 minutes.
//
// The distributions define the population on which the market is measured. Changing them changes every seed's
// workload, and invalidates the recorded figures.
#pragma once

#include <cstdint>
#include <string>

namespace memtide::sim {

// Returns a workload file. `size_factor` multiplies the memory and, up to 32 MiB, the values.
std::string generate_fleet_file(uint64_t seed, double size_factor = 1);

}  // namespace memtide::sim
