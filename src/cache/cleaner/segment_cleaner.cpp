#include "cache/cleaner/segment_cleaner.h"

#include <algorithm>
#include <cstring>
#include <mutex>
#include <utility>

#include "base/prefetch.h"

namespace memtide {
namespace {

constexpr size_t kRecordsPerBatch = 32;
constexpr size_t kBatchesPerStep = 16;
// A record's header gives the next one's address, so the scan cannot overlap its own cache misses.
constexpr uint32_t kScanPrefetchDistance = 4 * kKiB;
// If more of a clean segment has been read, being read says little about its items.
constexpr double kMaxKeptReadShare = 1.0 / 4;

void discard_space(const JobContext& context, const Reservation& space) {
  ItemStore::account_garbage(*space.segment, space.byte_count + space.segment->get_tag_bytes(),
                             context.state);
}

}  // namespace

SegmentCleaner::SegmentCleaner(const Log& log, Segment& segment, const CleaningPlan& plan)
    : segment_(segment),
      is_remote_(segment.state == SegmentState::kRemote),
      is_flushed_(is_remote_ && !log.is_live(segment)),
      plan_(plan) {
  result_.sources = {{make_handle(segment)}};
  if (plan.goal == CleaningGoal::kKeepRead) outcome_ = JobResult::Outcome::kKept;
}

Job::Progress SegmentCleaner::run_step(const JobContext& context) {
  const Log& log = context.store.get_log();
  if (!has_segment(log)) return Progress::kFinished;
  if (is_remote_ && survivors_.empty()) return start_read(context);
  // The uploads that were to free slots for this fetch may have stalled. Its items then stay at their lender.
  if (is_remote_ && position_ == 0 && !context.has_spare_slots)
    return context.can_wait ? Progress::kWaiting : Progress::kFinished;
  if (!is_remote_ && !log.is_complete(segment_)) return Progress::kPolling;
  ItemReviewer reviewer(context, plan_, segment_);
  for (size_t batch = 0; batch < kBatchesPerStep; ++batch) {
    if (pending_records_.empty()) {
      is_remote_ ? list_remote_records(context) : list_local_records(context);
      std::ranges::reverse(pending_records_);
    }
    if (pending_records_.empty()) {
      if (has_segment(log)) result_.sources.front().outcome = outcome_;
      return Progress::kFinished;
    }
    for (; !pending_records_.empty(); pending_records_.pop_back()) {
      const PendingRecord& pending = pending_records_.back();
      if (!(pending.record.is_chunk() ? clean_chunk(context, reviewer, pending)
                                      : clean_record(context, reviewer, pending))) {
        if (plan_.goal == CleaningGoal::kKeepRead) return Progress::kFinished;
        return std::exchange(is_out_of_space_, true) ? Progress::kWaiting : Progress::kAdvanced;
      }
      is_out_of_space_ = false;
    }
  }
  return Progress::kAdvanced;
}

bool SegmentCleaner::has_segment(const Log& log) const {
  const SegmentHandle handle = result_.sources.front().handle;
  return (is_flushed_ ? log.find_stored_segment(handle) : log.find_live_segment(handle)) != nullptr;
}

Job::Progress SegmentCleaner::start_read(const JobContext& context) {
  survivors_ = review_directory(context, plan_, segment_);
  if (!survivors_.empty())
    return reader_.start_reads(context, survivors_) ? Progress::kAdvanced : Progress::kRefused;
  if (has_segment(context.store.get_log())) result_.sources.front().outcome = outcome_;
  return Progress::kFinished;
}

void SegmentCleaner::list_local_records(const JobContext& context) {
  const char* bytes = context.store.get_log().get_slot_address(segment_.slot);
  const uint32_t used_bytes = segment_.get_used_bytes();
  while (pending_records_.size() < kRecordsPerBatch && position_ < used_bytes) {
    PendingRecord& pending = pending_records_.emplace_back(Record(bytes + position_), position_);
    const uint32_t stored_bytes = pending.record.get_size() + segment_.get_tag_bytes();
    if (stored_bytes < kScanPrefetchDistance / 2)
      prefetch_range<PrefetchIntent::kRead>(bytes, position_ + kScanPrefetchDistance, stored_bytes);
    position_ += stored_bytes;
    if (pending.record.is_chunk()) continue;
    pending.hash = context.store.hash_key(pending.record.get_key());
    context.store.get_index().prefetch_for_update(pending.hash);
  }
}

void SegmentCleaner::list_remote_records(const JobContext& context) {
  for (; pending_records_.size() < kRecordsPerBatch && position_ < survivors_.size(); ++position_) {
    const DirectoryRecord& stored = survivors_[position_].record;
    char* bytes = reader_.get_bytes(position_);
    if (bytes == nullptr) {
      outcome_ = JobResult::Outcome::kKept;
    } else if (const std::optional<Record> record = context.remote_tier.decrypt_record(
                   context.state.sealer, segment_, stored.offset, {bytes, stored.stored_bytes})) {
      pending_records_.push_back({*record, stored.offset, stored.digest.hash});
      context.store.get_index().prefetch_for_update(stored.digest.hash);
    } else if (std::exchange(outcome_, JobResult::Outcome::kDamaged) != JobResult::Outcome::kDamaged) {
      context.state.add_count(Counter::kChecksumFailures);
    }
  }
}

bool SegmentCleaner::clean_record(const JobContext& context, ItemReviewer& reviewer,
                                  const PendingRecord& pending) {
  ItemStore& store = context.store;
  const std::scoped_lock lock(store.get_index().get_lock(pending.hash));
  IndexSlot* slot = reviewer.find_slot(pending.hash, pending.offset);
  if (slot == nullptr || !should_move(context, slot->load_entry())) return true;
  Record record = pending.record;
  if (is_remote_) {
    const RecordDirectories& directories = store.get_log().get_directories();
    record = directories.find_record(segment_, pending.offset).value().update_record(record, buffer_);
  }
  const uint32_t source_bytes = pending.record.get_size();
  const UnixSeconds expiry = record.get_expiry();
  const std::optional<EvictionEpoch> deadline =
      reviewer.review_record(*slot, pending.hash, source_bytes, expiry);
  if (!deadline) return true;
  const uint32_t record_bytes = record.get_size();
  const Reservation space =
      reserve_space(context, choose_placement(context, *deadline, slot->load_entry().is_referenced != 0),
                    record_bytes, record_bytes, expiry);
  if (!space) {
    if (should_wait(context)) return false;
    reviewer.evict_record(*slot, pending.hash, source_bytes);
    return true;
  }
  std::memcpy(space.address, record.data(), record_bytes);
  Record(space.address).freeze_item();  // No byte of an overflow segment may change later.
  // The source is checked after the copy has its space: see Log::flush_segments.
  if (!store.get_log().is_live(segment_)) {
    discard_space(context, space);
    return true;
  }
  Segment& target = *space.segment;
  if (record.is_compressed())
    store.get_log().add_compressed_value(target, summarize_frame(record.get_value()));
  IndexEntry entry = slot->load_entry().move_to(
      IndexEntry::make_for_record(target.id, space.offset, record_bytes + target.get_tag_bytes()));
  if (plan_.goal >= CleaningGoal::kDemote) entry.is_referenced = 0;
  store.update_entry(*slot, pending.hash, entry);
  reviewer.account_move(source_bytes);
  if (plan_.goal == CleaningGoal::kKeepRead)
    store.get_log().get_directories().mark_dead(segment_, pending.offset);
  return true;
}

// A chunk can be as large as a segment, so it is copied without the lock. It is split if that fills a tail.
bool SegmentCleaner::clean_chunk(const JobContext& context, ItemReviewer& reviewer,
                                 const PendingRecord& pending) {
  ItemStore& store = context.store;
  Chain* chain = reviewer.find_chain(pending.record.get_chain());
  if (chain == nullptr) return true;
  const uint32_t first_offset = pending.record.get_value_offset();
  std::unique_lock lock(store.get_index().get_lock(chain->hash));
  if (!reviewer.holds_chunk(*chain, first_offset, pending.offset)) return true;
  const std::optional<EvictionEpoch> deadline = reviewer.review_chain(*chain);
  IndexSlot* slot = store.find_chain_slot(*chain);
  IndexEntry entry = slot != nullptr ? slot->load_entry() : IndexEntry{};
  if (!deadline || !should_move(context, entry)) return true;
  const Placement placement = choose_placement(context, *deadline, entry.is_referenced != 0);
  const UnixSeconds expiry = chain->expiry;
  // The last chunk ends the chain's demotion pass.
  if (slot != nullptr && plan_.goal >= CleaningGoal::kDemote &&
      chain->chunks.back().value_offset == first_offset) {
    entry.is_referenced = 0;
    store.update_entry(*slot, chain->hash, entry);
  }
  lock.unlock();

  absl::InlinedVector<Reservation, 3> spaces;
  Chain::Chunks copies;
  std::string_view value = pending.record.get_chunk_value();
  for (uint32_t value_offset = first_offset; !value.empty();) {
    const uint32_t max_bytes = kChunkHeaderBytes + value.size();
    const Reservation space = reserve_space(
        context, placement, std::min(max_bytes, store.get_geometry().min_chunk_bytes), max_bytes, expiry);
    if (!space) break;
    const uint32_t byte_count = space.byte_count - kChunkHeaderBytes;
    value.copy(Record::encode_chunk(space.address, chain->id, value_offset, byte_count), byte_count);
    space.segment->has_chunk = true;
    spaces.push_back(space);
    copies.push_back({space.segment->sequence, space.segment->id, space.offset, value_offset, byte_count});
    value.remove_prefix(byte_count);
    value_offset += byte_count;
  }
  const bool is_waiting = !value.empty() && should_wait(context);
  lock.lock();
  const bool is_current =
      reviewer.holds_chunk(*chain, first_offset, pending.offset) && has_segment(store.get_log());
  if (is_current && value.empty()) {
    store.replace_chunk(*chain, copies);
    reviewer.account_move(pending.record.get_size());
    return true;
  }
  for (const Reservation& space : spaces) discard_space(context, space);
  if (is_current && !is_waiting) reviewer.evict_chain(*chain);
  return !is_waiting;
}

bool SegmentCleaner::should_move(const JobContext& context, IndexEntry entry) const {
  return plan_.goal != CleaningGoal::kKeepRead ||
         (entry.is_referenced != 0 &&
          result_.retained_bytes < kMaxKeptReadShare * context.store.get_geometry().segment_bytes);
}

Placement SegmentCleaner::choose_placement(const JobContext& context, EvictionEpoch deadline,
                                           bool is_referenced) {
  result_.survivor_deadline = std::min(result_.survivor_deadline, deadline);
  const bool is_overflow = segment_.kind == SegmentKind::kOverflow && plan_.goal != CleaningGoal::kKeepRead;
  const bool prefers_overflow = is_overflow ? !context.has_local_space
                                            : plan_.goal == CleaningGoal::kDemoteAll ||
                                                  (plan_.goal == CleaningGoal::kDemote && !is_referenced);
  const SegmentKind kind =
      prefers_overflow && context.can_demote ? SegmentKind::kOverflow : SegmentKind::kSurvivor;
  // A head of their own would never fill, so they join the items that are being demoted now.
  if (is_overflow && plan_.goal >= CleaningGoal::kDemote) return {kind, 0, context.time.epoch, INT32_MAX};
  return context.time.place_survivor(deadline, kind);
}

// Without a free slot, a record goes to a head with another deadline, and then to one of the other tier.
Reservation SegmentCleaner::reserve_space(const JobContext& context, const Placement& placement,
                                          uint32_t min_bytes, uint32_t max_bytes, UnixSeconds expiry) {
  Log& log = context.store.get_log();
  const uint32_t tag_bytes = get_tag_bytes(placement.kind);
  Reservation space;
  do {
    space = log.try_reserve(placement, min_bytes + tag_bytes, max_bytes + tag_bytes);
  } while (!space && log.open_segment(placement, min_bytes + tag_bytes));
  const bool is_overflow = placement.kind == SegmentKind::kOverflow;
  for (const SegmentKind kind :
       {placement.kind, is_overflow ? SegmentKind::kSurvivor : SegmentKind::kOverflow}) {
    if (space || (kind != placement.kind && should_wait(context))) break;
    space = log.try_reserve_anywhere(kind, placement.deadline, min_bytes + get_tag_bytes(kind),
                                     max_bytes + get_tag_bytes(kind));
  }
  if (!space) return space;

  const bool is_demotion = space.segment->kind == SegmentKind::kOverflow;
  context.state.add_count(is_demotion ? Counter::kDemotedBytes : Counter::kRelocatedBytes, space.byte_count);
  context.state.live_bytes.add(space.byte_count);
  if (!is_demotion) result_.retained_bytes += space.byte_count;
  if (expiry != 0) space.segment->schedule_expiry_scan(expiry);
  space.byte_count -= space.segment->get_tag_bytes();
  return space;
}

}  // namespace memtide
