// Paces the page transfers of one link to the delay target. They move in chunks, so item reads pass between
// them.
//
// A window of unanswered bytes bounds this borrower's own bursts, and shrinks after any late chunk. Hundreds
// of the smallest windows still overfill a link, so a standing queue also puts a gap between chunks. Jitter
// therefore costs at most the window. On a slow link the base window is a queue by itself, so a constant
// delay shrinks it further. Not thread-safe.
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
  // True if one late chunk no longer shrinks the window.
  bool has_min_window() const { return window_bytes_ <= kBaseWindowBytes; }
  // The least time for each kBaseChunkBytes.
  Duration get_gap() const { return gap_; }
  // The least time between two chunks.
  Duration get_chunk_gap() const;

 private:
  static constexpr size_t kBaseWindowBytes = 32 * kKiB;
  static constexpr size_t kBaseChunkBytes = 8 * kKiB;

  // Whether or not the window has space for it.
  size_t get_chunk_size() const;
  // At most once per round trip.
  bool try_begin_decrease(const DelaySample& sample);

  size_t window_bytes_ = kBaseWindowBytes;
  Duration gap_{};
  TimePoint decrease_time_;
  TimePoint resume_time_;
  StandingQueueDetector detector_;
  ConstantDelayDetector constant_delay_;
};

}  // namespace memtide
