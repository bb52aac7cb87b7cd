#include "cache/space/space_accountant.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/arithmetic.h"

namespace memtide {
namespace {

// Each tier keeps a share of its slots free ahead of need, which rises with the load. A borrower's
// local reserve also holds the segments in flight.
constexpr double kMinReserveShare = 1.0 / 512;
constexpr double kMaxReserveShare = 1.0 / 64;
constexpr double kMaxStagedShare = 1.0 / 8;
// Writes and page releases of up to this share of a borrower's local slots need no network. Of its slots, it
// keeps the second share free, for the time that maintenance takes to drop clean copies.
constexpr double kWriteBehindShare = 1.0 / 4;
constexpr double kFreeShare = 1.0 / 32;
// Beyond the larger of these, neither a reserve nor the transfers in progress gain throughput.
constexpr uint32_t kMaxPipelineSlots = 32;
constexpr uint32_t kMaxPipelineBytes = 4 * kMiB;
// An evicting borrower's reserve lasts its writers this long, so that they wait for no delayed transfer.
constexpr double kReserveSeconds = 0.02;

// A remote compaction gets one output for each this many leased slots, within a share of the transfer
// buffers.
constexpr uint32_t kSlotsPerOutput = 128;
constexpr uint32_t kMaxOutputCount = 4;
constexpr uint32_t kMaxOutputBytes = kMiB;
// A smaller remote tier is compacted through local slots.
constexpr uint32_t kMinCompactedSlotCount = 16;

// The write pressure is an average over this many client segments.
constexpr double kPressureSegmentCount = 32;
// The busy count is an average over this time.
constexpr double kLoadSeconds = 0.1;
constexpr double kIdleBusyCount = 1.0 / 16;
// The live slots vary by this many without growth, since a job copies records before it frees them.
constexpr uint32_t kMinGrowthCount = 2;
// The write rate is an average over this time.
constexpr double kRateSeconds = 0.5;

// A server's jobs may take this many CPUs before remote survivors yield to new items. Their transfers take as
// much again, both here and at the lenders.
constexpr double kRemoteCpusPerWorker = 1.0 / 6;
constexpr double kMinRemoteCpuCount = 1.0 / 2;

// Memory pressure is reported this many pages before eviction starts.
constexpr uint32_t kPressureFreePages = 8;

}  // namespace

SpaceSnapshot SpaceAccountant::take_snapshot(TimePoint now, UnixSeconds unix_now) const {
  using Group = SegmentOrder::Group;
  const Geometry& geometry = store_.get_geometry();
  SpaceSnapshot snapshot{now, unix_now, store_.get_clock().get_time(), store_.get_log().get_status()};
  {
    const std::scoped_lock lock(mutex_);
    snapshot.budget = budget_;
  }
  const LogStatus& log = snapshot.log;
  const RemoteStatus& remote = snapshot.remote;
  snapshot.release_count = releaser_.get_page_count(log.page_count) * geometry.slots_per_page;
  snapshot.remote = remote_tier_.get_status(now, snapshot.release_count);
  snapshot.can_demote = remote.usable_slot_count > 0;
  snapshot.local_count = (log.page_count * geometry.slots_per_page) - snapshot.release_count;
  snapshot.live_count = store_.get_live_bytes() / geometry.segment_bytes;
  snapshot.fits_floor =
      snapshot.live_count + store_.count_metadata_slots() < floor_page_count_ * geometry.slots_per_page;
  snapshot.staged_count = subtract_saturating(order_.get_count(Group::kOverflow), log.overflow_head_count);
  snapshot.upload_count = order_.get_count(Group::kUploading);
  snapshot.clean_count = order_.get_count(Group::kClean);
  snapshot.max_staged_count =
      std::max(1U, limit_pipeline(log.page_count * geometry.slots_per_page * kMaxStagedShare));

  // The pressure takes the space of items only in a tenant that evicts in any case, so it starts no eviction.
  const double optional_pressure = std::max(snapshot.budget.write_pressure, snapshot.budget.remote_pressure);
  const double overflow =
      std::clamp((snapshot.budget.eviction_share / CleaningBudget::kMinOverflowShare) - 1, 0.0, 1.0);
  const double pressure = optional_pressure * overflow;
  const double max_share = snapshot.can_demote ? kMaxStagedShare : kMaxReserveShare;
  const uint32_t data_count = subtract_saturating(snapshot.local_count, store_.count_metadata_slots());
  const double rate_pressure =
      snapshot.can_demote
          ? std::min(1.0, snapshot.budget.write_rate * kReserveSeconds / (max_share * (data_count + 1)))
          : 0;
  snapshot.writer_reserve_count =
      get_reserve(data_count, max_share, std::max(pressure, rate_pressure * overflow));
  snapshot.reserve_count = Log::kSpareSlotCount + snapshot.writer_reserve_count +
                           dictionary_maintainer_.get_slot_count(snapshot.local_count);
  snapshot.capacity_count = snapshot.local_count + (remote.page_count * geometry.slots_per_page) -
                            snapshot.reserve_count - (log.head_limit / 2);
  snapshot.local_surplus = int64_t{log.free_slot_count} + log.draining_slot_count - snapshot.reserve_count -
                           snapshot.release_count;
  snapshot.max_output_count = std::clamp(
      std::min(remote.usable_slot_count / kSlotsPerOutput, kMaxOutputBytes / geometry.segment_bytes), 1U,
      kMaxOutputCount);
  if (!snapshot.can_demote) {
    snapshot.optional_count = get_reserve(data_count, max_share, optional_pressure) -
                              snapshot.writer_reserve_count + log.job_slot_count;
    return snapshot;
  }
  snapshot.remote_reserve_count = get_reserve(remote.usable_slot_count, kMaxReserveShare, pressure);
  if (remote.usable_slot_count >= kMinCompactedSlotCount) {
    snapshot.output_reserve_count = std::max(snapshot.max_output_count, snapshot.remote_reserve_count / 2);
    snapshot.remote_reserve_count =
        std::max(snapshot.remote_reserve_count, snapshot.output_reserve_count + 1);
  }
  // The other half of the unused slots keeps remote compaction cheap.
  snapshot.optional_count =
      log.job_slot_count +
      std::min(count_unused_slots(snapshot) / 2,
               subtract_saturating(static_cast<uint32_t>(subtract_saturating(snapshot.local_count,
                                                                             store_.count_metadata_slots()) *
                                                         kWriteBehindShare),
                                   snapshot.writer_reserve_count));
  snapshot.optional_free_count =
      log.job_slot_count +
      subtract_saturating(limit_pipeline(snapshot.local_count * kFreeShare), snapshot.writer_reserve_count);
  return snapshot;
}

uint32_t SpaceAccountant::limit_pipeline(double slot_count) const {
  const uint32_t max_count =
      std::max(kMaxPipelineSlots, kMaxPipelineBytes / store_.get_geometry().segment_bytes);
  return std::min(static_cast<uint32_t>(slot_count), max_count);
}

uint32_t SpaceAccountant::get_reserve(uint32_t slot_count, double max_share, double pressure) const {
  return 1 + limit_pipeline(slot_count * std::lerp(kMinReserveShare, max_share, pressure));
}

// The slots of both tiers, beyond their reserves, that are free, hold a second copy, or that compaction is
// certain to free.
uint32_t SpaceAccountant::count_unused_slots(const SpaceSnapshot& snapshot) const {
  const RemoteStatus& remote = snapshot.remote;
  const uint32_t free_count =
      snapshot.log.free_slot_count + remote.free_slot_count + snapshot.upload_count + snapshot.clean_count;
  const uint32_t used_count =
      static_cast<uint32_t>(snapshot.live_count / (1 - CacheUsage::kMaxGarbageShare)) +
      store_.count_metadata_slots() + snapshot.log.head_limit;
  return subtract_saturating(
      std::max(subtract_saturating(free_count, snapshot.release_count),
               subtract_saturating(snapshot.local_count + remote.usable_slot_count, used_count)),
      snapshot.reserve_count + snapshot.remote_reserve_count + remote.releasing_slot_count);
}

void SpaceAccountant::record_load(const SpaceSnapshot& snapshot, uint32_t busy_count) {
  const Geometry& geometry = store_.get_geometry();
  const double elapsed_seconds = to_seconds(snapshot.now - std::exchange(load_time_, snapshot.now));
  const double mean_count = std::lerp(busy_count, busy_count_, std::exp(-elapsed_seconds / kLoadSeconds));
  const double server_busy_count = *store_.get_options().server_busy_count +=
      mean_count - std::exchange(busy_count_, mean_count);
  CleaningBudget budget = budget_;
  budget.cpu_pressure = std::min(1.0, busy_count_ * busy_count_);
  has_writer_waited_ |= snapshot.is_writer_waiting || (snapshot.can_demote && snapshot.wait.bypasses_network);
  min_live_count_ = std::min(min_live_count_, snapshot.live_count);
  if (snapshot.live_count > min_live_count_ + kMinGrowthCount) {
    min_live_count_ = snapshot.live_count;
    growth_time_ = snapshot.now;
  }
  // Writes alone would lower eviction_share only after the budget had evicted items that fit.
  if (static_cast<double>(snapshot.local_surplus - snapshot.optional_count) >
          CleaningBudget::kMinOverflowShare * snapshot.local_count ||
      (!snapshot.is_evicting && busy_count_ < kIdleBusyCount &&
       snapshot.now >= growth_time_ + kTurnoverDuration)) {
    budget.eviction_share = 0;
  }
  const uint64_t count = snapshot.log.client_segment_count;
  const auto segment_count = static_cast<double>(count - std::exchange(client_segment_count_, count));
  if (const double seconds = to_seconds(snapshot.now - rate_time_); seconds >= kLoadSeconds) {
    const double rate = static_cast<double>(count - std::exchange(rate_segment_count_, count)) / seconds;
    budget.write_rate =
        seconds < kRateSeconds ? std::lerp(rate, budget.write_rate, std::exp(-seconds / kRateSeconds)) : 0;
    rate_time_ = snapshot.now;
  }
  if (segment_count > 0) {
    const uint64_t evicted_bytes = store_.get_counter(Counter::kEvictedBytes);
    // An overflow continues while new keys take the space of garbage instead of items, but not free slots.
    const double garbage_count = static_cast<double>(order_.get_total_count()) - snapshot.live_count;
    const double growth_count = std::exchange(garbage_count_, garbage_count) - garbage_count;
    const double share = ((static_cast<double>(evicted_bytes - std::exchange(evicted_bytes_, evicted_bytes)) /
                           geometry.segment_bytes) +
                          (budget.is_overflowing() ? growth_count : 0)) /
                         segment_count;
    // Over one turnover of the local slots, since compactions and evictions alternate in long runs.
    budget.eviction_share = std::clamp(
        std::lerp(share, budget.eviction_share, std::exp(-segment_count / snapshot.local_count)), 0.0, 1.0);
    budget.write_pressure = std::lerp(std::exchange(has_writer_waited_, false) ? 1 : 0, budget.write_pressure,
                                      std::exp(-segment_count / kPressureSegmentCount));
  }
  const CacheOptions& options = store_.get_options();
  const double cpu_share =
      server_busy_count / std::max(kMinRemoteCpuCount, options.worker_count * kRemoteCpusPerWorker);
  // Both terms stay near 0 until their resource is almost used up.
  budget.remote_pressure =
      std::min(1.0, std::max(std::pow(cpu_share, 4), std::pow(budget.write_pressure, 2)));
  if (options.survivor_policy != SurvivorPolicy::kAdaptive) budget.remote_pressure = 0;
  if (count >= reported_segment_count_ + geometry.slots_per_page &&
      snapshot.local_surplus < int64_t{kPressureFreePages} * geometry.slots_per_page) {
    reported_segment_count_ = count;
    store_.get_options().callbacks.report_memory_pressure();
  }
  const std::scoped_lock lock(mutex_);
  budget_ = budget;
}

CacheUsage SpaceAccountant::get_usage(const SpaceSnapshot& snapshot) const {
  const Geometry& geometry = store_.get_geometry();
  const RemoteStatus& remote = snapshot.remote;
  const auto count_pages = [&](int64_t slot_count) {
    return static_cast<uint32_t>(std::max<int64_t>(slot_count, 0) / geometry.slots_per_page);
  };
  const float head_count = static_cast<float>(snapshot.log.head_limit) / 2;  // Each is half empty.
  const float local_overhead = static_cast<float>(snapshot.reserve_count) + head_count;
  const float remote_overhead =
      local_overhead + static_cast<float>(std::max(snapshot.remote_reserve_count, 1U)) + head_count;
  // Items are evicted to restore it. An empty tier can be returned whole.
  const uint32_t remote_reserve_count =
      std::min(snapshot.remote_reserve_count, order_.get_count(SegmentOrder::Group::kRemote));
  // A clean segment needs its leased slot only if its local one is about to be taken.
  const int64_t local_count =
      snapshot.local_surplus + snapshot.release_count + snapshot.log.reclaiming_slot_count;
  const int64_t copy_count = snapshot.upload_count + snapshot.clean_count;
  const int64_t free_remote_count = int64_t{remote.free_slot_count} +
                                    std::min<int64_t>(remote.directory_surplus, 0) +
                                    std::clamp<int64_t>(copy_count + local_count, 0, copy_count);
  // Free local slots stand in for a remote reserve that is short, so the market must not give them away.
  const int64_t remote_surplus =
      std::min<int64_t>(free_remote_count, remote.usable_slot_count) - remote_reserve_count;
  const uint32_t metadata_count = store_.count_metadata_slots();
  return {
      .local_pages = snapshot.log.page_count,
      .remote_pages = remote.page_count,
      .index_pages = count_pages(metadata_count + geometry.slots_per_page - 1),
      .free_local_pages =
          count_pages(snapshot.local_surplus + snapshot.release_count + std::min<int64_t>(remote_surplus, 0)),
      .free_remote_pages = count_pages(remote_surplus),
      .min_local_pages = get_min_tenant_pages(store_.get_options().size_pages),
      .max_remote_pages = subtract_saturating(get_page_limit(), snapshot.log.page_count),
      .local_overhead_pages = local_overhead / static_cast<float>(geometry.slots_per_page),
      .remote_overhead_pages = remote_overhead / static_cast<float>(geometry.slots_per_page),
      .index_bytes = uint64_t{metadata_count} * geometry.segment_bytes,
      .item_count = store_.get_entry_count(),
      .live_bytes = store_.get_live_bytes(),
  };
}

}  // namespace memtide
