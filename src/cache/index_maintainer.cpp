#include "cache/index_maintainer.h"

#include <algorithm>

namespace memtide {
namespace {

// A resize leaves space for this many times the present entries.
constexpr double kMinHeadroom = 1.08;
constexpr double kMaxHeadroom = 2;
// Writers go on filling the shards that a resize has not reached. So a cache with free pages starts one
// when the index has space only for this share of the items that those pages will hold.
constexpr double kEarlyGrowthShare = 0.3;
constexpr double kMaxEarlyHeadroom = 1.3;
// A resize that is needed within this many durations of the previous one doubles the headroom, so that a
// tenant that grows fast spends little time on resizes. The headroom stays for kHoldFactor durations.
// It requires that the tenant's capacity in items has grown too. Otherwise the free pages bound the growth.
constexpr double kMinCapacityGrowth = 1.03;
constexpr int kFastGrowthFactor = 10;
constexpr int kHoldFactor = 50;
constexpr double kMaxFastGrowthHeadroom = 1.5;
// A resize ends before the entries have grown by this factor. With fast growth it starts that much earlier.
constexpr double kGrowthDuringResize = 1.05;
constexpr uint32_t kMaxShardsPerStep = 32;
// A full cache shrinks an index that has space for this many times its entries.
constexpr double kShrinkHeadroom = 1.18;

// A table that is smaller than a page moves to blocks once the cache is almost full. Its blocks cannot move,
// so each keeps a page from becoming whole, and the tenant must have several pages for each.
constexpr double kMaxSplitGrowth = 1.1;
constexpr uint32_t kInitialPagesPerBlock = 6;
constexpr uint32_t kMinPagesPerBlock = 4;

// A sweep reads the whole index, so it waits until this share of the segments has been dropped.
constexpr uint32_t kSweepThresholdDivisor = 128;

// How many times the present items the tenant's pages hold once its free ones have filled.
double estimate_growth(const LogStatus& log, const RemoteStatus& remote, uint32_t index_page_count) {
  const double free_pages =
      (static_cast<double>(log.free.block_count) / kBlocksPerPage) + remote.free_page_count;
  const double used_pages = std::max(1.0, log.page_count + remote.page_count - free_pages - index_page_count);
  return 1 + (free_pages / used_pages);
}

// The largest table that may be stored in blocks instead of a whole page. `block_count` is the present size.
uint32_t get_max_split_block_count(const LogStatus& log, uint32_t block_count, double growth) {
  const bool is_split = block_count < kBlocksPerPage;
  if (log.segment_size != ExtentSize::kBlock || !(is_split || growth < kMaxSplitGrowth)) return 0;
  const uint32_t local_pages = log.page_count - log.release_page_count;
  return std::min(kBlocksPerPage - 1, local_pages / (is_split ? kMinPagesPerBlock : kInitialPagesPerBlock));
}

}  // namespace

bool IndexMaintainer::run_step(const LogStatus& log, const RemoteStatus& remote, TimePoint now) {
  if (storage_.index.is_resizing()) return run_resize_step(log, now);
  if (!storage_.epochs.has_elapsed(grace_period_)) return true;
  if (is_sweeping()) {
    run_sweep_step();
    return true;
  }
  return try_start_sweep(log, remote) || try_start_resize(log, remote, now);
}

bool IndexMaintainer::try_start_sweep(const LogStatus& log, const RemoteStatus& remote) {
  const uint32_t used_pages =
      (log.get_used_block_count() / kBlocksPerPage) + remote.page_count - remote.free_page_count;
  if (log.dropped_segment_count <= used_pages / kSweepThresholdDivisor) return false;
  swept_segments_ = storage_.log.take_dropped_segments();
  next_swept_shard_ = 0;
  grace_period_ = storage_.epochs.start_grace_period();
  return true;
}

bool IndexMaintainer::try_start_resize(const LogStatus& log, const RemoteStatus& remote, TimePoint now) {
  const uint64_t entry_count = storage_.get_entry_count();
  const double growth = estimate_growth(log, remote, storage_.index.get_page_count());
  const double entry_capacity = static_cast<double>(entry_count) * growth;
  const bool has_capacity_grown = entry_capacity > resize_.entry_capacity * kMinCapacityGrowth;
  const double headroom = has_capacity_grown && resize_.is_recent(now, kFastGrowthFactor)
                              ? std::clamp((2 * resize_.headroom) - 1, kMinHeadroom, kMaxFastGrowthHeadroom)
                              : kMinHeadroom;
  const uint32_t block_count =
      choose_block_count(log, static_cast<double>(entry_count), growth, headroom, now);
  if (block_count == storage_.index.get_block_count()) return false;
  resize_ = {.start_time = now,
             .entry_count = entry_count,
             .entry_capacity = entry_capacity,
             .headroom = block_count > storage_.index.get_block_count() ? headroom : 0};
  storage_.index.start_resize(block_count);
  return true;
}

uint32_t IndexMaintainer::get_retained_page_count() const {
  const Index& index = storage_.index;
  if (index.get_needed_extent()) return UINT32_MAX;
  const bool may_resize =
      index.is_resizing() || index.get_block_count() != index.get_min_page_count() * kBlocksPerPage;
  return may_resize ? index.get_peak_page_count() + 1 : 0;  // The log keeps a spare page.
}

uint32_t IndexMaintainer::choose_block_count(const LogStatus& log, double entry_count, double growth,
                                             double min_headroom, TimePoint now) {
  const Index& index = storage_.index;
  const uint32_t step = index.get_block_count_step();
  const uint32_t current = index.get_block_count();
  const uint32_t local_pages = log.page_count - log.release_page_count;
  const uint32_t limit = std::max(index.get_min_page_count() * kBlocksPerPage,
                                  get_max_index_pages(local_pages) * kBlocksPerPage / step * step);
  const uint32_t max_split_count = get_max_split_block_count(log, current, growth);
  const auto round_up = [&](uint32_t count) {
    return count <= max_split_count ? count : (count + step - 1) / step * step;
  };
  const auto get_required_count = [&](double headroom) {
    return round_up(index.get_required_block_count(static_cast<uint64_t>(entry_count * headroom)));
  };

  uint32_t target = current;
  const bool has_failed_insertion = is_growth_requested_.exchange(false);
  if (has_failed_insertion) failed_insertion_ = {current, entry_count};
  const bool is_growing_fast = resize_.headroom > kMinHeadroom && resize_.is_recent(now, kHoldFactor);
  const double early_headroom = std::clamp(1 + ((growth - 1) * kEarlyGrowthShare),
                                           is_growing_fast ? kGrowthDuringResize : 1, kMaxEarlyHeadroom);
  if (has_failed_insertion || get_required_count(early_headroom) > current) {
    target = std::max(current + 1, get_required_count(std::clamp(growth, min_headroom, kMaxHeadroom)));
  } else if (!is_growing_fast && get_required_count(kShrinkHeadroom * growth) < current) {
    target = get_required_count(kMinHeadroom * growth);
    // A size that has overflowed with about these entries would overflow again.
    if (entry_count * kShrinkHeadroom > failed_insertion_.entry_count) {
      target = std::max(target, std::min(current, failed_insertion_.block_count + 1));
    }
  }
  return std::min(round_up(target), limit);
}

bool IndexMaintainer::run_resize_step(const LogStatus& log, TimePoint now) {
  const double growth =
      static_cast<double>(storage_.get_entry_count()) / static_cast<double>(resize_.entry_count + 1);
  const double due_shard_count = storage_.format.get_shard_count() * (growth - 1) / (kGrowthDuringResize - 1);
  bool has_advanced = migrate_shard(log);
  for (uint32_t count = 1; count < kMaxShardsPerStep && has_advanced && storage_.index.is_resizing() &&
                           resize_.migrated_shard_count < due_shard_count;
       ++count) {
    has_advanced = migrate_shard(log);
  }
  resize_.end_time = now;
  return has_advanced;
}

// Migrates the next shard, or adds an extent that it needs. Returns false if none is free.
bool IndexMaintainer::migrate_shard(const LogStatus& log) {
  Index& index = storage_.index;
  if (const std::optional<ExtentSize> size = index.get_needed_extent()) {
    // With nothing left to clean, the spare page is the only source.
    const bool is_log_empty = log.get_used_block_count() == 0;
    const auto extent =
        storage_.log.allocate_extent(*size, is_log_empty ? SpareUse::kAllowed : SpareUse::kForbidden);
    if (extent) index.add_extent(*extent);
    return extent.has_value();
  }
  storage_.log.free_extents(index.migrate_shard(
      [&](IndexEntry entry) { storage_.account_removal(entry, storage_.get_maintenance_state()); }));
  ++resize_.migrated_shard_count;
  if (!index.is_resizing()) {
    grace_period_ = storage_.epochs.start_grace_period();
    is_growth_requested_ = false;  // Requests so far were about the old table.
  }
  return true;
}

void IndexMaintainer::run_sweep_step() {
  storage_.index.sweep_shard(next_swept_shard_, [&](IndexEntry entry) {
    if (!storage_.is_dropped(entry)) return false;
    storage_.account_removal(entry, storage_.get_maintenance_state());
    return true;
  });
  if (++next_swept_shard_ < storage_.format.get_shard_count()) return;
  storage_.log.free_swept_segments(swept_segments_);
  swept_segments_.clear();
}

}  // namespace memtide
