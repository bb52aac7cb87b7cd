#include "frontend/connection/endpoint.h"

#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/use_future.hpp>
#include <future>
#include <string_view>
#include <utility>

#include "base/arithmetic.h"
#include "base/log.h"

namespace memtide {
namespace {

namespace asio = boost::asio;

// A tenant may hold this many descriptors for each one that is still free. One tenant can therefore take
// four fifths of the free descriptors, and a flood always leaves some to the others.
constexpr uint64_t kHeldPerFreeDescriptor = 4;

template <typename Function>
auto run_and_wait(asio::io_context& context, Function function) {
  return asio::post(context, asio::use_future(std::move(function))).get();
}

void run_and_wait(Worker& worker, std::function<void()> function) {
  std::packaged_task<void()> task(std::move(function));
  std::future<void> completion = task.get_future();
  worker.post_task([task = std::move(task)]() mutable { task(); });
  completion.get();
}

// The line is informative only, so a failure to send it is ignored.
void refuse_connection(int descriptor, std::string_view line) {
  send(descriptor, line.data(), line.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  close(descriptor);
}

// Lowers max_connections to what the descriptors allow one tenant, so that `stats` reports the real limit.
std::shared_ptr<const AccessPolicy> make_policy(TenantConfig config, const EndpointResources& resources) {
  const uint32_t reachable_count =
      resources.descriptor_budget - resources.descriptor_budget / (kHeldPerFreeDescriptor + 1);
  if (reachable_count < config.max_connections) {
    log_event(LogLevel::kInfo, "max_connections_lowered", "tenant={:?} max_connections={} action={:?}",
              config.name, reachable_count, "raise ulimit -n");
    config.max_connections = reachable_count;
  }
  return std::make_shared<AccessPolicy>(config);
}

}  // namespace

void EndpointResources::schedule_tick() {
  tick_timer.expires_after(PauseDetector::kTickInterval);
  tick_timer.async_wait([this](const boost::system::error_code& error) {
    if (!error && pauses.record_tick(Clock::now())) schedule_tick();
  });
}

Endpoint::Endpoint(EndpointResources& resources, const TenantConfig& config, std::shared_ptr<Cache> cache)
    : resources_(resources),
      tenant_(std::move(cache), static_cast<uint32_t>(resources.workers.size()), resources.page_bytes),
      closes_(resources.pauses,
              [this] { asio::post(resources_.acceptor_context, [this] { start_round(); }); }),
      policy_(make_policy(config, resources)) {
  set_memory_limits(config);
  for (const auto& worker : resources.workers) {
    groups_.push_back(std::make_shared<ConnectionGroup>(*worker, tenant_, closes_, mover_, policy_));
  }
}

Endpoint::~Endpoint() {
  const ConnectionMover::Pause pause = mover_.pause_moves();
  // Tasks run in order, so the last round has reached each worker before its connections are closed. But a
  // task that the acceptor posts to itself is queued only when its handler returns, hence the two calls.
  run_and_wait(resources_.acceptor_context, [this] { closes_.stop_rounds(); });
  run_and_wait(resources_.acceptor_context, [this] { acceptors_.clear(); });
  for (size_t index = 0; index < groups_.size(); ++index) {
    Worker& worker = *resources_.workers[index];
    std::promise<void> closed;
    run_and_wait(worker, [&] { groups_[index]->close_connections([&closed] { closed.set_value(); }); });
    closed.get_future().wait();
    run_and_wait(worker, [&] { groups_[index].reset(); });
  }
}

void Endpoint::set_memory_limits(const TenantConfig& config) {
  tenant_.large_reads.set_max_bytes(config.max_buffered_bytes / 2);
}

void Endpoint::update_config(const TenantConfig& config) {
  const ConnectionMover::Pause pause = mover_.pause_moves();
  run_and_wait(resources_.acceptor_context, [&] {
    set_memory_limits(config);
    policy_ = make_policy(config, resources_);
    for (size_t index = 0; index < groups_.size(); ++index) {
      run_and_wait(*resources_.workers[index], [&] { groups_[index]->update_policy(policy_); });
    }
  });
}

void Endpoint::release_addresses(const ListeningSockets& next) {
  const ConnectionMover::Pause pause = mover_.pause_moves();
  run_and_wait(resources_.acceptor_context, [&] {
    remove_acceptors_if([&](Acceptor& acceptor) {
      if (std::ranges::count(next, acceptor.get_socket()) > 0) return false;
      if (overlaps_any(next, acceptor.get_socket()->get_address())) acceptor.accept_queued_connections();
      return true;
    });
  });
  for (size_t index = 0; index < groups_.size(); ++index)
    run_and_wait(*resources_.workers[index], [&] { groups_[index]->close_unserved_connections(next); });
}

void Endpoint::set_sockets(const ListeningSockets& sockets) {
  run_and_wait(resources_.acceptor_context, [&] {
    remove_acceptors_if([](const Acceptor&) { return true; });
    for (const auto& socket : sockets) {
      const int descriptor = socket->get_descriptor();
      ClientSocket::configure_listener(descriptor);
      closes_.watch_listener(descriptor);
      acceptors_.emplace_back(resources_.acceptor_context, socket,
                              [this, descriptor] { return accept_connection(descriptor); });
    }
  });
}

void Endpoint::remove_acceptors_if(const std::function<bool(Acceptor&)>& predicate) {
  acceptors_.remove_if([&](Acceptor& acceptor) {
    if (!predicate(acceptor)) return false;
    closes_.unwatch_socket(acceptor.get_socket()->get_descriptor());
    return true;
  });
}

void Endpoint::start_round() {
  // A connection that has joined the round stays on its worker by itself.
  const ConnectionMover::Pause pause = mover_.pause_moves();
  const auto round = closes_.start_round(tenant_.pending_writes.take_sequence(), Clock::now());
  for (Acceptor& acceptor : acceptors_) acceptor.accept_queued_connections();
  std::vector<std::vector<int>> closed_descriptors(groups_.size());
  for (const CloseMonitor::Socket& socket : closes_.list_closed_sockets())
    closed_descriptors[socket.worker_index].push_back(socket.descriptor);
  for (size_t index = 0; index < groups_.size(); ++index) {
    const bool has_participant = round->follows_pause ? tenant_.worker_counters[index].open_connections > 0
                                                      : !closed_descriptors[index].empty();
    if (!has_participant) continue;
    resources_.workers[index]->post_task(
        [group = groups_[index].get(), round, pause, descriptors = std::move(closed_descriptors[index])] {
          group->join_round(round, descriptors);
        });
  }
}

boost::system::error_code Endpoint::accept_connection(int listening_descriptor) {
  sockaddr_storage storage{};
  auto* peer = reinterpret_cast<sockaddr*>(&storage);
  socklen_t peer_bytes = sizeof(storage);
  closes_.start_accept();
  const int descriptor = accept4(listening_descriptor, peer, &peer_bytes, SOCK_CLOEXEC);
  const int error = descriptor < 0 && errno != ECONNABORTED ? errno : 0;
  if (descriptor >= 0) admit_connection(descriptor, get_ip_address(*peer));
  closes_.finish_accept();
  return {error, boost::system::system_category()};
}

void Endpoint::admit_connection(int descriptor, const IpAddress& address) {
  if (!policy_->allows_address(address)) {
    tenant_.denied_connections.add(1);
    refuse_connection(descriptor, "CLIENT_ERROR address is not in the allow list\r\n");
    return;
  }
  const uint64_t tenant_count = tenant_.count_open_connections();
  const uint64_t free_count =
      subtract_saturating<uint32_t>(resources_.descriptor_budget, resources_.open_connections);
  const uint32_t index = resources_.balancer.select_worker(Clock::now());
  if (tenant_count >= policy_->get_config().max_connections ||
      tenant_count >= kHeldPerFreeDescriptor * free_count || !closes_.watch_connection({index, descriptor})) {
    tenant_.rejected_connections.add(1);
    refuse_connection(descriptor, "ERROR Too many open connections\r\n");
    return;
  }
  // These fail only if the peer has reset the connection, which the worker then finds.
  const int is_enabled = 1;
  setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled));
  setsockopt(descriptor, SOL_SOCKET, SO_KEEPALIVE, &is_enabled, sizeof(is_enabled));
  tenant_.accepted_connections.add(1);
  auto client = std::make_unique<ClientSocket>(
      descriptor, address, tenant_.accepted_connections.get_value(), tenant_.connections,
      tenant_.worker_counters[index].open_connections, resources_.open_connections);
  resources_.workers[index]->post_task([group = groups_[index].get(), client = std::move(client)]() mutable {
    group->add_connection(std::move(client));
  });
}

}  // namespace memtide
