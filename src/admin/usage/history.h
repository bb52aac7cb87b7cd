// Each tenant's recent traffic and memory, and the estimate of the misses that trading has avoided. Keeps a
// sample for each second of the last 5 minutes, and for each minute of the last 6 hours. Not thread-safe.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "admin/backend.h"

namespace memtide {

// The counts are cumulative.
struct TenantSample {
  TimePoint time;
  uint64_t gets = 0;
  uint64_t misses = 0;
  uint64_t evictions = 0;
  uint64_t lender_misses = 0;  // Of items that a lender has lost, or has not delivered in time.
  double misses_avoided = 0;   // While the tenant held more than its size.
  double misses_added = 0;     // While it held less.
  double capacity_misses = 0;  // At its size, less those at twice the memory that it held.
  uint32_t local_pages = 0;
  uint32_t remote_pages = 0;
  // The highest rates of one second since the previous sample. They are not cumulative.
  double peak_misses = 0;
  double peak_misses_without_trading = 0;
};

// One tenant between two snapshots.
struct TenantInterval {
  std::string tenant;
  uint32_t page_bytes = 0;
  uint32_t size_pages = 0;
  uint32_t held_pages = 0;             // Without borrowed pages that are empty.
  uint32_t used_pages = 0;             // Without any empty pages.
  uint32_t active_pages = 0;           // Without the items that have been unused for idle_age.
  uint32_t protected_write_pages = 0;  // See TenantPrices.
  double seconds = 0;
  uint64_t gets = 0;
  uint64_t misses = 0;
  double misses_avoided = 0;       // Negative if lending has added misses.
  std::vector<CurveSample> curve;  // Empty without gets, or without an estimate.
};

// Events per second.
struct TenantRates {
  double gets = 0;
  double misses = 0;
  double evictions = 0;
  double misses_avoided = 0;  // Less those added.
  double capacity_misses = 0;
};

// The increase of a tenant's counters over the window of History::get_recent_rates.
struct RecentActivity {
  double to_rate(double increase) const { return seconds > 0 ? increase / seconds : 0; }
  double get_rate(Counter counter) const { return to_rate(static_cast<double>(counters[counter])); }

  double seconds = 0;
  CacheCounters counters;
  LatencyCounts latency;  // Of both tiers.
  RequestStateSeconds state_seconds{};
  Duration cpu_time{};        // Of workers and maintenance.
  uint64_t client_bytes = 0;  // These two count both directions.
  uint64_t peer_bytes = 0;
};

TenantRates compute_rates(const TenantSample& first, const TenantSample& last);

// Linear between the samples of `curve`, and constant beyond its ends. 0 for an empty curve.
double interpolate_miss_ratio(std::span<const CurveSample> curve, double pages);

class History {
 public:
  using CurveSource = std::function<std::vector<CurveSample>(const std::string& tenant)>;

  // Call it about once a second. Erases tenants that are not in `snapshot`.
  std::vector<TenantInterval> record_snapshot(const ServerSnapshot& snapshot, const CurveSource& get_curve,
                                              TimePoint now);

  // For a tenant without samples, these return zeros or nothing.
  TenantSample get_latest_sample(const std::string& tenant) const;
  TenantRates get_recent_rates(const std::string& tenant) const;
  RecentActivity get_recent_activity(const std::string& tenant) const;
  std::vector<TenantSample> get_samples(const std::string& tenant) const;
  LatencyCounts get_recent_read_latency(const std::string& lender) const;

 private:
  struct Series {
    std::deque<TenantSample> coarse;   // Older than `fine`.
    std::deque<TenantSample> fine;     // Never empty.
    std::deque<CacheSnapshot> recent;  // Those of the last samples in `fine`.

    void append_sample(const TenantSample& sample, const CacheSnapshot& cache);
  };

  std::map<std::string, Series> series_;
  std::map<std::string, std::deque<LatencyCounts>> lender_latencies_;  // Over the same window as `recent`.
};

}  // namespace memtide
