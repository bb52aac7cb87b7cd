#include "market/curve/reuse_history.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <span>

namespace memtide {
namespace {

// The long window. With the default idle_age it includes the previous peak of a daily cycle.
constexpr double kHistoryIdleAges = 32;
// A merged interval spans at most this share of its age, which leaves about 40 intervals.
constexpr double kMergedIntervalShare = 0.5;
// More requests than any batch of a client has.
constexpr double kLargeRiseTraffic = 1 << 16;

// Spreads `count` evenly over the ages from `first_age` to `end_age`.
void add_by_age(double count, double first_age, double end_age, AgeCounts& ages) {
  const auto count_below = [&](double age) {
    return age >= end_age ? count : count * std::max(0.0, (age - first_age) / (end_age - first_age));
  };
  ages.young += count_below(1);
  ages.recently_aged += count_below(2) - count_below(1);
  ages.aged += count - count_below(1);
}

}  // namespace

ReuseHistory::Totals& ReuseHistory::Totals::operator+=(const Totals& other) {
  for (size_t index = 0; index < kSeriesCount; ++index) series[index] += other.series[index];
  sampled_traffic += other.sampled_traffic;
  traffic += other.traffic;
  get_count += other.get_count;
  seconds += other.seconds;
  return *this;
}

void ReuseHistory::add_interval(const ReuseCounts& counts, double get_count, double seconds,
                                Duration idle_age, const ShadowQueue& queue) {
  sampling_rate_ = queue.get_sampling_rate();
  const double traffic = get_count + counts.new_keys;
  Totals totals{{}, traffic * sampling_rate_, traffic, get_count, seconds};
  totals.series[kNewKeySeries] = counts.new_keys;
  totals.series[kColdMissSeries] = counts.cold_misses;
  for (size_t bucket = 1; bucket < kBucketCount; ++bucket)
    totals.series[kFirstOctaveSeries + ((bucket - 1) / kBucketsPerOctave)] += counts.reuses[bucket];
  for (double& count : totals.series) count *= sampling_rate_;
  intervals_.push_back({counts, totals, next_generation_, frontier_bytes_});
  if (pause_.exposure == 0 || score_change(pause_, {traffic, seconds}) < kChangeLogLikelihood)
    intervals_.back().counts.returns = {};
  next_generation_ = queue.get_head_generation();
  surge_seconds_ += seconds;
  surge_stored_bytes_ += counts.stored_bytes;
  // A high-water mark, so that the refill after a burst of expiries does not count as an advance.
  frontier_bytes_ = std::max(frontier_bytes_, queue.get_bytes_since(surge_generation_));

  detect_shape_change(queue);
  detect_rate_change(queue);
  update_credit_frontier(queue);
  compact_intervals(kHistoryIdleAges * to_seconds(idle_age));
}

ReuseHistory::Totals ReuseHistory::sum_totals(size_t first_index) const {
  Totals totals;
  for (size_t index = first_index; index < intervals_.size(); ++index) totals += intervals_[index].totals;
  return totals;
}

template <typename ScoreSplit>
std::optional<ReuseHistory::Split> ReuseHistory::find_change(size_t first_index,
                                                             const ScoreSplit& score_split) const {
  std::vector<Totals> suffix_totals(intervals_.size() - first_index + 1);
  for (size_t offset = suffix_totals.size() - 1; offset-- > 0;) {
    suffix_totals[offset] = suffix_totals[offset + 1];
    suffix_totals[offset] += intervals_[first_index + offset].totals;
  }
  std::optional<Split> best_split;
  double best_score = kChangeLogLikelihood;
  Totals before;
  for (size_t index = first_index + 1; index < intervals_.size(); ++index) {
    before += intervals_[index - 1].totals;
    const Totals& after = suffix_totals[index - first_index];
    if (const double score = score_split(before, after); score > best_score) {
      best_score = score;
      best_split = {index, before, after};
    }
  }
  return best_split;
}

void ReuseHistory::detect_shape_change(const ShadowQueue& queue) {
  const auto score_series = [](const Totals& before, const Totals& after, size_t series) {
    if (before.traffic < 1 || after.traffic < 1) return 0.0;
    return score_change({before.series[series], before.sampled_traffic},
                        {after.series[series], after.sampled_traffic});
  };
  const std::optional<Split> split =
      find_change(shape_change_index_, [&](const Totals& before, const Totals& after) {
        double score = 0;
        for (size_t series = 0; series < kSeriesCount; ++series)
          score = std::max(score, std::abs(score_series(before, after, series)));
        return score;
      });
  if (!split) return;
  shape_change_index_ = split->index;
  // The change is established, so half of the evidence suffices to classify it.
  if (std::max(score_series(split->before, split->after, kNewKeySeries),
               score_series(split->before, split->after, kColdMissSeries)) > kChangeLogLikelihood / 2) {
    start_surge(queue);
  }
}

// The verdict is not stored, so a false one ends when the rate is back.
void ReuseHistory::detect_rate_change(const ShadowQueue& queue) {
  // Requests come in batches and clients stall. A change counts once it amounts to one request for each item.
  // A large tenant's surge would need hours for that, and a false rise buys only what is filled meanwhile.
  const double min_traffic = queue.get_items_per_tenant_size();
  const auto score_split = [&](const Totals& before, const Totals& after) {
    const double expected_traffic = before.traffic / before.seconds * after.seconds;
    const bool is_large_rise = after.traffic > std::max(expected_traffic, kLargeRiseTraffic);
    if (!is_large_rise && std::max(after.traffic, expected_traffic) < min_traffic) return 0.0;
    return std::abs(score_change({before.traffic, before.seconds}, {after.traffic, after.seconds}));
  };
  rate_change_index_ = shape_change_index_;
  while (const std::optional<Split> split = find_change(rate_change_index_, score_split))
    rate_change_index_ = split->index;
  if (rate_change_index_ == 0) return;
  const Totals& before = intervals_[rate_change_index_ - 1].totals;
  const Totals after = sum_totals(rate_change_index_);
  if (score_change({before.traffic, before.seconds}, {after.traffic, after.seconds}) < 0) {
    pause_ = {after.traffic, after.seconds};
    pause_generation_ = intervals_[rate_change_index_].first_generation;
  }
}

void ReuseHistory::start_surge(const ShadowQueue& queue) {
  surge_generation_ = intervals_[shape_change_index_].first_generation;
  frontier_bytes_ = queue.get_bytes_since(surge_generation_);
  surge_seconds_ = 0;
  surge_stored_bytes_ = 0;
  for (Interval& interval : std::span(intervals_).subspan(shape_change_index_)) {
    interval.frontier_bytes =
        std::max(0.0, frontier_bytes_ - queue.get_bytes_since(interval.first_generation));
    surge_seconds_ += interval.totals.seconds;
    surge_stored_bytes_ += interval.counts.stored_bytes;
  }
}

// A mark that followed each fall would end and restore the credit of a tenant near its limit again and again.
void ReuseHistory::update_credit_frontier(const ShadowQueue& queue) {
  const double live_bytes =
      std::min(queue.get_bytes_since(surge_generation_), queue.get_bytes_since(credit_generation_));
  if (kChangeFactor * live_bytes < credit_frontier_bytes_) credit_frontier_bytes_ = 0;
  credit_frontier_bytes_ = std::min(std::max(credit_frontier_bytes_, live_bytes), frontier_bytes_);
}

void ReuseHistory::record_flush(const ShadowQueue& queue) {
  surge_generation_ = queue.get_head_generation();
  frontier_bytes_ = surge_seconds_ = surge_stored_bytes_ = 0;
  for (Interval& interval : intervals_) interval.frontier_bytes = 0;
}

void ReuseHistory::compact_intervals(double max_seconds) {
  const auto erase_intervals = [&](size_t first_index, size_t count) {
    const auto first = intervals_.begin() + static_cast<ptrdiff_t>(first_index);
    intervals_.erase(first, first + static_cast<ptrdiff_t>(count));
    for (size_t* index : {&shape_change_index_, &rate_change_index_}) {
      if (*index > first_index) *index -= std::min(count, *index - first_index);
    }
  };
  double age_seconds = 0;
  for (size_t index = intervals_.size() - 1; index > 0; --index) {
    const Interval& later = intervals_[index];
    Interval& earlier = intervals_[index - 1];
    if (age_seconds + later.totals.seconds >= max_seconds) return erase_intervals(0, index);
    if (later.totals.seconds + earlier.totals.seconds > age_seconds * kMergedIntervalShare ||
        index == shape_change_index_ || index == rate_change_index_) {
      age_seconds += later.totals.seconds;
    } else {
      earlier.counts += later.counts;
      earlier.totals += later.totals;
      erase_intervals(index, 1);
    }
  }
}

MissCurve ReuseHistory::build_curve(Duration idle_age) const {
  const Totals recent = sum_totals(rate_change_index_);
  MissCurve curve{.tenant_bytes = tenant_bytes_,
                  .interval_seconds = intervals_.back().totals.seconds,
                  .sampling_rate = sampling_rate_,
                  .surge_seconds = surge_seconds_,
                  .demand_seconds = rate_change_index_ > shape_change_index_
                                        ? std::min(recent.seconds, surge_seconds_)
                                        : surge_seconds_,
                  .surge_stored_bytes = surge_stored_bytes_,
                  .frontier_bytes = frontier_bytes_,
                  .credit_frontier_bytes = credit_frontier_bytes_};
  for (const Interval& interval : std::views::reverse(intervals_)) {
    const double first_age = curve.history_seconds / to_seconds(idle_age);
    curve.history += interval.counts;
    curve.history_seconds += interval.totals.seconds;
    const double end_age = curve.history_seconds / to_seconds(idle_age);
    add_by_age(interval.counts.writes, first_age, end_age, curve.write_ages);
    add_by_age(interval.counts.new_keys, first_age, end_age, curve.new_key_ages);
  }

  ReuseCounts counts;
  Totals totals;
  for (size_t index = intervals_.size(); index-- > shape_change_index_;) {
    const Interval& interval = intervals_[index];
    if (totals.traffic > 0 && interval.frontier_bytes < frontier_bytes_ * kObservedShare) break;
    counts += interval.counts;
    totals += interval.totals;
    curve.observed_bytes = interval.frontier_bytes;
  }
  curve.window_seconds = totals.seconds;
  if (recent.traffic == 0 || totals.traffic == 0) return curve;

  const double rate_per_count = recent.traffic / recent.seconds / totals.traffic;
  curve.rate_per_sample = rate_per_count / sampling_rate_;
  if (counts.new_key_bytes > 0)
    curve.retained_share = std::min(1.0, (frontier_bytes_ - curve.observed_bytes) / counts.new_key_bytes);
  curve.max_reuse_bytes = counts.max_reuse_bytes;
  curve.get_rate = totals.get_count * rate_per_count;
  curve.cold_miss_rate = counts.cold_misses * rate_per_count;
  curve.invalidated_miss_rate = counts.invalidated_misses * rate_per_count;
  curve.new_key_rate = counts.new_keys * rate_per_count;
  for (size_t bucket = 0; bucket < kBucketCount; ++bucket)
    curve.reuse_rates[bucket] = static_cast<float>(counts.reuses[bucket] * rate_per_count);
  return curve;
}

}  // namespace memtide
