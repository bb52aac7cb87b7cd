#include "cache/maintainer/index_maintainer.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/arithmetic.h"

namespace memtide {
namespace {

constexpr Duration kMaxGrowthWait = std::chrono::milliseconds(200);
// The next step reclaims them under the Log's mutex, which writers need.
constexpr size_t kFreedSegmentsPerStep = 1024;

// The items with which a borrower's metadata reaches its limit. Those in the other local slots need no
// directory.
double estimate_max_entry_count(const ItemStore& store, const MaintenanceConditions& conditions) {
  if (conditions.capacity_count <= conditions.local_count) return std::numeric_limits<double>::infinity();
  const double local_bytes = static_cast<double>(conditions.local_count) * store.get_geometry().segment_bytes;
  const double local_item_count = (1 - Log::kMaxMetadataShare) * local_bytes *
                                  static_cast<double>(store.get_entry_count()) /
                                  static_cast<double>(store.get_live_bytes() + 1);
  constexpr double kDirectoryBytes = RecordDirectories::kSlotBytesPerRecord;
  return ((Log::kMaxMetadataShare * local_bytes) + (kDirectoryBytes * local_item_count)) /
         (kIndexBytesPerEntry + kDirectoryBytes);
}

}  // namespace

IndexMaintainer::IndexMaintainer(ItemStore& store)
    : store_(store),
      sizer_(store.get_geometry().index,
             store.get_options().size_pages * store.get_geometry().slots_per_page) {}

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
  const Index& index = store_.get_index();
  const IndexGeometry& geometry = index.get_geometry();
  max_block_count_ = std::max(
      geometry.get_min_block_count(),
      geometry.count_blocks(geometry.count_buckets_per_shard(conditions.local_count / kSlotsPerIndexBlock)));
  if (!is_growth_requested_ || !conditions.is_evicting) request_time_ = conditions.now;
  // Only a tenant that evicts in any case gives up an entry to shorten a writer's wait.
  can_grow_ = (index.is_resizing() || sizer_.get_block_count() < max_block_count_) &&
              !(conditions.is_evicting && conditions.now - request_time_ > kMaxGrowthWait);
  is_idle_ = false;
  const MaintenanceStatus status =
      index.is_resizing() ? run_resize_step(conditions, state) : start_due_resize(conditions);
  return status == MaintenanceStatus::kWorking ? status : std::max(status, run_sweep_step(state));
}

uint32_t IndexMaintainer::count_pending_blocks() const {
  const Index& index = store_.get_index();
  if (is_idle_) return 0;
  if (index.is_resizing()) return subtract_saturating(index.get_held_block_count(), index.get_block_count());
  return sizer_.count_excess_blocks(has_flushed_entries_ ? 0 : static_cast<double>(store_.get_entry_count()));
}

MaintenanceStatus IndexMaintainer::start_due_resize(const MaintenanceConditions& conditions) {
  Index& index = store_.get_index();
  if (!store_.get_epochs().has_elapsed(resize_grace_period_)) return MaintenanceStatus::kPolling;
  // Writers replace flushed entries, and the count of the others is known only after the sweep.
  const bool has_failed_insertion = is_growth_requested_.exchange(false);
  if (has_flushed_entries_ && !has_failed_insertion) return MaintenanceStatus::kIdle;
  is_idle_ = !sizer_.update_block_count(
      conditions, {.epoch = store_.get_clock().get_time().epoch,
                   .entry_count = static_cast<double>(store_.get_entry_count()),
                   .max_block_count = max_block_count_,
                   .max_entry_count = estimate_max_entry_count(store_, conditions),
                   .has_full_shard = index.take_crowded_flag() || has_failed_insertion});
  if (is_idle_) return MaintenanceStatus::kIdle;
  index.start_resize(sizer_.get_block_count());
  return MaintenanceStatus::kWorking;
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
    resize_grace_period_ = store_.get_epochs().start_grace_period();
    is_growth_requested_ = false;  // Requests so far were about the old table.
  }
  return MaintenanceStatus::kWorking;
}

MaintenanceStatus IndexMaintainer::run_sweep_step(ThreadState& state) {
  if (swept_segments_.empty()) {
    if (dropped_segments_.empty()) return MaintenanceStatus::kIdle;
    // A worker may still be publishing an entry for one of them.
    swept_segments_.swap(dropped_segments_);
    sweep_grace_period_ = store_.get_epochs().start_grace_period();
  }
  if (!store_.get_epochs().has_elapsed(sweep_grace_period_)) return MaintenanceStatus::kPolling;
  const uint32_t shard_count = store_.get_index().get_geometry().shard_count;
  for (uint32_t count = store_.get_index().get_shards_per_step();
       count > 0 && next_swept_shard_ < shard_count; --count) {
    store_.remove_lost_entries(next_swept_shard_++, state);
  }
  if (next_swept_shard_ < shard_count) return MaintenanceStatus::kWorking;
  const size_t freed_count = std::min(swept_segments_.size(), kFreedSegmentsPerStep);
  for (Segment* segment : std::span(swept_segments_).last(freed_count))
    store_.get_log().free_segment(*segment);
  swept_segments_.resize(swept_segments_.size() - freed_count);
  if (!swept_segments_.empty()) return MaintenanceStatus::kWorking;
  swept_segments_.shrink_to_fit();
  next_swept_shard_ = 0;
  has_flushed_entries_ = std::ranges::any_of(
      dropped_segments_, [](const Segment* segment) { return segment->drop_cause == Cause::kFlushed; });
  is_idle_ = false;
  return MaintenanceStatus::kWorking;
}

}  // namespace memtide
