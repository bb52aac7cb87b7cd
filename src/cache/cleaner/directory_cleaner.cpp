#include "cache/cleaner/directory_cleaner.h"

#include <algorithm>
#include <mutex>

#include "cache/cleaner/item_reviewer.h"

namespace memtide {
namespace {

constexpr size_t kPrefetchDistance = 16;  // In records.
// A segment is reviewed again once this share of its survivors is due.
constexpr double kDueSharePerReview = 1.0 / 8;

uint32_t sum_stored_bytes(std::span<const Survivor> survivors) {
  uint32_t byte_count = 0;
  for (const Survivor& survivor : survivors) byte_count += survivor.record.stored_bytes;
  return byte_count;
}

// Returns false for a chain that a client is using.
bool try_evict_survivor(const JobContext& context, ItemReviewer& reviewer, const DirectoryRecord& record) {
  Index& index = context.store.get_index();
  if (!record.is_chunk()) {
    const std::scoped_lock lock(index.get_lock(record.digest.hash));
    if (IndexSlot* slot = reviewer.find_slot(record.digest.hash, record.offset))
      reviewer.evict_record(*slot, record.digest.hash, record.stored_bytes - kSealTagBytes);
  } else if (Chain* chain = reviewer.find_chain(record.get_chain())) {
    const std::scoped_lock lock(index.get_lock(chain->hash));
    if (!reviewer.holds_chunk(*chain, record.get_value_offset(), record.offset)) return true;
    if (chain->reference_count > 1 || context.store.find_chain_slot(*chain) == nullptr) return false;
    reviewer.evict_chain(*chain);
  }
  return true;
}

}  // namespace

std::vector<Survivor> review_directory(const JobContext& context, const CleaningPlan& plan,
                                       Segment& segment) {
  Index& index = context.store.get_index();
  RecordDirectories& directories = context.store.get_log().get_directories();
  const std::vector<DirectoryRecord> records = directories.list_records(segment);
  const bool is_live = context.store.get_log().is_live(segment);
  ItemReviewer reviewer(context, plan, segment);
  std::vector<Survivor> survivors;
  for (size_t position = 0; position < records.size(); ++position) {
    if (position + kPrefetchDistance < records.size())
      index.prefetch_for_update(records[position + kPrefetchDistance].digest.hash);
    DirectoryRecord record = records[position];
    std::optional<EvictionEpoch> deadline;
    if (record.is_chunk()) {
      Chain* chain = reviewer.find_chain(record.get_chain());
      if (chain == nullptr) continue;
      const std::scoped_lock lock(index.get_lock(chain->hash));
      if (reviewer.holds_chunk(*chain, record.get_value_offset(), record.offset))
        deadline = reviewer.review_chain(*chain);
    } else if (is_live) {
      const std::scoped_lock lock(index.get_lock(record.digest.hash));
      IndexSlot* slot = reviewer.find_slot(record.digest.hash, record.offset);
      if (slot == nullptr) continue;
      // A touch may have extended it since the listing.
      if (has_expired(record.expiry, context.unix_now))
        record = directories.find_record(segment, record.offset).value();
      deadline = reviewer.review_record(*slot, record.digest.hash, record.stored_bytes - kSealTagBytes,
                                        record.expiry);
    }
    if (deadline) survivors.push_back({make_handle(segment), record, *deadline});
  }
  // Without survivors, the directory is about to be freed. After a recall it must still list each entry.
  if (survivors.empty() || !is_live) return survivors;
  auto survivor = survivors.begin();
  for (const DirectoryRecord& record : records) {
    if (survivor != survivors.end() && survivor->record.offset == record.offset) {
      ++survivor;
    } else {
      directories.mark_dead(segment, record.offset);
    }
  }
  return survivors;
}

EvictionEpoch find_deadline_quantile(std::span<const Survivor> survivors, double share) {
  double byte_count = share * sum_stored_bytes(survivors);
  for (const Survivor& survivor : survivors) {
    byte_count -= survivor.record.stored_bytes;
    if (byte_count <= 0) return survivor.deadline;
  }
  return survivors.back().deadline;
}

Job::Progress DirectoryCleaner::run_step(const JobContext& context) {
  JobResult::Source& source = result_.sources.front();
  Segment* segment = context.store.get_log().find_live_segment(source.handle);
  if (segment == nullptr) return Progress::kFinished;
  std::vector<Survivor> survivors = review_directory(context, plan_, *segment);
  std::ranges::stable_sort(survivors, {}, &Survivor::deadline);
  result_.retained_bytes = sum_stored_bytes(survivors);
  const double max_bytes = plan_.max_survivor_share * context.store.get_geometry().segment_bytes;
  ItemReviewer reviewer(context, plan_, *segment);
  std::erase_if(survivors, [&](const Survivor& survivor) {
    if (result_.retained_bytes <= max_bytes || !try_evict_survivor(context, reviewer, survivor.record))
      return false;
    result_.retained_bytes -= survivor.record.stored_bytes;
    if (max_bytes > 0) context.store.get_log().get_directories().mark_dead(*segment, survivor.record.offset);
    return true;
  });
  if (!survivors.empty()) {
    result_.survivor_deadline = find_deadline_quantile(survivors, kDueSharePerReview);
  } else if (context.store.get_log().is_live(*segment)) {
    source.outcome = JobResult::Outcome::kEmptied;
  }
  return Progress::kFinished;
}

}  // namespace memtide
