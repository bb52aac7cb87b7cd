#include "cache/cleaner/expiry_scanner.h"

#include <algorithm>
#include <mutex>

#include "cache/cleaner/item_reviewer.h"
#include "cache/maintainer/directory_scan.h"

namespace memtide {
namespace {

constexpr size_t kRecordsPerStep = 1024;
// A segment is scanned again once this share of it has expired, which bounds the scans in its life. The
// records that expire sooner are listed, in at most a thousandth of its size.
constexpr double kExpiredSharePerScan = 1.0 / 64;
constexpr uint32_t kBytesPerListedRecord = 8 * kKiB;

// A touch can change the expiry in place, under the key's lock.
void remove_if_expired(ItemStore& store, Segment& segment, uint32_t offset, UnixSeconds now,
                       ThreadState& state) {
  const Record record(store.get_log().get_slot_address(segment.slot) + offset);
  const uint64_t hash = store.hash_key(record.get_key());
  const std::scoped_lock lock(store.get_index().get_lock(hash));
  IndexSlot* slot = store.get_index().find_slot(hash, {.tagged_offset = offset, .segment = segment.id});
  if (slot == nullptr) return;
  if (has_expired(record.get_expiry(), now)) {
    store.remove_entry(*slot, hash, Cause::kExpired, state);
  } else if (record.get_expiry() != 0) {
    segment.schedule_expiry_scan(record.get_expiry());
  }
}

}  // namespace

void remove_listed_records(ItemStore& store, Segment& segment, UnixSeconds now, ThreadState& state) {
  std::vector<ExpiringRecord>& records = segment.maintenance.expiring_records;
  for (; !records.empty() && has_expired(records.back().expiry, now); records.pop_back())
    remove_if_expired(store, segment, records.back().offset, now, state);
}

Job::Progress ExpiryScanner::run_step(const JobContext& context) {
  const Log& log = context.store.get_log();
  Segment* segment = log.find_live_segment(result_.sources.front().handle);
  if (segment == nullptr) return Progress::kFinished;
  if (segment->state == SegmentState::kRemote) {
    remove_expired_entries(context.store, context.state, *segment, context.unix_now);
    return Progress::kFinished;
  }
  if (!log.is_complete(*segment)) return Progress::kPolling;
  if (offset_ == 0) {
    start_time_ = context.unix_now;
    // A touch can have given a record an expiry from before the last scan.
    min_expiry_ = std::clamp(segment->expiry_scan_time.exchange(kNeverExpires), 1U,
                             segment->maintenance.scanned_time + 1);
  }
  const char* bytes = log.get_slot_address(segment->slot);
  for (size_t count = 0; count < kRecordsPerStep && offset_ < segment->get_used_bytes(); ++count) {
    const Record record(bytes + offset_);
    if (record.is_chunk()) {
      scan_chunk(context, *segment, record);
    } else if (const UnixSeconds expiry = record.get_expiry(); expiry > context.unix_now) {
      expiring_records_.push_back({expiry, offset_});
    } else if (expiry >= min_expiry_) {
      remove_if_expired(context.store, *segment, offset_, context.unix_now, context.state);
    }
    offset_ += record.get_size() + segment->get_tag_bytes();
  }
  if (offset_ < segment->get_used_bytes()) return Progress::kAdvanced;
  schedule_next_scan(context, *segment);
  return Progress::kFinished;
}

void ExpiryScanner::scan_chunk(const JobContext& context, Segment& segment, Record chunk) {
  ItemReviewer reviewer(context, {}, segment);
  Chain* chain = reviewer.find_chain(chunk.get_chain());
  if (chain == nullptr) return;
  const std::scoped_lock lock(context.store.get_index().get_lock(chain->hash));
  if (reviewer.holds_chunk(*chain, chunk.get_value_offset(), offset_) && reviewer.review_chain(*chain) &&
      chain->expiry > context.unix_now) {
    expiring_records_.push_back({chain->expiry, offset_});
  }
}

void ExpiryScanner::schedule_next_scan(const JobContext& context, Segment& segment) {
  segment.maintenance.scanned_time = start_time_;
  std::ranges::sort(expiring_records_, {}, &ExpiringRecord::expiry);
  const uint32_t segment_bytes = context.store.get_geometry().segment_bytes;
  auto end = expiring_records_.begin();
  for (double expired_bytes = 0; end != expiring_records_.end(); ++end) {
    const Record record(context.store.get_log().get_slot_address(segment.slot) + end->offset);
    expired_bytes += record.get_size();
    if (record.is_chunk() || expired_bytes >= kExpiredSharePerScan * segment_bytes ||
        end - expiring_records_.begin() > segment_bytes / kBytesPerListedRecord) {
      segment.schedule_expiry_scan(end->expiry);
      break;
    }
  }
  segment.maintenance.expiring_records = {std::make_reverse_iterator(end), expiring_records_.rend()};
}

}  // namespace memtide
