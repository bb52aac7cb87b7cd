#include "server/upgrade/suspension.h"

#include <boost/asio/post.hpp>
#include <thread>

namespace memtide {
namespace {

// Clients time out after little more, so a longer wait is divided among several attempts.
constexpr Duration kMaxHoldTime = std::chrono::milliseconds(100);
// A TLS client that needs longer to finish its request is closed within it.
constexpr Duration kMaxTlsHoldTime = std::chrono::milliseconds(20);

}  // namespace

Result<bool> poll_held_endpoints(const std::vector<TenantEndpoint*>& endpoints, Duration hold_time) {
  HoldStatus status;
  for (TenantEndpoint* endpoint : endpoints) status += endpoint->poll_hold();
  if (status.busy_count > 0) {
    if (hold_time < kMaxHoldTime) return false;
    return make_error("{} client connections have delayed writes", status.busy_count);
  }
  for (TenantEndpoint* endpoint : endpoints) endpoint->close_idle_tls_connections();
  return status.busy_tls_count == 0 || hold_time >= kMaxTlsHoldTime;
}

Result<std::unique_ptr<Suspension>> Suspension::start(const Components& components) {
  std::unique_ptr<Suspension> suspension(new Suspension(components));
  if (const Result<> held = suspension->hold_connections(); !held) return tl::unexpected(held.error());
  suspension->pause_background_threads();
  return suspension;
}

Suspension::~Suspension() {
  components_.tenants.visit_endpoints([](TenantEndpoint& endpoint) { endpoint.set_held(false); });
  components_.maintenance.set_paused(false);
}

Result<> Suspension::hold_connections() {
  std::vector<TenantEndpoint*> endpoints;
  frontend_pause_ = components_.frontend.pause_threads();
  components_.tenants.visit_endpoints([&](TenantEndpoint& endpoint) {
    endpoints.emplace_back(&endpoint)->set_held(true);
    endpoint.allow_saved_writes();
  });
  for (Duration delay{};; delay = kHoldPollInterval) {
    frontend_pause_.reset();
    std::this_thread::sleep_for(delay);
    frontend_pause_ = components_.frontend.pause_threads();
    const Result<bool> is_idle = poll_held_endpoints(endpoints, Clock::now() - start_time_);
    if (is_idle != false) return is_idle.map([](bool) {});
  }
}

// Each of these can give work to the later ones.
void Suspension::pause_background_threads() {
  components_.maintenance.set_paused(true);
  transfer_pause_ = components_.transport.pause_transfers();
  do {
    control_pause_ = std::make_unique<ThreadPause>();
    boost::asio::post(components_.control_context, control_pause_->make_task());
    control_pause_->wait_for_tasks();
  } while (components_.posted_task_count > 0);
}

}  // namespace memtide
