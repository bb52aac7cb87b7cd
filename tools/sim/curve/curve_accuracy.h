// Replays a trace through the production curve estimator and through an exact LRU stack, and compares the
// miss ratios at every bucket limit, from 1/32 to 16 times the tenant's size.
#pragma once

#include <cstddef>
#include <cstdint>

#include "tools/workload/data/trace.h"

namespace memtide::sim {

// A curve is taken after each such count of requests.
inline constexpr size_t kRequestsPerTick = 2000;

struct CurveAccuracyOptions {
  uint64_t tenant_bytes = 0;
  uint32_t default_value_bytes = 0;  // For keys whose size the trace does not give.
  uint64_t seed = 0;                 // Of the key hash, which selects the sample.
};

// Errors are mean absolute differences of miss ratios.
struct CurveAccuracy {
  // Of each curve against the exact one of the same window, averaged over time.
  double window_error = 0;
  // Of the curves of disjoint windows, joined, against the exact curve of the whole trace.
  double trace_error = 0;
  double sampling_rate = 0;  // At the end.
  size_t memory_bytes = 0;
};

// Treats every request as a get that is followed by a fill if it misses. Requires at least
// kRequestsPerTick requests.
CurveAccuracy measure_curve_accuracy(const bench::Trace& trace, const CurveAccuracyOptions& options);

}  // namespace memtide::sim
