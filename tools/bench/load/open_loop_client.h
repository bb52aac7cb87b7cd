// Decides when one tenant's requests are sent, and on which of its sessions. It has no sockets and reads no
// clock. Not thread-safe.
//
// The phases are open-loop: a request that cannot be sent on time waits, and the wait counts as latency. It
// fails if its connection is closed or if it has waited for the timeout.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "tools/bench/load/cache_aside_session.h"
#include "tools/workload/request_stream.h"

namespace memtide::bench {

class OpenLoopClient {
 public:
  // `workload` outlives the client.
  OpenLoopClient(const Workload& workload, TenantState state, Duration timeout,
                 std::function<bool(size_t session_index)> is_connection_closed);
  OpenLoopClient(const OpenLoopClient&) = delete;
  OpenLoopClient& operator=(const OpenLoopClient&) = delete;

  // Sends `operation` for each of `keys`, in chunks that each wait for the replies to the previous one.
  void start_closed_loop(std::vector<KeyId> keys, Operation operation, const Schedule& schedule);
  void start_prefill() { start_closed_loop(stream_.list_prefill_keys(), Operation::kSet, {}); }
  void cancel_closed_loop() { closed_loop_keys_.clear(); }
  void start_phases(TimePoint start);

  // Adds the requests that are due to the sessions' output. Call it again at the time that it returns, or
  // else after the next reply or failure.
  std::optional<TimePoint> submit_due_requests(TimePoint now);

  bool has_scheduled_requests() const { return has_batch_; }
  bool is_finished() const { return !has_batch_ && closed_loop_keys_.empty() && get_pending_count() == 0; }
  TenantState& get_state() { return state_; }
  // One for each connection.
  std::deque<CacheAsideSession>& get_sessions() { return sessions_; }
  Duration get_max_send_delay() const { return max_send_delay_; }

 private:
  void submit_closed_loop_chunk(TimePoint now);
  void dispatch_requests(const std::vector<Request>& requests, const Schedule& schedule, bool is_expired,
                         TimePoint now);
  size_t get_pending_count() const;

  TenantState state_;
  RequestStream stream_;
  const Duration timeout_;
  const std::function<bool(size_t)> is_connection_closed_;
  std::deque<CacheAsideSession> sessions_;
  std::vector<KeyId> closed_loop_keys_;  // Not yet sent, in reverse order.
  Operation closed_loop_operation_ = Operation::kSet;
  Schedule closed_loop_schedule_;
  TimePoint start_;  // Of the phases.
  Batch batch_;
  bool has_batch_ = false;
  std::vector<Request> session_requests_;
  Duration max_send_delay_{};
};

}  // namespace memtide::bench
