// Goes through one segment, removes the items that have expired or are due, and copies the others to the
// log's open segments. It compacts, evicts and demotes local segments, and brings a remote one home.
//
// A record is copied under its key's lock, and only if the index still refers to it, so a move can never undo
// a newer write.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cache/cleaner/item_reviewer.h"
#include "cache/cleaner/survivor_reader.h"

namespace memtide {

class SegmentCleaner final : public Job {
 public:
  // `segment` is closed. Of a remote one that has been flushed, it copies the chunks that clients still use.
  SegmentCleaner(const Log& log, Segment& segment, const CleaningPlan& plan);

  Progress run_step(const JobContext& context) override;
  bool take_transfers(FinishedTransfers& transfers) override { return reader_.take_transfers(transfers); }

 private:
  struct PendingRecord {
    Record record;
    uint32_t offset = 0;
    uint64_t hash = 0;  // Unless it is a chunk.
  };

  // False if the segment has been dropped, or flushed during the cleaning.
  bool has_segment(const Log& log) const;
  Progress start_read(const JobContext& context);
  // Each fills pending_records_ with the next ones, and leaves it empty at the end of the segment.
  void list_local_records(const JobContext& context);
  void list_remote_records(const JobContext& context);
  // These return false if they have to wait for a free slot.
  bool clean_record(const JobContext& context, ItemReviewer& reviewer, const PendingRecord& pending);
  bool clean_chunk(const JobContext& context, ItemReviewer& reviewer, const PendingRecord& pending);

  // False if the item stays in a clean segment.
  bool should_move(const JobContext& context, IndexEntry entry) const;
  Placement choose_placement(const JobContext& context, EvictionEpoch deadline, bool is_referenced);
  // The sizes are without the tag, as is the result's byte_count. Counts the bytes as live.
  Reservation reserve_space(const JobContext& context, const Placement& placement, uint32_t min_bytes,
                            uint32_t max_bytes, UnixSeconds expiry);
  // A failed attempt can close a segment, whose upload only the next step's context shows.
  bool should_wait(const JobContext& context) const { return context.can_wait || !is_out_of_space_; }

  Segment& segment_;
  const bool is_remote_;
  const bool is_flushed_;
  const CleaningPlan plan_;
  std::vector<Survivor> survivors_;  // Of a remote segment, once their read has started.
  SurvivorReader reader_;
  uint32_t position_ = 0;  // After pending_records_: an offset, or an index of survivors_.
  std::vector<PendingRecord> pending_records_;  // The next one is last.
  JobResult::Outcome outcome_ = JobResult::Outcome::kEmptied;
  bool is_out_of_space_ = false;  // The next record has found no space once.
  std::string buffer_;            // For a remote record whose expiry has changed.
};

}  // namespace memtide
