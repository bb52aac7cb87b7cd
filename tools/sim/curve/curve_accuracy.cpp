#include "tools/sim/curve/curve_accuracy.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <vector>

#include "base/hash.h"
#include "market/curve/curve_estimator.h"
#include "tools/workload/lru_stack.h"

namespace memtide::sim {
namespace {

constexpr double kTickSeconds = 0.1;
constexpr uint32_t kKeyAndOverheadBytes = 54;

// One value for each bucket limit.
using Points = std::array<double, kBucketCount>;

double compute_mean_error(const Points& estimated, const Points& exact) {
  double error = 0;
  for (size_t bucket = 0; bucket < kBucketCount; ++bucket)
    error += std::abs(estimated[bucket] - exact[bucket]);
  return error / kBucketCount;
}

// The estimate at one tick.
struct WindowCurve {
  Points miss_ratios{};
  size_t tick_count = 0;
};

// Covers the trace with disjoint windows, from its end backwards, so that each request has the same weight.
Points join_windows(const std::vector<WindowCurve>& curves) {
  Points ratios{};
  for (size_t end = curves.size(); end > 0; end -= curves[end - 1].tick_count) {
    const WindowCurve& curve = curves[end - 1];
    const double share = static_cast<double>(curve.tick_count) / static_cast<double>(curves.size());
    for (size_t bucket = 0; bucket < kBucketCount; ++bucket)
      ratios[bucket] += share * curve.miss_ratios[bucket];
  }
  return ratios;
}

// `miss_counts` holds the cumulative misses at each tick, starting with zeros.
Points compute_exact_ratios(const std::vector<Points>& miss_counts, size_t tick_count) {
  Points ratios{};
  for (size_t bucket = 0; bucket < kBucketCount; ++bucket) {
    ratios[bucket] =
        (miss_counts.back()[bucket] - miss_counts.rbegin()[static_cast<ptrdiff_t>(tick_count)][bucket]) /
        static_cast<double>(tick_count * kRequestsPerTick);
  }
  return ratios;
}

}  // namespace

CurveAccuracy measure_curve_accuracy(const bench::Trace& trace, const CurveAccuracyOptions& options) {
  const size_t tick_count = trace.requests.size() / kRequestsPerTick;
  const auto tenant_bytes = static_cast<double>(options.tenant_bytes);
  CurveEstimator estimator(options.tenant_bytes);
  estimator.estimate_curve({}, 0);
  bench::LruStack stack;
  std::vector<Points> miss_counts(1);
  std::vector<WindowCurve> curves;
  CurveAccuracy accuracy;

  for (size_t tick = 1; tick <= tick_count; ++tick) {
    const double seconds = static_cast<double>(tick) * kTickSeconds;
    miss_counts.push_back(miss_counts.back());
    for (const bench::Request& request :
         std::span(trace.requests).subspan((tick - 1) * kRequestsPerTick, kRequestsPerTick)) {
      const uint32_t value_bytes = trace.value_sizes[request.key];
      const uint32_t item_bytes =
          kKeyAndOverheadBytes + (value_bytes > 0 ? value_bytes : options.default_value_bytes);
      const std::optional<uint64_t> distance = stack.get_distance(request.key);
      const size_t first_hit =
          distance ? find_bucket(static_cast<double>(*distance) / tenant_bytes) : kBucketCount;
      for (size_t bucket = 0; bucket < first_hit; ++bucket) ++miss_counts.back()[bucket];
      stack.push_key(request.key, item_bytes);

      const uint64_t hash = hash_integer(request.key, options.seed);
      const std::array<KeyEvent, 2> events{
          {{hash, 0, 0, KeyEvent::Kind::kMiss}, {hash, item_bytes, 0, KeyEvent::Kind::kStore}}};
      if (estimator.is_sampled(hash)) estimator.record_events(events, static_cast<UnixSeconds>(seconds));
    }
    const auto curve = estimator.estimate_curve(TimePoint(to_duration(seconds)), tick * kRequestsPerTick);
    Points ratios{};
    std::ranges::transform(curve->get_points(), ratios.begin(), &MissCurve::Point::miss_ratio);
    const auto window_ticks = std::clamp<size_t>(std::lround(curve->window_seconds / kTickSeconds), 1, tick);
    accuracy.window_error += compute_mean_error(ratios, compute_exact_ratios(miss_counts, window_ticks)) /
                             static_cast<double>(tick_count);
    curves.push_back({ratios, window_ticks});
  }
  accuracy.trace_error =
      compute_mean_error(join_windows(curves), compute_exact_ratios(miss_counts, tick_count));
  accuracy.sampling_rate = static_cast<double>(estimator.get_threshold()) / kSampleSpace;
  accuracy.memory_bytes = estimator.get_memory_bytes();
  return accuracy;
}

}  // namespace memtide::sim
