// Sends one tenant's requests at their scheduled times, over its own connections. Belongs to one thread.
#pragma once

#include <boost/asio/steady_timer.hpp>
#include <memory>
#include <string>
#include <vector>

#include "tools/bench/load/open_loop_client.h"
#include "tools/client/connection.h"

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

  TenantState& get_state() { return client_.get_state(); }
  const std::string& get_first_error() const { return first_error_; }
  Duration get_max_send_delay() const { return client_.get_max_send_delay(); }

 private:
  class SessionConnection;

  void resume_sending();

  OpenLoopClient client_;
  Duration timeout_;
  boost::asio::steady_timer timer_;
  std::vector<std::unique_ptr<SessionConnection>> connections_;
  bool is_timer_armed_ = false;
  std::string first_error_;
};

}  // namespace memtide::bench
