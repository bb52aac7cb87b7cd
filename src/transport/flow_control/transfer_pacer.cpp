#include "transport/flow_control/transfer_pacer.h"

namespace memtide {
namespace {

constexpr size_t kMaxWindowBytes = 2 * kMiB;
constexpr size_t kChunksPerWindow = 4;
// Takes 1 ms on a link of 16 Mbit/s.
constexpr size_t kMinWindowBytes = 2 * kKiB;
// In delay targets.
constexpr int kStandingInterval = 4;
constexpr int kMinGapDivisor = 4;
constexpr Duration kMaxGap = std::chrono::milliseconds(200);
// The window grows by this share in each round trip, and the gap shrinks by it with each timely sample.
constexpr int kIncreaseDivisor = 8;

}  // namespace

void TransferPacer::record_sample(const DelaySample& sample) {
  const Duration min_gap = sample.delay_target / kMinGapDivisor;
  if (detector_.record_sample(sample, 1, kStandingInterval)) {
    if (!try_begin_decrease(sample)) return;
    if (has_min_window()) gap_ = std::min(std::max(2 * gap_, min_gap), kMaxGap);
    window_bytes_ = std::max(window_bytes_ / 2, std::min(window_bytes_, kBaseWindowBytes));
  } else if (sample.queueing_delay <= sample.delay_target && sample.arrival_time >= resume_time_) {
    gap_ = gap_ < min_gap / 2 ? Duration::zero() : gap_ - (gap_ / kIncreaseDivisor);
  }
}

void TransferPacer::record_chunk(const DelaySample& sample, size_t chunk_bytes, size_t unanswered_bytes) {
  record_sample(sample);
  if (const std::optional<Duration> delay = constant_delay_.record_sample(sample);
      delay && has_min_window()) {
    const double factor = to_seconds(sample.delay_target) / to_seconds(*delay);
    const size_t used_bytes = std::min(unanswered_bytes, window_bytes_);
    window_bytes_ = std::max(static_cast<size_t>(factor * static_cast<double>(used_bytes)), kMinWindowBytes);
  }
  if (sample.queueing_delay <= sample.delay_target) {
    // A token bucket's burst must not restore the base window of a slow link at once.
    const int increase_divisor = kIncreaseDivisor * (window_bytes_ < kBaseWindowBytes ? 2 : 1);
    // A window that is not in use has not been tested.
    if (gap_ == Duration::zero() && 2 * unanswered_bytes > window_bytes_)
      window_bytes_ = std::min(window_bytes_ + (chunk_bytes / increase_divisor), kMaxWindowBytes);
  } else if (window_bytes_ > kBaseWindowBytes && try_begin_decrease(sample)) {
    const double factor = std::max(to_seconds(sample.delay_target) / to_seconds(sample.queueing_delay), 0.5);
    window_bytes_ =
        std::max(static_cast<size_t>(factor * static_cast<double>(window_bytes_)), kBaseWindowBytes);
  }
}

void TransferPacer::stop_transfers(TimePoint now) {
  resume_time_ = now + kMaxGap;
  window_bytes_ = std::min(window_bytes_, kBaseWindowBytes);
  gap_ = kMaxGap;
}

size_t TransferPacer::get_chunk_bytes(size_t unanswered_bytes) const {
  const size_t chunk_bytes = get_chunk_size();
  return unanswered_bytes + chunk_bytes <= window_bytes_ ? chunk_bytes : 0;
}

Duration TransferPacer::get_chunk_gap() const {
  return gap_ * std::min(get_chunk_size(), kBaseChunkBytes) / kBaseChunkBytes;
}

size_t TransferPacer::get_chunk_size() const {
  return std::max(window_bytes_ / kChunksPerWindow, std::min(window_bytes_, kBaseChunkBytes));
}

bool TransferPacer::try_begin_decrease(const DelaySample& sample) {
  if (sample.send_time < decrease_time_) return false;
  decrease_time_ = sample.arrival_time;
  return true;
}

}  // namespace memtide
