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
// Beyond it, reads do not wait to see whether stopping transfers suffices.
constexpr int kImmediateSheddingDelay = 40;
constexpr int kMaxClosedDuration = 400;
constexpr int kReturnInterval = 400;
// One borrower's shedding can seem ineffective for a moment while that of many regulates the queue.
constexpr int kSuccessInterval = 4000;

// In base round trips. The pacers of all borrowers on the link react to a queue within this time.
constexpr int kMinRoundTripCount = 45;

// Shedding must prove that it is needed: unless the queue stands again, the gain decays to this and the gate
// turns off.
constexpr double kMinGain = 1.0 / 512;
// One borrower holds an overload with about this gain, since its replies are back to back.
constexpr double kTransferStopGain = 1.0 / 64;
constexpr double kHeavyGain = 16;
constexpr double kMaxGain = 64;
constexpr double kGainHalfLifeSeconds = 1;

}  // namespace

ReadGate::SheddingDecision ReadGate::record_sample(const DelaySample& sample, bool has_transfers) {
  const bool is_late = sample.queueing_delay > kLateDelay * sample.delay_target;
  if (!is_late) {
    longer_path_ = {};
    if (get_gain(sample.arrival_time) > 0) success_time_ = sample.arrival_time;
  } else if (const auto change =
                 longer_path_.record_sample(sample, get_gain(sample.arrival_time) > kHeavyGain)) {
    *this = {};
    return {.path_change = change};
  }

  // The queue had grown further when the drain began.
  if (sample.send_time < drain_start_time_ && sample.queueing_delay > drain_delay_ + sample.delay_target &&
      get_gain(sample.arrival_time) == 0) {
    close_gate(sample, sample.queueing_delay - drain_delay_);
    drain_end_time_ = opening_time_;
  }

  const bool expects_queue = get_gain(sample.arrival_time) > 0 || follows_drain(sample);
  const Duration target = sample.delay_target;
  const Duration late_interval = std::max((expects_queue ? kIncreaseInterval : kStartInterval) * target,
                                          kMinRoundTripCount * sample.base_round_trip);
  const bool has_standing_queue =
      sample.send_time >= change_time_ &&
      (late_queue_.record_sample(sample, kLateDelay * target, late_interval) ||
       deep_queue_.record_sample(sample, kDeepDelay * target, kDeepInterval * target));
  if (has_standing_queue) handle_standing_queue(sample, has_transfers);

  // Shedding also makes the delay fall, which passes for jitter. So jitter only keeps the gain from rising.
  const Duration delay = sample.queueing_delay + sample.jitter;
  const double gain = delay > kLateDelay * target ? get_gain(sample.arrival_time) : 0;
  if (gain > 0) close_gate(sample, std::chrono::duration_cast<Duration>(gain * (delay - target)));
  return {.has_standing_queue = has_standing_queue, .needs_link = gain > kTransferStopGain};
}

void ReadGate::handle_standing_queue(const DelaySample& sample, bool has_transfers) {
  const TimePoint now = sample.arrival_time;
  const double gain = get_gain(now);
  if (longer_path_.check_shedding_ineffective(sample) &&
      now > success_time_ + (kSuccessInterval * sample.delay_target)) {
    gain_ = 0;
    drain_end_time_ = TimePoint::min();
  } else if (gain > 0 || follows_drain(sample)) {
    gain_ = gain > 0 ? std::clamp(2 * gain, 2 * kTransferStopGain, kMaxGain) : 1;
    gain_time_ = now;
    if (gain_ >= 1) longer_path_.record_drain();
  } else if (!has_transfers || sample.queueing_delay > kImmediateSheddingDelay * sample.delay_target) {
    close_gate(sample, sample.queueing_delay);
    drain_start_time_ = now;
    drain_end_time_ = opening_time_;
    drain_delay_ = sample.queueing_delay;
    longer_path_.record_drain();
  }
  late_queue_ = deep_queue_ = {};
  change_time_ = now;
}

bool ReadGate::follows_drain(const DelaySample& sample) const {
  return late_queue_.get_first_sample().send_time < drain_end_time_ + (kReturnInterval * sample.delay_target);
}

void ReadGate::close_gate(const DelaySample& sample, Duration duration) {
  opening_time_ = std::max(
      opening_time_, sample.arrival_time + std::min(duration, kMaxClosedDuration * sample.delay_target));
}

double ReadGate::get_gain(TimePoint now) const {
  if (gain_ == 0) return 0;
  const double gain = gain_ * std::exp2(-to_seconds(now - gain_time_) / kGainHalfLifeSeconds);
  return gain < kMinGain ? 0 : gain;
}

}  // namespace memtide
