// Dates the bytes of one connection by the polls of its ArrivalMonitor. A date is never too late.
//
// A full receive window holds bytes back in the client's kernel, which still sends them after the client has
// closed. So the bytes that follow a backlog within a few round trips inherit its date. A full congestion
// window does the same to a pipeline of small requests, until the server acknowledges it. Waiting for round
// trips would slow every pipeline, so only the bytes that are there right after that acknowledgment inherit
// its date.
//
// A request that arrives by itself, and is answered at once and before any further byte, ends a backlog. Its
// client waits for replies, and has had no reason to time out.
//
// Jitter or a lost packet delays held-back bytes further. A client abandons requests only after a timeout,
// and a window rarely ends where a request does. So if a backlog has waited for the server, and ends within a
// request, the bytes of the next kMaxRetransmissionDelay inherit its date too. One of their packets can end
// with a request by chance, so a read that continues a request in that time counts as a backlog. That time
// ends early once the input has repeatedly ended with one of a few requests, which held-back bytes do not.
//
// Used only by the thread that reads the socket.
#pragma once

#include <algorithm>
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
  Arrival begin_read(ClientSocket& socket, bool has_pending_request);
  // With `is_drained`, the read has left the socket empty. Its bytes had waited there for `queue_time` or
  // more.
  void end_read(ClientSocket& socket, size_t byte_count, bool is_drained, Duration queue_time);
  // Counts decoded requests, executed or not. Only the count in the turn of their read matters.
  void add_requests(size_t request_count) {
    burst_request_count_ += request_count;
    batch_request_count_ += request_count;
  }
  // Call before a reply is sent. `batch_size` requests have been decoded, which add_requests may lack.
  void begin_reply(const ClientSocket& socket, size_t batch_size);
  // `pending_poll` dates the oldest request that has been read, at least in part, and not executed. It is
  // kNoPoll if there is none.
  void end_turn(ClientSocket& socket, PollNumber pending_poll, bool has_replied);

  // True if the client's kernel may be holding back bytes, and its close behind them.
  bool has_backlog(size_t unread_bytes = 0) const {
    return is_following_backlog_ || burst_bytes_ + unread_bytes >= kMinBacklogBytes;
  }
  // True if the latest bytes, with `request_count` further requests, may have filled a congestion window.
  bool has_pipeline(size_t request_count = 0) const {
    return burst_request_count_ + request_count >= kMinPipelineRequests || burst_bytes_ >= kMinPipelineBytes;
  }
  // Bytes get a new date only if a poll at or after this time has found the socket empty.
  TimePoint get_backlog_end(bool has_pending_request) const {
    return has_pending_request ? std::max(backlog_end_, stall_recovery_end_) : backlog_end_;
  }
  // A poll that has started, or will start, after the arrival of all bytes that have been read. kNoPoll if
  // none is known.
  PollNumber get_input_end_poll(ClientSocket& socket) const;
  // True if the rest of a backlog that has waited for the server may still be in the network.
  bool is_after_stall() const { return Clock::now() < stall_recovery_end_; }
  // Bytes that were held back arrive within this time of the read that opens the window.
  Duration get_backlog_delay(const ClientSocket& socket);

 private:
  // A congestion window starts at 10 segments.
  static constexpr size_t kMinPipelineRequests = 8;
  static constexpr size_t kMinPipelineBytes = 8 * kKiB;
  static constexpr uint32_t kMinPipelineSegments = 4;  // Beyond the first.

  // If the latest read may have filled a congestion window, acknowledges it and looks for the bytes that this
  // releases.
  void probe_held_bytes(const ClientSocket& socket, bool has_reply);
  // Call when the socket is empty and no request is pending.
  void end_batch(bool has_replied);

  Arrival arrival_;
  PollNumber started_poll_ = 0;     // At the start of the current read.
  PollNumber idle_poll_ = kNoPoll;  // The first after the connection last ran out of input.
  bool is_drained_ = true;
  bool is_following_backlog_ = false;
  bool is_following_pipeline_ = false;
  bool continues_stalled_request_ = false;  // The burst began with a pending request, after a stall.
  bool has_delayed_batch_ = false;    // Since end_batch, bytes have waited for a read, or behind a reply.
  bool needs_probe_ = false;          // A read of this turn has emptied the socket.
  bool has_unfinished_read_ = false;  // Its requests have not all been executed.
  uint64_t burst_request_count_ = 0;
  uint64_t batch_request_count_ = 0;  // Since end_batch.
  uint8_t short_batch_count_ = 0;     // Since the latest stall.
  uint32_t read_segment_count_ = 0;   // A lower bound: a read that empties the socket counts as one.
  Duration backlog_delay_{};          // 0 until it is needed.
  uint64_t total_bytes_ = 0;
  uint64_t burst_bytes_ = 0;      // Read since the socket was last empty before a read.
  TimePoint backlog_end_;         // Bytes that may have arrived before this time follow a backlog.
  TimePoint stall_recovery_end_;  // Replaces `backlog_end_` while a request is pending.
  // A stream that never pauses advances to `checkpoint_poll_` after another `checkpoint_bytes_`.
  PollNumber checkpoint_poll_ = 0;
  uint64_t checkpoint_bytes_ = 0;
};

}  // namespace memtide
