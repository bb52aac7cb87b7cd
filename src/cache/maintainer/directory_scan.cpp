#include "cache/maintainer/directory_scan.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace memtide {
namespace {

constexpr size_t kPrefetchDistance = 16;
// A directory is scanned again once this share of its records or of its segment's bytes has expired, which
// bounds the scans in its life.
constexpr size_t kExpiredShareDivisor = 64;

// Calls `visit` under the key's lock for each of `records` that still has an entry.
void visit_entries(Index& index, const Segment& segment, std::span<const DirectoryRecord> records,
                   absl::FunctionRef<void(const DirectoryRecord&, IndexSlot&)> visit) {
  for (size_t position = 0; position < records.size(); ++position) {
    if (position + kPrefetchDistance < records.size())
      index.prefetch_for_update(records[position + kPrefetchDistance].digest.hash);
    const DirectoryRecord& record = records[position];
    if (record.is_chunk()) continue;
    const std::scoped_lock lock(index.get_lock(record.digest.hash));
    if (IndexSlot* slot =
            index.find_slot(record.digest.hash, {.tagged_offset = record.offset, .segment = segment.id})) {
      visit(record, *slot);
    }
  }
}

// Likewise for each indexed chain that still has one of `records` as a chunk. Its id may have been reused.
void visit_chains(ItemStore& store, const Segment& segment, std::span<const DirectoryRecord> records,
                  absl::FunctionRef<void(Chain&, IndexSlot&)> visit) {
  if (!segment.has_chunk) return;
  for (const DirectoryRecord& record : records) {
    if (!record.is_chunk()) continue;
    const ChainReference chain = store.get_chains().try_reference_chain(record.get_chain());
    if (!chain) continue;
    const std::scoped_lock lock(store.get_index().get_lock(chain->hash));
    const Chunk* chunk = chain->find_chunk(record.get_value_offset());
    if (chunk == chain->chunks.end() || chunk->sequence != segment.sequence) continue;
    if (IndexSlot* slot = store.find_chain_slot(*chain)) visit(*chain, *slot);
  }
}

}  // namespace

uint64_t count_lost_items(ItemStore& store, const Segment& segment) {
  uint64_t item_count = segment.entry_count;
  if (!segment.has_chunk) return item_count;
  visit_chains(store, segment, store.get_log().get_directories().list_records(segment),
               [&](Chain& chain, IndexSlot&) { item_count += std::exchange(chain.is_lost, true) ? 0 : 1; });
  return item_count;
}

bool remove_expired_entries(ItemStore& store, ThreadState& state, Segment& segment, UnixSeconds now) {
  if (segment.expiry_scan_time > now) return false;
  segment.expiry_scan_time = kNeverExpires;
  const RecordDirectories& directories = store.get_log().get_directories();
  std::vector<DirectoryRecord> records = directories.list_records(segment);
  visit_chains(store, segment, records, [&](const Chain& chain, IndexSlot& slot) {
    if (has_expired(chain.expiry, now)) {
      store.remove_entry(slot, chain.hash, Cause::kExpired, state);
    } else if (chain.expiry != 0) {
      segment.schedule_expiry_scan(chain.expiry);
    }
  });
  const size_t record_count = records.size();
  std::erase_if(records, [](const DirectoryRecord& record) { return record.expiry == 0; });
  const std::span unexpired =
      std::ranges::partition(records, [&](const auto& record) { return has_expired(record.expiry, now); });
  visit_entries(store.get_index(), segment, std::span(records).first(records.size() - unexpired.size()),
                [&](const DirectoryRecord& record, IndexSlot& slot) {
                  // A touch may have come after the listing.
                  if (has_expired(directories.find_record(segment, record.offset).value().expiry, now))
                    store.remove_entry(slot, record.digest.hash, Cause::kExpired, state);
                });
  if (!unexpired.empty()) {
    const auto last = unexpired.begin() + static_cast<ptrdiff_t>(std::min(record_count / kExpiredShareDivisor,
                                                                          unexpired.size() - 1));
    std::ranges::nth_element(unexpired, last, {}, &DirectoryRecord::expiry);
    std::ranges::sort(unexpired.begin(), last, {}, &DirectoryRecord::expiry);
    size_t expired_bytes = 0;
    const auto next = std::ranges::find_if(unexpired.begin(), last, [&](const DirectoryRecord& record) {
      return (expired_bytes += record.stored_bytes) >=
             store.get_geometry().segment_bytes / kExpiredShareDivisor;
    });
    segment.schedule_expiry_scan(next->expiry);
  }
  return true;
}

bool LostSegments::try_add_segment(Segment& segment) {
  if (segment.drop_cause == Cause::kFlushed || !RecordDirectories::has_directory(segment)) return false;
  const std::scoped_lock lock(mutex_);
  segments_.push_back({&segment, store_.get_epochs().start_grace_period()});
  ++count_;
  return true;
}

MaintenanceStatus LostSegments::run_step(ThreadState& state) {
  std::unique_lock lock(mutex_);
  if (segments_.empty()) return MaintenanceStatus::kIdle;
  if (!store_.get_epochs().has_elapsed(segments_.front().grace_period)) return MaintenanceStatus::kPolling;
  Segment& segment = *segments_.front().segment;
  segments_.pop_front();
  lock.unlock();
  const std::vector<DirectoryRecord> records = store_.get_log().get_directories().list_records(segment);
  visit_entries(store_.get_index(), segment, records, [&](const DirectoryRecord& record, IndexSlot& slot) {
    store_.remove_entry(slot, record.digest.hash, segment.drop_cause, state);
  });
  visit_chains(store_, segment, records, [&](const Chain& chain, IndexSlot& slot) {
    store_.remove_entry(slot, chain.hash, segment.drop_cause, state);
  });
  store_.get_log().free_segment(segment);
  --count_;
  return MaintenanceStatus::kWorking;
}

}  // namespace memtide
