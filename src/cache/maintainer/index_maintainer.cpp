#include "cache/maintainer/index_maintainer.h"

#include <algorithm>
#include <utility>

#include "base/arithmetic.h"

namespace memtide {
namespace {

// A resize makes space for the entries that will fill the tenant's pages and this share more, but at most for
// twice the present ones. The share doubles while resizes follow each other within an epoch, as they do when
// items get smaller.
constexpr double kMinHeadroom = 0.03;
// Writers go on filling the shards that a resize has not reached, so it starts this far ahead of need.
constexpr double kMaxLookahead = 1.25;
// An index with this much to spare shrinks.
constexpr double kShrinkFactor = 1.15;
constexpr double kReleaseShrinkFactor = 1.06;  // While pages are being given up.
// Free pages alone do not make it grow: the entries must have grown by this factor too.
constexpr double kMinEntryGrowth = 1.01;
constexpr Duration kMaxGrowthWait = std::chrono::milliseconds(200);

}  // namespace

bool IndexMaintainer::request_growth() {
  if (!can_grow_) return false;
  is_growth_requested_ = true;
  return true;
}

void IndexMaintainer::add_dropped_segment(Segment& segment) {
  dropped_segments_.push_back(&segment);
  has_flushed_entries_ |= segment.drop_cause == Cause::kFlushed;
}

MaintenanceStatus IndexMaintainer::run_step(const MaintenanceConditions& conditions, ThreadState& state) {
  Index& index = store_.get_index();
  const IndexGeometry& geometry = index.get_geometry();
  max_block_count_ = std::max(
      geometry.get_min_block_count(),
      geometry.count_blocks(geometry.count_buckets_per_shard(conditions.local_count / kSlotsPerIndexBlock)));
  if (!is_growth_requested_ || !conditions.is_evicting) request_time_ = conditions.now;
  // Only a tenant that evicts in any case gives up an entry to shorten a writer's wait.
  can_grow_ = (index.is_resizing() || block_count_ < max_block_count_) &&
              !(conditions.is_evicting && conditions.now - request_time_ > kMaxGrowthWait);
  is_idle_ = false;
  if (index.is_resizing()) return run_resize_step(conditions, state);
  if (!store_.get_epochs().has_elapsed(grace_period_)) return MaintenanceStatus::kPolling;
  if (!swept_segments_.empty()) {
    run_sweep_step(state);
  } else if (!dropped_segments_.empty()) {
    // A worker may still be publishing an entry for one of them.
    swept_segments_.swap(dropped_segments_);
    grace_period_ = store_.get_epochs().start_grace_period();
  } else {
    has_flushed_entries_ = false;
    const uint32_t block_count = choose_block_count(conditions);
    is_idle_ = block_count == std::exchange(block_count_, block_count);
    if (is_idle_) return MaintenanceStatus::kIdle;
    index.start_resize(block_count);
  }
  return MaintenanceStatus::kWorking;
}

uint32_t IndexMaintainer::count_pending_blocks() const {
  const Index& index = store_.get_index();
  if (is_idle_) return 0;
  if (index.is_resizing()) return subtract_saturating(index.get_held_block_count(), index.get_block_count());
  const double entry_count = has_flushed_entries_ ? 0 : static_cast<double>(store_.get_entry_count());
  return subtract_saturating(block_count_,
                             index.get_geometry().get_required_block_count(entry_count * kShrinkFactor));
}

uint32_t IndexMaintainer::choose_block_count(const MaintenanceConditions& conditions) {
  const auto entry_count = static_cast<double>(store_.get_entry_count());
  const auto get_required_count = [&](double factor) {
    return store_.get_index().get_geometry().get_required_block_count(entry_count * factor);
  };
  // How many times the present items the tenant's pages hold once its free ones have filled.
  const double free_count = conditions.free_count;
  const double growth = conditions.capacity_count / std::max(1.0, conditions.capacity_count - free_count);

  const bool has_failed_insertion = is_growth_requested_.exchange(false);
  if (has_failed_insertion) failed_insertion_ = {block_count_, entry_count};
  const bool lacks_lookahead = get_required_count(std::min(growth, kMaxLookahead)) > block_count_;
  base_entry_count_ = lacks_lookahead ? std::min(base_entry_count_, entry_count) : entry_count;
  if (!has_failed_insertion && get_required_count(1) <= block_count_ &&
      !(lacks_lookahead && entry_count > base_entry_count_ * kMinEntryGrowth)) {
    return std::min(choose_smaller_count(conditions, entry_count, growth), max_block_count_);
  }
  const bool follows_growth = store_.get_clock().get_time().epoch -
                                  std::exchange(growth_epoch_, store_.get_clock().get_time().epoch) <=
                              1;
  headroom_ = follows_growth && growth < kMaxLookahead ? std::min(1.0, 2 * headroom_) : kMinHeadroom;
  return std::min(std::max(increment_block_count(block_count_),
                           get_required_count(std::min(2.0, growth * (1 + headroom_)))),
                  max_block_count_);
}

uint32_t IndexMaintainer::choose_smaller_count(const MaintenanceConditions& conditions, double entry_count,
                                               double growth) const {
  const IndexGeometry& geometry = store_.get_index().get_geometry();
  const double expected_count = entry_count * std::min(growth, 4.0);
  double shrink_factor =
      kShrinkFactor * (store_.get_clock().get_time().epoch - growth_epoch_ > 2 ? 1 : 1 + headroom_);
  if (conditions.is_releasing) shrink_factor = kReleaseShrinkFactor;
  if (geometry.get_required_block_count(expected_count * shrink_factor) >= block_count_) return block_count_;
  const uint32_t target = geometry.get_required_block_count(expected_count * (1 + kMinHeadroom));
  // A size that has overflowed with about these entries would overflow again.
  if (entry_count * kShrinkFactor <= failed_insertion_.entry_count) return target;
  return std::min(std::max(target, increment_block_count(failed_insertion_.block_count)), block_count_);
}

uint32_t IndexMaintainer::increment_block_count(uint32_t block_count) const {
  const IndexGeometry& geometry = store_.get_index().get_geometry();
  return geometry.count_blocks(geometry.count_buckets_per_shard(block_count) + 1);
}

MaintenanceStatus IndexMaintainer::run_resize_step(const MaintenanceConditions& conditions,
                                                   ThreadState& state) {
  Index& index = store_.get_index();
  const EvictionTime time = store_.get_clock().get_time();
  const auto get_rank = [&](IndexEntry entry) {
    return store_.is_lost(entry) ? INT64_MIN : (2 * time.get_last_access(entry)) + entry.is_referenced;
  };
  const auto drop_entry = [&](IndexEntry entry) { store_.account_dropped_entry(entry, state); };
  // A shrinking table returns the spare slot that it takes.
  uint32_t retained_count = Log::kSpareSlotCount - 1;
  if (count_pending_blocks() == 0) retained_count += 1 + (is_growth_requested_ ? 0 : conditions.margin_count);
  MaintenanceStatus result = MaintenanceStatus::kIdle;
  for (uint32_t count = index.get_shards_per_step(); count > 0 && index.is_resizing(); --count) {
    while (index.needs_block()) {
      const std::optional<SlotIndex> block = store_.get_log().allocate_index_block(retained_count);
      if (!block) {
        is_idle_ = store_.get_log().get_status().reclaiming_slot_count == 0;
        return result;  // The cleaner restores the reserve.
      }
      index.add_block(*block);
      result = MaintenanceStatus::kWorking;
    }
    for (const SlotIndex block : index.migrate_shard(max_block_count_, get_rank, drop_entry)) {
      store_.get_log().free_index_block(block);
    }
  }
  if (!index.is_resizing()) {
    grace_period_ = store_.get_epochs().start_grace_period();
    is_growth_requested_ = false;  // Requests so far were about the old table.
  }
  return MaintenanceStatus::kWorking;
}

void IndexMaintainer::run_sweep_step(ThreadState& state) {
  const uint32_t shard_count = store_.get_index().get_geometry().shard_count;
  for (uint32_t count = store_.get_index().get_shards_per_step();
       count > 0 && next_swept_shard_ < shard_count; --count) {
    store_.remove_lost_entries(next_swept_shard_++, state);
  }
  if (next_swept_shard_ < shard_count) return;
  next_swept_shard_ = 0;
  for (Segment* segment : std::exchange(swept_segments_, {})) store_.get_log().free_segment(*segment);
}

}  // namespace memtide
