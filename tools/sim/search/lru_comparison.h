// Replays a workload's first tenant on the production cache and on two exact LRU caches with memcached's item
// overhead, and verifies every hit. Deterministic. Comparisons share no state.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "tools/sim/search/simulated_cache.h"
#include "tools/workload/workload.h"

namespace memtide::sim {

// The smaller LRU has this share of the memory, so that a cliff at the tenant's size does not decide a bound.
inline constexpr double kSmallLruShare = 0.9;

// A limit on the cache's miss ratio: `factor` times the smaller LRU's, plus `margin`.
struct MissBound {
  double factor = 1;
  double margin = 0;
};

inline constexpr MissBound kTypicalBound{1.05, 0.002};  // For 99% of workloads.
inline constexpr MissBound kWorstBound{1.15, 0.01};     // For all.

struct MissCounts {
  uint64_t gets = 0;
  uint64_t cache_misses = 0;
  uint64_t small_lru_misses = 0;
  uint64_t equal_lru_misses = 0;  // With all of the memory.

  MissCounts& operator+=(const MissCounts& other);
  bool operator==(const MissCounts&) const = default;
  // The cache's misses divided by those that `bound` allows.
  double get_bound_ratio(MissBound bound) const;
  // The cache's misses divided by those of the LRU with equal memory. Both get kTypicalBound's margin, so the
  // ratio is finite, and near 1 where both hardly miss.
  double get_equal_memory_ratio() const;
};

struct Comparison {
  std::string name;
  uint64_t local_bytes = 0;
  uint64_t remote_bytes = 0;
  MissCounts total;  // Of the measured phases.
  // From each start of a measured phase but the first, until the LRU with equal memory has stored its size.
  MissCounts first_turnover;
  std::vector<std::vector<MissCounts>> phases;  // For each phase and source.
  CacheWork work;                               // Of all phases.
  uint64_t wrong_values = 0;                    // Hits that were stale, deleted, expired, foreign or corrupt.
  uint64_t refused_sets = 0;
};

// The memory that the first tenant borrows: all above the floors of the other tenants without requests.
uint64_t get_borrowed_bytes(const bench::Workload& workload);

Comparison compare_with_lru(const bench::Workload& workload,
                            SurvivorPolicy survivor_policy = SurvivorPolicy::kAdaptive);

}  // namespace memtide::sim
