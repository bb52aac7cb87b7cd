// Small estimators over the delays of one link. None is thread-safe.
#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <optional>
#include <utility>

#include "base/clock.h"

namespace memtide {

// The first value in the order of `Compare`, among those of the current and the previous period. Only
// samples end a period, so an idle link keeps what it has learned.
template <typename Compare>
class RecentExtremum {
 public:
  void record_value(Duration value, TimePoint now, Duration period = std::chrono::seconds(30)) {
    if (now >= period_end_time_) {
      previous_ = std::exchange(current_, value).value_or(value);
      period_end_time_ = now + period;
    }
    current_ = std::min(current_.value_or(value), value, Compare{});
  }

  std::optional<Duration> get_value() const {
    return current_ ? std::optional(std::min(*current_, previous_, Compare{})) : std::nullopt;
  }

 private:
  std::optional<Duration> current_;
  Duration previous_{};
  TimePoint period_end_time_ = TimePoint::min();
};

// The round trip without a queue: the lower quartile of the calmest recent block of samples. Unlike the
// minimum, it includes the jitter that a path always has.
class BaseRoundTrip {
 public:
  void record_sample(Duration round_trip, TimePoint now) {
    min_round_trip_ = sample_count_ == 0 ? round_trip : std::min(min_round_trip_, round_trip);
    block_[sample_count_++] = round_trip;
    if (sample_count_ < block_.size()) return;
    sample_count_ = 0;
    std::ranges::nth_element(block_, block_.begin() + (kBlockSize / 4));
    quartiles_.record_value(block_[kBlockSize / 4], now);
  }

  // Discards all samples.
  void set_value(Duration round_trip, TimePoint now) {
    *this = {};
    quartiles_.record_value(round_trip, now);
  }

  Duration get_value() const { return quartiles_.get_value().value_or(min_round_trip_); }

 private:
  static constexpr size_t kBlockSize = 32;

  std::array<Duration, kBlockSize> block_{};
  size_t sample_count_ = 0;
  Duration min_round_trip_{};  // Of the block. Stands in until the first one is complete.
  RecentExtremum<std::less<>> quartiles_;
};

// One answered request.
struct DelaySample {
  TimePoint send_time;
  TimePoint arrival_time;
  Duration queueing_delay{};  // Its time in the network beyond the base round trip.
  Duration delay_target{};    // The queueing delay that page transfers may cause.
};

// Tells a standing queue from jitter and bursts, which delay some requests but not all. The time must pass on
// both sides: the requests of one batch leave together, and those that one hiccup held up return together.
class StandingQueueDetector {
 public:
  // Returns true if all samples of the last `interval`, and at least kMinSampleCount, have exceeded
  // `max_delay`. Both are in delay targets.
  bool record_sample(const DelaySample& sample, int max_delay, int interval) {
    if (sample.queueing_delay <= max_delay * sample.delay_target) {
      late_count_ = 0;
    } else if (late_count_++ == 0) {
      first_ = sample;
    }
    return late_count_ >= kMinSampleCount &&
           std::min(sample.send_time - first_.send_time, sample.arrival_time - first_.arrival_time) >=
               interval * sample.delay_target;
  }

  // Of the late ones.
  const DelaySample& get_first_sample() const { return first_; }

 private:
  static constexpr size_t kMinSampleCount = 8;

  size_t late_count_ = 0;
  DelaySample first_;
};

// Tells the time that a link needs for a window of chunks from jitter, which differs from chunk to chunk.
class ConstantDelayDetector {
 public:
  // After each kSampleCount consecutive late samples whose delays are within a factor of 2, returns the
  // least.
  std::optional<Duration> record_sample(const DelaySample& sample) {
    const Duration delay = sample.queueing_delay;
    min_delay_ = std::min(min_delay_, delay);
    max_delay_ = std::max(max_delay_, delay);
    if (sample_count_ == 0 || max_delay_ > 2 * min_delay_) {
      min_delay_ = max_delay_ = delay;
      sample_count_ = 0;
    }
    sample_count_ = delay > sample.delay_target ? sample_count_ + 1 : 0;
    if (sample_count_ < kSampleCount) return std::nullopt;
    sample_count_ = 0;
    return min_delay_;
  }

 private:
  static constexpr size_t kSampleCount = 8;

  size_t sample_count_ = 0;
  Duration min_delay_{};
  Duration max_delay_{};
};

}  // namespace memtide
