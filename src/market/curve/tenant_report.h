// What the market policy knows about one tenant's cache and workload at a tick.
#pragma once

#include <map>
#include <memory>

#include "base/clock.h"
#include "base/statistics/cache_statistics.h"
#include "base/types.h"
#include "market/curve/curve_estimator.h"
#include "market/curve/miss_curve.h"

namespace memtide {

struct TenantReport {
  void visit_state(auto& visit) { visit(curve, counters, usage, page_limit, missing_replicas, orphan_pages); }

  std::shared_ptr<const MissCurve> curve;  // Null before the first report.
  CacheCounters counters;
  CacheUsage usage;
  uint32_t page_limit = 0;  // Cache::get_page_limit.
  // From the cache's ReplicaReport: its `missing_counts` and `orphan_count`.
  std::map<Incarnation, uint32_t> missing_replicas;
  uint32_t orphan_pages = 0;
};

inline TenantReport make_tenant_report(CurveEstimator& estimator, const CacheCounters& counters,
                                       const CacheUsage& usage, uint32_t page_limit, Duration idle_age,
                                       TimePoint now) {
  const uint64_t get_count =
      counters.count_hits() + counters.count_misses() + counters[Counter::kUpdateLookups];
  return {.curve = estimator.estimate_curve(now, get_count, idle_age,
                                            {usage.item_count, usage.live_bytes + usage.index_bytes}),
          .counters = counters,
          .usage = usage,
          .page_limit = page_limit};
}

}  // namespace memtide
