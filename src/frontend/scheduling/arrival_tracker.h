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
#include <iterator>

#include "base/clock.h"

namespace memtide {

class ArrivalTracker {
 public:
  // The socket had unread bytes at `time`.
  void record_readable(TimePoint time) { unread_time_ = std::min(unread_time_, time); }

  // Of the oldest byte of a read that record_read has yet to get.
  TimePoint get_first_time(TimePoint kernel_time) const { return std::min(unread_time_, kernel_time); }
  // A read has returned `byte_count` bytes, the last of which the kernel received at `kernel_time`.
  void record_read(size_t byte_count, TimePoint kernel_time, bool is_socket_empty) {
    if (byte_count > 0) {
      received_bytes_ += byte_count;
      if (reads_.size() < kMaxReadCount) reads_.push_back({.time = get_first_time(kernel_time)});
      reads_.back().end_offset = received_bytes_;
      reads_.back().end_time = kernel_time;
    }
    unread_time_ = is_socket_empty ? TimePoint::max() : kernel_time;
  }

  // Only the last `byte_count` received bytes still wait for the server. Returns true if get_oldest_time has
  // a new result.
  bool keep_last_bytes(size_t byte_count) {
    const Read* first_kept = find_read(byte_count);
    const bool has_changed = first_kept != reads_.begin() && first_kept != reads_.end();
    reads_.erase(reads_.begin(), first_kept);
    return has_changed;
  }

  // How many of the last bytes may have arrived at or after `time`. SIZE_MAX if that is all that still wait.
  size_t count_bytes_since(TimePoint time) const {
    const auto* read =
        std::ranges::find_if(reads_, [&](const Read& other) { return other.end_time >= time; });
    if (read == reads_.end()) return 0;
    return read == reads_.begin() ? SIZE_MAX : received_bytes_ - std::prev(read)->end_offset;
  }

  bool has_waiting_bytes() const { return !reads_.empty(); }
  // Requires bytes that wait for the server.
  TimePoint get_oldest_time() const { return reads_.front().time; }
  // Likewise, of the last `byte_count` received bytes. Requires at least one.
  TimePoint get_time_of_last_bytes(size_t byte_count) const { return find_read(byte_count)->time; }

 private:
  // Further reads share the time of the last of these.
  static constexpr size_t kMaxReadCount = 32;

  struct Read {
    TimePoint time;
    TimePoint end_time;       // Of its last byte.
    uint64_t end_offset = 0;  // In the stream.
  };

  // Returns the first that has any of the last `byte_count` received bytes.
  const Read* find_read(size_t byte_count) const {
    return std::ranges::find_if(
        reads_, [&](const Read& read) { return read.end_offset + byte_count > received_bytes_; });
  }

  absl::InlinedVector<Read, 1> reads_;
  uint64_t received_bytes_ = 0;
  TimePoint unread_time_ = TimePoint::max();
};

}  // namespace memtide
