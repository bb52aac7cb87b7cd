#include "market/curve/reuse_history.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace memtide {
namespace {

// A merged interval spans at most this share of its age.
constexpr double kMergedIntervalShare = 0.5;
// A change counts if a rate differs by this factor, and by this log-likelihood ratio (about 5 sigma).
constexpr double kChangeFactor = 2;
constexpr double kChangeLogLikelihood = 12;
// A window ends once it has this many samples: more would add delay but no useful precision.
constexpr double kMaxWindowSamples = 50'000;
// Given kMinWindowSamples, a window starts where this share of the distances observed now had been filled.
constexpr double kMinObservedShare = 0.75;
constexpr double kMinWindowSamples = 300;
// The traffic rate is averaged over at least this time, the longer one below kMinTraffic requests, and while
// it is stable, over this share of the history, up to the maximum. Pages would otherwise follow fluctuations
// that are much shorter than the time to fill them.
constexpr double kMinTrafficSeconds = 0.5;
constexpr double kMinSparseTrafficSeconds = 5;
constexpr double kMinTraffic = 1000;
constexpr double kStableTrafficHistoryShare = 0.25;
constexpr double kMaxTrafficSeconds = 600;

// The log-likelihood ratio of two Poisson rates against a common one, or 0 if they are within kChangeFactor.
double score_change(double old_count, double old_traffic, double new_count, double new_traffic) {
  if (old_traffic < 1 || new_traffic < 1) return 0;
  const double old_rate = old_count / old_traffic;
  const double new_rate = new_count / new_traffic;
  if (std::max(old_rate, new_rate) <= kChangeFactor * std::min(old_rate, new_rate)) return 0;
  const double common_rate = (old_count + new_count) / (old_traffic + new_traffic);
  const auto get_term = [&](double count, double rate) {
    return count > 0 ? count * std::log(rate / common_rate) : 0;
  };
  return get_term(old_count, old_rate) + get_term(new_count, new_rate);
}

}  // namespace

ReuseHistory::Interval& ReuseHistory::Interval::operator+=(const Interval& later) {
  counts += later.counts;
  for (size_t index = 0; index < kSeriesCount; ++index) series[index] += later.series[index];
  get_count += later.get_count;
  seconds += later.seconds;
  return *this;
}

void ReuseHistory::add_interval(const ReuseCounts& counts, double get_count, double seconds,
                                const ShadowQueue& queue) {
  Interval interval{counts, {}, get_count, seconds, next_generation_, observed_bytes_};
  interval.series[kNewKeySeries] = counts.new_keys;
  interval.series[kColdMissSeries] = counts.cold_misses;
  for (size_t bucket = 1; bucket < kBucketCount; ++bucket) {
    interval.series[kColdMissSeries + 1 + (bucket - 1) / kBucketsPerOctave] += counts.reuses[bucket];
  }
  intervals_.push_back(interval);
  sampling_rate_ = queue.get_sampling_rate();
  erase_before_change(queue);
  merge_old_intervals();
  next_generation_ = queue.get_head_generation();
  // A high-water mark, so that the refill after a burst of expiries does not count as an advance.
  observed_bytes_ = std::max(observed_bytes_, queue.get_bytes_since(surge_generation_));
}

void ReuseHistory::merge_old_intervals() {
  double age_seconds = 0;
  for (size_t index = intervals_.size() - 1; index > 0; --index) {
    const double seconds = intervals_[index].seconds;
    if (seconds + intervals_[index - 1].seconds <= age_seconds * kMergedIntervalShare) {
      intervals_[index - 1] += intervals_[index];
      intervals_.erase(intervals_.begin() + static_cast<ptrdiff_t>(index));
    } else {
      age_seconds += seconds;
    }
  }
}

void ReuseHistory::erase_before_change(const ShadowQueue& queue) {
  SeriesCounts totals{};
  double total_traffic = 0;
  for (const Interval& interval : intervals_) {
    for (size_t index = 0; index < kSeriesCount; ++index) totals[index] += interval.series[index];
    total_traffic += interval.get_traffic();
  }

  SeriesCounts old_counts{};
  double old_traffic = 0;
  double best_score = kChangeLogLikelihood / sampling_rate_;  // The counts are scaled up from the sample.
  size_t best_split = 0;
  bool is_surge = false;
  for (size_t split = 1; split < intervals_.size(); ++split) {
    old_traffic += intervals_[split - 1].get_traffic();
    const double new_traffic = total_traffic - old_traffic;
    for (size_t index = 0; index < kSeriesCount; ++index)
      old_counts[index] += intervals_[split - 1].series[index];
    const auto is_rising = [&](size_t index) {
      const double new_count = totals[index] - old_counts[index];
      return new_count * old_traffic > old_counts[index] * new_traffic &&
             score_change(old_counts[index], old_traffic, new_count, new_traffic) * sampling_rate_ >
                 kChangeLogLikelihood / 2;
    };
    for (size_t index = 0; index < kSeriesCount; ++index) {
      const double score =
          score_change(old_counts[index], old_traffic, totals[index] - old_counts[index], new_traffic);
      if (score <= best_score) continue;
      best_score = score;
      best_split = split;
      is_surge = is_rising(kNewKeySeries) || is_rising(kColdMissSeries);
    }
  }

  intervals_.erase(intervals_.begin(), intervals_.begin() + static_cast<ptrdiff_t>(best_split));
  if (!is_surge) return;
  surge_generation_ = intervals_.front().first_generation;
  const double surge_bytes = queue.get_bytes_since(surge_generation_);
  observed_bytes_ = surge_bytes;
  for (Interval& interval : intervals_) {
    interval.observed_bytes = std::max(0.0, surge_bytes - queue.get_bytes_since(interval.first_generation));
  }
}

MissCurve ReuseHistory::build_curve() const {
  MissCurve curve{.tenant_bytes = tenant_bytes_, .frontier_bytes = observed_bytes_};
  Interval window;
  for (auto interval = intervals_.rbegin(); interval != intervals_.rend(); ++interval) {
    const double sample_count = std::reduce(window.series.begin(), window.series.end()) * sampling_rate_;
    if (sample_count >= kMaxWindowSamples) break;
    if (sample_count >= kMinWindowSamples && interval->observed_bytes < observed_bytes_ * kMinObservedShare) {
      break;
    }
    window += *interval;
    curve.observed_bytes = std::min(interval->observed_bytes, observed_bytes_);
  }
  curve.window_seconds = window.seconds;
  if (window.get_traffic() == 0) return curve;

  const double rate_per_count = estimate_traffic_rate() / window.get_traffic();
  curve.rate_per_sample = rate_per_count / sampling_rate_;
  if (window.counts.new_key_bytes > 0) {
    curve.retained_share =
        std::min(1.0, (observed_bytes_ - curve.observed_bytes) / window.counts.new_key_bytes);
  }
  curve.max_reuse_bytes = window.counts.max_reuse_bytes;
  curve.get_rate = window.get_count * rate_per_count;
  curve.cold_miss_rate = window.counts.cold_misses * rate_per_count;
  curve.invalidated_miss_rate = window.counts.invalidated_misses * rate_per_count;
  curve.new_key_rate = window.counts.new_keys * rate_per_count;
  for (size_t bucket = 0; bucket < kBucketCount; ++bucket) {
    curve.reuse_rates[bucket] = static_cast<float>(window.counts.reuses[bucket] * rate_per_count);
  }
  return curve;
}

double ReuseHistory::estimate_traffic_rate() const {
  double history_seconds = 0;
  for (const Interval& interval : intervals_) history_seconds += interval.seconds;
  const double stable_seconds = std::min(kMaxTrafficSeconds, history_seconds * kStableTrafficHistoryShare);
  double traffic = 0;
  double seconds = 0;
  for (auto interval = intervals_.rbegin(); interval != intervals_.rend(); ++interval) {
    if (seconds >= (traffic >= kMinTraffic ? kMinTrafficSeconds : kMinSparseTrafficSeconds)) {
      const double expected_traffic = traffic / seconds * interval->seconds;
      const bool is_stable = interval->get_traffic() <= expected_traffic * kChangeFactor &&
                             interval->get_traffic() >= expected_traffic / kChangeFactor;
      if (!is_stable || seconds >= stable_seconds) break;
    }
    traffic += interval->get_traffic();
    seconds += interval->seconds;
  }
  return traffic / seconds;
}

}  // namespace memtide
