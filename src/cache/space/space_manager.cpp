#include "cache/space/space_manager.h"

#include <algorithm>
#include <utility>

#include "base/arithmetic.h"
#include "cache/cleaner/compression_job.h"
#include "cache/cleaner/expiry_scanner.h"
#include "cache/cleaner/remote_compactor.h"
#include "cache/cleaner/segment_cleaner.h"
#include "cache/cleaner/segment_uploader.h"

namespace memtide {
namespace {

// A further thread joins once the present ones are busy for this share of the time, or for half of it
// while writers wait.
constexpr double kMaxThreadUtilization = 0.75;
// How long an owner that needs its pages waits for uploads, unless the link is the limit.
constexpr Duration kMaxOwnerWait = kMaxWriterWait / 2;

// Compression takes only spare time.
bool is_load(JobKind kind) { return kind != JobKind::kCompress; }
bool is_fetch(JobKind kind) { return kind >= JobKind::kFetchGarbage; }

MaintenanceConditions make_conditions(const SpaceSnapshot& snapshot) {
  const RemoteStatus& remote = snapshot.remote;
  return {.now = snapshot.now,
          .unix_now = snapshot.unix_now,
          .local_count = snapshot.local_count,
          .capacity_count = snapshot.capacity_count,
          .free_count = static_cast<uint32_t>(
              std::max<int64_t>(0, snapshot.local_surplus + snapshot.clean_count + snapshot.upload_count +
                                       remote.free_slot_count - remote.releasing_slot_count)),
          .margin_count = snapshot.wait.margin_count,
          .is_releasing = snapshot.release_count + remote.releasing_slot_count > 0,
          .is_evicting = snapshot.is_evicting};
}

}  // namespace

SpaceManager::SpaceManager(ItemStore& store, PageTransfer& transfer, WaiterList& waiters)
    : store_(store),
      wait_queue_(store, waiters),
      remote_tier_(store.get_geometry(), store.get_options(), store.get_log(), transfer) {
  for (uint32_t index = 0; index < store.get_job_thread_count(); ++index)
    free_thread_indexes_.push_back(store.get_options().worker_count + index);
}

MaintenanceStatus SpaceManager::run_step(TimePoint now, UnixSeconds unix_now,
                                         absl::FunctionRef<MaintenanceStatus()> run_owner_step) {
  std::unique_lock lock(mutex_);
  now_ = std::max(now_, now);
  unix_now_ = unix_now;
  MaintenanceStatus status = std::max(run_bookkeeping(), run_owner_step());
  wait_queue_.notify_writers(lock);
  if (free_thread_indexes_.empty()) return status;
  const uint64_t step_number = ++step_number_;
  const auto is_ready = [&](const ActiveJob& job) {
    return !job.is_running && job.has_transfers && job.step_number < step_number;
  };
  for (auto job = std::ranges::find_if(jobs_, is_ready); job != jobs_.end();
       job = std::ranges::find_if(jobs_, is_ready)) {
    const Job::Progress progress = run_job(lock, job);
    if (progress == Job::Progress::kAdvanced || progress == Job::Progress::kFinished)
      return MaintenanceStatus::kWorking;
    if (progress == Job::Progress::kPolling) status = std::max(status, MaintenanceStatus::kPolling);
  }
  return std::max(status, start_next_job(lock));
}

SpaceSnapshot SpaceManager::take_snapshot() const {
  SpaceSnapshot snapshot = accountant_.take_snapshot(now_, unix_now_);
  if (snapshot.budget.is_overflowing() && now_ < bypass_.time + kTurnoverDuration) {
    BackloggedLenders backlogged = remote_tier_.find_backlogged_lenders(now_);
    // New pages get the time to show that their link suffices.
    if (!snapshot.are_new_pages(backlogged.free_slot_count) ||
        snapshot.remote.page_count <= bypass_.page_count) {
      snapshot.remote.free_slot_count =
          subtract_saturating(snapshot.remote.free_slot_count, backlogged.free_slot_count);
      snapshot.backlogged_lenders = std::move(backlogged.incarnations);
    }
  }
  snapshot.is_evicting = now_ < eviction_time_ + kTurnoverDuration;
  snapshot.is_writer_waiting = wait_queue_.has_blocked_writer(snapshot.log);
  snapshot.pending_block_count = index_maintainer_.count_pending_blocks();
  snapshot.eviction_run_count = eviction_run_count_;
  snapshot.wait = wait_decision_;
  inspector_.describe_findings(snapshot.findings);
  snapshot.findings.compression = compression_;
  snapshot.findings.is_training = dictionary_maintainer_.is_training();
  JobTotals& totals = snapshot.jobs;
  for (const ActiveJob& job : jobs_) {
    const bool is_copying = job.kind >= JobKind::kKeepReadItems && job.has_transfers;
    totals.copying_count += is_copying ? 1 : 0;
    totals.blocked_count += is_copying && !job.is_running ? 1 : 0;
    totals.demotion_count += job.kind == JobKind::kDemote ? 1 : 0;
    totals.drop_count += job.kind == JobKind::kKeepReadItems ? 1 : 0;
    totals.fetch_count += is_fetch(job.kind) ? 1 : 0;
    totals.local_gain += job.local_gain;
    totals.remote_gain += job.remote_gain;
  }
  return snapshot;
}

MaintenanceStatus SpaceManager::run_bookkeeping() {
  store_.apply_due_flush(unix_now_);
  apply_changes();
  SpaceSnapshot snapshot = take_snapshot();
  const uint32_t running_count =
      std::ranges::count_if(jobs_, [](const ActiveJob& job) { return job.is_running && is_load(job.kind); });
  accountant_.record_load(snapshot, running_count + (std::exchange(was_busy_, false) ? 1 : 0));
  drop_released_copies(snapshot);
  const RemoteStatus& remote = snapshot.remote;
  const MaintenanceConditions conditions = make_conditions(snapshot);
  snapshot.findings.compression = compression_ = plan_compression(snapshot);
  ThreadState& state = store_.get_maintenance_state();
  MaintenanceStatus status =
      std::max({inspector_.run_step(snapshot), index_maintainer_.run_step(conditions, state),
                lost_segments_.run_step(state), releaser_.run_step(snapshot)});
  if (status == MaintenanceStatus::kWorking) snapshot = take_snapshot();

  const bool is_full =
      now_ < remote_eviction_time_ + kTurnoverDuration && !snapshot.are_new_pages(remote.free_slot_count);
  wait_decision_ = wait_queue_.decide_wait(snapshot, is_full);
  // The budget's overflow continues while the tenant grows into new pages, where its items may fit.
  is_overflowing_ = snapshot.budget.is_overflowing() &&
                    (snapshot.is_evicting || !snapshot.are_new_pages(remote.free_slot_count));
  wait_decision_.suspends_demotion =
      is_overflowing_ && snapshot.can_demote && now_ < suspension_end_time_.load();
  wait_decision_.bypasses_network |= wait_decision_.suspends_demotion;
  const uint32_t pipelined_count = snapshot.staged_count + snapshot.upload_count;
  if (!is_overflowing_ && pipelined_count > (snapshot.is_writer_waiting ? 0 : snapshot.max_staged_count / 2))
    remote_tier_.set_urgent_until(now_ + kMaxWriterWait);
  status = std::max(status, wait_queue_.wake_writers(snapshot));
  compression_.has_work &=
      snapshot.release_count > 0 || wait_decision_.awaits_compression || !wait_queue_.has_parked_writer();
  // An owner that is out of space would evict items within its size, so those of this tenant go first.
  if (const std::optional<Duration> wait = releaser_.update_owner_wait(snapshot)) {
    wait_decision_.has_waiting_owner = true;
    wait_decision_.bypasses_network |=
        !snapshot.can_demote || remote.is_link_limited || *wait >= kMaxOwnerWait;
    if (!wait_decision_.bypasses_network) status = std::max(status, MaintenanceStatus::kPolling);
  }
  snapshot.is_writer_waiting = wait_queue_.has_blocked_writer(snapshot.log);
  unindexed_chains_.track_progress(snapshot);
  status = std::max(status,
                    replicator_.run_step(
                        now_, remote,
                        {.is_short_of_space = snapshot.is_writer_waiting || wait_decision_.has_waiting_owner,
                         .is_evicting = snapshot.is_evicting,
                         .has_staged_segments = snapshot.staged_count > 0,
                         .has_spare_slots = snapshot.get_remote_surplus() >
                                            snapshot.remote_reserve_count + remote.releasing_slot_count}));
  if (update_clock(snapshot)) status = MaintenanceStatus::kWorking;
  snapshot.time = store_.get_clock().get_time();
  return std::max({status, dictionary_maintainer_.run_step(conditions),
                   recency_maintainer_.run_step(snapshot, eviction_time_)});
}

CompressionStatus SpaceManager::plan_compression(const SpaceSnapshot& snapshot) {
  MaintenanceConditions conditions = make_conditions(snapshot);
  conditions.local_count -=
      std::min(snapshot.optional_count, snapshot.local_count);  // It precedes write-behind.
  // A refused step can leave garbage, whose compaction must not be the reason for a further one.
  const bool has_changed = snapshot.log.free_slot_count > compression_refusal_.free_slot_count ||
                           snapshot.log.client_segment_count != compression_refusal_.client_segment_count ||
                           unix_now_ != compression_refusal_.time;
  CompressionStatus status = compression_maintainer_.plan_work(conditions);
  status.has_work &= has_changed;
  return status;
}

void SpaceManager::apply_changes() {
  Log& log = store_.get_log();
  const FinishedTransfers transfers = remote_tier_.finish_transfers(now_);
  inspector_.check_flush();
  const Log::Changes changes = log.take_changes();
  for (Segment* segment : changes.opened) {
    order_.add_segment(*segment);
    compression_maintainer_.add_segment(*segment);
    // An output has no entry until its job commits them.
    segment->maintenance.is_claimed = segment->state == SegmentState::kRemote;
  }
  for (Segment* segment : changes.dropped) {
    order_.remove_segment(*segment);
    if (!lost_segments_.try_add_segment(*segment)) index_maintainer_.add_dropped_segment(*segment);
  }
  for (const SegmentHandle handle : changes.uncleaned) {
    if (Segment* segment = log.find_stored_segment(handle)) order_.update_group(*segment);
  }
  for (const FinishedUpload& upload : transfers.uploads) {
    Segment* segment = log.find_stored_segment(upload.segment);
    if (segment == nullptr) continue;
    if (releasing_count_ > 0 && remote_tier_.is_draining(*segment))
      remote_tier_.try_drop_remote_copies(*segment);
    order_.update_group(*segment);
  }
  std::ranges::copy(transfers.uploads, std::back_inserter(transfers_.uploads));
  std::ranges::copy(transfers.reads, std::back_inserter(transfers_.reads));
  bool has_running_reader = false;
  for (ActiveJob& job : jobs_) {
    if (!job.is_running) job.has_transfers = job.job->take_transfers(transfers_);
    has_running_reader |= job.is_running && (job.kind == JobKind::kCompactRemote || is_fetch(job.kind));
  }
  if (!has_running_reader) transfers_ = {};

  ThreadState& state = store_.get_maintenance_state();
  store_.get_chains().free_released_chains(store_.get_epochs(), [&](Chain& chain) {
    store_.discard_chunks(chain, state);
    pinned_chains_.unpin_chain(chain);
  });
  state.live_bytes.add(-log.reclaim_slots());
}

// A clean segment leaves a leased page that is being released without a transfer.
void SpaceManager::drop_released_copies(const SpaceSnapshot& snapshot) {
  if (snapshot.remote.releasing_slot_count <=
      std::exchange(releasing_count_, snapshot.remote.releasing_slot_count))
    return;
  const auto clean_segments = order_.get_segments(Group::kClean);
  for (Segment* segment : std::vector(clean_segments.begin(), clean_segments.end())) {
    if (remote_tier_.is_draining(*segment) && remote_tier_.try_drop_remote_copies(*segment))
      order_.update_group(*segment);
  }
}

// Returns true if an epoch has passed.
bool SpaceManager::update_clock(const SpaceSnapshot& snapshot) {
  const auto get_cutoff = [&](std::initializer_list<Group> groups) {
    EvictionEpoch cutoff = snapshot.time.epoch;
    for (const Group group : groups) {
      const Segment* segment =
          order_.find_earliest(group, [&](const Segment& other) { return store_.get_log().is_live(other); });
      if (segment != nullptr) cutoff = std::min(cutoff, segment->deadline.load());
    }
    return cutoff;
  };
  const EvictionEpoch local_deadline = get_cutoff({Group::kClient, Group::kSurvivor});
  const EvictionEpoch cutoff = std::min(
      local_deadline, get_cutoff({Group::kOverflow, Group::kUploading, Group::kClean, Group::kRemote}));
  store_.get_clock().set_cutoffs(cutoff, std::clamp(evicted_local_deadline_, cutoff, local_deadline));
  const uint64_t item_slot_count =
      subtract_saturating(snapshot.capacity_count, store_.count_metadata_slots());
  if (!store_.get_clock().record_progress(store_.get_counter(Counter::kEvictedBytes), store_.get_live_bytes(),
                                          item_slot_count * store_.get_geometry().segment_bytes)) {
    return false;
  }
  advance_epoch(snapshot);
  return true;
}

void SpaceManager::advance_epoch(const SpaceSnapshot& snapshot) {
  store_.get_clock().advance_epoch();
  const EvictionTime time = store_.get_clock().get_time();
  // The policy compares the cache with an LRU of equally many items, so garbage and tags do not count.
  const uint64_t entry_count = store_.get_entry_count();
  const uint64_t tag_count =
      entry_count * order_.get_count(Group::kRemote) / std::max(1U, snapshot.capacity_count);
  const uint64_t free_count =
      std::max<int64_t>(0, snapshot.local_surplus + snapshot.clean_count + snapshot.get_remote_surplus());
  const uint64_t capacity_bytes =
      subtract_saturating(store_.get_live_bytes() + (entry_count * kIndexBytesPerEntry),
                          tag_count * kSealTagBytes) +
      (free_count * store_.get_geometry().segment_bytes);
  const double local_horizon_share = now_ < bypass_.time + kTurnoverDuration
                                         ? std::min(1.0, 1.0 * snapshot.local_count / snapshot.capacity_count)
                                         : 1;
  store_.get_policy().advance_epoch({time.epoch, time.get_horizon(), capacity_bytes, local_horizon_share});
}

// Each further job that copies needs spare slots. Writers get those back if no job can replace them, and a
// release of pages does at once.
void SpaceManager::update_thread_demand(const SpaceSnapshot& snapshot, bool has_job) {
  const double max_utilization = kMaxThreadUtilization / (1 + snapshot.budget.write_pressure);
  const uint32_t thread_count =
      snapshot.wait.awaits_compression && wait_queue_.has_parked_writer()
          ? store_.get_job_thread_count()
          : std::min(1 + static_cast<uint32_t>(accountant_.get_busy_count() / max_utilization),
                     store_.get_job_thread_count());
  thread_demand_ = thread_count;
  const bool needs_slots =
      snapshot.release_count > 0 || (!has_job && jobs_.empty() && snapshot.is_writer_waiting);
  const uint32_t job_count =
      std::clamp(snapshot.jobs.copying_count, needs_slots ? 1 : thread_count, store_.get_job_thread_count());
  if (const uint32_t slot_count = (job_count - 1) * Log::kSpareSlotCount;
      slot_count != snapshot.log.job_slot_count)
    store_.get_log().set_job_slot_count(slot_count);
}

MaintenanceStatus SpaceManager::start_next_job(std::unique_lock<std::mutex>& lock) {
  selector_.start_planning();
  const uint32_t job_slot_count = store_.get_log().get_status().job_slot_count;
  for (JobKinds refused_kinds; !free_thread_indexes_.empty();) {
    SpaceSnapshot snapshot = take_snapshot();
    if (needs_space(snapshot) || inspector_.has_idle_garbage()) {
      const bool has_time =
          compression_.has_work && !snapshot.is_writer_waiting && snapshot.release_count == 0;
      selector_.find_candidates(
          snapshot, has_time ? compression_maintainer_.list_started_segments() : std::vector<SegmentId>());
    }
    const JobPlan plan = plan_next_job(snapshot, refused_kinds);
    update_thread_demand(snapshot, plan.kind > JobKind::kAwaitLentPages);
    if (plan.kind == JobKind::kAwaitLentPages) {
      wait_queue_.await_lent_pages();
      return MaintenanceStatus::kPolling;
    }
    if (plan.kind == JobKind::kNone) {
      if (jobs_.empty() && inspector_.has_idle_garbage() && !selector_.has_current_candidates()) {
        selector_.discard_candidates();  // Segments that are not among them can have more garbage.
        return MaintenanceStatus::kWorking;
      }
      if (jobs_.empty()) inspector_.clear_idle_garbage();
      if (job_slot_count > store_.get_log().get_status().job_slot_count)
        return MaintenanceStatus::kWorking;  // The PageReleaser or a writer may have lacked those slots.
      // The end of a transfer requests maintenance, but neither a timeout nor a grace period does.
      const bool is_polling = snapshot.is_writer_waiting || snapshot.log.has_deferred_work ||
                              store_.get_chains().has_deferred_chains();
      return is_polling ? MaintenanceStatus::kPolling : MaintenanceStatus::kIdle;
    }
    const size_t job_count = jobs_.size();
    if (try_start_job(snapshot, plan)) {
      if (jobs_.size() == job_count) return MaintenanceStatus::kWorking;
      if (run_job(lock, std::prev(jobs_.end())) != Job::Progress::kRefused)
        return MaintenanceStatus::kWorking;
    }
    refused_kinds.set(static_cast<size_t>(plan.kind));
  }
  return MaintenanceStatus::kIdle;
}

bool SpaceManager::try_start_job(const SpaceSnapshot& snapshot, const JobPlan& plan) {
  switch (plan.kind) {
    case JobKind::kDropCleanCopy: {
      Segment* segment = selector_.find_clean_segment(snapshot);
      if (segment != nullptr) drop_clean_copy(*segment);
      return segment != nullptr;
    }
    case JobKind::kKeepReadItems:
      return try_start_cleaner(plan.kind, selector_.find_clean_segment(snapshot), {CleaningGoal::kKeepRead});
    case JobKind::kUpload: {
      Segment* segment = selector_.find_staged_segment();
      std::unique_ptr<UploadTicket> ticket =
          segment != nullptr ? remote_tier_.try_reserve_upload(now_) : nullptr;
      if (ticket == nullptr) return false;
      order_.set_group(*segment, Group::kUploading);
      add_job({plan.kind, std::make_unique<SegmentUploader>(*segment, std::move(ticket))});
      return true;
    }
    case JobKind::kMove:
      return remote_tier_.try_start_move(now_);
    case JobKind::kExpire:
      if (Segment* segment = inspector_.take_expired_segment(unix_now_)) {
        store_.get_log().close_segment(*segment);
        add_job({plan.kind, std::make_unique<ExpiryScanner>(*segment)});
      }
      return true;
    case JobKind::kCompress: {
      MaintenanceConditions conditions = make_conditions(snapshot);
      conditions.can_take_spare_slot = plan.is_required;
      add_job({plan.kind, std::make_unique<CompressionJob>(compression_maintainer_, conditions)});
      return true;
    }
    case JobKind::kCompactLocal:
      return try_start_cleaner(plan.kind, selector_.get_local_garbage().front());
    case JobKind::kDemote:
      eviction_run_count_ = 0;
      return try_start_cleaner(plan.kind, selector_.find_demotion_victim(snapshot, plan.is_required),
                               selector_.plan_demotion());
    case JobKind::kEvictLocal:
    case JobKind::kEvictRemote:
      return try_start_eviction(snapshot, plan.kind);
    case JobKind::kCompactRemote:
      return try_start_compactor(snapshot, plan);
    case JobKind::kFetchGarbage:
    case JobKind::kFetchReleased: {
      // The inspection first drops the flushed segments that have no reader.
      const auto is_eligible = [&](const Segment& segment) {
        return segment.maintenance.is_listed && !segment.maintenance.is_claimed &&
               (store_.get_log().is_live(segment) || !snapshot.findings.is_inspecting);
      };
      Segment* segment = plan.kind == JobKind::kFetchGarbage
                             ? selector_.get_remote_garbage().front()
                             : remote_tier_.find_segment_to_release(now_, is_eligible);
      return segment != nullptr && remote_tier_.can_read(*segment, now_) &&
             try_start_cleaner(plan.kind, segment);
    }
    default:
      return false;
  }
}

bool SpaceManager::try_start_cleaner(JobKind kind, Segment* segment, const CleaningPlan& plan) {
  if (segment == nullptr) return false;
  store_.get_log().close_segment(*segment);
  ActiveJob job{kind, std::make_unique<SegmentCleaner>(store_.get_log(), *segment, plan), plan.goal};
  if (kind != JobKind::kKeepReadItems)
    job.local_gain = kind == JobKind::kDemote || kind == JobKind::kEvictLocal
                         ? 1
                         : selector_.get_garbage_share(*segment) - (is_fetch(kind) ? 1 : 0);
  job.remote_gain = (is_fetch(kind) ? 1 : 0) - (kind == JobKind::kDemote ? 1 : 0);
  add_job(std::move(job));
  return true;
}

bool SpaceManager::try_start_eviction(const SpaceSnapshot& snapshot, JobKind kind) {
  if (snapshot.findings.has_flushed_segments && inspector_.run_step(snapshot) == MaintenanceStatus::kWorking)
    return true;
  if (selector_.discard_outdated_candidates()) return true;
  if (unindexed_chains_.discard_excess(snapshot)) {
    selector_.discard_candidates();
    return true;
  }
  Segment* segment =
      kind == JobKind::kEvictLocal ? selector_.find_local_victim() : selector_.find_remote_victim(snapshot);
  if (segment == nullptr) return false;
  CleaningPlan plan = selector_.plan_eviction(snapshot, *segment);
  eviction_time_ = now_;
  if (kind == JobKind::kEvictRemote) {
    remote_eviction_time_ = now_;
    if (store_.get_options().survivor_policy == SurvivorPolicy::kDrop) plan.max_survivor_share = 0;
    add_job({.kind = kind,
             .job = std::make_unique<DirectoryCleaner>(*segment, plan),
             .goal = plan.goal,
             .remote_gain = 1});
    return true;
  }
  ++eviction_run_count_;
  if (!snapshot.can_await_uploads()) {
    evicted_local_deadline_ = segment->deadline;
    bypass_ = {now_, snapshot.remote.page_count};
  }
  return try_start_cleaner(kind, segment, plan);
}

bool SpaceManager::try_start_compactor(const SpaceSnapshot& snapshot, const JobPlan& plan) {
  std::vector<std::unique_ptr<UploadTicket>> tickets;
  while (tickets.size() < plan.output_count) {
    if (tickets.emplace_back(remote_tier_.try_reserve_upload(now_)) == nullptr) return false;
  }
  std::vector<Segment*> sources;
  // The tickets have left the free slots already.
  auto gain = static_cast<double>(tickets.size());
  for (size_t index = 0; Segment * segment : selector_.get_remote_garbage().first(plan.source_count)) {
    const double share = snapshot.findings.remote_garbage_shares[index++];
    if (share < 1 && !remote_tier_.can_read(*segment, now_)) return false;
    sources.push_back(segment);
    gain += share;
  }
  add_job({.kind = plan.kind,
           .job = std::make_unique<RemoteCompactor>(sources, std::move(tickets)),
           .remote_gain = gain});
  return true;
}

void SpaceManager::add_job(ActiveJob job) {
  for (const JobResult::Source& source : job.job->get_result().sources)
    store_.get_log().get_segment(source.handle.id).maintenance.is_claimed = true;
  jobs_.push_back(std::move(job));
}

void SpaceManager::drop_clean_copy(Segment& segment) {
  // A directory has no such list.
  if (std::vector<ExpiringRecord>& records = segment.maintenance.expiring_records; !records.empty())
    segment.schedule_expiry_scan(std::exchange(records, {}).back().expiry);
  if (!remote_tier_.try_drop_local_copy(segment, now_)) remote_tier_.try_drop_remote_copies(segment);
  order_.update_group(segment);
}

JobContext SpaceManager::make_context(const SpaceSnapshot& snapshot, const ActiveJob& job,
                                      ThreadState& state) {
  // Pinned chains stay in the tier that is being cleaned, which has to free slots all the same.
  const bool is_remote = is_fetch(job.kind) || job.kind == JobKind::kEvictRemote;
  const uint32_t pinnable_count =
      subtract_saturating(snapshot.local_count, snapshot.reserve_count + store_.count_metadata_slots()) +
      (is_remote ? snapshot.remote.usable_slot_count : 0);
  const bool has_other_copier = std::ranges::any_of(jobs_, [](const ActiveJob& other) {
    return other.is_running && other.kind >= JobKind::kKeepReadItems;
  });
  const int64_t coming_count = snapshot.log.reclaiming_slot_count + snapshot.pending_block_count +
                               (selector_.find_clean_segment(snapshot) != nullptr ? 1 : 0) +
                               (snapshot.can_await_uploads() ? snapshot.count_uploads() : 0);
  return {
      .store = store_,
      .remote_tier = remote_tier_,
      .pinned_chains = pinned_chains_,
      .state = state,
      .now = now_,
      .unix_now = unix_now_,
      .time = snapshot.time,
      .max_pinned_bytes = static_cast<uint64_t>(PinnedChains::kMaxShare * pinnable_count) *
                          store_.get_geometry().segment_bytes,
      .can_demote = snapshot.can_await_uploads() || (snapshot.can_demote && job.kind == JobKind::kDemote),
      .has_local_space = snapshot.local_surplus > int64_t{snapshot.log.head_limit} + snapshot.optional_count,
      .has_spare_slots = snapshot.log.free_slot_count >= Log::kSpareSlotCount,
      .can_wait = coming_count > 0 || has_other_copier,
  };
}

Job::Progress SpaceManager::run_job(std::unique_lock<std::mutex>& lock, std::list<ActiveJob>::iterator job) {
  const uint32_t thread_index = free_thread_indexes_.back();
  const SpaceSnapshot snapshot = take_snapshot();
  const JobContext context = make_context(snapshot, *job, store_.get_worker_state(thread_index));
  free_thread_indexes_.pop_back();
  job->is_running = true;
  const bool needs_thread =
      job->step_number == 0 && store_.get_job_thread_count() - free_thread_indexes_.size() < thread_demand_;
  store_.get_epochs().enter_section(thread_index);
  lock.unlock();
  // The next job need not wait for this one's end.
  if (needs_thread) store_.get_options().callbacks.request_maintenance();
  const Job::Progress progress = job->job->run_step(context);
  store_.get_epochs().leave_section(thread_index);
  lock.lock();
  free_thread_indexes_.push_back(thread_index);
  job->is_running = false;
  job->step_number = step_number_;
  was_busy_ |=
      is_load(job->kind) && (progress == Job::Progress::kAdvanced || progress == Job::Progress::kFinished);
  if (job->kind == JobKind::kCompress && progress == Job::Progress::kRefused)
    compression_refusal_ = {snapshot.log.free_slot_count, snapshot.log.client_segment_count, unix_now_};
  if (progress < Job::Progress::kFinished) {
    job->has_transfers = job->job->take_transfers(transfers_);
  } else {
    finish_job(snapshot, *job);
    jobs_.erase(job);
  }
  return progress;
}

void SpaceManager::finish_job(const SpaceSnapshot& snapshot, const ActiveJob& job) {
  // The damage of a segment that fails verification this often is at the lender, and not on the way.
  constexpr uint8_t kMaxDamagedReadCount = 3;
  using Outcome = JobResult::Outcome;
  Log& log = store_.get_log();
  const JobResult& result = job.job->get_result();
  bool has_yield = true;
  if (job.kind >= JobKind::kCompactRemote)
    has_yield = selector_.record_result(snapshot, job.goal,
                                        is_fetch(job.kind) || job.kind <= JobKind::kEvictRemote, result);
  for (const SegmentHandle handle : result.outputs) {
    if (Segment* segment = log.find_stored_segment(handle)) segment->maintenance.is_claimed = false;
  }
  for (const auto& [handle, outcome] : result.sources) {
    Segment* segment = log.find_stored_segment(handle);
    if (segment == nullptr || !segment->maintenance.is_listed) continue;
    Segment::MaintenanceState& state = segment->maintenance;
    state.is_claimed = false;
    state.needs_local_slots |= outcome == Outcome::kNeedsLocalSlots;
    // Nothing is older, so only time can make an item due.
    if (job.goal == CleaningGoal::kEvict && !has_yield && segment->deadline >= snapshot.time.epoch)
      advance_epoch(snapshot);
    // Entries can still refer to a flushed segment. If the flush has interrupted the job, the inspection
    // decides whether the segment stays for its readers.
    if (outcome == Outcome::kEmptied && log.is_live(*segment)) {
      order_.remove_segment(*segment);
      remote_tier_.free_segment(*segment, snapshot.remote_reserve_count + snapshot.staged_count);
    } else if (outcome == Outcome::kEmptied ||
               (outcome == Outcome::kDamaged && ++state.damaged_read_count >= kMaxDamagedReadCount)) {
      order_.remove_segment(*segment);
      remote_tier_.drop_segment(*segment, Cause::kCorrupted);
    } else if (job.kind == JobKind::kEvictRemote) {
      order_.set_deadline(*segment, std::min(std::max(result.survivor_deadline, segment->deadline + 1),
                                             store_.get_clock().get_time().epoch));
    } else if (job.kind == JobKind::kKeepReadItems && log.is_live(*segment)) {
      drop_clean_copy(*segment);
    } else {
      order_.update_group(*segment);
      if (job.kind == JobKind::kExpire) inspector_.check_segment(*segment);
    }
  }
}

CacheUsage SpaceManager::get_usage(TimePoint now) const {
  const SpaceSnapshot snapshot = accountant_.take_snapshot(now, 0);
  CacheUsage usage = accountant_.get_usage(snapshot);
  usage.compression_saved_bytes =
      std::llround(static_cast<double>(usage.live_bytes) * inspector_.get_saved_ratio());
  usage.dictionary_bytes = store_.get_compressor().get_dictionaries().get_memory_bytes();
  usage.dictionary_count = store_.get_compressor().get_dictionaries().get_dictionary_count();
  usage.has_waiting_writer = wait_queue_.has_blocked_writer(snapshot.log);
  usage.has_slow_uploads = wait_queue_.has_slow_uploads(now);
  return usage;
}

}  // namespace memtide
