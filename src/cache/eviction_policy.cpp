#include "cache/eviction_policy.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>
#include <vector>

#include "cache/index_format.h"

namespace memtide {
namespace {

// The least share of the last queue's bytes that a pass evicts. A smaller one evicts more selectively and
// copies more.
constexpr double kMinEvictedShare = 0.3;

// Densities vary at random by up to this share each way, so that the threshold can split a class.
constexpr double kDensityJitter = 0.15;

constexpr double kUpdatesPerTurnover = 64;
constexpr double kCellDecayTime = 0.25;  // In turnovers.

// Probation admits everything if necessary to make this share of the examined bytes come from the last queue.
// Otherwise stale items there would never be measured, and never be replaced.
constexpr double kMinLastQueueShare = 0.1;

// A surplus that is demoted is admitted whole for this long, until the rates of its items have been measured.
// A surplus can also be permanent, if few items are read during probation.
constexpr double kSurplusAdmissionTurnovers = 1;

// An item leaves probation only if it is this many times denser than the marginal one.
constexpr double kAdmissionMargin = 1.2;

// The sampler's "early" period is itself an average over time, so it understates the factor at age 0.
constexpr double kEarlyHitExponent = 2;
constexpr double kLoopEarlyHitFactor = 0.6;
// Once most of a loop is cached, an iteration is shorter than the early period, and the factor no longer
// shows it.
constexpr double kLoopHoldTurnovers = 2;
constexpr double kMinEarlyHitFactor = 1.2;  // More than kDensityJitter, so that a class is evicted whole.
constexpr double kMaxEarlyHitFactor = 3;

// If the marginal item is read less often than this per turnover, any newer item may replace it.
constexpr double kNegligibleHitRate = 0.02;

// A sampled item survives whatever its density, so a small tenant has few samples. That would cost too much
// for an item of kLargeSizeRatio times the mean size, which is sampled only if it survives anyway.
constexpr uint64_t kEntriesPerClassSample = 256;
constexpr uint64_t kMinSamplesPerClass = 4;
constexpr uint64_t kMaxSamplesPerClass = 256;
constexpr double kLargeSizeRatio = 2;

// An item that has gone unread for long is evicted whatever its density, with a probability that is
// proportional to its size and is 1 from this share of the weighted mean size.
constexpr double kUnreadEvictionSizeShare = 0.25;

// Items of about one density.
struct Group {
  double density = 0;
  double bytes = 0;
};

// Merges the parts of `groups` that `threshold` evicts.
Group get_evicted_group(const std::vector<Group>& groups, double threshold) {
  double bytes = 0;
  double hit_rate = 0;
  for (const Group& group : groups) {
    const double share =
        std::clamp(0.5 + (((threshold / group.density) - 1) / (2 * kDensityJitter)), 0.0, 1.0);
    bytes += share * group.bytes;
    hit_rate += share * group.bytes * group.density;
  }
  return {bytes > 0 ? hit_rate / bytes : 0, bytes};
}

// Bisects for the lowest threshold that evicts kMinEvictedShare of `total_bytes`, and that is at least
// `early_hit_factor` times the density of what it evicts.
double find_retention_threshold(const std::vector<Group>& groups, double total_bytes,
                                double early_hit_factor) {
  double low = std::ranges::min(groups, {}, &Group::density).density * (1 - kDensityJitter);
  double high = std::ranges::max(groups, {}, &Group::density).density * (1 + kDensityJitter);
  while (high > low * 1.01) {
    const double middle = std::sqrt(low * high);
    const Group evicted = get_evicted_group(groups, middle);
    const bool is_too_low =
        evicted.bytes < kMinEvictedShare * total_bytes || middle < early_hit_factor * evicted.density;
    (is_too_low ? low : high) = middle;
  }
  return high;
}

}  // namespace

uint32_t EvictionPolicy::get_probation_count(uint32_t local_count, uint32_t remote_count) const {
  // No item of a loop is read again during probation.
  const uint32_t divisor = is_looping() ? 32 : 8;
  return std::max(1U, std::min((local_count + remote_count) / divisor, local_count / 2));
}

bool EvictionPolicy::should_keep_item(uint64_t hash, AccessPattern pattern, bool is_probation,
                                      uint32_t record_bytes, uint32_t penalty) {
  const uint32_t bytes = record_bytes + kIndexBytesPerEntry;
  examined_bytes_ += bytes;
  examined_square_bytes_ += static_cast<double>(bytes) * bytes;
  if (!is_probation) {
    Cell& cell = cells_[pattern][std::min<int>(std::bit_width(bytes), kSizeBucketCount - 1)];
    cell.bytes += static_cast<float>(bytes);
    cell.item_count += 1;
  }
  const ItemClass item_class = get_item_class(pattern, is_probation);
  restart_pass(hash, pattern);
  const double draw = draw_uniform();
  if (penalty == 0) {
    if (!is_large(bytes) && sampler_.try_start_sample(hash, item_class)) return true;
    if (is_probation && surplus_demotion_turnovers_ &&
        *surplus_demotion_turnovers_ < kSurplusAdmissionTurnovers)
      return true;
    if (is_probation && !has_probation_surplus_ && draw < exploration_rate_) return true;
    if (is_shifting()) {
      return is_probation ? pattern != 0 || !has_probation_surplus_ : (pattern & kReadLateInPass) != 0;
    }
  }
  double hit_rate = get_hit_rate(item_class, bytes);
  // These have gone unread for long. By density alone, small items that are never read would outlast larger,
  // newer ones.
  if (pattern == 0 && (!is_probation || has_probation_surplus_) && !is_looping()) {
    if (bytes >= draw_uniform() * kUnreadEvictionSizeShare * weighted_item_bytes_) return false;
    hit_rate = sampler_.get_observed_hit_rate(item_class);
  }
  hit_rate *= 1 + (kDensityJitter * ((2 * draw) - 1));
  const double threshold = is_probation ? admission_threshold_ : retention_threshold_;
  if (hit_rate <= threshold * static_cast<double>(uint64_t{bytes} << std::min(penalty, 32U))) return false;
  if (is_large(bytes)) large_sampler_.try_start_sample(hash, item_class);
  return true;
}

bool EvictionPolicy::is_large(double item_bytes) const {
  return item_bytes >= kLargeSizeRatio * mean_item_bytes_;
}

void EvictionPolicy::record_cleaning(uint32_t cleaned_bytes, const TenantTotals& totals,
                                     PatternReader read_pattern) {
  const auto& [entry_count, live_bytes, hit_count, miss_count] = totals;
  if (entry_count == 0 || live_bytes == 0) return;
  pending_turnovers_ += static_cast<double>(cleaned_bytes) / static_cast<double>(live_bytes);
  if (pending_turnovers_ * kUpdatesPerTurnover < 1 && retention_threshold_ > 0) return;
  const double turnovers = std::min(1.0, std::exchange(pending_turnovers_, 0));
  if (surplus_demotion_turnovers_) *surplus_demotion_turnovers_ += turnovers;
  sampler_.advance_time(
      turnovers, std::clamp(entry_count / kEntriesPerClassSample, kMinSamplesPerClass, kMaxSamplesPerClass),
      read_pattern);
  large_sampler_.advance_time(turnovers, kMaxSamplesPerClass, read_pattern);
  mean_item_bytes_ =
      (static_cast<double>(live_bytes) / static_cast<double>(entry_count)) + kIndexBytesPerEntry;
  if (examined_bytes_ > 0) weighted_item_bytes_ = examined_square_bytes_ / examined_bytes_;
  update_thresholds(turnovers);
  shift_detector_.record_counts(turnovers, hit_count, miss_count, sampler_.get_recent_hit_ratio());
  if (admission_threshold_ * weighted_item_bytes_ < kNegligibleHitRate) exploration_rate_ = 1;
  const auto decay = static_cast<float>(std::exp(-turnovers / kCellDecayTime));
  examined_bytes_ *= decay;
  examined_square_bytes_ *= decay;
  for (auto& row : cells_) {
    for (Cell& cell : row) cell = {cell.bytes * decay, cell.item_count * decay};
  }
}

void EvictionPolicy::update_thresholds(double turnovers) {
  std::vector<Group> groups;
  double total_bytes = 0;
  for (AccessPattern pattern = 0; pattern < kAccessPatternCount; ++pattern) {
    const ItemClass item_class = get_item_class(pattern, /*is_probation=*/false);
    for (const Cell& cell : cells_[pattern]) {
      if (cell.item_count < 0.01) continue;
      const double item_bytes = cell.bytes / cell.item_count;
      groups.push_back({get_hit_rate(item_class, item_bytes) / item_bytes, cell.bytes});
      total_bytes += cell.bytes;
    }
  }
  exploration_rate_ = 1 - (total_bytes / (kMinLastQueueShare * std::max(1.0, examined_bytes_)));
  // Until an item has ended a pass in the last queue, unread items of the usual size are assumed.
  if (groups.empty()) {
    total_bytes = 1;
    groups.push_back(
        {sampler_.get_hit_rate(get_item_class(0, /*is_probation=*/false)) / mean_item_bytes_, total_bytes});
  }

  // More memory would keep the evicted items a little longer, so the marginal density is theirs at the
  // start of the pass that they do not get. No item whose next pass would earn less is kept.
  const double measured_factor = std::pow(sampler_.estimate_early_hit_factor(), kEarlyHitExponent);
  // Evicting all of a class evicts it oldest first. Keeping a random part pays only in a loop, where the hit
  // rate rises with age.
  remaining_loop_turnovers_ =
      measured_factor < kLoopEarlyHitFactor ? kLoopHoldTurnovers : remaining_loop_turnovers_ - turnovers;
  const double early_hit_factor =
      is_looping() ? 1 : std::clamp(measured_factor, kMinEarlyHitFactor, kMaxEarlyHitFactor);
  retention_threshold_ = find_retention_threshold(groups, total_bytes, early_hit_factor);
  const double evicted_density = get_evicted_group(groups, retention_threshold_).density;
  admission_threshold_ =
      std::min(retention_threshold_, kAdmissionMargin * early_hit_factor * evicted_density);
}

}  // namespace memtide
