#include "cache/cleaning_scheduler.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/arithmetic.h"

namespace memtide {
namespace {

// An eviction or a compaction that frees less of its segment is unproductive.
constexpr double kMinProductiveShare = 0.1;
constexpr double kMinCompactedShare = 0.02;
constexpr uint32_t kGarbageSampleCount = 256;

constexpr uint32_t kPhaseUpdateCount = 256;  // Segments, each time one is started.
constexpr uint32_t kMaxReadBackCount = 3;
constexpr uint32_t kMaxRemoteReservePages = 4;
// While a writer waits, this many unproductive blocks raise the penalty by one.
constexpr uint32_t kStalledBlocksPerPenalty = 6 * kBlocksPerPage;

// Sealed overflow segments that may wait in local pages.
uint32_t get_max_staged_count(const LogStatus& log) { return std::clamp(log.page_count / 16, 1U, 8U); }

}  // namespace

CleaningScheduler::CleaningScheduler(Storage& storage, const WriterPressure& pressure)
    : storage_(storage), pressure_(pressure), policy_(hash_integer(1, storage.options.secret)) {}

Space CleaningScheduler::get_reserve(const LogStatus& log) const {
  // A block fills quickly, so one more is kept ready.
  const uint32_t base_count =
      log.segment_size == ExtentSize::kBlock ? 1 : std::min(log.page_count / 512, 16U);
  const uint32_t burst_count = pressure_.burst_block_count / count_blocks(log.segment_size);
  return log.spare + make_space(log.segment_size, base_count + log.filling_head_count + burst_count);
}

CleaningScheduler::Snapshot CleaningScheduler::take_snapshot(TimePoint now, UnixSeconds unix_now) const {
  Snapshot snapshot{now, unix_now, storage_.log.get_status(), storage_.remote_tier.get_status(now)};
  const LogStatus& log = snapshot.log;
  // Uploads cannot use these now, so space is made at other lenders.
  snapshot.remote.free_page_count -= snapshot.remote.backlogged_page_count;
  snapshot.surplus_page_count = log.free.count_pages_beyond(get_reserve(log));
  snapshot.queued_upload_count =
      subtract_saturating(log.get_staged_page_count(), snapshot.remote.upload_count);
  // A tenant whose segments were blocks has yet to free its first whole page.
  const bool has_overflow_page =
      log.get_block_count(Queue::kOverflow) > 0 || (log.free + log.reclaiming).page_count > 0;
  snapshot.can_demote = snapshot.remote.usable_page_count > 0 && has_overflow_page &&
                        now >= pressure_.demotion_resume_time.load();
  return snapshot;
}

Activity CleaningScheduler::run_step(const Snapshot& snapshot, Space index_space) {
  if (snapshot.log.next_sequence != phase_update_sequence_) update_phases(snapshot);
  const bool has_started_read = start_read_back(snapshot);
  if (!cleaner_) {
    if (std::optional<SegmentImage> image = storage_.remote_tier.take_image()) {
      cleaner_.emplace(storage_, policy_, std::move(*image));
    }
  }
  const Activity activity = cleaner_ ? run_cleaner(snapshot) : start_local_cleaning(snapshot, index_space);
  return has_started_read ? Activity::kWorking : activity;
}

// A pass is measured in sequence numbers, from the newest segment to its queue's oldest.
void CleaningScheduler::update_phases(const Snapshot& snapshot) {
  phase_update_sequence_ = snapshot.log.next_sequence;
  const auto get_age = [&](const Segment* segment) {
    return segment != nullptr ? subtract_saturating(phase_update_sequence_, segment->sequence.load()) : 0;
  };
  const std::array pass_lengths{get_age(storage_.log.find_oldest_segment(Queue::kProbation)),
                                get_age(storage_.log.find_oldest_segment(Queue::kMain)),
                                get_age(storage_.remote_tier.find_oldest_segment(snapshot.now))};
  const uint32_t id_count = storage_.segments.get_count();
  for (uint32_t count = std::min(id_count, kPhaseUpdateCount); count > 0; --count) {
    const Segment& segment = storage_.segments.get_segment(next_phase_update_id_++ % id_count);
    const uint64_t pass_length = pass_lengths[static_cast<size_t>(segment.queue.load())] + 1;
    const auto phase = static_cast<uint8_t>(
        std::min<uint64_t>(get_age(&segment) * kPassPhaseCount / pass_length, kPassPhaseCount - 1));
    if (storage_.segments.get_phase(segment.id) != phase) storage_.segments.get_phase(segment.id) = phase;
  }
}

CleaningConditions CleaningScheduler::get_conditions(const Snapshot& snapshot) const {
  const LogStatus& log = snapshot.log;
  const TierState& tier = cleaner_->is_remote() ? remote_ : local_;
  const uint32_t page_count = cleaner_->is_remote() ? snapshot.remote.page_count + 1 : log.page_count;
  const uint32_t pass_count = tier.unproductive_block_count / (page_count * kBlocksPerPage);
  return {
      .now = snapshot.unix_now,
      // A remote item that survives has nowhere else to go, even while the network lags.
      .can_demote = cleaner_->is_remote() ? snapshot.remote.usable_page_count > 0 : snapshot.can_demote,
      .has_remote_space = snapshot.remote.free_page_count > snapshot.queued_upload_count,
      .has_local_space = snapshot.surplus_page_count > log.release_page_count + 1,
      .can_wait = log.reclaiming.block_count > 0 || (snapshot.can_demote && snapshot.remote.upload_count > 0),
      .penalty = pass_count + (tier.stalled_block_count / kStalledBlocksPerPenalty),
  };
}

Activity CleaningScheduler::run_cleaner(const Snapshot& snapshot) {
  const SegmentCleaner::Progress progress = cleaner_->run_step(get_conditions(snapshot));
  if (progress == SegmentCleaner::Progress::kWaiting) return Activity::kWaitingForNetwork;
  if (progress == SegmentCleaner::Progress::kFinished) {
    record_cleaning(snapshot);
    cleaner_.reset();
  }
  return Activity::kWorking;
}

void CleaningScheduler::record_cleaning(const Snapshot& snapshot) {
  TierState& tier = cleaner_->is_remote() ? remote_ : local_;
  const uint32_t cleaned_bytes = cleaner_->get_cleaned_bytes();
  const uint32_t freed_bytes = subtract_saturating(cleaned_bytes, cleaner_->get_retained_bytes());
  const bool is_compaction = cleaner_->get_goal() == CleaningGoal::kCompact;
  const TenantTotals totals{storage_.get_entry_count(), storage_.get_live_bytes(),
                            storage_.get_counter(Counter::kGetHits),
                            storage_.get_counter(Counter::kGetMisses)};
  if (is_compaction) {
    const double record_bytes =
        static_cast<double>(totals.live_bytes + 1) / static_cast<double>(totals.entry_count + 1);
    tier.threshold.record_compaction(freed_bytes, record_bytes, snapshot.now);
  }
  if (freed_bytes > cleaned_bytes * (is_compaction ? kMinCompactedShare : kMinProductiveShare)) {
    tier.unproductive_block_count = tier.stalled_block_count = 0;
  } else {
    (pressure_.stalled_writer_count > 0 ? tier.stalled_block_count : tier.unproductive_block_count) +=
        cleaner_->get_block_count();
  }
  // Compacted items are as old as before, so they do not advance the policy's time.
  policy_.record_cleaning(is_compaction ? freed_bytes : cleaned_bytes, totals,
                          [&](uint64_t hash) -> std::optional<AccessPattern> {
                            Candidates candidates = storage_.index.find(hash);
                            if (!candidates.find_next()) return std::nullopt;
                            return IndexFormat::get_pattern(candidates.get_entry());
                          });
}

bool CleaningScheduler::start_read_back(const Snapshot& snapshot) {
  const RemoteStatus& remote = snapshot.remote;
  RemoteTier& tier = storage_.remote_tier;
  if (remote.read_back_count == 0) is_compacting_remote_ = false;
  if (remote.page_count == 0 || remote.read_back_count >= kMaxReadBackCount) return false;
  if (snapshot.queued_upload_count > remote.free_page_count + remote.read_back_count) {
    if (start_remote_compaction(snapshot)) return true;
    if (Segment* segment = tier.find_oldest_segment(snapshot.now)) {
      return tier.start_read_back(*segment, CleaningGoal::kEvict, snapshot.now);
    }
  }
  // Garbage is compacted ahead of need, so that uploads do not wait for read-backs.
  const uint32_t reserve_pages = std::min(remote.page_count / 64, kMaxRemoteReservePages);
  if (!cleaner_ &&
      snapshot.queued_upload_count + reserve_pages > remote.free_page_count + remote.read_back_count &&
      start_remote_compaction(snapshot)) {
    return true;
  }
  return start_evacuation(snapshot);
}

bool CleaningScheduler::start_evacuation(const Snapshot& snapshot) {
  const RemoteStatus& remote = snapshot.remote;
  RemoteTier& tier = storage_.remote_tier;
  Segment* segment = tier.find_segment_to_release(snapshot.now);
  if (segment == nullptr) return false;
  const LogStatus& log = snapshot.log;
  const bool has_local_space = snapshot.surplus_page_count > remote.read_back_count + 1;
  // Evacuated items wait in local pages, so evacuation keeps pace with the uploads.
  const bool is_paced = remote.usable_page_count > 0
                            ? log.get_staged_page_count() + remote.read_back_count < get_max_staged_count(log)
                            : remote.read_back_count == 0 && !cleaner_;
  if (!has_local_space && (!is_paced || !log.free.is_at_least(log.spare))) return false;
  const bool has_space = has_local_space || remote.free_page_count > snapshot.queued_upload_count;
  const bool is_next_victim = !has_space && segment == tier.find_oldest_segment(snapshot.now);
  return tier.start_read_back(*segment, is_next_victim ? CleaningGoal::kEvict : CleaningGoal::kCompact,
                              snapshot.now);
}

bool CleaningScheduler::start_remote_compaction(const Snapshot& snapshot) {
  Segment* segment = find_garbage(snapshot, SegmentState::kRemote);
  if (segment == nullptr ||
      !storage_.remote_tier.start_read_back(*segment, CleaningGoal::kCompact, snapshot.now)) {
    return false;
  }
  is_compacting_remote_ = true;
  return true;
}

Activity CleaningScheduler::start_local_cleaning(const Snapshot& snapshot, Space index_space) {
  const LogStatus& log = snapshot.log;
  const Space urgent = make_space(ExtentSize::kPage, log.release_page_count) + index_space;
  const uint32_t staged_count = snapshot.can_demote ? log.get_staged_page_count() : 0;
  const Space pending = log.reclaiming + make_space(ExtentSize::kPage, staged_count);
  const Space expected = log.free + pending;
  const Space target = get_reserve(log) + urgent;
  const bool is_pending = pending.block_count > 0;
  const Activity waiting = is_pending ? Activity::kWaitingForNetwork : Activity::kIdle;
  if (expected.is_at_least(target)) return waiting;
  if (expected.page_count < target.page_count && storage_.log.vacate_page()) return Activity::kWorking;
  if (staged_count >= get_max_staged_count(log)) return waiting;
  // Blocks that are being reclaimed may complete a page.
  if (expected.block_count >= target.block_count && log.reclaiming.block_count > 0) return waiting;
  if (!log.free.is_at_least(log.spare) && is_pending) return waiting;

  Segment* segment = find_garbage(snapshot, SegmentState::kLocal);
  const CleaningGoal goal = segment != nullptr ? CleaningGoal::kCompact : CleaningGoal::kEvict;
  if (segment == nullptr) segment = find_local_victim(snapshot);
  if (segment == nullptr) {
    const bool is_urgent =
        urgent.block_count > 0 || pressure_.stalled_writer_count > 0 || !log.free.is_at_least(log.spare);
    if (is_pending) return waiting;
    return is_urgent && storage_.log.seal_heads() ? Activity::kWorking : Activity::kOutOfSegments;
  }
  return start_segment_cleaning(snapshot, *segment, goal);
}

Activity CleaningScheduler::start_segment_cleaning(const Snapshot& snapshot, Segment& segment,
                                                   CleaningGoal goal) {
  if (!storage_.log.is_complete(segment)) return Activity::kWaitingForWorker;
  // Garbage in leased pages is reclaimed before a live item is evicted, too.
  const RemoteStatus& remote = snapshot.remote;
  if (goal == CleaningGoal::kEvict && snapshot.can_demote &&
      remote.free_page_count <= snapshot.queued_upload_count) {
    if (remote.read_back_count < kMaxReadBackCount && start_remote_compaction(snapshot))
      return Activity::kWorking;
    if (remote.read_back_count > 0 && is_compacting_remote_ && !remote.has_congested_lender)
      return Activity::kWaitingForNetwork;
  }
  cleaner_.emplace(storage_, policy_, segment, goal);
  return Activity::kWorking;
}

// Samples evenly spaced ids, so that the cost does not grow with the tenant.
Segment* CleaningScheduler::find_garbage(const Snapshot& snapshot, SegmentState tier) {
  const uint32_t id_count = storage_.segments.get_count();
  Segment* best = nullptr;
  double best_share = (tier == SegmentState::kLocal ? local_ : remote_)
                          .threshold.get_share(snapshot.now, pressure_.stalled_writer_count > 0);
  const uint32_t stride = (id_count / kGarbageSampleCount) + 1;
  for (SegmentId id = hash_integer(++garbage_search_count_, 0) % stride; id < id_count; id += stride) {
    Segment& segment = storage_.segments.get_segment(id);
    if (segment.state != tier || segment.is_claimed() || !segment.is_sealed()) continue;
    const double share = segment.get_garbage_share(snapshot.unix_now);
    if (share < best_share) continue;
    const bool is_readable = tier == SegmentState::kLocal
                                 ? storage_.log.is_complete(segment)
                                 : segment.remote_page.lender->is_usable(snapshot.now) &&
                                       !segment.remote_page.lender->is_congested(snapshot.now);
    if (is_readable) {
      best = &segment;
      best_share = share;
      if (share == 1) break;
    }
  }
  return best;
}

Segment* CleaningScheduler::find_local_victim(const Snapshot& snapshot) {
  const LogStatus& log = snapshot.log;
  const auto find_oldest = [&](Queue queue) { return storage_.log.find_oldest_segment(queue); };
  if (snapshot.remote.usable_page_count == 0) {
    if (Segment* overflow = find_oldest(Queue::kOverflow)) return overflow;
  }
  const uint32_t segment_blocks = count_blocks(log.segment_size);
  const uint32_t probation_count = policy_.get_probation_count(
      (log.get_block_count(Queue::kProbation) + log.get_block_count(Queue::kMain)) / segment_blocks,
      snapshot.remote.usable_page_count * kBlocksPerPage / segment_blocks);
  const uint32_t sealed_count = log.get_sealed_block_count(Queue::kProbation) / segment_blocks;
  bool prefers_probation = sealed_count >= probation_count;
  policy_.set_probation_surplus(sealed_count > 2 * probation_count, snapshot.can_demote);
  if (policy_.is_shifting() && prefers_probation) {  // The older segment goes first, as under LRU.
    const Segment* main = find_oldest(Queue::kMain);
    const Segment* probation = find_oldest(Queue::kProbation);
    prefers_probation = main == nullptr || (probation != nullptr && probation->sequence < main->sequence);
  }
  // A stalled writer does not wait for a long run of surviving segments in one queue.
  if (pressure_.stalled_writer_count > 0 && local_.stalled_block_count / kBlocksPerPage % 2 == 1)
    prefers_probation = !prefers_probation;
  for (const Queue queue : {prefers_probation ? Queue::kProbation : Queue::kMain,
                            prefers_probation ? Queue::kMain : Queue::kProbation}) {
    if (Segment* segment = find_oldest(queue)) return segment;
  }
  return snapshot.can_demote ? nullptr : find_oldest(Queue::kOverflow);
}

}  // namespace memtide
