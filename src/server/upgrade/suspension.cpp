#include "server/upgrade/suspension.h"

#include <boost/asio/post.hpp>
#include <thread>

namespace memtide {
namespace {

// Clients time out after little more, so a longer wait is divided among several attempts.
constexpr Duration kMaxHoldTime = std::chrono::milliseconds(100);
// A TLS client that needs longer to finish its request is closed within it.
constexpr Duration kMaxTlsHoldTime = std::chrono::milliseconds(20);
constexpr Duration kPollInterval = std::chrono::milliseconds(1);

}  // namespace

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
  const TenantSet& tenants = components_.tenants;
  frontend_pause_ = components_.frontend.pause_threads();
  tenants.visit_endpoints([](TenantEndpoint& endpoint) { endpoint.set_held(true); });
  for (Duration delay{};; delay = kPollInterval) {
    frontend_pause_.reset();
    std::this_thread::sleep_for(delay);
    frontend_pause_ = components_.frontend.pause_threads();
    HoldStatus status;
    tenants.visit_endpoints([&](TenantEndpoint& endpoint) { status += endpoint.poll_hold(); });
    const Duration hold_time = Clock::now() - start_time_;
    if (status.busy_count == 0) {
      tenants.visit_endpoints([](TenantEndpoint& endpoint) { endpoint.close_idle_tls_connections(); });
      if (status.busy_tls_count == 0 || hold_time >= kMaxTlsHoldTime) return {};
    } else if (hold_time >= kMaxHoldTime) {
      return make_error("{} client connections have delayed writes", status.busy_count);
    }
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
