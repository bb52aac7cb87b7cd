#include "cache/space/index_maintainer.h"

#include <algorithm>
#include <utility>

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

constexpr uint32_t kBucketsPerStep = 1024;

}  // namespace

bool IndexMaintainer::request_growth() {
  if (!can_grow_) return false;
  is_growth_requested_ = true;
  return true;
}

MaintenanceStatus IndexMaintainer::run_step(const SpaceStatus& status) {
  Index& index = store_.index;
  if (index.is_resizing()) return run_resize_step();
  if (!store_.epochs.has_elapsed(grace_period_)) return MaintenanceStatus::kPolling;
  if (!swept_segments_.empty()) {
    run_sweep_step();
  } else if (!dropped_segments_.empty()) {
    // A worker may still be publishing an entry for one of them.
    swept_segments_.swap(dropped_segments_);
    grace_period_ = store_.epochs.start_grace_period();
  } else if (const uint32_t block_count = choose_block_count(status);
             block_count != index.get_block_count()) {
    index.start_resize(block_count);
  } else {
    return MaintenanceStatus::kIdle;
  }
  return MaintenanceStatus::kWorking;
}

uint32_t IndexMaintainer::choose_block_count(const SpaceStatus& status) {
  const IndexGeometry& geometry = store_.index.get_geometry();
  const uint32_t current = store_.index.get_block_count();
  const uint32_t limit = std::max(
      geometry.get_min_block_count(),
      geometry.count_blocks(geometry.count_buckets_per_shard(status.local_count / kSlotsPerIndexBlock)));
  const auto entry_count = static_cast<double>(store_.get_entry_count());
  const auto get_required_count = [&](double factor) {
    return geometry.get_required_block_count(entry_count * factor);
  };
  // How many times the present items the tenant's pages hold once its free ones have filled.
  const auto free_count =
      static_cast<double>(std::max<int64_t>(0, status.local_surplus + status.remote_surplus));
  const double growth = status.capacity_count / std::max(1.0, status.capacity_count - free_count);
  const int64_t epochs_since_growth = status.time.epoch - growth_epoch_;

  uint32_t target = current;
  const bool has_failed_insertion = is_growth_requested_.exchange(false);
  if (has_failed_insertion) failed_insertion_ = {current, entry_count};
  if (has_failed_insertion || get_required_count(std::min(growth, kMaxLookahead)) > current) {
    headroom_ =
        epochs_since_growth <= 1 && growth < kMaxLookahead ? std::min(1.0, 2 * headroom_) : kMinHeadroom;
    growth_epoch_ = status.time.epoch;
    target = std::max(geometry.count_blocks(geometry.count_buckets_per_shard(current) + 1),
                      get_required_count(std::min(2.0, growth * (1 + headroom_))));
  } else if (const double factor = std::min(growth, 4.0);
             get_required_count(factor * (epochs_since_growth > 2 ? kShrinkFactor : 4)) < current) {
    target = get_required_count(factor * (1 + kMinHeadroom));
    // A size that has overflowed with about these entries would overflow again.
    if (entry_count * kShrinkFactor > failed_insertion_.entry_count &&
        target <= failed_insertion_.block_count) {
      target = current;
    }
  }
  can_grow_ = current < limit;
  return std::min(target, limit);
}

uint32_t IndexMaintainer::get_shards_per_step() const {
  const Index& index = store_.index;
  return 1 + (kBucketsPerStep / index.get_geometry().count_buckets_per_shard(index.get_block_count()));
}

MaintenanceStatus IndexMaintainer::run_resize_step() {
  Index& index = store_.index;
  ThreadState& state = store_.get_maintenance_state();
  for (uint32_t count = get_shards_per_step(); count > 0 && index.is_resizing(); --count) {
    while (index.needs_block()) {
      const std::optional<SlotIndex> block = store_.log.allocate_index_block(Log::kSpareSlotCount);
      if (!block) return MaintenanceStatus::kIdle;  // The cleaner restores the reserve.
      index.add_block(*block);
    }
    for (const SlotIndex block : index.migrate_shard([&](IndexEntry entry) {
           store_.count_eviction(entry, /*key_id=*/0, state);
           store_.account_removal(entry, state);
         })) {
      store_.log.free_index_block(block);
    }
  }
  if (!index.is_resizing()) {
    grace_period_ = store_.epochs.start_grace_period();
    is_growth_requested_ = false;  // Requests so far were about the old table.
  }
  return MaintenanceStatus::kWorking;
}

void IndexMaintainer::run_sweep_step() {
  const uint32_t shard_count = store_.index.get_geometry().shard_count;
  for (uint32_t count = get_shards_per_step(); count > 0 && next_swept_shard_ < shard_count; --count) {
    const uint32_t shard = next_swept_shard_++;
    store_.index.sweep_shard(shard, [&](IndexSlot& slot) {
      const IndexEntry entry = slot.load_entry();
      const Cause cause = store_.find_loss_cause(entry);
      if (cause == Cause::kUnknown) return false;
      store_.count_removal(entry, cause, store_.index.get_key_id(shard, slot),
                           store_.get_maintenance_state());
      store_.account_removal(entry, store_.get_maintenance_state());
      return true;
    });
  }
  if (next_swept_shard_ < shard_count) return;
  next_swept_shard_ = 0;
  for (Segment* segment : std::exchange(swept_segments_, {})) store_.log.free_segment(*segment);
}

}  // namespace memtide
