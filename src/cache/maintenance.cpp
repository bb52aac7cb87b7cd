#include "cache/maintenance.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "base/arithmetic.h"

namespace memtide {
namespace {

using std::chrono::milliseconds;

// After a writer has timed out waiting for an upload, the cleaner evicts instead of demoting for this long.
constexpr Duration kDemotionPause = milliseconds(20);
// After this a writer evicts an entry, so it must outlast a descheduled maintenance thread.
constexpr Duration kMaxIndexWait = milliseconds(200);

// One attempt uses at most this much of max_page_wait, so that a pause of the process fails no write.
constexpr Duration kMaxCountedAttempt = milliseconds(10);

// A segment with this share of garbage is compacted before any live item is evicted. It bounds the bytes
// copied for each byte freed to 7.
constexpr double kMinGarbageShare = 0.125;
constexpr uint32_t kGarbageSampleCount = 256;

constexpr uint32_t kPhaseUpdateCount = 256;  // Segments, each time one is started.
constexpr uint32_t kMaxReadBackCount = 3;
constexpr uint32_t kMaxRemoteReservePages = 4;
constexpr uint32_t kStalledCleaningsPerPenalty = 6;

// Sealed overflow segments that may wait in local pages.
uint32_t get_max_staged_count(const LogStatus& log) { return std::clamp(log.page_count / 16, 1U, 8U); }

// A worker's read section takes microseconds, unless the worker has been descheduled.
void back_off(uint32_t wait_count) {
  if (wait_count < 16) {
    std::this_thread::yield();
  } else {
    std::this_thread::sleep_for(std::chrono::microseconds(20));
  }
}

}  // namespace

Maintenance::Maintenance(Storage& storage)
    : storage_(storage), policy_(hash_integer(1, storage.options.secret)), index_keeper_(storage) {}

bool Maintenance::run_step(TimePoint now, UnixSeconds unix_now) {
  std::unique_lock lock(mutex_);
  const Activity activity = run_locked_step(now, unix_now);
  lock.unlock();
  if (activity == Activity::kWaitingForWorker) {
    back_off(wait_count_++);
    return true;
  }
  wait_count_ = 0;
  return activity == Activity::kWorking;
}

std::optional<SpareUse> Maintenance::wait_for_page(uint32_t worker_index, TimePoint now,
                                                   UnixSeconds unix_now) {
  const TimePoint start = Clock::now();
  ++stalled_writer_count_;
  std::optional<SpareUse> result;
  uint32_t wait_count = 0;
  Duration waited{};
  for (Duration counted{}; !result && counted < storage_.options.max_page_wait;) {
    Activity activity = Activity::kWaitingForNetwork;
    if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) {
      activity = run_locked_step(now + waited, unix_now);
      if (activity == Activity::kWaitingForNetwork && waited > storage_.options.max_upload_wait) {
        demotion_resume_time_ = now + waited + kDemotionPause;
      }
    }
    const LogStatus log = storage_.log.get_status();
    if (log.free_page_count > kSparePageCount || storage_.log.has_open_segment(worker_index)) {
      result = SpareUse::kForbidden;
      burst_pages_ = std::min({burst_pages_ + 1, (log.page_count + 96) / 128, 32U});
    } else if (activity == Activity::kIdle && log.free_page_count > 0) {
      result = SpareUse::kAllowed;  // Nothing can be cleaned.
    } else if (activity != Activity::kWorking) {
      back_off(wait_count++);
    }
    const Duration previous = std::exchange(waited, Clock::now() - start);
    counted += std::min(waited - previous, kMaxCountedAttempt);
  }
  --stalled_writer_count_;
  storage_.options.callbacks.request_maintenance();
  return result;
}

bool Maintenance::wait_for_index_space(uint64_t hash, uint32_t bucket_count, TimePoint now,
                                       UnixSeconds unix_now) {
  const TimePoint deadline = Clock::now() + kMaxIndexWait;
  const Index& index = storage_.index;
  index_keeper_.request_growth();
  bool has_grown = false;
  for (bool is_freeing_slots = true; is_freeing_slots && !has_grown && Clock::now() < deadline;) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) {
      std::this_thread::yield();
    } else if (index.get_shard_bucket_count(hash) > bucket_count) {
      has_grown = true;
    } else {
      // The end of a resize discards the request, even if the full shard was already in the new table.
      const bool was_resizing = index.is_resizing();
      index_keeper_.request_growth();
      run_locked_step(now, unix_now);
      is_freeing_slots = was_resizing || index_keeper_.is_freeing_slots();
    }
  }
  storage_.options.callbacks.request_maintenance();
  return has_grown;
}

uint32_t Maintenance::get_reserve_pages(const LogStatus& log) const {
  return kSparePageCount + log.filling_head_count + std::min(log.page_count / 512, 16U) + burst_pages_;
}

Maintenance::Activity Maintenance::run_locked_step(TimePoint now, UnixSeconds unix_now) {
  if (now >= next_decay_time_) {
    next_decay_time_ = now + std::chrono::seconds(1);
    burst_pages_ = burst_pages_ * 3 / 4;
  }
  const bool has_transfer_work = storage_.remote_tier.run_transfers(now);
  storage_.get_maintenance_state().live_bytes.add(
      -storage_.log.reclaim_pages(index_keeper_.get_retained_page_count()));
  const Snapshot snapshot = take_snapshot(now, unix_now);
  if (snapshot.log.next_sequence != phase_update_sequence_) update_phases(snapshot);
  const bool has_index_work = index_keeper_.run_step(snapshot.log, snapshot.remote);
  const bool has_started_read = start_read_back(snapshot);
  const Activity activity = run_cleaner(snapshot);
  if (has_transfer_work || has_index_work || has_started_read) return Activity::kWorking;
  return activity != Activity::kWorking && snapshot.log.has_deferred_work ? Activity::kWaitingForWorker
                                                                          : activity;
}

Maintenance::Snapshot Maintenance::take_snapshot(TimePoint now, UnixSeconds unix_now) {
  Snapshot snapshot{now, unix_now, storage_.log.get_status(), storage_.remote_tier.get_status(now)};
  snapshot.unplaced_count =
      subtract_saturating(snapshot.log.get_sealed_count(Queue::kOverflow), snapshot.remote.upload_count);
  snapshot.can_demote = snapshot.remote.usable_page_count > 0 && now >= demotion_resume_time_.load();
  return snapshot;
}

// A pass is measured in sequence numbers, from the newest segment to its queue's oldest.
void Maintenance::update_phases(const Snapshot& snapshot) {
  const uint64_t newest = phase_update_sequence_ = snapshot.log.next_sequence;
  const auto get_age = [&](const Segment* segment) {
    return segment != nullptr ? subtract_saturating(newest, segment->sequence.load()) : 0;
  };
  const std::array pass_lengths{get_age(storage_.log.find_oldest(Queue::kProbation, is_unclaimed)),
                                get_age(storage_.log.find_oldest(Queue::kMain, is_unclaimed)),
                                get_age(storage_.remote_tier.find_oldest(snapshot.now))};
  const uint32_t id_count = storage_.segments.get_count();
  for (uint32_t count = std::min(id_count, kPhaseUpdateCount); count > 0; --count) {
    const Segment& segment = storage_.segments.get_segment(next_phase_update_id_++ % id_count);
    const uint64_t pass_length = pass_lengths[static_cast<size_t>(segment.queue.load())] + 1;
    const auto phase = static_cast<uint8_t>(
        std::min<uint64_t>(get_age(&segment) * kPassPhaseCount / pass_length, kPassPhaseCount - 1));
    if (storage_.segments.get_phase(segment.id) != phase) storage_.segments.get_phase(segment.id) = phase;
  }
}

CleaningConditions Maintenance::get_conditions(const Snapshot& snapshot) const {
  const LogStatus& log = snapshot.log;
  const size_t tier = cleaner_->is_remote() ? 1 : 0;
  const uint32_t lap_count =
      unproductive_counts_[tier] / (cleaner_->is_remote() ? snapshot.remote.page_count + 1 : log.page_count);
  return {
      .now = snapshot.unix_now,
      // A remote item that survives has nowhere else to go, even while the network lags.
      .can_demote = cleaner_->is_remote() ? snapshot.remote.usable_page_count > 0 : snapshot.can_demote,
      .has_remote_space = snapshot.remote.free_page_count > snapshot.unplaced_count,
      .has_local_space = log.free_page_count > get_reserve_pages(log) + log.release_page_count + 1,
      .can_wait = log.reclaiming_page_count > 0 || (snapshot.can_demote && snapshot.remote.upload_count > 0),
      .penalty = lap_count + (stalled_counts_[tier] / kStalledCleaningsPerPenalty),
  };
}

Maintenance::Activity Maintenance::run_cleaner(const Snapshot& snapshot) {
  if (!cleaner_) {
    std::optional<SegmentImage> image = storage_.remote_tier.take_image();
    if (!image) return start_local_cleaning(snapshot);
    cleaner_.emplace(storage_, policy_, std::move(*image));
  }
  const SegmentCleaner::Progress progress = cleaner_->run_step(get_conditions(snapshot));
  if (progress == SegmentCleaner::Progress::kWaiting) return Activity::kWaitingForNetwork;
  if (progress == SegmentCleaner::Progress::kAdvanced) return Activity::kWorking;

  const size_t tier = cleaner_->is_remote() ? 1 : 0;
  if (cleaner_->get_retained_bytes() < cleaner_->get_cleaned_bytes() * 0.9) {
    unproductive_counts_[tier] = stalled_counts_[tier] = 0;
  } else {
    ++(stalled_writer_count_ > 0 ? stalled_counts_ : unproductive_counts_)[tier];
  }
  policy_.record_cleaning(
      cleaner_->get_cleaned_bytes(),
      {storage_.get_entry_count(), storage_.get_live_bytes(), storage_.get_counter(Counter::kGetHits),
       storage_.get_counter(Counter::kGetMisses)},
      [&](uint64_t hash) -> std::optional<AccessPattern> {
        Candidates candidates = storage_.index.find(hash);
        if (!candidates.find_next()) return std::nullopt;
        return IndexFormat::get_pattern(candidates.get_entry());
      });
  cleaner_.reset();
  return Activity::kWorking;
}

bool Maintenance::start_read_back(const Snapshot& snapshot) {
  const RemoteStatus& remote = snapshot.remote;
  RemoteTier& tier = storage_.remote_tier;
  if (remote.read_back_count == 0) is_compacting_remote_ = false;
  if (remote.page_count == 0 || remote.read_back_count >= kMaxReadBackCount) return false;
  if (snapshot.unplaced_count > remote.free_page_count + remote.read_back_count) {
    if (start_remote_compaction(snapshot)) return true;
    if (Segment* segment = tier.find_oldest(snapshot.now)) {
      return tier.start_read_back(*segment, CleaningGoal::kEvict, snapshot.now);
    }
  }
  // Garbage is compacted ahead of need, so that uploads do not wait for read-backs.
  const uint32_t reserve_pages = std::min(remote.page_count / 64, kMaxRemoteReservePages);
  if (!cleaner_ &&
      snapshot.unplaced_count + reserve_pages > remote.free_page_count + remote.read_back_count &&
      start_remote_compaction(snapshot)) {
    return true;
  }
  Segment* segment = tier.find_oldest_to_release(snapshot.now);
  if (segment == nullptr) return false;
  const LogStatus& log = snapshot.log;
  const bool has_local_space = log.free_page_count > get_reserve_pages(log) + remote.read_back_count + 1;
  // Evacuated items wait in local pages, so evacuation keeps pace with the uploads.
  const bool is_paced =
      remote.usable_page_count > 0
          ? log.get_sealed_count(Queue::kOverflow) + remote.read_back_count < get_max_staged_count(log)
          : remote.read_back_count == 0 && !cleaner_;
  if (!has_local_space && (!is_paced || log.free_page_count < kSparePageCount)) return false;
  const bool has_space = has_local_space || remote.free_page_count > snapshot.unplaced_count;
  const bool is_next_victim = !has_space && segment == tier.find_oldest(snapshot.now);
  return tier.start_read_back(*segment, is_next_victim ? CleaningGoal::kEvict : CleaningGoal::kCompact,
                              snapshot.now);
}

bool Maintenance::start_remote_compaction(const Snapshot& snapshot) {
  Segment* segment = find_garbage(snapshot, SegmentState::kRemote);
  if (segment == nullptr ||
      !storage_.remote_tier.start_read_back(*segment, CleaningGoal::kCompact, snapshot.now)) {
    return false;
  }
  is_compacting_remote_ = true;
  return true;
}

Maintenance::Activity Maintenance::start_local_cleaning(const Snapshot& snapshot) {
  const LogStatus& log = snapshot.log;
  const uint32_t urgent_pages = log.release_page_count + (index_keeper_.needs_page() ? 1 : 0);
  const uint32_t staged_count = snapshot.can_demote ? log.get_sealed_count(Queue::kOverflow) : 0;
  const uint32_t pending_pages = log.reclaiming_page_count + staged_count;
  const Activity waiting = pending_pages > 0 ? Activity::kWaitingForNetwork : Activity::kIdle;
  if (log.free_page_count + pending_pages >= get_reserve_pages(log) + urgent_pages) return waiting;
  if (staged_count >= get_max_staged_count(log)) return waiting;
  if (log.free_page_count < kSparePageCount && pending_pages > 0) return waiting;

  Segment* segment = find_garbage(snapshot, SegmentState::kLocal);
  const CleaningGoal goal = segment != nullptr ? CleaningGoal::kCompact : CleaningGoal::kEvict;
  if (segment == nullptr) segment = find_local_victim(snapshot);
  if (segment == nullptr) {
    const bool is_urgent = urgent_pages > 0 || stalled_writer_count_ > 0;
    return is_urgent && pending_pages == 0 && storage_.log.seal_heads() ? Activity::kWorking : waiting;
  }
  if (!storage_.log.is_complete(*segment)) return Activity::kWaitingForWorker;
  // Garbage in leased pages is reclaimed before a live item is evicted, too.
  const RemoteStatus& remote = snapshot.remote;
  if (goal == CleaningGoal::kEvict && snapshot.can_demote &&
      remote.free_page_count <= snapshot.unplaced_count) {
    if (remote.read_back_count < kMaxReadBackCount && start_remote_compaction(snapshot))
      return Activity::kWorking;
    if (remote.read_back_count > 0 && is_compacting_remote_) return Activity::kWaitingForNetwork;
  }
  cleaner_.emplace(storage_, policy_, *segment, goal);
  return Activity::kWorking;
}

// Samples evenly spaced ids, so that the cost does not grow with the tenant.
Segment* Maintenance::find_garbage(const Snapshot& snapshot, SegmentState tier) {
  const uint32_t id_count = storage_.segments.get_count();
  Segment* best = nullptr;
  double best_share = kMinGarbageShare;
  const uint32_t stride = (id_count / kGarbageSampleCount) + 1;
  for (SegmentId id = hash_integer(++garbage_search_count_, 0) % stride; id < id_count; id += stride) {
    Segment& segment = storage_.segments.get_segment(id);
    if (segment.state != tier || segment.is_claimed() || segment.write_offset <= storage_.page_bytes)
      continue;
    const double share = segment.get_garbage_share(snapshot.unix_now);
    if (share < best_share) continue;
    const bool is_readable = tier == SegmentState::kLocal
                                 ? storage_.log.is_complete(segment)
                                 : segment.remote_page.lender->is_usable(snapshot.now);
    if (is_readable) {
      best = &segment;
      best_share = share;
    }
  }
  return best;
}

Segment* Maintenance::find_local_victim(const Snapshot& snapshot) {
  const LogStatus& log = snapshot.log;
  const auto find_oldest = [&](Queue queue) { return storage_.log.find_oldest(queue, is_unclaimed); };
  if (snapshot.remote.usable_page_count == 0) {
    if (Segment* overflow = find_oldest(Queue::kOverflow)) return overflow;
  }
  const uint32_t local_pages = log.get_segment_count(Queue::kProbation) + log.get_segment_count(Queue::kMain);
  const uint32_t probation_pages =
      EvictionPolicy::get_probation_pages(local_pages, snapshot.remote.usable_page_count);
  bool prefers_probation = log.get_sealed_count(Queue::kProbation) >= probation_pages;

  policy_.set_probation_surplus(log.get_sealed_count(Queue::kProbation) > 2 * probation_pages &&
                                !snapshot.can_demote);
  if (policy_.is_shifting() && prefers_probation) {  // The older segment goes first, as under LRU.
    const Segment* main = find_oldest(Queue::kMain);
    const Segment* probation = find_oldest(Queue::kProbation);
    prefers_probation = main == nullptr || (probation != nullptr && probation->sequence < main->sequence);
  }
  // A stalled writer does not wait for a long run of surviving segments in one queue.
  if (stalled_writer_count_ > 0 && stalled_counts_[0] % 2 == 1) prefers_probation = !prefers_probation;
  for (const Queue queue : {prefers_probation ? Queue::kProbation : Queue::kMain,
                            prefers_probation ? Queue::kMain : Queue::kProbation}) {
    if (Segment* segment = find_oldest(queue)) return segment;
  }
  return snapshot.can_demote ? nullptr : find_oldest(Queue::kOverflow);
}

}  // namespace memtide
