// Tells one tenant's writers whether a client has closed a connection whose writes are not in PendingWrites.
// A writer may be the retry of one of those, and so first waits for a round: the acceptor empties the
// listeners' queues, and each closed connection registers its writes. A full receive window can hold a close
// back, so after a pause all connections with input take part. Concurrent writers share a round.
//
// The check is one epoll_wait on a set that reports only closes and queued connections. It takes no lock
// while that is empty, and a busy worker's writers share it.
//
// Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/clock.h"
#include "frontend/ordering/arrival_order.h"
#include "frontend/ordering/pause_detector.h"

namespace memtide {

class CloseMonitor {
 public:
  struct Socket {
    uint32_t worker_index = 0;
    int descriptor = 0;
  };

  // Each participant holds a reference until it has registered its writes. The last one ends the round.
  struct Round {
    uint64_t number = 0;
    uint64_t sequence = 0;  // For PendingWrites::Rank.
    TimePoint start_time;   // The round covers the closes that have arrived before.
    bool follows_pause = false;
    std::array<Pause, 2> pauses;  // The process's latest long one, and the tenant's latest hold.
  };

  // Runs on any thread, and must not use the monitor.
  using Callback = std::function<void()>;

  // `on_request` must lead to one call of start_round. Throws std::system_error without a free descriptor.
  CloseMonitor(PauseDetector& pauses, Callback on_request);
  // Requires that no round has a reference.
  ~CloseMonitor();
  CloseMonitor(const CloseMonitor&) = delete;
  CloseMonitor& operator=(const CloseMonitor&) = delete;

  // No further `on_request` is called, and waits for later rounds do not end.
  void stop_rounds();

  void watch_listener(int descriptor) const;
  // Closing the descriptor unwatches it. Returns false if the kernel refuses.
  bool watch_connection(Socket socket) const;
  // For a watched connection that has another worker now.
  void update_connection(Socket socket) const;
  void unwatch_socket(int descriptor) const;
  // Between these, a connection may have left its listener's queue without being watched. One thread at a
  // time calls them.
  void start_accept() { ++accept_sequence_; }
  void finish_accept() { ++accept_sequence_; }

  ArrivalOrder& get_arrival_order() { return arrival_order_; }

  // The tenant's connections have been held, which is a pause for them.
  void record_hold(TimePoint start_time, TimePoint end_time);
  // The end of the latest pause or hold.
  TimePoint get_pause_time() const { return std::max(pauses_.get_pause_time(), hold_end_time_.load()); }
  // True until a round has followed it.
  bool has_new_pause() const { return get_pause_time() > handled_pause_time_.load(); }
  // See PauseDetector::record_read.
  void record_read(TimePoint now) { pauses_.record_read(now); }
  // For the input that the connection `own_descriptor` has read. Its own close does not count. A retry
  // is sent after the close that it must follow, so a check covers all input that has arrived before it.
  bool needs_round(int own_descriptor, TimePoint arrival_time = TimePoint::max()) const;
  // Returns the number of a round that starts after this call.
  uint64_t request_round();
  // Returns false if that round has ended. Otherwise `callback` is called then, and must live until that or
  // until cancel_wait.
  bool await_round(uint64_t number, const Callback& callback);
  void cancel_wait(const Callback& callback);

  // True from `on_request` to the round's end.
  bool has_active_round();

  // The caller then empties the listeners' queues, and passes the round to list_closed_sockets().
  std::shared_ptr<const Round> start_round(uint64_t sequence, TimePoint now);
  std::vector<Socket> list_closed_sockets() const;

 private:
  void finish_round(TimePoint pause_time);
  // Requires the mutex.
  void dispatch_request();

  PauseDetector& pauses_;
  const int epoll_descriptor_;
  std::atomic<TimePoint> handled_pause_time_;
  std::atomic<TimePoint> hold_end_time_{TimePoint::min()};
  std::atomic<uint64_t> accept_sequence_{0};  // Odd during an accept.
  alignas(kCacheLineBytes) std::mutex mutex_;
  Callback on_request_;
  Pause hold_;
  uint64_t requested_number_ = 0;
  uint64_t started_number_ = 0;
  uint64_t finished_number_ = 0;
  bool is_round_active_ = false;
  absl::flat_hash_map<const Callback*, uint64_t> awaited_numbers_;
  alignas(kCacheLineBytes) ArrivalOrder arrival_order_;
};

}  // namespace memtide
