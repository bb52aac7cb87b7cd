// Dates a connection's oldest unexecuted input.
//
// The kernel's timestamp of a read is that of its newest byte, and the kernel merges queued segments. So a
// read is dated by the first sign of its oldest byte instead: the socket's event, or the previous read that
// left bytes behind.
//
// Not thread-safe.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>

#include "base/clock.h"

namespace memtide {

class ArrivalTracker {
 public:
  // The socket had unread bytes at `time`.
  void record_readable(TimePoint time) { unread_time_ = std::min(unread_time_, time); }

  // A read has returned `byte_count` bytes, the last of which the kernel received at `kernel_time`.
  void record_read(size_t byte_count, TimePoint kernel_time, bool is_socket_empty) {
    if (byte_count > 0) {
      received_bytes_ += byte_count;
      if (reads_.size() < kMaxReadCount) reads_.push_back({.time = std::min(unread_time_, kernel_time)});
      reads_.back().end_offset = received_bytes_;
    }
    unread_time_ = is_socket_empty ? TimePoint::max() : kernel_time;
  }

  // Only the last `byte_count` received bytes still wait for the server. Returns true if get_oldest_time has
  // a new result.
  bool keep_last_bytes(size_t byte_count) {
    const auto* first_kept = std::ranges::find_if(
        reads_, [&](const Read& read) { return read.end_offset + byte_count > received_bytes_; });
    const bool has_changed = first_kept != reads_.begin() && first_kept != reads_.end();
    reads_.erase(reads_.begin(), first_kept);
    return has_changed;
  }

  bool has_waiting_bytes() const { return !reads_.empty(); }
  // Requires bytes that wait for the server.
  TimePoint get_oldest_time() const { return reads_.front().time; }

 private:
  // Further reads share the time of the last of these.
  static constexpr size_t kMaxReadCount = 32;

  struct Read {
    TimePoint time;
    uint64_t end_offset = 0;  // In the stream.
  };

  absl::InlinedVector<Read, 1> reads_;
  uint64_t received_bytes_ = 0;
  TimePoint unread_time_ = TimePoint::max();
};

}  // namespace memtide
