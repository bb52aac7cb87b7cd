// Paces the page transfers of one link with a window of unanswered bytes. They move in chunks, so item reads
// pass between them.
//
// The window shrinks when a queue stands, and otherwise grows. A late chunk alone changes nothing, so jitter
// and pauses cost no bandwidth. Hundreds of borrowers overfill a link with one chunk each, so a window below
// the smallest chunk becomes a gap between chunks. Not thread-safe.
#pragma once

#include "base/types.h"
#include "transport/flow_control/delay_statistics.h"

namespace memtide {

class TransferPacer {
 public:
  // `unanswered_bytes` is 0 for an item read, and for a chunk includes it.
  void record_sample(const DelaySample& sample, size_t unanswered_bytes);
  // Shrinks the window to what would end the queue of `sample` if it held only these transfers. The window
  // does not grow until get_resume_time().
  void drain_queue(const DelaySample& sample);
  // For a moment from `now` on, leaves only a trickle, which lets transfers finish in a bounded time.
  // If `own_queue` may show only these transfers, as on a slow link, the first timely reply ends the stop.
  void stop_transfers(TimePoint now, const DelaySample* own_queue = nullptr);
  // If `sample` is timely, ends a stop, or the slow growth of a link that has stayed idle, with a window of
  // one chunk. Call it after record_sample.
  void resume_transfers(const DelaySample& sample);
  TimePoint get_resume_time() const { return resume_time_; }

  // The size of the next chunk, or 0 if the window is full.
  size_t get_chunk_bytes(size_t unanswered_bytes) const;
  size_t get_window_bytes() const { return static_cast<size_t>(window_bytes_); }
  // The least time between two chunks.
  Duration get_chunk_gap() const;
  // The window has grown so far that it can fill a queue alone.
  bool has_large_window() const { return window_bytes_ > 2 * kInitialWindowBytes; }
  // Standing queues have reduced the window below its initial size.
  bool is_link_limited() const { return window_bytes_ < kInitialWindowBytes; }
  // They have reduced it to a fraction of one chunk, which happens only on a shared or very slow link.
  bool is_congested() const { return window_bytes_ < kMinChunkBytes; }

 private:
  static constexpr double kInitialWindowBytes = 32 * kKiB;
  // Takes 1 ms on a link of 16 Mbit/s.
  static constexpr double kMinChunkBytes = 2 * kKiB;

  double get_increased_window_bytes() const;
  double get_drained_window_bytes(const DelaySample& sample) const;
  double get_min_window_bytes() const;
  void set_window(double byte_count, TimePoint now);

  double window_bytes_ = kInitialWindowBytes;
  Duration target_round_trip_ = std::chrono::milliseconds(1);  // The base plus the delay target.
  TimePoint change_time_;  // Only requests that left later show the effect of the latest change.
  TimePoint resume_time_;
  TimePoint late_time_;              // Of the latest sample beyond the delay target.
  double resumed_window_bytes_ = 0;  // Unless 0, the next timely reply ends the stop with this window.
  StandingQueueDetector detector_;
};

}  // namespace memtide
