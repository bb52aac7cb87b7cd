// Measures the time that connections spend in each RequestState. A state change reads no clock and takes no
// lock.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>

#include "base/clock.h"
#include "base/statistics/request_state.h"

namespace memtide {

// Of one tenant's connections on one worker. Only that worker's RequestTimers write it.
class RequestStateCounters {
 public:
  // Includes the waits in progress, and never decreases. Thread-safe.
  RequestStateSeconds get_seconds(TimePoint now) const;

 private:
  friend class RequestTimer;

  struct StateCounter {
    std::atomic<double> finished_seconds{0};
    std::atomic<uint64_t> connection_count{0};
    std::atomic<uint64_t> start_time_sum{0};  // Of those connections, in clock ticks modulo 2^64.
  };

  // One connection has been in `previous` since `start_time`, and is in `next` from `end_time`.
  void record_transition(RequestState previous, TimePoint start_time, RequestState next, TimePoint end_time);

  std::atomic<uint32_t> sequence_{0};  // A sequence lock: odd during a transition.
  std::array<StateCounter, kRequestStateNames.size()> states_;
  mutable std::mutex reader_mutex_;
  mutable RequestStateSeconds reported_seconds_{};
};

// Of one connection. Not thread-safe.
class RequestTimer {
 public:
  explicit RequestTimer(RequestStateCounters& counters) : counters_(&counters) {}
  ~RequestTimer();
  RequestTimer(const RequestTimer&) = delete;
  RequestTimer& operator=(const RequestTimer&) = delete;

  void enter_state(RequestState state, TimePoint now);
  // Continues on another worker, where the time from `now` counts as in its socket.
  void set_counters(RequestStateCounters& counters, TimePoint now) {
    enter_state(RequestState::kIdle, now);
    counters_ = &counters;
  }
  // The kernel received input at `arrival_time`. If the connection counted as idle after that, because the
  // worker had not polled yet, that time is added to kWorkerQueue.
  void record_arrival(TimePoint arrival_time);

 private:
  RequestStateCounters* counters_;
  RequestState state_ = RequestState::kIdle;
  TimePoint start_time_;
  TimePoint idle_start_time_;  // These two bound the latest idle period.
  TimePoint idle_end_time_;
};

}  // namespace memtide
