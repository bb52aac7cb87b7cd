#include "transport/flow_control/transfer_pacer.h"

namespace memtide {
namespace {

constexpr double kMaxWindowBytes = 4 * kMiB;
constexpr double kChunksPerWindow = 8;
// A smaller chunk costs more CPU, so it is used only if the window is smaller too.
constexpr double kEfficientChunkBytes = 8 * kKiB;
// A smaller share of a link means that many borrowers have caused its queue, and would again if all resumed.
constexpr double kMinResumedWindowBytes = 800;
// The window changes at most once in a round trip.
constexpr double kIncreaseFactor = 1.0625;
constexpr double kDecreaseFactor = 0.6;
// In round trips.
constexpr int kStandingInterval = 3;
// The window grows no slower under the high delay target of a long read timeout.
constexpr Duration kMaxIncreaseDelay = std::chrono::milliseconds(1);
// Between two of the smallest chunks.
constexpr Duration kMaxGap = std::chrono::milliseconds(50);
constexpr Duration kStopDuration = std::chrono::milliseconds(200);

}  // namespace

void TransferPacer::record_sample(const DelaySample& sample, size_t unanswered_bytes) {
  target_round_trip_ = sample.base_round_trip + sample.delay_target;
  if (sample.queueing_delay > sample.delay_target) late_time_ = sample.arrival_time;
  if (sample.send_time < change_time_) return;
  if (resumed_window_bytes_ > 0 && sample.queueing_delay <= sample.delay_target) {
    resume_time_ = sample.arrival_time;
    return set_window(std::exchange(resumed_window_bytes_, 0), sample.arrival_time);
  }
  const Duration round_trip = sample.arrival_time - sample.send_time;
  if (detector_.record_sample(sample, sample.delay_target, kStandingInterval * round_trip)) {
    set_window(window_bytes_ * kDecreaseFactor, sample.arrival_time);
  } else if (sample.queueing_delay <= sample.delay_target && sample.arrival_time >= resume_time_) {
    // A window that is not in use has not been tested.
    const double max_bytes = std::max(kInitialWindowBytes, 2 * static_cast<double>(unanswered_bytes));
    // A token bucket passes a burst with the base round trip, which must not inflate the window.
    const Duration interval = std::min(target_round_trip_, (2 * sample.base_round_trip) + kMaxIncreaseDelay);
    if (window_bytes_ < max_bytes && sample.arrival_time >= change_time_ + interval)
      set_window(get_increased_window_bytes(), sample.arrival_time);
  }
}

// Links that share a queue measure different base round trips. With only proportional steps, the one with the
// highest base would take all of the bandwidth, and the others would count as congested.
double TransferPacer::get_increased_window_bytes() const {
  const double min_step_bytes =
      window_bytes_ < 1.5 * kMinChunkBytes ? 0 : std::min(kMinChunkBytes, window_bytes_ / 2);
  return std::max(window_bytes_ * kIncreaseFactor, window_bytes_ + min_step_bytes);
}

double TransferPacer::get_drained_window_bytes(const DelaySample& sample) const {
  return window_bytes_ * to_seconds(target_round_trip_) /
         to_seconds(std::max(target_round_trip_, sample.base_round_trip + sample.queueing_delay));
}

void TransferPacer::drain_queue(const DelaySample& sample) {
  resume_time_ = sample.arrival_time + kStopDuration;
  set_window(get_drained_window_bytes(sample), sample.arrival_time);
}

void TransferPacer::stop_transfers(TimePoint now, const DelaySample* own_queue) {
  const double drained_bytes = own_queue != nullptr ? get_drained_window_bytes(*own_queue) : 0;
  resumed_window_bytes_ = drained_bytes >= kMinResumedWindowBytes ? drained_bytes : 0;
  resume_time_ = now + kStopDuration;
  window_bytes_ = get_min_window_bytes();
}

void TransferPacer::resume_transfers(const DelaySample& sample) {
  if (!is_congested() || sample.queueing_delay > sample.delay_target) return;
  // Hundreds of borrowers keep their link full with such windows, and each has some timely replies.
  if (sample.send_time < change_time_ && sample.arrival_time < late_time_ + (2 * kMaxGap)) return;
  resume_time_ = sample.arrival_time;
  set_window(kMinChunkBytes, sample.arrival_time);
}

size_t TransferPacer::get_chunk_bytes(size_t unanswered_bytes) const {
  if (static_cast<double>(unanswered_bytes) >= window_bytes_) return 0;
  return static_cast<size_t>(std::max(window_bytes_ / kChunksPerWindow,
                                      std::clamp(window_bytes_, kMinChunkBytes, kEfficientChunkBytes)));
}

Duration TransferPacer::get_chunk_gap() const {
  if (!is_congested()) return {};
  return std::chrono::duration_cast<Duration>(target_round_trip_ * (kMinChunkBytes / window_bytes_));
}

double TransferPacer::get_min_window_bytes() const {
  return kMinChunkBytes * std::min(to_seconds(target_round_trip_) / to_seconds(kMaxGap), 0.5);
}

void TransferPacer::set_window(double byte_count, TimePoint now) {
  window_bytes_ = std::clamp(byte_count, get_min_window_bytes(), kMaxWindowBytes);
  change_time_ = now;
  detector_ = {};
}

}  // namespace memtide
