#include "cache/maintainer/index_sizer.h"

#include <algorithm>
#include <utility>

#include "base/arithmetic.h"

namespace memtide {
namespace {

// A resize makes space for the estimate and this share more. The share triples whenever an estimate has
// fallen short. At its maximum, an entry is migrated about five times in all.
constexpr double kMinHeadroom = 0.03;
constexpr double kMaxHeadroom = 0.3;
constexpr double kMaxGrowthFactor = 2;
// Writers go on filling the shards that a resize has not reached, so it starts ahead of need: by the estimate
// and this part of the headroom, up to the factor.
constexpr double kLookaheadPerHeadroom = 0.2;
constexpr double kMaxLookahead = 1.25;
// Free pages alone do not make it grow: the entries must have grown by this factor too.
constexpr double kMinEntryGrowth = 1.01;
// An index with this much to spare shrinks.
constexpr double kShrinkFactor = 1.15;
constexpr double kReleaseShrinkFactor = 1.06;  // While pages are being given up.
// Growth has ended if either passes without a new peak.
constexpr Duration kMaxGrowthPause = std::chrono::seconds(5);
constexpr int64_t kMaxGrowthPauseEpochs = 2;

double get_fill_factor(double capacity_count, double used_count) {
  return std::max(1.0, capacity_count / std::max(1.0, used_count));
}

}  // namespace

bool IndexSizer::update_block_count(const MaintenanceConditions& conditions, const IndexState& index) {
  track_growth(conditions, index);
  const double entry_count = index.entry_count;
  const double max_factor = get_fill_factor(index.max_entry_count, entry_count);
  const double fill_factor = std::min(
      max_factor, get_fill_factor(conditions.capacity_count,
                                  subtract_saturating(conditions.capacity_count, conditions.free_count)));
  const auto has_space = [&](double factor) {
    return geometry_.get_required_block_count(entry_count * factor) <= block_count_;
  };
  const double lookahead = headroom_ > kMinHeadroom ? 1 + (kLookaheadPerHeadroom * headroom_) : 1;
  const bool has_lookahead = has_space(std::min({fill_factor * lookahead, kMaxLookahead, max_factor}));
  base_entry_count_ = has_lookahead ? entry_count : std::min(base_entry_count_, entry_count);
  if (index.has_full_shard) overflow_ = {block_count_, entry_count};
  const bool grows =
      index.has_full_shard || !has_space(1) || entry_count > base_entry_count_ * kMinEntryGrowth;
  const uint32_t block_count =
      std::min(grows ? choose_larger_count(conditions, entry_count, fill_factor, max_factor)
                     : choose_smaller_count(conditions, entry_count, fill_factor),
               index.max_block_count);
  if (block_count < block_count_) peak_.entry_count = entry_count;
  return block_count != std::exchange(block_count_, block_count);
}

uint32_t IndexSizer::count_excess_blocks(double entry_count) const {
  return subtract_saturating(
      block_count_, geometry_.get_required_block_count(entry_count * kShrinkFactor * (1 + headroom_)));
}

void IndexSizer::track_growth(const MaintenanceConditions& conditions, const IndexState& index) {
  // There is no update during a resize, so the entries may have grown all that time.
  const bool has_paused =
      index.entry_count <= peak_.entry_count &&
      (conditions.now > peak_.time + kMaxGrowthPause || index.epoch > peak_.epoch + kMaxGrowthPauseEpochs);
  if (has_paused || conditions.capacity_count * (1 + kMinHeadroom) < peak_.capacity_count) headroom_ = 0;
  if (index.entry_count > peak_.entry_count)
    peak_ = {conditions.now, index.epoch, index.entry_count, conditions.capacity_count};
}

uint32_t IndexSizer::choose_larger_count(const MaintenanceConditions& conditions, double entry_count,
                                         double fill_factor, double max_factor) {
  headroom_ =
      fill_factor < kMaxLookahead ? std::clamp(3 * headroom_, kMinHeadroom, kMaxHeadroom) : kMinHeadroom;
  double factor =
      std::min({kMaxGrowthFactor, fill_factor * (1 + headroom_), std::max(max_factor, 1 + kMinHeadroom)});
  // The headroom must not take the space of items that fit the tenant's size.
  if (!conditions.is_evicting && conditions.capacity_count <= size_count_) {
    const double size_factor =
        get_fill_factor(size_count_, subtract_saturating(conditions.capacity_count, conditions.free_count));
    factor = std::min(factor, size_factor * (1 + kMinHeadroom));
    headroom_ = std::clamp((factor / fill_factor) - 1, kMinHeadroom, headroom_);
  }
  return std::max(increment_block_count(block_count_),
                  geometry_.get_required_block_count(entry_count * factor));
}

uint32_t IndexSizer::choose_smaller_count(const MaintenanceConditions& conditions, double entry_count,
                                          double fill_factor) const {
  const double expected_count = entry_count * std::min(fill_factor, 2 * kMaxGrowthFactor);
  const double shrink_factor =
      (conditions.is_releasing ? kReleaseShrinkFactor : kShrinkFactor) * (1 + headroom_);
  if (geometry_.get_required_block_count(expected_count * shrink_factor) >= block_count_) return block_count_;
  const uint32_t target = geometry_.get_required_block_count(expected_count * (1 + kMinHeadroom));
  // A size that has overflowed with about these entries would overflow again.
  if (entry_count * kShrinkFactor <= overflow_.entry_count) return target;
  return std::min(std::max(target, increment_block_count(overflow_.block_count)), block_count_);
}

uint32_t IndexSizer::increment_block_count(uint32_t block_count) const {
  const uint32_t bucket_count = geometry_.count_buckets_per_shard(block_count);
  return geometry_.count_blocks(bucket_count + 1 + (bucket_count / 64));
}

}  // namespace memtide
