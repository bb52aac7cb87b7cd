#include "cache/segment_cleaner.h"

#include <array>
#include <cstring>
#include <mutex>
#include <utility>

namespace memtide {
namespace {

constexpr size_t kPrefetchRecordCount = 32;
// A record's header gives the next one's address, so the scan cannot overlap its own cache misses.
constexpr uint32_t kScanPrefetchDistance = 4 * kKiB;
constexpr uint32_t kMaxPrefetchedRecordBytes = 2 * kKiB;
constexpr size_t kBatchesPerStep = 8;
constexpr uint32_t kMaxBytesPerStep = 256 * kKiB;

}  // namespace

SegmentCleaner::SegmentCleaner(Storage& storage, EvictionPolicy& policy, Segment& segment, CleaningGoal goal)
    : storage_(storage),
      policy_(policy),
      state_(storage.get_maintenance_state()),
      handle_(segment),
      goal_(goal),
      queue_(segment.queue),
      block_count_(count_blocks(segment.extent.size)),
      bytes_(segment.data, segment.used_bytes) {
  segment.set_claimed(true);
}

SegmentCleaner::SegmentCleaner(Storage& storage, EvictionPolicy& policy, SegmentImage image)
    : storage_(storage),
      policy_(policy),
      state_(storage.get_maintenance_state()),
      handle_(image.handle),
      goal_(image.goal),
      queue_(Queue::kOverflow),
      block_count_(kBlocksPerPage),
      image_(std::move(image.bytes)),
      plaintext_(std::make_unique_for_overwrite<char[]>(handle_.get_segment().used_bytes)),
      bytes_(plaintext_.get(), handle_.get_segment().used_bytes) {
  const Segment& segment = handle_.get_segment();
  verified_bytes_ =
      state_.sealer.open_image(*segment.sealing_key, segment.sequence, {image_.get(), bytes_.size()},
                               get_record_framing(), plaintext_.get());
}

SegmentCleaner::Progress SegmentCleaner::run_step(const CleaningConditions& conditions) {
  if (!handle_.is_valid()) return finish_cleaning(/*is_clean=*/false);
  const uint32_t step_end = std::min<uint64_t>(bytes_.size(), offset_ + kMaxBytesPerStep);
  for (size_t batch = 0; batch < kBatchesPerStep && offset_ < step_end; ++batch) {
    std::array<PendingRecord, kPrefetchRecordCount> records;
    size_t count = 0;
    for (uint32_t offset = offset_; count < records.size() && offset < step_end; ++count) {
      const std::optional<Record> record = read_record(offset);
      if (!record) break;
      const uint64_t hash = storage_.hash_key(record->get_key());
      storage_.index.prefetch_for_update(hash);
      policy_.prefetch_item(hash);
      records[count] = {*record, offset, hash};
      if (record->get_size() < kMaxPrefetchedRecordBytes) {
        prefetch_range<PrefetchIntent::kRead>(bytes_.data(), offset + kScanPrefetchDistance,
                                              record->get_size());
      }
      offset += get_stored_size(*record);
    }
    if (count == 0) {  // A corrupt record also hides the start of the next one.
      state_.add_count(Counter::kChecksumFailures);
      return finish_cleaning(/*is_clean=*/false);
    }
    for (const PendingRecord& pending : std::span(records).first(count)) {
      if (!clean_record(pending, conditions)) {
        return std::exchange(is_out_of_space_, true) ? Progress::kWaiting : Progress::kAdvanced;
      }
      is_out_of_space_ = false;
      offset_ += get_stored_size(pending.record);
    }
  }
  return offset_ < bytes_.size() ? Progress::kAdvanced : finish_cleaning(/*is_clean=*/true);
}

std::optional<Record> SegmentCleaner::read_record(uint32_t offset) const {
  if (offset >= verified_bytes_) return std::nullopt;
  return Record(bytes_.data() + offset);
}

bool SegmentCleaner::clean_record(const PendingRecord& pending, const CleaningConditions& conditions) {
  const IndexFormat& format = storage_.format;
  const std::scoped_lock lock(storage_.index.get_lock(pending.hash));
  Candidates candidates = storage_.index.find(pending.hash);
  do {
    if (!candidates.find_next()) return true;  // Overwritten or deleted.
  } while (format.get_segment(candidates.get_entry()) != handle_.get_segment().id ||
           format.get_offset(candidates.get_entry()) != pending.offset);

  Item item;
  pending.record.decode_item(item);
  const uint32_t record_bytes = pending.record.get_size();
  std::optional<IndexEntry> moved_entry;
  if (item.is_expired(conditions.now)) {
    state_.add_count(Counter::kExpiredItems);
  } else {
    const AccessPattern pattern = IndexFormat::get_pattern(candidates.get_entry()) |
                                  (pending.record.is_overwritten() ? kOverwritten : 0);
    if (const auto destination = choose_destination(pending, pattern, conditions)) {
      moved_entry = copy_record(pending, item.expiry, *destination);
      // The attempt has sealed a segment, whose upload `conditions` shows only in the next step.
      if (!moved_entry && (conditions.can_wait || !is_out_of_space_)) return false;
      if (!moved_entry && conditions.can_demote) {  // The other queue has taken the spare page.
        const Queue queue = destination->queue == Queue::kOverflow ? Queue::kMain : Queue::kOverflow;
        moved_entry = copy_record(pending, item.expiry, {queue, destination->pattern});
      }
    }
    if (!moved_entry) {
      storage_.index.add_ghost(pending.hash);
      state_.add_count(Counter::kEvictedItems);
      state_.add_count(Counter::kEvictedBytes, record_bytes);
    }
  }
  // The source is checked after the copy has its reservation: see Log::drop_local_segments.
  if (moved_entry && !handle_.is_valid()) {
    storage_.account_removal(*moved_entry, state_);
    state_.entry_count.add(1);
    return true;
  }
  candidates.get_slot().store(moved_entry.value_or(0), std::memory_order_release);
  if (!moved_entry) state_.entry_count.add(-1);
  return true;
}

std::optional<SegmentCleaner::Destination> SegmentCleaner::choose_destination(
    const PendingRecord& pending, AccessPattern pattern, const CleaningConditions& conditions) {
  const bool is_overflow = queue_ == Queue::kOverflow;
  // Items that are being read stay local, unless they are remote already and no local page is free.
  const bool is_local =
      is_overflow ? conditions.has_local_space : was_read_in_pass(pattern) && conditions.penalty == 0;
  const Queue queue = is_local || !conditions.can_demote ? Queue::kMain : Queue::kOverflow;
  if (goal_ == CleaningGoal::kCompact) return Destination{is_overflow ? queue : queue_, pattern};
  if (queue_ == Queue::kMain && conditions.can_demote) {  // The overflow queue continues the pass.
    if (!was_read_in_pass(pattern)) return Destination{queue, pattern};
    policy_.restart_pass(pending.hash, pattern);
    return Destination{queue, start_next_pass(pattern)};
  }
  const bool is_probation = queue_ == Queue::kProbation;
  const uint32_t penalty = is_probation && conditions.can_demote ? 0 : conditions.penalty;
  const bool is_kept =
      policy_.should_keep_item(pending.hash, pattern, is_probation, pending.record.get_size(), penalty);
  if (!is_kept && !(conditions.can_demote && conditions.has_remote_space)) return std::nullopt;
  // Probation is too short to count as a pass of history.
  const AccessPattern history = is_probation ? pattern & (kReadBeforePass | kOverwritten) : 0;
  return Destination{queue, start_next_pass(pattern) | history};
}

std::optional<IndexEntry> SegmentCleaner::copy_record(const PendingRecord& pending, UnixSeconds expiry,
                                                      Destination destination) {
  const uint32_t record_bytes = pending.record.get_size();
  const bool is_demotion = destination.queue == Queue::kOverflow;
  const uint32_t stored_bytes = record_bytes + (is_demotion ? kSealTagBytes : 0);
  const Reservation space = storage_.log.reserve_for_cleaner(destination.queue, stored_bytes, expiry);
  if (!space) return std::nullopt;
  std::memcpy(space.address, pending.record.data(), record_bytes);
  Record::set_overwritten(space.address, (destination.pattern & kOverwritten) != 0);
  const IndexEntry entry = storage_.format.make_entry(pending.hash, space.segment->id, space.offset,
                                                      stored_bytes, destination.pattern);
  if (is_demotion) space.segment->record_size(entry, stored_bytes);
  state_.add_count(is_demotion ? Counter::kDemotedBytes : Counter::kRelocatedBytes, stored_bytes);
  state_.live_bytes.add(stored_bytes);  // The source's bytes are subtracted when its segment is freed.
  if (is_demotion == is_remote()) retained_bytes_ += stored_bytes;
  return entry;
}

SegmentCleaner::Progress SegmentCleaner::finish_cleaning(bool is_clean) {
  if (is_remote()) {
    storage_.remote_tier.finish_segment(handle_, is_clean);
  } else if (is_clean) {
    storage_.log.free_cleaned_segment(handle_.get_segment());
  }
  return Progress::kFinished;
}

}  // namespace memtide
