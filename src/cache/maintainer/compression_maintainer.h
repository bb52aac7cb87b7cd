// Compresses a tenant's local values in the background, once they fill most of its pages. Workers store every
// value plain. Each local segment is visited once, and again after a new dictionary.
//
// The thread that maintains the log calls add_segment and plan_work. Any number of threads call run_step,
// each within a read section.
#pragma once

#include <deque>
#include <list>
#include <mutex>
#include <optional>
#include <vector>

#include "cache/maintainer/item_compressor.h"

namespace memtide {

class CompressionMaintainer {
 public:
  // Values stay plain, and so cheaper to read, while they and the index fill less of the local slots.
  static constexpr double kMaxPlainOccupancy = 0.75;

  explicit CompressionMaintainer(ItemStore& store) : store_(store) {}

  // For each segment that has been opened.
  void add_segment(const Segment& segment);
  CompressionStatus plan_work(const MaintenanceConditions& conditions);
  // The segments that it has visited in part. Their compaction would put the rest at the end of the queues.
  std::vector<SegmentId> list_started_segments() const;
  // Takes about as long as compressing 32 KiB, or one larger value.
  MaintenanceStatus run_step(const MaintenanceConditions& conditions, ThreadState& state);

  void visit_state(auto& visit) {
    visit(open_segments_, new_cursors_, other_cursors_, backoffs_, dictionary_id_, is_needed_,
          started_cursors_);
  }

 private:
  // The next record of a segment.
  struct Cursor {
    void visit_state(auto& visit) { visit(segment, offset, has_new_values); }

    SegmentHandle segment;
    uint32_t offset = 0;
    bool has_new_values = false;  // It is a client's segment, on its first visit.
    bool is_running = false;
  };

  enum class Progress : uint8_t { kAdvanced, kFinished, kOutOfSlots };

  // These require the mutex.
  void queue_complete_segments();
  void queue_all_segments();
  void record_savings(const WriteTotalsBySize& totals);
  std::deque<Cursor>& get_queue(bool has_new_values) {
    return has_new_values ? new_cursors_ : other_cursors_;
  }

  Progress compress_records(Cursor& cursor, ItemCompressor& compressor) const;

  ItemStore& store_;
  std::vector<SegmentHandle> open_segments_;

  mutable std::mutex mutex_;
  std::deque<Cursor> new_cursors_;  // The oldest is first. These go before the others.
  std::deque<Cursor> other_cursors_;
  std::list<Cursor> started_cursors_;  // They go first. One for each thread at most.
  double saved_share_ = 1;             // Of the recent plain values.
  bool had_plain_values_ = false;      // In the latest step.
  ItemCompressor::Backoffs backoffs_;
  DictionaryId dictionary_id_ = 0;  // The active one, when all segments were last queued.
  bool is_needed_ = false;
};

}  // namespace memtide
