// Orders the arrival of one tenant's requests against its writes, without a clock.
//
// All of the tenant's client sockets are in one epoll set, which a worker polls before it executes writes.
// Polls are numbered. Each one notes the sockets that have unread bytes and those that have been closed.
// Bytes that a poll did not find have therefore arrived after every write that was executed under its number.
//
// A connection in the backlog of a listener would be invisible, so polls also accept the connections.
//
// Thread-safe.
#pragma once

#include <atomic>
#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <mutex>

#include "base/address.h"
#include "base/clock.h"
#include "base/listening_socket.h"

namespace memtide {

using PollNumber = uint64_t;
inline constexpr PollNumber kNoPoll = UINT64_MAX;

// What a monitor and the reader of one socket share.
struct MonitoredSocket : boost::intrusive::list_base_hook<> {
  // The start of the latest poll that has found no unread bytes. `poll_time` is that of a completed poll.
  TimePoint get_empty_time(TimePoint poll_time) const {
    return unread_poll != kNoPoll ? empty_time.load() : poll_time;
  }

  int descriptor = -1;
  size_t initial_bytes = 0;  // Those that had arrived when it was accepted.
  // Written by polls. The reader resets `unread_poll` before it reads.
  std::atomic<PollNumber> unread_poll{kNoPoll};  // The first that found unread bytes.
  std::atomic<TimePoint> empty_time;             // The start of the poll before that one.
  std::atomic<bool> has_closed{false};           // The end of the stream or a reset has arrived.
  // Written by the reader: until get_empty_time reaches `pending_end`, it may have requests that arrived
  // before `pending_poll`.
  std::atomic<PollNumber> pending_poll{kNoPoll};
  std::atomic<TimePoint> pending_end{TimePoint::max()};
  // Written by the reader: unread bytes have arrived after the start of this poll, which may report earlier
  // ones.
  std::atomic<PollNumber> drained_poll{0};
};

// Tells the polls of the last kMaxAge from the older ones. Not thread-safe.
class RecentPolls {
 public:
  // Linux stops retransmitting for a closed socket after about 100 s, so older writes overtake nothing.
  static constexpr Duration kMaxAge = std::chrono::minutes(2);

  // Call for each poll. Returns a poll before which all have started at least kMaxAge before `now`.
  PollNumber add_poll(PollNumber poll, TimePoint now);

 private:
  struct Interval {
    PollNumber first_poll = 0;
    TimePoint end_time;
  };

  std::deque<Interval> intervals_;  // The oldest first.
};

class ArrivalMonitor {
 public:
  // Owns `descriptor`. Runs within a poll, on any thread, and may call only add_socket and the const methods.
  using AcceptHandler = std::function<void(int descriptor, const IpAddress& peer)>;

  ArrivalMonitor() = default;
  ~ArrivalMonitor();
  ArrivalMonitor(const ArrivalMonitor&) = delete;
  ArrivalMonitor& operator=(const ArrivalMonitor&) = delete;

  // Replaces the previous ones. Each must be non-blocking, and may belong to one monitor at a time.
  void set_listeners(ListeningSockets listeners, AcceptHandler handler);
  // Only an AcceptHandler may call this. Returns false if the kernel refuses to watch `descriptor`.
  bool add_socket(int descriptor, MonitoredSocket& socket);
  // Must follow a successful add_socket, and precede the close.
  void remove_socket(int descriptor, MonitoredSocket& socket);

  // Returns the number of a completed poll that has started during this call.
  PollNumber poll_sockets();

  // The first poll that has not completed.
  PollNumber get_next_poll() const { return completed_poll_ + 1; }
  // The latest that has started. Bytes that arrive later follow all writes under it, even if it finds them.
  PollNumber get_started_poll() const { return started_poll_; }
  // The start of a completed poll, normally the latest.
  TimePoint get_poll_time() const { return poll_time_; }
  // No request that is still to be executed had arrived at a poll before this one. It lags by milliseconds.
  PollNumber get_oldest_pending_poll() const { return oldest_pending_poll_; }
  // The result of RecentPolls::add_poll for the latest poll.
  PollNumber get_first_recent_poll() const { return first_recent_poll_; }
  // EAGAIN if the latest poll has emptied the backlogs, 0 if it has stopped before, or the errno of its
  // failure.
  int get_accept_error() const { return accept_error_; }

 private:
  // These require the mutex.
  bool watch_listeners();
  // Returns true if a listener has a connection.
  bool collect_events(PollNumber poll);
  void record_unread_bytes(MonitoredSocket& socket, PollNumber poll) const;
  // See get_accept_error.
  int accept_connections(PollNumber poll);
  // Dates the connections that have joined the listeners' backlogs since the previous call.
  void record_backlogs(PollNumber poll);
  void update_oldest_pending_poll(PollNumber poll, TimePoint now);

  std::mutex mutex_;
  int epoll_descriptor_ = -1;
  ListeningSockets listeners_;
  bool has_watched_listeners_ = true;
  AcceptHandler accept_handler_;
  boost::intrusive::list<MonitoredSocket> sockets_;
  // For each connection in a listener's backlog, in their order, the first poll that has left it there.
  std::map<std::shared_ptr<const ListeningSocket>, std::deque<PollNumber>> backlog_polls_;
  PollNumber accept_poll_ = kNoPoll;  // The first that has found the connection that is being accepted.
  TimePoint next_scan_time_;
  RecentPolls recent_polls_;
  std::atomic<PollNumber> first_recent_poll_{0};
  std::atomic<PollNumber> started_poll_{0};
  std::atomic<PollNumber> completed_poll_{0};
  std::atomic<TimePoint> poll_time_;
  std::atomic<PollNumber> oldest_pending_poll_{0};
  std::atomic<int> accept_error_{0};
};

}  // namespace memtide
