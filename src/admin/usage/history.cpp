#include "admin/usage/history.h"

#include <algorithm>
#include <cmath>
#include "base/arithmetic.h"

namespace memtide {
namespace {

constexpr size_t kMaxFineSamples = 300;
constexpr size_t kMaxCoarseSamples = 360;
constexpr auto kCoarseInterval = std::chrono::minutes(1);
constexpr size_t kRateWindowSamples = 5;

// The pages that affect the miss ratio. Borrowed pages that are still empty avoid no misses.
uint32_t count_effective_pages(const TenantSnapshot& tenant, const CacheUsage& usage) {
  const uint32_t held_pages = tenant.local_pages + tenant.hosted_replica_pages + tenant.remote_pages;
  if (held_pages <= tenant.settings.size_pages) return held_pages;
  return held_pages -
         std::min(held_pages - tenant.settings.size_pages,
                  usage.free_local_pages + tenant.hosted_replica_pages + usage.free_remote_pages);
}

template <typename Snapshot>
void append_to_window(std::deque<Snapshot>& window, const Snapshot& snapshot) {
  window.push_back(snapshot);
  if (window.size() > kRateWindowSamples + 1) window.pop_front();
}

uint64_t count_lender_misses(const CacheCounters& counters) {
  uint64_t miss_count = 0;
  for (const Cause cause : {Cause::kUnavailable, Cause::kRecalled, Cause::kLenderLost, Cause::kCorrupted})
    miss_count += counters[get_miss_counter(cause)];
  return miss_count;
}

}  // namespace

TenantRates compute_rates(const TenantSample& first, const TenantSample& last) {
  const double seconds = to_seconds(last.time - first.time);
  if (seconds <= 0) return {};
  return {
      .gets = static_cast<double>(last.gets - first.gets) / seconds,
      .misses = static_cast<double>(last.misses - first.misses) / seconds,
      .evictions = static_cast<double>(last.evictions - first.evictions) / seconds,
      .misses_avoided =
          ((last.misses_avoided - first.misses_avoided) - (last.misses_added - first.misses_added)) / seconds,
      .capacity_misses = (last.capacity_misses - first.capacity_misses) / seconds};
}

double interpolate_miss_ratio(std::span<const CurveSample> curve, double pages) {
  if (curve.empty()) return 0;
  const auto above = std::ranges::upper_bound(curve, pages, {}, &CurveSample::pages);
  if (above == curve.begin()) return curve.front().miss_ratio;
  if (above == curve.end()) return curve.back().miss_ratio;
  const CurveSample& below = *std::prev(above);
  return std::lerp(below.miss_ratio, above->miss_ratio, (pages - below.pages) / (above->pages - below.pages));
}

std::vector<TenantInterval> History::record_snapshot(const ServerSnapshot& snapshot,
                                                     const CurveSource& get_curve, TimePoint now) {
  std::erase_if(lender_latencies_,
                [&](const auto& entry) { return !snapshot.lender_latencies.contains(entry.first); });
  for (const auto& [lender, latency] : snapshot.lender_latencies)
    append_to_window(lender_latencies_[lender], latency);
  std::vector<TenantInterval> intervals;
  std::erase_if(series_, [&](const auto& entry) { return !snapshot.caches.contains(entry.first); });
  for (const TenantSnapshot& tenant : snapshot.tracker.tenants) {
    const std::string& name = tenant.settings.name;
    const auto cache = snapshot.caches.find(name);
    if (cache == snapshot.caches.end()) continue;
    const CacheCounters& counters = cache->second.counters;
    TenantSample sample{.time = now,
                        .gets = counters.count_hits() + counters.count_misses(),
                        .misses = counters.count_misses(),
                        .evictions = counters[Counter::kEvictedItems],
                        .lender_misses = count_lender_misses(counters),
                        .local_pages = tenant.local_pages,
                        .remote_pages = tenant.remote_pages};
    TenantSample previous = get_latest_sample(name);
    if (sample.gets < previous.gets || sample.misses < previous.misses ||
        sample.evictions < previous.evictions) {
      // Reloads have removed the tenant and added a new one with its name.
      series_.erase(name);
    }
    // The counters may have come with an upgrade or a move, so the first sample is only a baseline.
    if (!series_.contains(name)) previous = sample;
    const CacheUsage& usage = cache->second.usage;
    TenantInterval& interval = intervals.emplace_back(
        TenantInterval{.tenant = name,
                       .page_bytes = snapshot.tracker.node.page_bytes,
                       .size_pages = tenant.settings.size_pages,
                       .held_pages = count_effective_pages(tenant, usage),
                       .used_pages = subtract_saturating(tenant.local_pages + tenant.remote_pages,
                                                         usage.free_local_pages + usage.free_remote_pages),
                       .seconds = series_.contains(name) ? to_seconds(now - previous.time) : 0,
                       .gets = sample.gets - previous.gets,
                       .misses = sample.misses - previous.misses});
    interval.active_pages = std::min(interval.used_pages, tenant.prices.active_pages);
    interval.protected_write_pages = std::min(interval.used_pages, tenant.prices.protected_write_pages);
    if (interval.gets > 0) interval.curve = get_curve(name);
    const auto count_saved_misses = [&](double pages) {
      return static_cast<double>(interval.gets) *
             (interpolate_miss_ratio(interval.curve, interval.size_pages) -
              interpolate_miss_ratio(interval.curve, pages));
    };
    interval.misses_avoided = count_saved_misses(interval.held_pages);
    // The curve counts every get of a remote item as a hit.
    const uint64_t lender_misses = subtract_saturating(sample.lender_misses, previous.lender_misses);
    interval.misses_avoided -= std::clamp(interval.misses_avoided, 0.0, static_cast<double>(lender_misses));
    sample.misses_avoided = previous.misses_avoided + std::max(interval.misses_avoided, 0.0);
    sample.misses_added = previous.misses_added + std::max(-interval.misses_avoided, 0.0);
    sample.capacity_misses = previous.capacity_misses +
                             count_saved_misses(2.0 * std::max(interval.size_pages, interval.held_pages));
    if (interval.seconds > 0) {
      const TenantRates rates = compute_rates(previous, sample);
      sample.peak_misses = rates.misses;
      sample.peak_misses_without_trading = std::max(0.0, rates.misses + rates.misses_avoided);
    }
    series_[name].append_sample(sample, cache->second);
  }
  return intervals;
}

TenantSample History::get_latest_sample(const std::string& tenant) const {
  const auto entry = series_.find(tenant);
  return entry == series_.end() ? TenantSample() : entry->second.fine.back();
}

TenantRates History::get_recent_rates(const std::string& tenant) const {
  const auto entry = series_.find(tenant);
  if (entry == series_.end()) return {};
  const std::deque<TenantSample>& samples = entry->second.fine;
  return compute_rates(samples[subtract_saturating(samples.size(), kRateWindowSamples + 1)], samples.back());
}

RecentActivity History::get_recent_activity(const std::string& tenant) const {
  const auto entry = series_.find(tenant);
  if (entry == series_.end()) return {};
  const auto& [coarse, fine, recent] = entry->second;
  RecentActivity activity{.seconds = to_seconds(fine.back().time - fine[fine.size() - recent.size()].time)};
  std::ranges::transform(recent.back().counters.values, recent.front().counters.values,
                         activity.counters.values.begin(), subtract_saturating<uint64_t>);
  for (const auto tier : {&LatencyByTier::local, &LatencyByTier::remote})
    activity.latency += (recent.back().latency.*tier).get_increase(recent.front().latency.*tier);
  std::ranges::transform(recent.back().connections.state_seconds, recent.front().connections.state_seconds,
                         activity.state_seconds.begin(), std::minus());
  const auto get_increase = [&window = recent](auto get_value) {
    return get_value(window.back()) - std::min(get_value(window.back()), get_value(window.front()));
  };
  activity.cpu_time = get_increase([](const CacheSnapshot& cache) {
    return cache.connections.worker_cpu_time + cache.maintenance_cpu_time;
  });
  activity.client_bytes = get_increase([](const CacheSnapshot& cache) {
    return cache.connections.bytes_read + cache.connections.bytes_written;
  });
  activity.peer_bytes = get_increase(
      [](const CacheSnapshot& cache) { return cache.peer_sent_bytes + cache.peer_received_bytes; });
  return activity;
}

LatencyCounts History::get_recent_read_latency(const std::string& lender) const {
  const auto entry = lender_latencies_.find(lender);
  return entry == lender_latencies_.end() ? LatencyCounts()
                                          : entry->second.back().get_increase(entry->second.front());
}

std::vector<TenantSample> History::get_samples(const std::string& tenant) const {
  const auto entry = series_.find(tenant);
  if (entry == series_.end()) return {};
  std::vector<TenantSample> samples(entry->second.coarse.begin(), entry->second.coarse.end());
  samples.insert(samples.end(), entry->second.fine.begin(), entry->second.fine.end());
  return samples;
}

void History::Series::append_sample(const TenantSample& sample, const CacheSnapshot& cache) {
  append_to_window(recent, cache);
  fine.push_back(sample);
  if (fine.size() <= kMaxFineSamples) return;
  // The last coarse sample advances, and keeps its peaks, until it is a whole interval after the one before
  // it.
  TenantSample oldest = fine.front();
  if (coarse.size() >= 2 && coarse.back().time - coarse[coarse.size() - 2].time < kCoarseInterval) {
    oldest.peak_misses = std::max(oldest.peak_misses, coarse.back().peak_misses);
    oldest.peak_misses_without_trading =
        std::max(oldest.peak_misses_without_trading, coarse.back().peak_misses_without_trading);
    coarse.pop_back();
  }
  coarse.push_back(oldest);
  if (coarse.size() > kMaxCoarseSamples) coarse.pop_front();
  fine.pop_front();
}

}  // namespace memtide
