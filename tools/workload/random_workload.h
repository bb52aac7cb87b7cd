// Draws workloads for one tenant: mixtures of the kinds of traffic that the workload model has.
//
// The distributions define the population on which the cache is compared with LRU. Changing them changes
// every seed's workload, and invalidates the recorded figures.
#pragma once

#include <cstdint>
#include <string>

namespace memtide::bench {

// Returns a workload file. Its first tenant has the traffic. A second one, if present, is an empty lender.
std::string generate_workload_file(uint64_t seed);

}  // namespace memtide::bench
