// The CPU time that the simulator charges for the work of workers and of maintenance. The defaults are
// rounded from measurements of real processes: see journal/end-to-end-simulator.md.
#pragma once

#include "base/clock.h"
#include "base/statistics/cache_statistics.h"

namespace memtide::sim {

struct CpuModel {
  // `byte_count` includes requests, replies and remote reads.
  Duration get_turn_time(size_t request_count, size_t byte_count) const {
    return to_duration(slowdown * (6e-6 + (0.5e-6 * static_cast<double>(request_count)) +
                                   (static_cast<double>(byte_count) / 1.5e9)));
  }

  // Of a maintenance step that has changed the cache's counters from `before` to `after`.
  Duration get_step_time(const CacheCounters& before, const CacheCounters& after) const {
    const auto get_increase = [&](Counter counter) {
      return static_cast<double>(after[counter] - before[counter]);
    };
    return to_duration(slowdown * (10e-6 + (0.1e-6 * get_increase(Counter::kEvictedItems)) +
                                   (get_increase(Counter::kRelocatedBytes) / 1.7e9) +
                                   (get_increase(Counter::kDemotedBytes) / 470e6)));
  }

  double slowdown = 1;  // Multiplies all CPU times. It scales a machine down to a small workload.
};

}  // namespace memtide::sim
