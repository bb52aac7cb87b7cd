#include "admin/fleet/fleet_proxy.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "admin/fleet/fleet_summary.h"

namespace memtide {
namespace {

constexpr int kMaxPendingRequests = 32;
constexpr auto kCacheLifetime = std::chrono::seconds(1);

// The limits are low because the server's file descriptors and memory belong to its tenants first.
HttpClientOptions make_client_options(const std::stop_source& stop_source) {
  return {.max_concurrency = 32,
          .timeout = std::chrono::milliseconds(1500),
          .max_response_bytes = 8 * kMiB,
          .stop_token = stop_source.get_token()};
}

}  // namespace

FleetProxy::FleetProxy() = default;
FleetProxy::~FleetProxy() { stop_source_.request_stop(); }

void FleetProxy::fetch_fleet_status(const HostPort& own_address, Callback callback) {
  const auto task = [this, own_address] {
    if (Clock::now() >= cache_expiry_) {
      cached_status_ = memtide::fetch_fleet_status(own_address, make_client_options(stop_source_))
                           .map(format_fleet_status);
      cache_expiry_ = Clock::now() + kCacheLifetime;
    }
    return cached_status_;
  };
  enqueue_task(task, std::move(callback));
}

void FleetProxy::forward_call(HttpCall call, Callback callback) {
  enqueue_task([this, call = std::move(call)] { return fetch_one(call, make_client_options(stop_source_)); },
               std::move(callback));
}

void FleetProxy::enqueue_task(std::function<Result<std::string>()> task, Callback callback) {
  if (pending_count_ >= kMaxPendingRequests) {
    callback(make_error("{} requests for other servers are already pending", kMaxPendingRequests));
    return;
  }
  if (!thread_) thread_ = std::make_unique<boost::asio::thread_pool>(1);
  ++pending_count_;
  boost::asio::post(*thread_, [this, task = std::move(task), callback = std::move(callback)] {
    try {
      callback(task());
    } catch (const std::exception& exception) {  // Asio throws when file descriptors run out.
      callback(make_error("{}", exception.what()));
    }
    --pending_count_;
  });
}

}  // namespace memtide
