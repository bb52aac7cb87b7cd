// Paces the page transfers of one link to the delay target. They move in chunks, so item reads pass between
// them.
//
// A window of unanswered bytes bounds this borrower's own bursts, and shrinks after any late chunk. Hundreds
// of the smallest windows still overfill a link, so a standing queue also puts a gap between chunks. Jitter
// therefore costs at most the window. Not thread-safe.
#pragma once

#include "base/types.h"
#include "transport/flow_control/delay_statistics.h"

namespace memtide {

class TransferPacer {
 public:
  // Of a read or a chunk.
  void record_sample(const DelaySample& sample);
  // `unanswered_bytes` includes the chunk.
  void record_chunk(const DelaySample& sample, size_t chunk_bytes, size_t unanswered_bytes);
  // For a moment from `now` on, leaves only a trickle, which lets transfers finish in a bounded time.
  void stop_transfers(TimePoint now);
  TimePoint get_resume_time() const { return resume_time_; }

  // The size of the next chunk, or 0 if the window is full.
  size_t get_chunk_bytes(size_t unanswered_bytes) const;
  bool has_min_window() const { return window_bytes_ == kMinWindowBytes; }
  // The least time between two chunks.
  Duration get_gap() const { return gap_; }

 private:
  static constexpr size_t kMinWindowBytes = 32 * kKiB;

  // At most once per round trip.
  bool try_begin_decrease(const DelaySample& sample);

  size_t window_bytes_ = kMinWindowBytes;
  Duration gap_{};
  TimePoint decrease_time_;
  TimePoint resume_time_;
  StandingQueueDetector detector_;
};

}  // namespace memtide
