// What the market policy knows about one tenant's cache and workload at a tick.
#pragma once

#include <memory>

#include "base/clock.h"
#include "base/statistics/cache_statistics.h"
#include "market/curve/curve_estimator.h"
#include "market/curve/miss_curve.h"

namespace memtide {

struct TenantReport {
  void visit_state(auto& visit) { visit(curve, counters, usage, page_limit); }

  std::shared_ptr<const MissCurve> curve;  // Null before the first report.
  CacheCounters counters;
  CacheUsage usage;
  uint32_t page_limit = 0;  // Cache::get_page_limit.
};

inline TenantReport make_tenant_report(CurveEstimator& estimator, const CacheCounters& counters,
                                       const CacheUsage& usage, uint32_t page_limit, Duration idle_age,
                                       TimePoint now) {
  const uint64_t get_count =
      counters.count_hits() + counters.count_misses() + counters[Counter::kUpdateLookups];
  return {estimator.estimate_curve(now, get_count, idle_age), counters, usage, page_limit};
}

}  // namespace memtide
