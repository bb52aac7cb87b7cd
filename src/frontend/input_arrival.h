// When a connection's current input arrived, and how long its client is known to have kept the connection
// open. A client that closes its connection abandons its pending writes, and may retry them or write newer
// values on another one. An abandoned write must not overwrite those. Not thread-safe.
#pragma once

#include <algorithm>

#include "base/clock.h"
#include "frontend/recent_writes.h"

namespace memtide {

class InputArrival {
 public:
  // The input's last byte arrived at about `latest_time`, and not after it. The connection's own earlier
  // writes are recognized by their times, so these increase strictly.
  void record_input(TimePoint earliest_time, TimePoint latest_time) {
    earliest_time_ = std::max(earliest_time, latest_time_);
    latest_time_ = std::max(latest_time, latest_time_ + Duration(1));
  }
  // The end of the stream had not arrived before `time`.
  void record_open_time(TimePoint time) { open_time_ = std::max(open_time_, time); }
  void record_close() { has_closed_ = true; }

  bool has_closed() const { return has_closed_; }
  // The time under which the input's mutations are recorded.
  TimePoint get_arrival_time() const { return latest_time_; }

  // True if a write of the current input to a key with `history` is safe only if the connection is still
  // open. That is so if another mutation may have arrived after the close, or, once the connection has
  // closed, if one has arrived after the input.
  bool is_overtaken(const RecentWrites::History& history) const {
    return (history.arrival_bound > open_time_ && history.arrival_bound != latest_time_) ||
           (has_closed_ && history.arrival_time > earliest_time_ && history.arrival_time != latest_time_);
  }

 private:
  TimePoint earliest_time_;
  TimePoint latest_time_;
  TimePoint open_time_;
  bool has_closed_ = false;
};

}  // namespace memtide
