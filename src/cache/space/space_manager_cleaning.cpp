// The part of SpaceManager that decides which segment is cleaned next, and how.
#include <algorithm>
#include <utility>

#include "base/arithmetic.h"
#include "cache/space/expired_items.h"
#include "cache/space/space_manager.h"

namespace memtide {
namespace {

// A segment with a share of garbage is compacted before any live item is evicted. The share rises with the
// load, and bounds the bytes that are copied for each one that is freed.
constexpr double kMinLocalGarbageShare = CacheUsage::kMaxGarbageShare / 4;
constexpr double kMinRemoteGarbageShare = CacheUsage::kMaxGarbageShare / 2;
// A cleaning that frees less of its segment has freed almost nothing.
constexpr double kMinYieldShare = 1.0 / 16;
// With this share it is compacted even if no space is needed, so that the memory shows as free.
constexpr double kIdleGarbageShare = 1.0 / 2;

constexpr uint32_t kInspectionsPerStep = 1024;

// A writer waits this long for the slots of an oversized index. The sweep after a flush frees none until it
// ends.
constexpr Duration kMaxIndexShrinkWait = std::chrono::seconds(1);

// While a writer waits, this many cleanings in a row that free almost nothing count as one stall.
constexpr double kCleaningsPerStall = 4;
// A write waits this long for the copying of recently used items, before stalls let the cleaner evict them.
constexpr Duration kMaxCopyWait = kMaxWriterWait / 4;

// Evictions that take all of the CPU must not leave the link idle.
constexpr uint64_t kEvictionsPerDemotion = 4;
// With this Stall::copy_debt, only the items of the current epoch survive an eviction.
constexpr double kMaxCopyDebt = 16;

// Under max_bandwidth, an evacuation fills only one in this many slots of the transfer pipeline beyond the
// bandwidth-delay product, for this long after clients have filled a segment.
constexpr uint32_t kThrottledEvacuationDivisor = 8;
constexpr Duration kWriterActivityDuration = std::chrono::seconds(2);

// The staged segments that have a leased slot, and so will free their local one soon.
int64_t count_uploads(const SpaceStatus& status) {
  const int64_t upload_count = std::max<int64_t>(
      status.remote.upload_count, status.staged_count + std::min<int64_t>(status.remote_surplus, 0));
  return upload_count - (status.is_writer_waiting ? status.remote.suspect_upload_count : 0);
}

// The read-backs in progress, and the staged segments if any of them can be uploaded.
uint32_t count_pending_moves(const SpaceStatus& status) {
  return status.read_back_count + (status.remote.free_slot_count > 0 ? status.staged_count : 0);
}

bool has_idle_link(const SpaceStatus& status) { return status.staged_count < status.max_staged_count / 4; }

// The end of a transfer requests maintenance. Only a waiting writer needs the timeout too.
MaintenanceStatus wait_for_network(const SpaceStatus& status) {
  return status.is_writer_waiting ? MaintenanceStatus::kPolling : MaintenanceStatus::kIdle;
}

// How far a stalled cleaner departs from the order of deadlines, in epochs. Each stall doubles it.
int64_t get_stall_margin(EvictionTime time, double stall) {
  if (stall < 1) return 0;
  return (1 + (time.get_horizon() / SegmentCleaner::kEarlyEvictionDivisor))
         << std::min(static_cast<int>(stall) - 1, kAccessEpochBits + 1);
}

}  // namespace

MaintenanceStatus SpaceManager::run_cleaning(const SpaceStatus& status) {
  if (status.remote.releasing_slot_count > 0 && status.remote_surplus > 0 &&
      remote_tier_.try_start_move(status.now)) {
    return MaintenanceStatus::kWorking;
  }
  const bool has_started_read =
      can_read_back(status) && (free_remote_slot(status) || start_evacuation(status) ||
                                (!status.is_writer_waiting && start_idle_read_back(status)));
  if (has_started_read) return MaintenanceStatus::kWorking;
  // The survivors of a remote segment need local slots too. A waiting writer goes first, unless it needs the
  // leased slot.
  const bool has_waiting_writer = status.is_writer_waiting || status.wait.slot_wait >= kMaxCopyWait;
  const bool is_writers_turn = status.wait.bypasses_network ||
                               (has_waiting_writer && (status.remote_surplus > 0 || !status.can_demote));
  // No eviction restores the spare slots while it is deferred.
  const uint32_t required_count =
      (Log::kSpareSlotCount * (defers_eviction(status) ? 2 : 1)) + status.wait.margin_count;
  if (!cleaner_ && status.log.free_slot_count >= required_count && !is_writers_turn) {
    if (std::optional<SegmentImage> image = read_backs_.take_image()) {
      Segment& segment = store_.get_log().get_segment(image->handle.id);
      const CleaningPlan plan =
          image->evicts ? plan_eviction(status, segment, remote_stall_) : CleaningPlan{};
      cleaner_.emplace(store_, pinned_chains_, segment, plan, std::move(image));
    } else if (read_backs_.get_count() != status.read_back_count) {
      return MaintenanceStatus::kWorking;  // A read has failed, and can be repeated.
    }
  }
  if (cleaner_) return run_cleaner(status);
  // Inspection finds expired items, which go before live ones, but it frees no slot at once. Only it
  // frees flushed segments, and the live ones may have no slot to give.
  const bool frees_first =
      (status.is_writer_waiting || status.wait.bypasses_network) && !has_flushed_segments_;
  const MaintenanceStatus result = frees_first ? free_local_slot(status) : inspect_segments(status);
  if (result == MaintenanceStatus::kWorking) return result;
  return std::max(result, frees_first ? inspect_segments(status) : free_local_slot(status));
}

MaintenanceStatus SpaceManager::run_cleaner(const SpaceStatus& status) {
  // Pinned chains stay in the tier that is being cleaned, which has to free slots all the same.
  const uint32_t pinnable_count =
      subtract_saturating(status.local_count, status.reserve_count + store_.count_metadata_slots()) +
      (cleaner_->is_remote() ? status.remote.usable_slot_count : 0);
  pinned_chains_.max_byte_count =
      static_cast<uint64_t>(PinnedChains::kMaxShare * pinnable_count) * store_.get_geometry().segment_bytes;
  const bool is_uploading = status.can_await_uploads() && count_uploads(status) > 0;
  const SegmentCleaner::Progress progress = cleaner_->run_step({
      .now = status.unix_now,
      // A remote item that survives has nowhere else to go, even while the network lags.
      .can_demote = cleaner_->is_remote()
                        ? status.remote.usable_slot_count > 0
                        : status.can_await_uploads() ||
                              (status.can_demote && cleaner_->get_goal() >= CleaningGoal::kDemote),
      .has_local_space = status.local_surplus > int64_t{status.log.head_limit} + status.early_demotion_count,
      .can_wait = status.log.reclaiming_slot_count + status.pending_block_count > 0 || is_uploading,
      .is_writer_waiting = status.is_writer_waiting,
  });
  if (progress == SegmentCleaner::Progress::kAdvanced) return MaintenanceStatus::kWorking;
  if (progress == SegmentCleaner::Progress::kWaiting) return wait_for_network(status);

  if (cleaner_->is_remote()) read_backs_.finish_read_back();
  if (Segment* segment = store_.get_log().find_stored_segment(cleaner_->get_handle())) {
    segment->maintenance.is_claimed = false;
    const bool is_live = store_.get_log().is_live(*segment);
    // Entries can still refer to a flushed segment. If the flush has interrupted the cleaning, the inspection
    // decides whether the segment stays for its readers.
    if (cleaner_->is_flushed() || (is_live && progress == SegmentCleaner::Progress::kAbandoned)) {
      drop_segment(*segment);
    } else if (is_live && cleaner_->get_goal() != CleaningGoal::kExpire) {
      record_reclaimed_bytes(status, *segment);
      order_.remove_segment(*segment);
      remote_tier_.free_segment(*segment, status.remote_reserve_count + status.staged_count);
    }
  }
  cleaner_.reset();
  local_search_.record_cleaning();
  remote_search_.record_cleaning();
  return MaintenanceStatus::kWorking;
}

// Segments whose items have all been read free nothing, and can follow each other for a whole pass. That pass
// counts as one stall, unless a writer is waiting for it.
void SpaceManager::record_reclaimed_bytes(const SpaceStatus& status, const Segment& segment) {
  if (cleaner_->get_goal() == CleaningGoal::kCompact) return;
  Stall& stall = cleaner_->is_remote() ? remote_stall_ : local_stall_;
  const double yield =
      1 - (static_cast<double>(cleaner_->get_retained_bytes()) / store_.get_geometry().segment_bytes);
  if (const double min_yield = get_min_yield(cleaner_->is_remote());
      cleaner_->get_goal() == CleaningGoal::kEvict)
    stall.copy_debt =
        min_yield > kMinYieldShare ? std::clamp(stall.copy_debt + min_yield - yield, 0.0, kMaxCopyDebt) : 0;
  if (yield > kMinYieldShare) {
    stall = {.copy_debt = stall.copy_debt};
    return;
  }
  stall.earliest_deadline = std::min(stall.earliest_deadline, cleaner_->get_earliest_deadline());
  const double pass_count = std::max<double>(status.capacity_count, 1);
  stall.count += 1 / (status.is_writer_waiting ? kCleaningsPerStall : pass_count);
  stall.eviction_count += 1 / (status.wait.longest_wait >= kMaxCopyWait ? kCleaningsPerStall : pass_count);
  // Nothing is older, so only time can make an item due.
  if (cleaner_->get_goal() == CleaningGoal::kEvict && segment.deadline >= status.time.epoch)
    advance_epoch(status);
}

// From the second stall on, each doubles how early an item can be evicted. After a read of all items, their
// deadlines are far from those of their segments, and the margin must not jump past the earliest ones.
CleaningPlan SpaceManager::plan_eviction(const SpaceStatus& status, const Segment& segment,
                                         const Stall& stall) {
  const EvictionEpoch deadline = segment.deadline;
  EvictionEpoch max_deadline = deadline + get_stall_margin(status.time, stall.eviction_count - 1);
  // The items of this epoch go last.
  if (status.wait.longest_wait < kMaxCopyWait)
    max_deadline = std::max(deadline, std::min(max_deadline, status.time.epoch - 1));
  const EvictionEpoch earliest_deadline = std::clamp(stall.earliest_deadline, deadline, max_deadline);
  const int64_t excess = std::max<int64_t>(get_stall_margin({}, stall.eviction_count - 1) - 1, 0);
  const auto debt_margin = static_cast<int64_t>(static_cast<double>(status.time.epoch - 1 - deadline) *
                                                stall.copy_debt / kMaxCopyDebt);
  return {CleaningGoal::kEvict,
          std::max({deadline, deadline + debt_margin, std::min(max_deadline, earliest_deadline + excess)})};
}

MaintenanceStatus SpaceManager::inspect_segments(const SpaceStatus& status) {
  if (next_inspected_id_ == kNoInspection &&
      (flushed_segments_.check_space(status) ||
       status.unix_now != std::exchange(inspection_time_, status.unix_now))) {
    next_inspected_id_ = kFirstSegmentId;
  }
  if (next_inspected_id_ == kNoInspection) return MaintenanceStatus::kIdle;
  if (next_inspected_id_ == kFirstSegmentId) flushed_segments_.start_inspection();
  const SegmentId end_id = store_.get_log().get_end_id();
  for (uint32_t count = 0; count < kInspectionsPerStep && next_inspected_id_ < end_id; ++count) {
    Segment& segment = store_.get_log().get_segment(next_inspected_id_);
    if (const auto result = inspect_segment(status, segment)) return *result;
    if (const uint32_t used_bytes = segment.get_used_bytes();
        segment.maintenance.is_listed && used_bytes > 0) {
      const double live_bytes = subtract_saturating(used_bytes, segment.dead_bytes.load());
      inspected_live_bytes_ += live_bytes;
      inspected_saved_bytes_ += live_bytes * segment.saved_bytes / used_bytes;
    }
    ++next_inspected_id_;
  }
  if (next_inspected_id_ == end_id) {
    next_inspected_id_ = kNoInspection;
    has_flushed_segments_ = flushed_segments_.finish_inspection();
    saved_bytes_per_live_byte_ =
        std::exchange(inspected_saved_bytes_, 0) / std::max(1.0, std::exchange(inspected_live_bytes_, 0));
  }
  return MaintenanceStatus::kWorking;
}

std::optional<MaintenanceStatus> SpaceManager::inspect_segment(const SpaceStatus& status, Segment& segment) {
  if (!segment.maintenance.is_listed) return std::nullopt;
  if (!store_.get_log().is_live(segment)) {
    // A reply that began before the flush can finish.
    if (segment.state != SegmentState::kDropped && segment.has_chunk) {
      if (!store_.get_log().is_complete(segment)) return MaintenanceStatus::kPolling;
      if (flushed_segments_.try_retain_segment(status, segment)) {
        order_.withdraw_segment(segment);
        return std::nullopt;
      }
    }
    drop_segment(segment);
    return std::nullopt;
  }
  if (segment.maintenance.is_claimed) return std::nullopt;
  if (segment.state == SegmentState::kLocal
          ? remove_expired_records(store_, segment, status.unix_now)
          : remove_expired_entries(store_, store_.get_maintenance_state(), segment, status.unix_now)) {
    return MaintenanceStatus::kWorking;
  }
  const bool is_garbage = segment.is_sealed() && get_garbage_share(segment) >= kIdleGarbageShare;
  if (segment.state == SegmentState::kLocal) {
    if (segment.expiry_scan_time <= status.unix_now) return start_cleaning(segment, {CleaningGoal::kExpire});
    if (is_garbage && status.log.free_slot_count >= Log::kSpareSlotCount) return start_cleaning(segment, {});
  } else if (is_garbage && !std::exchange(has_idle_garbage_, true)) {
    remote_search_.discard_result();
  }
  return std::nullopt;
}

// The inspection leaves these reads to later steps, so that it never waits for the network.
bool SpaceManager::start_idle_read_back(const SpaceStatus& status) {
  if (!has_idle_garbage_) return false;
  Segment* segment = find_remote_garbage(status);
  has_idle_garbage_ = segment != nullptr && get_garbage_share(*segment) >= kIdleGarbageShare;
  return has_idle_garbage_ && read_backs_.start_read_back(*segment, /*evicts=*/false, status.now);
}

MaintenanceStatus SpaceManager::free_local_slot(const SpaceStatus& status) {
  const RemoteStatus& remote = status.remote;
  const int64_t uploading_count = status.can_await_uploads() ? count_uploads(status) : 0;
  const int64_t missing_count = -status.local_surplus - status.log.reclaiming_slot_count - uploading_count;
  // Fills cannot wait for uploads, so their slots are freed early.
  const bool demotes = status.can_await_uploads() && status.remote_surplus > 0;
  if (missing_count + (demotes ? status.early_demotion_count : 0) <= 0)
    return uploading_count > 0 ? wait_for_network(status) : MaintenanceStatus::kIdle;
  if (status.log.free_slot_count < Log::kSpareSlotCount &&
      status.log.reclaiming_slot_count + uploading_count > 0) {
    return wait_for_network(status);
  }
  if (Segment* segment = find_local_garbage(status)) {
    const bool needs_scan = segment->expiry_scan_time <= status.unix_now;
    return start_cleaning(*segment, {needs_scan ? CleaningGoal::kExpire : CleaningGoal::kCompact});
  }
  // A demotion between evictions frees no slot at once, and resets the stall that makes them free one.
  const bool uses_idle_link = eviction_run_count_ >= kEvictionsPerDemotion && status.remote_surplus > 0 &&
                              has_idle_link(status) && status.wait.slot_wait < kMaxCopyWait;
  if (demotes || uses_idle_link) {
    eviction_run_count_ = 0;
    if (status.staged_count >= status.max_staged_count) return wait_for_network(status);
    if (Segment* segment = find_demotion_victim()) {
      return start_cleaning(*segment,
                            {local_stall_.count < 1 ? CleaningGoal::kDemote : CleaningGoal::kDemoteAll});
    }
  } else if (status.can_await_uploads() &&
             (remote.upload_count > 0 || (remote.backlogged_slot_count > 0 && status.release_count == 0) ||
              (status.read_back_count > 0 && status.log.free_slot_count >= Log::kSpareSlotCount))) {
    return wait_for_network(status);  // Free slots, garbage and older items in leased pages go first.
  }
  if (missing_count <= status.optional_reserve_count) return MaintenanceStatus::kIdle;
  if (defers_eviction(status)) return wait_for_network(status);
  if (wait_queue_.try_await_lent_pages(status)) return MaintenanceStatus::kPolling;
  if (discard_unindexed_chains(status)) return MaintenanceStatus::kWorking;
  Segment* segment = find_local_victim(local_stall_);
  if (segment == nullptr) return MaintenanceStatus::kIdle;
  eviction_time_ = status.now;
  ++eviction_run_count_;
  if (!status.can_await_uploads()) evicted_local_deadline_ = segment->deadline;
  return start_cleaning(*segment, plan_eviction(status, *segment, local_stall_));
}

MaintenanceStatus SpaceManager::start_cleaning(Segment& segment, CleaningPlan plan) {
  store_.get_log().close_segment(segment);
  if (!store_.get_log().is_complete(segment)) return MaintenanceStatus::kPolling;
  segment.maintenance.is_claimed = true;
  cleaner_.emplace(store_, pinned_chains_, segment, plan);
  return MaintenanceStatus::kWorking;
}

// Survivors wait in local slots, so read-backs keep pace with the uploads.
bool SpaceManager::can_read_back(const SpaceStatus& status) {
  return status.remote.page_count > 0 && count_pending_moves(status) < status.max_staged_count;
}

// Leased slots are freed ahead of need, so that uploads do not wait for read-backs.
bool SpaceManager::free_remote_slot(const SpaceStatus& status) {
  const RemoteStatus& remote = status.remote;
  const auto is_short = [&](int64_t extra_count) {
    return status.local_surplus <= status.log.head_limit + extra_count &&
           status.remote_surplus + status.read_back_count < status.remote_reserve_count + extra_count;
  };
  if (remote.usable_slot_count == 0 || !is_short(status.early_demotion_count)) return false;
  if (Segment* segment = find_remote_garbage(status)) {
    return read_backs_.start_read_back(*segment, /*evicts=*/false, status.now);
  }
  if (!is_short(0)) return false;
  // A writer waits for the free slots behind a busy link.
  if (status.can_await_uploads() &&
      status.remote_surplus + status.read_back_count + remote.backlogged_slot_count >=
          status.remote_reserve_count) {
    return false;
  }
  Segment* segment = find_remote_victim(status);
  if (segment == nullptr || SegmentOrder::choose_earlier(segment, find_local_victim({})) != segment ||
      defers_eviction(status) || find_local_garbage(status) != nullptr ||
      wait_queue_.try_await_lent_pages(status)) {
    return false;
  }
  if (discard_unindexed_chains(status)) return true;
  eviction_time_ = remote_eviction_time_ = status.now;
  return read_backs_.start_read_back(*segment, /*evicts=*/true, status.now);
}

bool SpaceManager::defers_eviction(const SpaceStatus& status) {
  const int64_t missing_count =
      status.remote.releasing_slot_count - status.local_surplus - std::max<int64_t>(status.remote_surplus, 0);
  if (status.pending_block_count > 0 && status.pending_block_count >= missing_count &&
      status.wait.slot_wait < kMaxIndexShrinkWait) {
    return true;
  }
  // While free slots are delayed, items are evicted for a writer or a page's owner, but not for a reserve.
  return status.get_delayed_slot_count() > 0 && !status.wait.bypasses_network && status.release_count == 0;
}

bool SpaceManager::discard_unindexed_chains(const SpaceStatus& status) {
  if (!unindexed_chains_.discard_excess(status)) return false;
  local_search_.discard_result();
  remote_search_.discard_result();
  return true;
}

bool SpaceManager::start_evacuation(const SpaceStatus& status) {
  const RemoteStatus& remote = status.remote;
  if (remote.releasing_slot_count == 0) return false;
  Segment* segment = remote_tier_.find_segment_to_release(
      status.now, [&](const Segment& candidate) { return is_cleanable(candidate); });
  if (segment != nullptr && status.remote_surplus > 0) return false;
  if (segment == nullptr) {
    segment = remote_tier_.find_segment_to_release(
        status.now, [](const Segment& candidate) { return !candidate.maintenance.is_claimed; });
  }
  if (segment == nullptr) return false;
  // Under max_bandwidth, survivors must not take the writers' local slots. One read-back for each client
  // segment keeps writers from starving the evacuation.
  if (remote.is_throttled && status.now < client_segment_time_ + kWriterActivityDuration &&
      status.log.client_segment_count == evacuation_client_segment_count_ &&
      count_pending_moves(status) >
          (status.max_staged_count / kThrottledEvacuationDivisor) + remote.bandwidth_delay_count) {
    return false;
  }
  const int64_t space_count = std::max<int64_t>(status.local_surplus, 0) + status.remote_surplus;
  // A flushed segment that an inspection has left has readers. Its chains take only free space.
  if (!store_.get_log().is_live(*segment)) {
    return next_inspected_id_ == kNoInspection && space_count > status.read_back_count &&
           read_backs_.start_read_back(*segment, /*evicts=*/false, status.now);
  }
  // Items that the release will push out in any case are not moved first.
  const uint32_t pending_count =
      status.read_back_count + status.get_delayed_slot_count() + status.pending_block_count;
  const bool evicts = order_.is_among_earliest(*segment, remote.releasing_slot_count - space_count -
                                                             pending_count - remote.move_count) &&
                      find_remote_garbage(status) == nullptr && find_local_garbage(status) == nullptr;
  // Others wait for delayed slots, and for the space that read-backs in progress are making. So do the
  // survivors of an eviction if leased slots remain: they would take the last local slots, and force out
  // newer local items.
  if ((!evicts || remote.usable_slot_count > 0) && space_count <= status.read_back_count && pending_count > 0)
    return false;
  // With one spare slot left no image is cleaned, so a local segment of any age would be evicted. The cleaner
  // first restores a free slot, in the order of deadlines. A waiting writer would take each such slot.
  if (remote.usable_slot_count > 0 && space_count <= 0 &&
      status.log.free_slot_count <= Log::kSpareSlotCount && !status.is_writer_waiting &&
      status.release_count == 0)
    return false;
  evacuation_client_segment_count_ = status.log.client_segment_count;
  return read_backs_.start_read_back(*segment, evicts, status.now);
}

// The tail that the next record did not fit in is no garbage, since a copy would leave one too.
double SpaceManager::get_garbage_share(const Segment& segment) const {
  const uint32_t segment_bytes = store_.get_geometry().segment_bytes;
  const uint32_t used_bytes = segment.get_used_bytes();
  const double live_bytes =
      subtract_saturating(used_bytes, segment.dead_bytes.load(std::memory_order_relaxed));
  const uint32_t tail_bytes = segment_bytes - used_bytes;
  const bool is_full = tail_bytes < store_.get_geometry().max_record_bytes + kSealTagBytes;
  return 1 - (live_bytes / (is_full ? used_bytes : segment_bytes));
}

// Also returns a segment that is due for its expiry scan, unless a writer has waited long for such scans.
Segment* SpaceManager::find_local_garbage(const SpaceStatus& status) {
  const bool can_demote_now =
      status.can_await_uploads() &&
      status.remote_surplus - status.remote.releasing_slot_count >= status.remote_reserve_count;
  // Demotion loses no item. Without it, a cache of the local size would be evicting.
  const bool has_alternative =
      can_demote_now || (status.wait.bypasses_network &&
                         store_.get_live_bytes() / store_.get_geometry().segment_bytes > status.local_count);
  const double pressure = can_demote_now && has_idle_link(status) &&
                                  status.log.client_slot_count <
                                      (status.early_demotion_count / 2) + (status.is_writer_waiting ? 1 : 0)
                              ? 1
                              : get_cpu_pressure();
  const double min_share =
      std::max(kMinLocalGarbageShare,
               has_alternative ? pressure * kMaxRequiredYield : get_min_yield(/*is_remote=*/false));
  return local_search_.find_segment([&](const Segment& segment) {
    if (!segment.maintenance.is_listed || segment.state != SegmentState::kLocal || !segment.is_sealed())
      return 0.0;
    const double share = get_garbage_share(segment);
    const bool needs_scan =
        segment.expiry_scan_time <= status.unix_now && status.wait.slot_wait < kMaxWriterWait;
    return (share >= min_share || needs_scan) && frees_slot(segment) ? std::max(share, min_share) : 0;
  });
}

Segment* SpaceManager::find_remote_garbage(const SpaceStatus& status) {
  const double min_share =
      std::max(kMinRemoteGarbageShare * (1 + write_pressure_), get_min_yield(/*is_remote=*/true));
  return remote_search_.find_segment([&](const Segment& segment) {
    if (!segment.maintenance.is_listed || segment.state != SegmentState::kRemote) return 0.0;
    const double share = get_garbage_share(segment);
    return share >= min_share && is_readable(segment, status.now) &&
                   !store_.get_log().get_remote_location(segment).lender->is_congested(status.now)
               ? share
               : 0;
  });
}

// The cleaner packs items that are being read together. A writer does not wait for a long run of such
// segments, if a client segment is older than all the items that the run has kept.
Segment* SpaceManager::find_local_victim(const Stall& stall) const {
  const auto is_eligible = [&](const Segment& segment) { return frees_slot(segment); };
  Segment* client = order_.find_earliest(Group::kClient, is_eligible);
  Segment* victim = client;
  for (const Group group : {Group::kSurvivor, Group::kOverflow}) {
    victim = SegmentOrder::choose_earlier(victim, order_.find_earliest(group, is_eligible));
  }
  // Pinned chains can move from one open segment to the next without an end.
  if (client != nullptr && client->deadline == victim->deadline && !victim->is_sealed()) return client;
  const EvictionTime time = store_.get_clock().get_time();
  const bool skips_run = client != nullptr && client->is_sealed() &&
                         client->deadline < std::min({victim->deadline + get_stall_margin(time, stall.count),
                                                      stall.earliest_deadline, time.epoch});
  return skips_run ? client : victim;
}

// A segment that fills slowly has recent items too, so it goes to the back until it has not grown for a lap.
// An overflow segment that stays open for that long is merged into another.
Segment* SpaceManager::find_demotion_victim() {
  const auto is_eligible = [&](const Segment& segment) {
    return frees_slot(segment) && !(segment.kind == SegmentKind::kOverflow && segment.is_sealed());
  };
  while (Segment* segment = order_.find_oldest(is_eligible)) {
    const uint32_t used_bytes = segment->get_used_bytes();
    if ((segment->kind == SegmentKind::kClient && segment->is_sealed()) ||
        std::exchange(segment->maintenance.requeued_bytes, used_bytes) == used_bytes) {
      return segment;
    }
    order_.requeue_segment(*segment);
  }
  return nullptr;
}

// A segment in a page that is being released frees no slot for survivors or writers.
Segment* SpaceManager::find_remote_victim(const SpaceStatus& status) {
  const auto is_eligible = [&](const Segment& segment) { return is_readable(segment, status.now); };
  if (status.remote.releasing_slot_count == 0) return order_.find_earliest(Group::kRemote, is_eligible);
  return order_.find_earliest_retained(
      [&](const Segment& segment) { return remote_tier_.is_draining(segment); }, is_eligible);
}

bool SpaceManager::is_cleanable(const Segment& segment) const {
  return !segment.maintenance.is_claimed && store_.get_log().is_live(segment);
}

// A segment in a page that is being released is moved instead.
bool SpaceManager::frees_slot(const Segment& segment) const {
  return is_cleanable(segment) && !store_.get_log().is_draining(segment);
}

// One lender's queue must not hold all of the tenant's transfers.
bool SpaceManager::is_readable(const Segment& segment, TimePoint now) const {
  if (!is_cleanable(segment)) return false;
  const Lender& lender = *store_.get_log().get_remote_location(segment).lender;
  return lender.is_usable(now) && !lender.should_defer_transfers(now);
}

}  // namespace memtide
