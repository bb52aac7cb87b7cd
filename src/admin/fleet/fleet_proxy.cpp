#include "admin/fleet/fleet_proxy.h"

#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <thread>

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

class FleetProxy::RequestThread {
 public:
  using Task = std::function<void(boost::asio::io_context&, const Callback&)>;

  ~RequestThread() { context_.stop(); }

  // `task` must call its second argument once, or throw.
  void post_task(Task task, Callback callback) {
    if (pending_count_ >= kMaxPendingRequests)
      return callback(make_error("{} requests for other servers are already pending", kMaxPendingRequests));
    ++pending_count_;
    const Callback finish_task = [this, callback = std::move(callback)](const Result<std::string>& result) {
      --pending_count_;
      callback(result);
    };
    boost::asio::post(context_, [this, task = std::move(task), finish_task] {
      try {
        task(context_, finish_task);
      } catch (const std::exception& exception) {  // Asio throws when file descriptors run out.
        finish_task(make_error("{}", exception.what()));
      }
    });
  }

 private:
  std::atomic<int> pending_count_ = 0;
  boost::asio::io_context context_{1};
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> work_{context_.get_executor()};
  std::jthread thread_{[this] { context_.run(); }};
};

FleetProxy::FleetProxy() : client_options_(make_client_options(stop_source_)) {}
FleetProxy::~FleetProxy() { stop_source_.request_stop(); }

void FleetProxy::fetch_fleet_status(const HostPort& own_address, Callback callback) {
  if (!status_thread_) status_thread_ = std::make_unique<RequestThread>();
  const auto task = [this, own_address](boost::asio::io_context& /*context*/, const Callback& finish_task) {
    if (Clock::now() >= cache_expiry_) {
      cached_status_ = memtide::fetch_fleet_status(own_address, client_options_).map(format_fleet_status);
      cache_expiry_ = Clock::now() + kCacheLifetime;
    }
    finish_task(cached_status_);
  };
  status_thread_->post_task(task, std::move(callback));
}

void FleetProxy::forward_call(HttpCall call, Callback callback) {
  if (!forwarding_thread_) forwarding_thread_ = std::make_unique<RequestThread>();
  const auto task = [this, call = std::move(call)](boost::asio::io_context& context,
                                                   const Callback& finish_task) {
    start_fetch(context, call, client_options_, finish_task);
  };
  forwarding_thread_->post_task(task, std::move(callback));
}

}  // namespace memtide
