// The part of SpaceManager that follows the state of the space, and runs a step.
#include "cache/space/space_manager.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/arithmetic.h"

namespace memtide {
namespace {

// Each tier keeps a share of its slots free ahead of need, which rises with the write pressure. A borrower's
// local reserve also holds the segments in flight, and only moves items to its leased pages.
constexpr double kMinReserveShare = 1.0 / 512;
constexpr double kMaxReserveShare = 1.0 / 64;
constexpr double kMaxStagedShare = 1.0 / 8;
// Beyond the larger of these, neither a reserve nor the transfers in progress gain throughput.
constexpr uint32_t kMaxPipelineSlots = 32;
constexpr uint32_t kMaxPipelineBytes = 4 * kMiB;

// The write pressure is an average over this many client segments.
constexpr double kPressureSegmentCount = 32;
// The utilization is an average over this time.
constexpr double kUtilizationSeconds = 0.1;
constexpr double kIdleUtilization = 1.0 / 16;
// The write pressure costs a tenant less than this share of its items, so refills of those cannot sustain a
// higher eviction_share_.
constexpr double kMinOverflowShare = 1.0 / 16;

// Memory pressure is reported this many pages before eviction starts.
constexpr uint32_t kPressureFreePages = 8;

// How long an owner that needs its pages waits for uploads. They wait briefly for max_bandwidth also far
// below that rate.
constexpr Duration kMaxOwnerWait = kMaxWriterWait / 2;
constexpr Duration kMaxThrottledOwnerWait = std::chrono::milliseconds(10);

}  // namespace

SpaceManager::SpaceManager(ItemStore& store, PageTransfer& transfer, WaiterList& waiters)
    : store_(store),
      wait_queue_(store, waiters),
      remote_tier_(store.get_geometry(), store.get_options(), store.get_log(), transfer),
      releaser_(store),
      index_maintainer_(store),
      dictionary_maintainer_(store) {}

MaintenanceStatus SpaceManager::run_step(TimePoint now, UnixSeconds unix_now) {
  store_.apply_due_flush(unix_now);
  apply_changes(now);
  if (unix_now != std::exchange(search_time_, unix_now)) {  // Items have expired.
    local_search_.discard_result();
    remote_search_.discard_result();
    order_.reset_remote_cursor();  // Pages can have stopped draining.
  }
  SpaceStatus status = get_status(now, unix_now);
  if (status.remote.releasing_slot_count == 0) order_.reset_remote_cursor();
  update_pressure(status);
  status.wait = wait_decision_;
  const MaintenanceConditions conditions{
      .now = now,
      .unix_now = unix_now,
      .local_count = status.local_count,
      .capacity_count = status.capacity_count,
      .free_count = static_cast<uint32_t>(std::max<int64_t>(
          0, status.local_surplus + status.remote_surplus - status.remote.releasing_slot_count)),
      .margin_count = status.wait.margin_count,
      .is_releasing = status.release_count + status.remote.releasing_slot_count > 0,
      .is_evicting = now < eviction_time_ + kTurnoverDuration};
  MaintenanceStatus result = index_maintainer_.run_step(conditions, store_.get_maintenance_state());
  result = std::max(
      result, releaser_.run_step(status, cleaner_ ? std::optional(cleaner_->get_handle().id) : std::nullopt));
  if (result == MaintenanceStatus::kWorking) status = get_status(now, unix_now);
  wait_decision_ = wait_queue_.decide_wait(status, is_full(status));
  result = std::max(
      {result, wait_queue_.wake_writers(status), lost_segments_.run_step(store_.get_maintenance_state())});

  Segment* staged = order_.find_earliest(
      Group::kOverflow, [&](const Segment& segment) { return segment.is_sealed() && is_cleanable(segment); });
  const bool has_started_upload = staged != nullptr && try_start_upload(*staged, now);
  if (has_started_upload) status = get_status(now, unix_now);
  status.wait = wait_decision_;
  status.is_writer_waiting = wait_queue_.has_blocked_writer(status.log);
  if (const std::optional<Duration> wait = releaser_.update_owner_wait(status); wait && status.can_demote) {
    status.wait.bypasses_network |= is_release_overdue(status, *wait);
    result = std::max(result, MaintenanceStatus::kPolling);  // Nothing reports that a lender starts to lag.
  }
  has_writer_waited_ |= status.can_demote && status.wait.bypasses_network;
  unindexed_chains_.track_progress(status);
  status.pending_block_count = index_maintainer_.count_pending_blocks();

  if (update_clock(status) || has_started_upload) result = MaintenanceStatus::kWorking;
  status.time = store_.get_clock().get_time();
  const MaintenanceStatus cleaning_status = run_cleaning(status);
  was_busy_ = cleaning_status == MaintenanceStatus::kWorking || has_started_upload;
  if (compression_maintainer_.plan_work(conditions) && !was_busy_ && !status.is_writer_waiting)
    result = std::max(result, compression_maintainer_.run_step(conditions, store_.get_maintenance_state()));
  result = std::max({result, cleaning_status, dictionary_maintainer_.run_step(conditions),
                     recency_maintainer_.run_step(status, eviction_time_)});
  const bool has_deferred_work =
      result == MaintenanceStatus::kIdle && store_.get_log().get_status().has_deferred_work;
  return has_deferred_work ? MaintenanceStatus::kPolling : result;
}

// An owner that is out of space would evict items within its size, so those of this tenant go first.
bool SpaceManager::is_release_overdue(const SpaceStatus& status, Duration wait) const {
  const RemoteStatus& remote = status.remote;
  return remote.is_link_limited || wait >= (remote.is_throttled ? kMaxThrottledOwnerWait : kMaxOwnerWait) ||
         status.now - upload_progress_time_ >= kMaxOwnerWait / 2;
}

// More free slots than its own read-backs can have made are new pages.
bool SpaceManager::is_full(const SpaceStatus& status) const {
  return status.now < remote_eviction_time_ + kTurnoverDuration &&
         status.remote.free_slot_count <= status.remote_reserve_count + (2 * status.max_staged_count);
}

void SpaceManager::apply_changes(TimePoint now) {
  ThreadState& state = store_.get_maintenance_state();
  // Read first, so that the changes include every segment that this flush has reached.
  if (const uint64_t sequence = store_.get_log().get_first_live_sequence();
      sequence != std::exchange(first_live_sequence_, sequence)) {
    has_flushed_segments_ = true;
    next_inspected_id_ = kFirstSegmentId;
  }
  const Log::Changes changes = store_.get_log().take_changes();
  for (Segment* segment : changes.opened) {
    segment->maintenance = {};
    order_.add_segment(*segment);
    compression_maintainer_.add_segment(*segment);
  }
  for (Segment* segment : changes.dropped) {
    order_.remove_segment(*segment);
    if (!lost_segments_.try_add_segment(*segment)) index_maintainer_.add_dropped_segment(*segment);
  }
  FinishedTransfers transfers = remote_tier_.finish_transfers(now);
  if (!transfers.uploads.empty() || remote_tier_.get_status(now).upload_count == 0)
    upload_progress_time_ = now;
  for (const FinishedUpload& upload : transfers.uploads) {
    Segment* segment = store_.get_log().find_stored_segment(upload.segment);
    if (segment == nullptr) continue;
    segment->maintenance.is_claimed = false;
    if (remote_tier_.try_drop_local_copy(*segment, now)) {
      order_.move_to_remote(*segment);
    } else {
      remote_tier_.try_drop_remote_copies(*segment);
    }
  }
  for (FinishedRead& read : transfers.reads) read_backs_.add_read(std::move(read));
  store_.get_chains().free_released_chains([&](Chain& chain) {
    store_.discard_chunks(chain, state);
    pinned_chains_.unpin_chain(chain);
  });
  state.live_bytes.add(-store_.get_log().reclaim_slots());
  staged_count_ = subtract_saturating<size_t>(order_.get_count(Group::kOverflow),
                                              store_.get_log().get_status().overflow_head_count);
}

bool SpaceManager::try_start_upload(Segment& segment, TimePoint now) {
  std::unique_ptr<UploadTicket> ticket = remote_tier_.try_reserve_upload(now);
  segment.maintenance.is_claimed =
      ticket &&
      remote_tier_.try_start_upload(std::move(ticket), segment, store_.get_maintenance_state().sealer, now);
  return segment.maintenance.is_claimed;
}

SpaceStatus SpaceManager::get_status(TimePoint now, UnixSeconds unix_now) const {
  const uint32_t slots_per_page = store_.get_geometry().slots_per_page;
  SpaceStatus status{now,
                     unix_now,
                     store_.get_clock().get_time(),
                     store_.get_log().get_status(),
                     {},
                     read_backs_.get_count()};
  const LogStatus& log = status.log;
  const RemoteStatus& remote = status.remote;
  status.release_count = releaser_.get_page_count(log.page_count) * slots_per_page;
  status.remote = remote_tier_.get_status(now, status.release_count);
  status.local_count = (log.page_count * slots_per_page) - status.release_count;
  const auto limit_pipeline = [&](double slot_count) {
    return std::min(static_cast<uint32_t>(slot_count),
                    std::max(kMaxPipelineSlots, kMaxPipelineBytes / store_.get_geometry().segment_bytes));
  };
  const auto get_reserve = [&](uint32_t slot_count, double max_share, double pressure) {
    return 1 + limit_pipeline(slot_count * std::lerp(kMinReserveShare, max_share, pressure));
  };
  status.can_demote = remote.usable_slot_count > 0;
  const double pressure = write_pressure_;
  const double max_share = status.can_demote ? kMaxStagedShare : kMaxReserveShare;
  status.writer_reserve_count = get_reserve(status.local_count, max_share, pressure);
  status.optional_reserve_count = subtract_saturating(
      status.writer_reserve_count, get_reserve(status.local_count, max_share, get_local_pressure(status)));
  status.remote_reserve_count = get_reserve(remote.usable_slot_count, kMaxReserveShare, pressure);
  status.reserve_count = Log::kSpareSlotCount + status.writer_reserve_count +
                         dictionary_maintainer_.get_slot_count(status.local_count);
  status.max_staged_count = std::max(1U, limit_pipeline(log.page_count * slots_per_page * kMaxStagedShare));
  status.capacity_count =
      status.local_count + (remote.page_count * slots_per_page) - status.reserve_count - (log.head_limit / 2);
  if (status.can_demote) {
    status.early_demotion_count =
        std::min(count_unused_slots(status) / 2,
                 get_reserve(status.local_count, max_share, 1) - status.writer_reserve_count);
  }
  status.local_surplus =
      int64_t{log.free_slot_count} + log.draining_slot_count - status.reserve_count - status.release_count;
  status.staged_count = staged_count_;
  status.remote_surplus = int64_t{remote.free_slot_count} - remote.backlogged_slot_count -
                          subtract_saturating(status.staged_count, remote.upload_count) +
                          std::min<int64_t>(remote.directory_surplus, 0);
  status.is_writer_waiting = wait_queue_.has_blocked_writer(log);
  return status;
}

// The slots of both tiers, beyond their reserves, that are free or that compaction is certain to free.
uint32_t SpaceManager::count_unused_slots(const SpaceStatus& status) const {
  const RemoteStatus& remote = status.remote;
  const uint32_t slot_count = status.local_count + remote.usable_slot_count;
  const auto live_count =
      static_cast<uint32_t>(static_cast<double>(store_.get_live_bytes()) /
                            store_.get_geometry().segment_bytes / (1 - CacheUsage::kMaxGarbageShare));
  return subtract_saturating(
      std::max(subtract_saturating(status.log.free_slot_count + remote.free_slot_count, status.release_count),
               subtract_saturating(slot_count,
                                   live_count + store_.count_metadata_slots() + status.log.head_limit)),
      status.reserve_count + status.remote_reserve_count + remote.releasing_slot_count);
}

// Writes alone would lower eviction_share_ only after the cleaner's budget had evicted items that fit.
bool SpaceManager::has_overflow_ended(const SpaceStatus& status) const {
  return static_cast<double>(status.local_surplus - status.early_demotion_count) >
             kMinOverflowShare * status.local_count ||
         (status.now >= eviction_time_ + kTurnoverDuration && utilization_ < kIdleUtilization);
}

void SpaceManager::update_pressure(const SpaceStatus& status) {
  const uint32_t slots_per_page = store_.get_geometry().slots_per_page;
  const double elapsed_seconds = to_seconds(status.now - std::exchange(step_time_, status.now));
  utilization_ =
      std::lerp(was_busy_ ? 1 : 0, utilization_.load(), std::exp(-elapsed_seconds / kUtilizationSeconds));
  has_writer_waited_ |= status.is_writer_waiting;
  if (has_overflow_ended(status)) eviction_share_ = 0;
  const uint64_t count = status.log.client_segment_count;
  if (count == client_segment_count_) return;
  client_segment_time_ = status.now;
  const auto segment_count = static_cast<double>(count - std::exchange(client_segment_count_, count));
  const double decay = std::exp(-segment_count / kPressureSegmentCount);
  const uint64_t evicted_bytes = store_.get_counter(Counter::kEvictedBytes);
  const double share = static_cast<double>(evicted_bytes - std::exchange(evicted_bytes_, evicted_bytes)) /
                       (segment_count * store_.get_geometry().segment_bytes);
  // Over one turnover of the local slots, since compactions and evictions alternate in long runs.
  eviction_share_ =
      std::min(1.0, std::lerp(share, eviction_share_.load(), std::exp(-segment_count / status.local_count)));
  write_pressure_ = std::lerp(has_writer_waited_ ? 1 : 0, write_pressure_.load(), decay);
  has_writer_waited_ = false;
  if (count >= reported_segment_count_ + slots_per_page &&
      status.local_surplus < int64_t{kPressureFreePages} * slots_per_page) {
    reported_segment_count_ = count;
    store_.get_options().callbacks.report_memory_pressure();
  }
}

// The part of write_pressure_ that may take the space of local items. It is 0 unless they can be demoted, or
// the tenant evicts in any case, so that the pressure never starts an eviction.
double SpaceManager::get_local_pressure(const SpaceStatus& status) const {
  if (status.can_demote) return write_pressure_;
  return write_pressure_ * std::clamp((eviction_share_ / kMinOverflowShare) - 1, 0.0, 1.0);
}

// The cleaner's budget: the share of a segment that each cleaning should free. Remote cleaning is limited by
// the link as well as the CPU. The garbage that this tolerates costs fewer items than are evicted in any
// case, so their refills cannot sustain it.
double SpaceManager::get_min_yield(bool is_remote) const {
  if (eviction_share_ < kMinOverflowShare) return 0;
  return (is_remote ? write_pressure_.load() : get_cpu_pressure()) *
         std::min<double>(eviction_share_, kMaxRequiredYield);
}

// Returns true if an epoch has passed.
bool SpaceManager::update_clock(const SpaceStatus& status) {
  const uint64_t capacity_bytes = uint64_t{status.capacity_count} * store_.get_geometry().segment_bytes;
  const auto get_cutoff = [&](Group group) {
    const Segment* segment =
        order_.find_earliest(group, [&](const Segment& other) { return store_.get_log().is_live(other); });
    return segment != nullptr ? std::min(status.time.epoch, segment->deadline.load()) : status.time.epoch;
  };
  const EvictionEpoch local_deadline = std::min(get_cutoff(Group::kClient), get_cutoff(Group::kSurvivor));
  const EvictionEpoch cutoff =
      std::min({local_deadline, get_cutoff(Group::kOverflow), get_cutoff(Group::kRemote)});
  store_.get_clock().set_cutoffs(cutoff, std::clamp(evicted_local_deadline_, cutoff, local_deadline));
  const uint64_t index_bytes = uint64_t{store_.count_metadata_slots()} * store_.get_geometry().segment_bytes;
  if (!store_.get_clock().record_progress(store_.get_counter(Counter::kEvictedBytes), store_.get_live_bytes(),
                                          subtract_saturating(capacity_bytes, index_bytes))) {
    return false;
  }
  advance_epoch(status);
  return true;
}

void SpaceManager::advance_epoch(const SpaceStatus& status) {
  store_.get_clock().advance_epoch();
  const EvictionTime time = store_.get_clock().get_time();
  // The policy compares the cache with an LRU of equally many items, so garbage and tags do not count.
  const uint64_t entry_count = store_.get_entry_count();
  const uint64_t tag_count =
      entry_count * order_.get_count(Group::kRemote) / std::max(1U, status.capacity_count);
  const uint64_t free_count = std::max<int64_t>(0, status.local_surplus + status.remote_surplus);
  const uint64_t capacity_bytes =
      subtract_saturating(store_.get_live_bytes() + (entry_count * kIndexBytesPerEntry),
                          tag_count * kSealTagBytes) +
      (free_count * store_.get_geometry().segment_bytes);
  store_.get_policy().advance_epoch({time.epoch, time.get_horizon(), capacity_bytes});
}

void SpaceManager::drop_segment(Segment& segment) {
  order_.remove_segment(segment);
  remote_tier_.drop_segment(segment, Cause::kCorrupted);
}

// Half of the ids are kept for segments that wait for a grace period or a sweep.
uint32_t SpaceManager::get_page_limit() const {
  return (1U << (kSegmentIdBits - 1)) / store_.get_geometry().slots_per_page;
}

CacheUsage SpaceManager::get_usage(TimePoint now) const {
  const SpaceStatus status = get_status(now, 0);
  const Geometry& geometry = store_.get_geometry();
  const auto count_pages = [&](int64_t slot_count) {
    return static_cast<uint32_t>(std::max<int64_t>(slot_count, 0) / geometry.slots_per_page);
  };
  const float head_count = static_cast<float>(status.log.head_limit) / 2;  // Each is half empty.
  const float local_overhead = static_cast<float>(status.reserve_count) + head_count;
  const float remote_overhead = local_overhead + static_cast<float>(status.remote_reserve_count) + head_count;
  // Items are evicted to restore it. An empty tier can be returned whole.
  const uint32_t remote_reserve_count =
      std::min(status.remote_reserve_count,
               subtract_saturating(status.remote.usable_slot_count, status.remote.free_slot_count));
  const uint32_t index_block_count = store_.count_metadata_slots();
  CacheUsage usage{
      .local_pages = status.log.page_count,
      .remote_pages = status.remote.page_count,
      .index_pages = count_pages(index_block_count + geometry.slots_per_page - 1),
      .free_local_pages = count_pages(status.local_surplus + status.release_count),
      .free_remote_pages =
          count_pages(status.remote_surplus + status.remote.backlogged_slot_count - remote_reserve_count),
      .min_local_pages = get_min_tenant_pages(store_.get_options().size_pages),
      .max_remote_pages = subtract_saturating(get_page_limit(), status.log.page_count),
      .local_overhead_pages = local_overhead / static_cast<float>(geometry.slots_per_page),
      .remote_overhead_pages = remote_overhead / static_cast<float>(geometry.slots_per_page),
      .index_bytes = uint64_t{index_block_count} * geometry.segment_bytes,
      .item_count = store_.get_entry_count(),
      .live_bytes = store_.get_live_bytes(),
  };
  usage.compression_saved_bytes =
      std::llround(static_cast<double>(usage.live_bytes) * saved_bytes_per_live_byte_);
  usage.dictionary_bytes = store_.get_compressor().get_dictionaries().get_memory_bytes();
  usage.dictionary_count = store_.get_compressor().get_dictionaries().get_dictionary_count();
  usage.has_waiting_writer = status.is_writer_waiting;
  usage.has_slow_uploads = wait_queue_.has_slow_uploads(now);
  return usage;
}

}  // namespace memtide
