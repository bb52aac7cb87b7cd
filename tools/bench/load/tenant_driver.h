// Sends one tenant's requests at their scheduled times, over its own connections. Belongs to one thread.
//
// The load is open-loop: a request that cannot be sent on time waits, and the wait counts as latency. It
// fails if its connection is closed or if it has waited for the timeout.
#pragma once

#include <boost/asio/steady_timer.hpp>
#include <memory>
#include <string>
#include <vector>

#include "tools/bench/load/cache_aside_session.h"
#include "tools/client/connection.h"
#include "tools/workload/request_stream.h"

namespace memtide::bench {

class TenantDriver {
 public:
  // The references outlive the driver.
  TenantDriver(boost::asio::io_context& io_context, const Workload& workload, const Endpoints& endpoints,
               TenantState state, Duration timeout);
  ~TenantDriver();

  // Connects and stores the prefill keys as fast as the server allows. Stops at the first error.
  void start_prefill();
  void start_phases(TimePoint start);
  // Fails the connections that have timed out and, during the phases, reconnects. Call it periodically.
  void check_connections(TimePoint now);
  bool is_finished() const;

  TenantState& get_state() { return state_; }
  const std::string& get_first_error() const { return first_error_; }
  Duration get_max_send_delay() const { return max_send_delay_; }

 private:
  class SessionConnection;

  void resume_sending();
  void send_prefill();
  void send_due_batches();
  void dispatch_requests(const std::vector<Request>& requests, const Schedule& schedule, bool is_expired);
  size_t get_pending_count() const;

  TenantState state_;
  RequestStream stream_;
  Duration timeout_;
  boost::asio::steady_timer timer_;
  std::vector<std::unique_ptr<SessionConnection>> connections_;
  std::vector<KeyId> prefill_keys_;  // Not yet sent, in reverse order.
  std::optional<TimePoint> start_;   // Set when the phases begin.
  Batch batch_;
  bool has_batch_ = false;
  bool is_timer_armed_ = false;
  std::vector<Request> connection_requests_;
  Duration max_send_delay_{};
  std::string first_error_;
};

}  // namespace memtide::bench
