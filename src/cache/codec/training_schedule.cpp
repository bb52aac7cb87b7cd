#include "cache/codec/training_schedule.h"

#include <algorithm>
#include <utility>

namespace memtide {
namespace {

// Training costs about ten times as much for each byte as compressing does.
constexpr uint32_t kMaxIntervalInSamples = 64;
constexpr double kDriftFactor = 1.2;

}  // namespace

TrainingSchedule::TrainingSchedule(const WriteTotals& totals, uint64_t size_bytes)
    : max_sample_bytes_(std::clamp(size_bytes / 2, kMinSampleBytes, kMaxSampleBytes)),
      start_bytes_(totals.plain_bytes),
      due_bytes_(start_bytes_ + kMinSampleBytes),
      window_start_(totals) {}

std::optional<uint64_t> TrainingSchedule::poll_training(const WriteTotals& totals) {
  detect_drift(totals);
  if (totals.plain_bytes < due_bytes_) return std::nullopt;
  return is_compressible_ ? std::min(max_sample_bytes_, totals.plain_bytes - start_bytes_) : kMinSampleBytes;
}

void TrainingSchedule::detect_drift(const WriteTotals& totals) {
  const uint64_t window_bytes = totals.plain_bytes - window_start_.plain_bytes;
  if (has_drifted_ || window_bytes < max_sample_bytes_ * window_scale_) return;
  const double ratio = static_cast<double>(window_bytes) /
                       std::max(1.0, static_cast<double>(totals.stored_bytes) - window_start_.stored_bytes);
  window_start_ = totals;
  if (!expected_ratio_) expected_ratio_ = ratio;
  if (ratio < *expected_ratio_ * kDriftFactor && ratio > *expected_ratio_ / kDriftFactor) return;
  // One more sample's worth of writes, so that the sample has only values from after the change.
  has_drifted_ = true;
  due_bytes_ = std::min(due_bytes_, totals.plain_bytes + max_sample_bytes_);
}

void TrainingSchedule::record_start(const WriteTotals& totals) {
  interval_bytes_ = std::min(4 * interval_bytes_, kMaxIntervalInSamples * max_sample_bytes_);
  last_due_bytes_ = std::exchange(due_bytes_, totals.plain_bytes + interval_bytes_);
}

void TrainingSchedule::record_outcome(const WriteTotals& totals, TrainingOutcome outcome) {
  if (has_drifted_)
    window_scale_ = outcome.has_new_dictionary ? 1 : std::min(2 * window_scale_, kMaxIntervalInSamples);
  if (outcome.is_compressible && !is_compressible_) {  // The small sample was a probe: start to grow it.
    due_bytes_ = std::min(due_bytes_, last_due_bytes_ + kMinSampleBytes);
    interval_bytes_ = 4 * kMinSampleBytes;
  }
  is_compressible_ = outcome.is_compressible;
  has_drifted_ = false;
  window_start_ = totals;
  expected_ratio_.reset();
}

}  // namespace memtide
