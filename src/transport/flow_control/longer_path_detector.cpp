#include "transport/flow_control/longer_path_detector.h"

namespace memtide {
namespace {

// In delay targets.
constexpr int kEvidenceInterval = 2000;
constexpr int kGrowthInterval = 400;
// The gates of other borrowers can hold a queue this short, whatever this borrower sheds.
constexpr int kMaxRegulatedDelay = 3;
constexpr int kMaxVariation = 3;  // Of a delay that counts as constant.

constexpr size_t kMinEvidenceCount = 32;

}  // namespace

std::optional<LongerPathDetector::Change> LongerPathDetector::record_sample(const DelaySample& sample,
                                                                            bool is_shedding_heavily) {
  interval_min_delay_ = std::min(interval_min_delay_, sample.queueing_delay);
  if (!is_shedding_ineffective_ && !is_shedding_heavily) {
    evidence_.reset();
    return std::nullopt;
  }
  if (!evidence_ ||
      sample.queueing_delay < evidence_->first.queueing_delay - (kMaxVariation * sample.delay_target))
    evidence_ = {.first = sample, .min_delay = sample.queueing_delay};
  evidence_->min_delay = std::min(evidence_->min_delay, sample.queueing_delay);
  const Duration elapsed = sample.send_time - evidence_->first.arrival_time;
  if (++evidence_->sample_count < kMinEvidenceCount || elapsed < kEvidenceInterval * sample.delay_target ||
      evidence_->min_delay <= kMaxRegulatedDelay * sample.delay_target)
    return std::nullopt;
  return Change{evidence_->min_delay, elapsed};
}

bool LongerPathDetector::check_shedding_ineffective(const DelaySample& sample) {
  const Duration delay = previous_min_delay_ = std::exchange(interval_min_delay_, Duration::max());
  // An interval before the first drain can have begun before the path changed.
  if (drained_delay_)
    recent_min_delay_.record_value(delay, sample.arrival_time, kGrowthInterval * sample.delay_target);
  is_shedding_ineffective_ =
      drained_delay_ && delay >= *drained_delay_ - (sample.delay_target / 2) &&
      delay <= recent_min_delay_.get_value().value_or(delay) + (kMaxVariation * sample.delay_target);
  return is_shedding_ineffective_;
}

}  // namespace memtide
