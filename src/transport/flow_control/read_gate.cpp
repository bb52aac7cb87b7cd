#include "transport/flow_control/read_gate.h"

#include <cmath>

namespace memtide {
namespace {

// In delay targets. A shed read costs a database read, so shedding starts only if the queue is deep, or has
// stood for long. It stays shallow if the clients have few connections, and wait for those instead.
constexpr int kLateDelay = 2;
constexpr int kDeepDelay = 8;
constexpr int kDeepInterval = 40;
constexpr int kStartInterval = 200;
constexpr int kIncreaseInterval = 20;
constexpr int kUselessDelay = 40;  // Beyond it, reads do not wait to see whether stopping transfers suffices.
constexpr int kMaxClosedDuration = 400;

constexpr double kMinGain = 1.0 / 64;
constexpr double kMaxGain = 64;
constexpr double kGainHalfLifeSeconds = 1;
// At kMinGain the gate sheds next to nothing, unless replies are back to back. That is how one borrower holds
// an overload without any standing queue, so the gate stays on for long.
constexpr Duration kGateLifetime = std::chrono::seconds(60);

}  // namespace

bool ReadGate::record_sample(const DelaySample& sample, bool has_transfers) {
  const TimePoint now = sample.arrival_time;
  double gain = get_gain(now);
  const bool is_late = sample.queueing_delay > kLateDelay * sample.delay_target;
  // Only requests that left after the latest change show its effect.
  if (sample.send_time >= gain_time_ &&
      (late_queue_.record_sample(sample, kLateDelay, gain > 0 ? kIncreaseInterval : kStartInterval) ||
       deep_queue_.record_sample(sample, kDeepDelay, kDeepInterval))) {
    late_queue_ = deep_queue_ = {};
    if (gain > 0) {
      gain = std::min(2 * gain, kMaxGain);
    } else if (!has_transfers || sample.queueing_delay > kUselessDelay * sample.delay_target) {
      gain = 1;
    }
    gain_ = gain;
    gain_time_ = now;
    if (gain == 0) return true;
  }
  if (!is_late || gain == 0) return false;
  const auto duration =
      std::chrono::duration_cast<Duration>(gain * (sample.queueing_delay - sample.delay_target));
  opening_time_ = std::max(opening_time_, now + std::min(duration, kMaxClosedDuration * sample.delay_target));
  return gain > kMinGain;
}

double ReadGate::get_gain(TimePoint now) const {
  if (gain_ == 0 || now - gain_time_ > kGateLifetime) return 0;
  return std::max(gain_ * std::exp2(-to_seconds(now - gain_time_) / kGainHalfLifeSeconds), kMinGain);
}

}  // namespace memtide
