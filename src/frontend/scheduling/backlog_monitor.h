// Decides when a connection's gets miss instead of reading from lenders, because its client sends them faster
// than the link returns them. The link's ReadGate cannot see this: the queue is in the client's socket.
//
// A long queue alone proves nothing. A multi-get, a pipeline of bounded depth and a pause each cause one, and
// their gets should hit. So a connection is overloaded only once its backlog has kept growing while it waited
// for lenders. It then sheds its input whenever the oldest request has queued for `read_timeout`. After 20
// of those the backlog has to grow again, since a bounded pipeline stays late however much of it is shed.
//
// A client that limits its unanswered requests hides that growth: the server sees a constant latency, while
// the client's own queue grows. But if it fills the keys that miss, a miss costs it one database read, as in
// a local cache. So once such a connection has mostly been late, it starts a drain: all of the tenant's
// filling connections that queue are shed until none does. They share the client's limit, so only then is its
// queue empty too. See journal/overloaded-borrower.md.
//
// Reads no clock. Not thread-safe.
#pragma once

#include <atomic>
#include <cstddef>
#include <optional>

#include "base/clock.h"

namespace memtide {

class BacklogMonitor {
 public:
  struct QueueState {
    bool is_late() const { return now - arrival_time >= read_timeout; }

    TimePoint now;
    TimePoint arrival_time;  // Of the oldest unexecuted request.
    Duration read_timeout{};
    // That input has needed lenders, and has not waited for another client's fill since the last check.
    bool is_remote_bound = false;
    Duration worker_backlog_time{};      // For which the worker has had a runnable connection at all times.
    bool is_tenant_overflowing = false;  // See Cache::is_overflowing.
  };

  // Shared by the connections of one tenant. Those that fill shed the input that arrives before it.
  using DrainEndTime = std::atomic<TimePoint>;

  // Input has arrived while the connection waits for lenders. If this is true, call record_backlog.
  bool is_sample_due(const QueueState& queue) const {
    return queue.is_late() && queue.now >= next_sample_time_;
  }
  // `get_count` is that of the unexecuted gets. In bytes, one large set would hide their growth.
  void record_backlog(const QueueState& queue, size_t get_count);
  // A lender's silence explains the growth so far. Only growth beyond the present peak counts.
  void record_outage() {
    growth_count_ = 0;
    late_time_ = {};
  }
  // The client has delayed its own requests, by reading no replies.
  void record_client_wait(TimePoint now) {
    late_time_ = {};
    client_wait_time_ = now;
  }
  // The client has stored an absent key after its miss.
  void record_fill(TimePoint now) { fill_time_ = now; }

  // The connection continues with its oldest request. Returns true if the gets of its input are shed. With
  // `has_started_reads`, that request completes them first, and may still reveal an outage.
  bool check_shedding(const QueueState& queue, bool has_started_reads, DrainEndTime& drain_end_time);
  // After check_shedding. Each shed get causes a fill, whose demotion costs about as much CPU as the read
  // would have. So if shedding has not ended the overload, the tenant stops demoting until the returned time.
  std::optional<TimePoint> get_suspension_end_time(const QueueState& queue) const;
  bool is_overloaded(TimePoint now) const;

 private:
  // Returns true if the connection has been late for long enough to start a drain.
  bool update_late_time(const QueueState& queue);
  bool check_drain(const QueueState& queue, DrainEndTime& drain_end_time);

  // These three describe the time since the connection last had a timely request.
  size_t peak_get_count_ = 0;
  int growth_count_ = 0;
  TimePoint next_sample_time_ = TimePoint::min();

  TimePoint overload_end_time_ = TimePoint::min();

  Duration late_time_{};       // The recent time with late, remote-bound requests, less all other time.
  TimePoint late_start_time_;  // When it last rose from 0.
  TimePoint check_time_;       // The latest.
  TimePoint fill_time_ = TimePoint::min();         // Likewise.
  TimePoint client_wait_time_ = TimePoint::min();  // Likewise.
  TimePoint queued_time_ =
      TimePoint::min();       // When a request last met a queue that its client had not caused.
  bool is_draining_ = false;  // At the latest check.
};

}  // namespace memtide
