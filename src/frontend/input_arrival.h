// Dates the bytes of one connection by the polls of its ArrivalMonitor. A date is never too late.
//
// A full receive window holds bytes back in the client's kernel, which still sends them after the client has
// closed. So the bytes that follow a backlog inherit its date.
//
// Used only by the thread that reads the socket.
#pragma once

#include <cstdint>

#include "base/types.h"
#include "frontend/client_socket.h"
#include "frontend/write_history.h"

namespace memtide {

class InputArrival {
 public:
  // Fewer bytes cannot have filled a receive window.
  static constexpr size_t kMinBacklogBytes = 32 * kKiB;
  // The most that a client's kernel is taken to hold back: twice the default limit of Linux.
  static constexpr size_t kMaxHeldBytes = 8 * kMiB;

  // Call before each read of `socket`. Returns the date of the bytes that it will return.
  Arrival begin_read(ClientSocket& socket);
  // With `is_drained`, the read has left the socket empty.
  void end_read(size_t byte_count, bool is_drained);
  // `pending_poll` dates the oldest request that has been read, at least in part, and not executed. It is
  // kNoPoll if there is none.
  void end_turn(ClientSocket& socket, PollNumber pending_poll, bool has_replied);

  // True if the client's kernel may be holding back bytes, and its close behind them.
  bool has_backlog(size_t unread_bytes = 0) const {
    return is_following_backlog_ || burst_bytes_ + unread_bytes >= kMinBacklogBytes;
  }

 private:
  Arrival arrival_;
  PollNumber idle_poll_ = kNoPoll;  // The first after the connection last ran out of input.
  bool is_drained_ = true;
  bool is_following_backlog_ = false;
  uint64_t burst_bytes_ = 0;  // Read since the socket was last empty before a read.
  TimePoint backlog_end_;     // Bytes that may have arrived before this time follow a backlog.
  // A stream that never pauses advances to `checkpoint_poll_` after another `checkpoint_bytes_`.
  PollNumber checkpoint_poll_ = 0;
  uint64_t checkpoint_bytes_ = 0;
};

}  // namespace memtide
