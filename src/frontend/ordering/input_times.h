// Estimates when the unexecuted writes of one connection have arrived, for their order in a round.
//
// The kernel merges the packets that wait in a socket, and keeps only the time of the last, which can be the
// close. ArrivalOrder has the times of the first and of the close instead. So only a request that is alone in
// its socket is dated exactly. Otherwise the last arrival counts, but for bytes that a window has held back.
//
// Not thread-safe.
#pragma once

#include <cstddef>
#include <optional>

#include "base/clock.h"
#include "frontend/ordering/arrival_order.h"
#include "frontend/ordering/pending_writes.h"

namespace memtide {

class InputTimes {
 public:
  // A socket with fewer unread bytes has an open receive window, so its client is not held back.
  static constexpr size_t kMinBlockingBytes = 16 * kKiB;

  struct Estimate {
    TimePoint time;  // The likeliest.
    PendingWrites::Interval interval;
  };

  // Of a read from a TCP socket, with the times of its first and its last byte.
  void record_read(size_t byte_count, TimePoint first_time, TimePoint last_time) {
    if (byte_count_ < kMinBlockingBytes)
      unblocked_time_ = byte_count_ + byte_count < kMinBlockingBytes ? last_time : first_time;
    byte_count_ += byte_count;
  }
  // Of a read from a Unix socket.
  void record_read(size_t byte_count, const ArrivalOrder::Times& times) {
    if (byte_count_ == 0) {
      min_first_time_ = times.min_first_time;
      max_first_time_ = times.max_first_time;
      unblocked_time_ = times.first_time;
    }
    byte_count_ += byte_count;
  }
  void record_requests() {
    has_executed_request_ = true;
    partial_request_time_.reset();
  }
  // The next request is incomplete, and its first bytes have arrived at `time`.
  void record_partial_request(TimePoint time) {
    partial_request_time_ = partial_request_time_.value_or(time);
  }
  // The connection has executed everything that has arrived.
  void record_idle() { *this = {}; }

  bool is_idle() const { return byte_count_ == 0; }
  std::optional<TimePoint> get_partial_request_time() const { return partial_request_time_; }
  // True if the next request has begun with the oldest bytes that wait, and not later in their read.
  bool is_request_start_dated() const { return partial_request_time_ || !has_executed_request_; }

  // What the estimates need to know of the unexecuted input.
  struct Input {
    TimePoint oldest_time;
    TimePoint last_time;
    bool is_one_request = false;
    bool is_plaintext = false;  // TLS has bytes besides the input, such as the record that announces a close.
  };

  // `data_interval` contains the arrival of the socket's last byte.
  Estimate estimate_tcp_time(const Input& input, PendingWrites::Interval data_interval) const;
  // `times` are the socket's present ones.
  Estimate estimate_unix_time(const Input& input, const ArrivalOrder::Times& times) const;

 private:
  // These describe the input since record_idle.
  size_t byte_count_ = 0;
  TimePoint unblocked_time_ = TimePoint::min();  // Of the last bytes that no window can have held back.
  TimePoint min_first_time_ = TimePoint::min();  // These two are of ArrivalOrder::Times.
  TimePoint max_first_time_ = TimePoint::max();
  std::optional<TimePoint> partial_request_time_;
  bool has_executed_request_ = false;
};

}  // namespace memtide
