#include "cache/maintainer/compression_maintainer.h"

#include <utility>

#include "base/prefetch.h"

namespace memtide {
namespace {

constexpr size_t kAttemptedBytesPerStep = 32 * kKiB;
constexpr uint32_t kRecordsPerStep = 2048;
// A record's header gives the next one's address, so the scan cannot overlap its own cache misses.
constexpr uint32_t kScanPrefetchDistance = 2 * kKiB;

}  // namespace

void CompressionMaintainer::add_segment(const Segment& segment) {
  if (segment.kind != SegmentKind::kOverflow) open_segments_.push_back(make_handle(segment));
}

bool CompressionMaintainer::plan_work(const MaintenanceConditions& conditions) {
  const ValueCompressor& compressor = store_.get_compressor();
  const std::scoped_lock lock(mutex_);
  queue_complete_segments();
  for (std::deque<Cursor>* queue : {&new_cursors_, &other_cursors_}) {
    // Not by local_count, which a pending release lowers far below the live segments.
    if (queue->size() <= 2 * size_t{store_.get_log().get_end_id()}) continue;
    std::erase_if(*queue, [&](const Cursor& cursor) {
      return store_.get_log().find_local_records(cursor.segment).empty();
    });
  }
  if (const DictionaryId id = compressor.get_dictionaries().get_active_id();
      id != std::exchange(dictionary_id_, id) && id != 0) {
    queue_all_segments();
  }
  const double used_count =
      (static_cast<double>(store_.get_live_bytes()) / store_.get_geometry().segment_bytes) +
      store_.count_metadata_slots();
  is_needed_ = compressor.is_enabled() &&
               used_count >= kMaxPlainOccupancy * std::min(conditions.local_count, conditions.capacity_count);
  return is_needed_ && !(new_cursors_.empty() && other_cursors_.empty());
}

void CompressionMaintainer::queue_complete_segments() {
  const Log& log = store_.get_log();
  std::erase_if(open_segments_, [&](SegmentHandle handle) {
    const Segment* segment = log.find_live_segment(handle);
    if (segment == nullptr) return true;
    if (!log.is_complete(*segment)) return false;
    const bool has_new_values = segment->kind == SegmentKind::kClient;
    get_queue(has_new_values).push_back({handle, 0, has_new_values});
    return true;
  });
}

// The new dictionary may shrink values that the last one could not, and lets that one be freed.
void CompressionMaintainer::queue_all_segments() {
  const Log& log = store_.get_log();
  backoffs_ = {};
  other_cursors_.clear();
  for (SegmentId id = kFirstSegmentId; id < log.get_end_id(); ++id) {
    if (log.get_address(id) == nullptr) continue;
    const Segment& segment = log.get_segment(id);
    if (segment.kind != SegmentKind::kOverflow && log.is_complete(segment))
      other_cursors_.push_back({make_handle(segment)});
  }
}

MaintenanceStatus CompressionMaintainer::run_step(const MaintenanceConditions& conditions,
                                                  ThreadState& state) {
  std::unique_lock lock(mutex_);
  std::deque<Cursor>& queue = get_queue(!new_cursors_.empty());
  if (!is_needed_ || queue.empty()) return MaintenanceStatus::kIdle;
  // The oldest values are the least likely to be overwritten or read, unless they are about to be evicted.
  const bool takes_newest = conditions.is_evicting;
  Cursor cursor = takes_newest ? queue.back() : queue.front();
  takes_newest ? queue.pop_back() : queue.pop_front();
  ItemCompressor::Backoffs backoffs = backoffs_;
  const DictionaryId dictionary_id = dictionary_id_;
  lock.unlock();

  ItemCompressor compressor(store_, state, conditions, backoffs);
  const Progress progress = compress_records(cursor, compressor);
  if (cursor.has_new_values) store_.get_compressor().add_write_totals(compressor.get_totals());

  lock.lock();
  if (dictionary_id == dictionary_id_) backoffs_ = backoffs;
  if (progress != Progress::kFinished) queue.insert(takes_newest ? queue.end() : queue.begin(), cursor);
  // The cleaner restores the free slots.
  return progress == Progress::kOutOfSlots ? MaintenanceStatus::kIdle : MaintenanceStatus::kWorking;
}

CompressionMaintainer::Progress CompressionMaintainer::compress_records(Cursor& cursor,
                                                                        ItemCompressor& compressor) const {
  const std::span<const char> records = store_.get_log().find_local_records(cursor.segment);
  const Segment& segment = store_.get_log().get_segment(cursor.segment.id);
  if (segment.dead_bytes >= records.size()) return Progress::kFinished;
  for (uint32_t count = 0; cursor.offset < records.size(); ++count) {
    if (count == kRecordsPerStep || compressor.get_attempted_bytes() >= kAttemptedBytesPerStep)
      return Progress::kAdvanced;
    const Record record(records.data() + cursor.offset);
    if (record.get_size() < kScanPrefetchDistance / 2)
      prefetch_range(records.data(), cursor.offset + kScanPrefetchDistance, record.get_size());
    if (!compressor.compress_record(segment, cursor.offset, record)) return Progress::kOutOfSlots;
    cursor.offset += record.get_size();
  }
  return Progress::kFinished;
}

}  // namespace memtide
