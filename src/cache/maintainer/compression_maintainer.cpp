#include "cache/maintainer/compression_maintainer.h"

#include <cmath>
#include <utility>

#include "base/prefetch.h"

namespace memtide {
namespace {

constexpr size_t kAttemptedBytesPerStep = 32 * kKiB;
constexpr uint32_t kRecordsPerStep = 2048;
// A record's header gives the next one's address, so the scan cannot overlap its own cache misses.
constexpr uint32_t kScanPrefetchDistance = 2 * kKiB;
// The saved share is an average over this many bytes of values.
constexpr double kSavedShareBytes = kMiB;
constexpr double kMinEffectiveSavedShare = 1.0 / 8;

}  // namespace

void CompressionMaintainer::add_segment(const Segment& segment) {
  if (segment.kind != SegmentKind::kOverflow) open_segments_.push_back(make_handle(segment));
}

CompressionStatus CompressionMaintainer::plan_work(const MaintenanceConditions& conditions) {
  ValueCompressor& compressor = store_.get_compressor();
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
  // Compression starts with a backlog, whose newest values it takes first only in an evicting tenant.
  compressor.set_current_estimates(
      is_needed_ && (compressor.has_current_estimates() || new_cursors_.empty() || conditions.is_evicting));
  const bool has_plain_values = had_plain_values_ || !new_cursors_.empty() ||
                                std::ranges::any_of(started_cursors_, &Cursor::has_new_values);
  const bool has_cursor = !new_cursors_.empty() || !other_cursors_.empty() ||
                          !std::ranges::all_of(started_cursors_, &Cursor::is_running);
  return {.has_work = is_needed_ && has_cursor,
          .frees_slots = has_plain_values && saved_share_ >= kMinEffectiveSavedShare};
}

std::vector<SegmentId> CompressionMaintainer::list_started_segments() const {
  const std::scoped_lock lock(mutex_);
  std::vector<SegmentId> ids;
  ids.reserve(started_cursors_.size());
  for (const Cursor& cursor : started_cursors_) ids.push_back(cursor.segment.id);
  return ids;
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
  if (!is_needed_) return MaintenanceStatus::kIdle;
  auto started = std::ranges::find(started_cursors_, false, &Cursor::is_running);
  if (started == started_cursors_.end()) {
    std::deque<Cursor>& queue = get_queue(!new_cursors_.empty());
    if (queue.empty()) return MaintenanceStatus::kWorking;  // Another thread has taken the last one.
    // The oldest values are the least likely to be overwritten or read, unless they are about to be evicted.
    started = started_cursors_.insert(started, conditions.is_evicting ? queue.back() : queue.front());
    conditions.is_evicting ? queue.pop_back() : queue.pop_front();
  }
  Cursor cursor = *started;
  started->is_running = true;
  ItemCompressor::Backoffs backoffs = backoffs_;
  const DictionaryId dictionary_id = dictionary_id_;
  lock.unlock();

  ItemCompressor compressor(store_, state, conditions, backoffs);
  const Progress progress = compress_records(cursor, compressor);
  if (cursor.has_new_values) store_.get_compressor().add_write_totals(compressor.get_totals());

  lock.lock();
  if (dictionary_id == dictionary_id_) backoffs_ = backoffs;
  record_savings(compressor.get_totals());
  *started = cursor;
  if (progress == Progress::kFinished) started_cursors_.erase(started);
  // The cleaner restores the free slots.
  return progress == Progress::kOutOfSlots ? MaintenanceStatus::kIdle : MaintenanceStatus::kWorking;
}

void CompressionMaintainer::record_savings(const WriteTotalsBySize& totals) {
  double plain_bytes = 0;
  double stored_bytes = 0;
  for (const WriteTotals& total : totals) {
    plain_bytes += static_cast<double>(total.plain_bytes);
    stored_bytes += static_cast<double>(total.stored_bytes);
  }
  had_plain_values_ = plain_bytes > 0;
  if (had_plain_values_)
    saved_share_ =
        std::lerp(1 - (stored_bytes / plain_bytes), saved_share_, std::exp(-plain_bytes / kSavedShareBytes));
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
