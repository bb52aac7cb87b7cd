#include "cache/hit_rate_sampler.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace memtide {
namespace {

constexpr size_t kSlotsPerSample = 4;
// The table is sized for this many classes, since few have a full set of samples.
constexpr size_t kTableClassCount = 32;

constexpr double kPollsPerTurnover = 16;

// In turnovers.
constexpr double kEarlyAge = 0.2;
constexpr double kMaxSampleAge = 2;
constexpr double kDecayTime = 1;
constexpr double kRecentDecayTime = 0.05;

// The weight of the fixed ranking, in hits.
constexpr double kPriorHitCount = 2;

double get_prior_rank(ItemClass item_class) {
  const AccessPattern pattern = item_class % kAccessPatternCount;
  return 0.3 + std::popcount(pattern & kReadInPass) + (0.1 * (pattern & kReadInPass)) +
         ((pattern & kReadBeforePass) != 0 ? 0.7 : 0) + ((pattern & kOverwritten) != 0 ? 1 : 0);
}

}  // namespace

bool HitRateSampler::try_start_sample(uint64_t hash, ItemClass item_class) {
  if (classes_[item_class].sample_count >= samples_per_class_) return false;
  Sample& sample = get_slot(hash);
  if (sample.hash != 0) return false;
  sample = {.hash = hash, .start_time = time_, .item_class = item_class};
  ++classes_[item_class].sample_count;
  return true;
}

// Accounts for the time since the sample was last polled. A read is taken to be in the middle of it.
void HitRateSampler::record_observation(Sample& sample, bool was_read) {
  const auto age = static_cast<float>(time_ - sample.start_time);
  const double hit_count = was_read ? 1 : 0;
  const double observed_time = (age - sample.polled_age) * (was_read ? 0.5 : 1);
  ClassCounts& counts = classes_[sample.item_class];
  counts.hit_count += hit_count;
  counts.observed_time += observed_time;
  counts.recent_hit_count += hit_count;
  counts.recent_observed_time += observed_time;
  if (sample.polled_age < kEarlyAge) {
    counts.early_hit_count += hit_count;
    counts.early_observed_time += observed_time;
  }
  sample.polled_age = age;
}

void HitRateSampler::finish_sample(Sample& sample, bool was_read) {
  record_observation(sample, was_read);
  --classes_[sample.item_class].sample_count;
  sample = {};
}

void HitRateSampler::advance_time(double turnovers, uint32_t samples_per_class, PatternReader read_pattern) {
  time_ += turnovers;
  const double decay = std::exp(-turnovers / kDecayTime);
  const double recent_decay = std::exp(-turnovers / kRecentDecayTime);
  for (ClassCounts& counts : classes_) {
    counts.recent_hit_count *= recent_decay;
    counts.recent_observed_time *= recent_decay;
    counts.hit_count *= decay;
    counts.observed_time *= decay;
    counts.early_hit_count *= decay;
    counts.early_observed_time *= decay;
  }

  const double poll_share = std::min(1.0, turnovers * kPollsPerTurnover);
  for (auto count = std::llround(std::ceil(poll_share * samples_.size())); count > 0; --count) {
    Sample& sample = samples_[next_polled_index_++ & (samples_.size() - 1)];
    if (sample.hash == 0) continue;
    const std::optional<AccessPattern> pattern = read_pattern(sample.hash);
    const bool was_read = pattern && was_read_in_pass(*pattern);
    if (!pattern || was_read || time_ - sample.start_time > kMaxSampleAge) {
      finish_sample(sample, was_read);
    } else {
      record_observation(sample, /*was_read=*/false);
    }
  }

  hit_rates_ = estimate_hit_rates();
  samples_per_class_ = samples_per_class;
  grow_table();
}

// The table follows the samples, so a sampler that gets no items stays small.
void HitRateSampler::grow_table() {
  size_t sample_count = 0;
  for (const ClassCounts& counts : classes_) sample_count += counts.sample_count;
  const size_t slot_count = std::bit_ceil(
      std::min((sample_count + kTableClassCount) * kSlotsPerSample, samples_per_class_ * kTableClassCount));
  if (slot_count <= samples_.size()) return;
  for (const Sample& sample : std::exchange(samples_, std::vector<Sample>(slot_count))) {
    if (sample.hash != 0) get_slot(sample.hash) = sample;
  }
}

std::array<double, kItemClassCount> HitRateSampler::estimate_hit_rates() const {
  double hit_count = 1;
  double ranked_time = 1;
  for (ItemClass item_class = 0; item_class < kItemClassCount; ++item_class) {
    hit_count += classes_[item_class].hit_count;
    ranked_time += classes_[item_class].observed_time * get_prior_rank(item_class);
  }
  std::array<double, kItemClassCount> rates{};
  for (ItemClass item_class = 0; item_class < kItemClassCount; ++item_class) {
    const ClassCounts& counts = classes_[item_class];
    const double prior_rate = get_prior_rank(item_class) * hit_count / ranked_time;
    rates[item_class] =
        (counts.hit_count + kPriorHitCount) / (counts.observed_time + (kPriorHitCount / prior_rate));
  }
  return rates;
}

double HitRateSampler::get_recent_hit_ratio() const {
  double hit_count = 2 * kPriorHitCount;
  double expected_count = hit_count;
  for (ItemClass item_class = 0; item_class < kItemClassCount; ++item_class) {
    // Samples of a hot class are read at once and then missing until the next cleaning, so they are noisy.
    const double weight = std::min(1.0, 1 / hit_rates_[item_class]);
    hit_count += weight * classes_[item_class].recent_hit_count;
    expected_count += weight * classes_[item_class].recent_observed_time * hit_rates_[item_class];
  }
  return hit_count / expected_count;
}

double HitRateSampler::estimate_early_hit_factor() const {
  double hit_count = 4 * kPriorHitCount;
  double expected_count = hit_count;
  for (AccessPattern pattern = 0; pattern < kAccessPatternCount; ++pattern) {
    const ClassCounts& counts = classes_[get_item_class(pattern, /*is_probation=*/false)];
    if (counts.observed_time <= 0) continue;
    hit_count += counts.early_hit_count;
    expected_count += counts.early_observed_time * counts.hit_count / counts.observed_time;
  }
  return hit_count / expected_count;
}

}  // namespace memtide
