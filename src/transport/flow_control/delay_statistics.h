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

// The part of a round trip that jitter and pauses explain. A queue that is being fed stays or grows, whereas
// these delays fall again by themselves. So it measures the mean fall from one round trip to the next.
class JitterEstimator {
 public:
  void record_sample(TimePoint send_time, Duration round_trip, Duration delay_target) {
    // Requests that are in flight together meet the same delay.
    if (send_time < next_send_time_) return;
    next_send_time_ = send_time + round_trip;
    const Duration fall = std::exchange(round_trip_, round_trip) - round_trip;
    const Duration max_fall = kMaxFallFactor * (delay_target + mean_fall_);
    mean_fall_ += (std::clamp(fall, Duration::zero(), max_fall) - mean_fall_) / kSampleCount;
  }

  // About one standard deviation.
  Duration get_value() const { return 2 * mean_fall_; }

 private:
  static constexpr int kSampleCount = 32;
  // Keeps one long pause from hiding a queue.
  static constexpr int kMaxFallFactor = 4;

  TimePoint next_send_time_;
  Duration round_trip_{};
  Duration mean_fall_{};
};

// One answered request.
struct DelaySample {
  TimePoint send_time;
  TimePoint arrival_time;
  Duration base_round_trip{};
  Duration queueing_delay{};  // Its time in the network beyond the base round trip and the jitter.
  Duration jitter{};
  Duration delay_target{};  // The queueing delay that page transfers may cause.
};

// Tells a standing queue from the remaining jitter and from bursts, which delay some requests but not all.
// The time must pass on both sides: the requests of one batch leave together, and those that one hiccup held
// up return together.
class StandingQueueDetector {
 public:
  // Returns true if all samples of the last `interval`, and at least kMinSampleCount, have exceeded
  // `max_delay`.
  bool record_sample(const DelaySample& sample, Duration max_delay, Duration interval) {
    if (sample.queueing_delay <= max_delay) {
      late_count_ = 0;
    } else if (late_count_++ == 0) {
      first_ = sample;
    }
    return late_count_ >= kMinSampleCount && std::min(sample.send_time - first_.send_time,
                                                      sample.arrival_time - first_.arrival_time) >= interval;
  }

  // Of the late ones.
  const DelaySample& get_first_sample() const { return first_; }

 private:
  static constexpr size_t kMinSampleCount = 8;

  size_t late_count_ = 0;
  DelaySample first_;
};

}  // namespace memtide
