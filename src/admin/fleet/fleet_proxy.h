// Reads other servers on behalf of the dashboard, which may contact only its own origin. Its thread starts
// with the first request. Call it from one thread.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <stop_token>
#include <string>

#include "admin/fleet/fleet_client.h"
#include "base/clock.h"

namespace boost::asio {
class thread_pool;  // NOLINT(readability-identifier-naming)
}

namespace memtide {

class FleetProxy {
 public:
  // Receives a JSON document, on any thread.
  using Callback = std::function<void(const Result<std::string>&)>;

  FleetProxy();
  // Waits for the calls in progress, and drops the queued ones.
  ~FleetProxy();

  // Every server's status. Requests within one second share a result.
  void fetch_fleet_status(const HostPort& own_address, Callback callback);
  void forward_call(HttpCall call, Callback callback);

 private:
  void enqueue_task(std::function<Result<std::string>()> task, Callback callback);

  // Only the proxy's thread uses these two.
  Result<std::string> cached_status_;
  TimePoint cache_expiry_;
  std::atomic<int> pending_count_ = 0;
  std::stop_source stop_source_;
  std::unique_ptr<boost::asio::thread_pool> thread_;
};

}  // namespace memtide
