// Reads other servers on behalf of the dashboard, which may contact only its own origin. A call that is
// forwarded to a silent server delays no other request. Call it from one thread.
#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <string>

#include "admin/fleet/fleet_client.h"
#include "base/clock.h"

namespace memtide {

class FleetProxy {
 public:
  // Receives a JSON document, on any thread.
  using Callback = std::function<void(const Result<std::string>&)>;

  FleetProxy();
  // Waits for the status requests in progress, and drops all others.
  ~FleetProxy();

  // Every server's status. Requests within one second share a result.
  void fetch_fleet_status(const HostPort& own_address, Callback callback);
  void forward_call(HttpCall call, Callback callback);

 private:
  class RequestThread;

  // Only status_thread_ uses these two.
  Result<std::string> cached_status_;
  TimePoint cache_expiry_;
  std::stop_source stop_source_;
  const HttpClientOptions client_options_;
  // Each starts with its first request.
  std::unique_ptr<RequestThread> status_thread_;
  std::unique_ptr<RequestThread> forwarding_thread_;
};

}  // namespace memtide
