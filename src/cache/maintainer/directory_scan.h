// Removes the entries of a remote segment's lost or expired items through its directory, so with no remote
// read and no sweep of the index. Thread-safe. Each function requires a read section.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "cache/store/item_store.h"

namespace memtide {

// The items that are lost with the live remote `segment`. A chain is counted only with the first segment that
// loses a chunk of it. Needs no read section if the segment cannot be freed meanwhile.
uint64_t count_lost_items(ItemStore& store, const Segment& segment);

// Does nothing, and returns false, unless the expiry scan of the remote `segment` is due. Schedules the next.
bool remove_expired_entries(ItemStore& store, ThreadState& state, Segment& segment, UnixSeconds now);

// The dropped segments whose entries have yet to be removed.
class LostSegments {
 public:
  explicit LostSegments(ItemStore& store) : store_(store) {}

  // Takes a segment of Log::Changes::dropped, and frees it later. Returns false if it needs a sweep instead:
  // it has no directory, or it was flushed, as all others were.
  bool try_add_segment(Segment& segment);
  // Handles one segment.
  MaintenanceStatus run_step(ThreadState& state);
  uint32_t get_count() const { return count_; }

 private:
  struct LostSegment {
    Segment* segment = nullptr;
    uint64_t grace_period = 0;  // Until then, a job may still publish an entry for it.
  };

  ItemStore& store_;
  std::atomic<uint32_t> count_{0};
  std::mutex mutex_;
  std::deque<LostSegment> segments_;
};

}  // namespace memtide
