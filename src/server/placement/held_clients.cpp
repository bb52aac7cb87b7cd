#include "server/placement/held_clients.h"

#include <fcntl.h>

#include <thread>

namespace memtide {
namespace {

using Context = ControlLoop::Context;

// A held connection finishes its chain, and is closed if that takes longer.
constexpr Duration kMaxDownloadWait = std::chrono::milliseconds(50);

// At the new home, a write could replace that chain before the connection arrives.
bool is_sending_chain(const SavedConnection& connection) {
  return connection.session.download && connection.session.download->chain_id;
}

// Two pauses at once would deadlock, so all run on the control thread.
template <typename Function>
auto run_paused(ControlLoop& control, const std::string& tenant, Function function) {
  return control.run_task([&](const Context& context) {
    const std::unique_ptr<ThreadPause> pause = context.frontend.pause_threads();
    return function(context.tenants.find_tenant(tenant)->get_endpoint());
  });
}

}  // namespace

Result<> hold_tenant_clients(ControlLoop& control, const std::string& tenant) {
  const TimePoint start_time = Clock::now();
  // Returns true once the endpoint is frozen.
  const auto poll_endpoint = [&](TenantEndpoint& endpoint, bool& is_held) -> Result<bool> {
    const Duration hold_time = Clock::now() - start_time;
    if (!std::exchange(is_held, true)) {
      endpoint.set_held(true);
      return false;
    }
    Result<bool> is_idle = poll_held_endpoints({&endpoint}, hold_time);
    if (is_idle != true) return is_idle;
    if (hold_time < kMaxDownloadWait &&
        std::ranges::any_of(endpoint.save_connections().connections, is_sending_chain))
      return false;
    endpoint.freeze_connections();
    return true;
  };
  for (bool is_held = false;; std::this_thread::sleep_for(kHoldPollInterval)) {
    const Result<bool> is_frozen = run_paused(
        control, tenant, [&](TenantEndpoint& endpoint) { return poll_endpoint(endpoint, is_held); });
    if (is_frozen == false) continue;
    if (!is_frozen) resume_tenant_clients(control, tenant);
    return is_frozen.map([](bool) {});
  }
}

void resume_tenant_clients(ControlLoop& control, const std::string& tenant) {
  run_paused(control, tenant, [](TenantEndpoint& endpoint) { endpoint.set_held(false); });
}

void attach_tenant_clients(ControlLoop& control, const TenantConfig& tenant,
                           std::vector<SavedConnection> connections) {
  control.run_task([&](const Context& context) {
    context.tenants.find_tenant(tenant.name)->apply_endpoint_config(tenant);
  });
  // The endpoint is new, and orders its connections' writes by distinct indexes.
  std::ranges::sort(connections, {}, &SavedConnection::accept_index);
  uint64_t accepted_count = 0;
  for (SavedConnection& connection : connections) connection.accept_index = ++accepted_count;
  // A Unix socket has no timestamps, so the endpoint dates its input in the order of the connections.
  std::ranges::stable_sort(connections, {}, &SavedConnection::arrival_time);
  run_paused(control, tenant.name, [&](TenantEndpoint& endpoint) {
    endpoint.restore_connections({.connections = std::move(connections), .accepted_count = accepted_count});
  });
}

DetachedClients detach_tenant_clients(ControlLoop& control, const std::string& tenant,
                                      bool includes_unix_clients) {
  return control.run_task([&](const Context& context) {
    DetachedClients clients{.endpoint = context.tenants.find_tenant(tenant)->take_endpoint()};
    clients.endpoint->wait_for_forwarded_connections();
    std::unique_ptr<ThreadPause> pause = context.frontend.pause_threads();
    for (SavedConnection& connection : clients.endpoint->save_connections().connections) {
      const bool is_unix_client = is_user_address(connection.address) && connection.hops.empty();
      if (is_sending_chain(connection) || (is_unix_client && !includes_unix_clients)) continue;
      connection.descriptor = fcntl(connection.descriptor, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
      if (connection.descriptor >= 0) clients.relays.push_back({.client = std::move(connection)});
    }
    pause.reset();
    clients.endpoint->release_addresses({});  // Otherwise its descriptors would keep ended connections open.
    std::ranges::sort(clients.relays, {}, [](const SavedRelay& relay) { return relay.client.accept_index; });
    return clients;
  });
}

}  // namespace memtide
