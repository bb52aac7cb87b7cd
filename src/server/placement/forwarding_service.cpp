#include "server/placement/forwarding_service.h"

#include <poll.h>

#include <boost/asio/this_coro.hpp>
#include <boost/asio/use_future.hpp>
#include <deque>

#include "base/hash.h"
#include "base/log.h"

namespace memtide {
namespace {

// A new home may wait a lease term for a silent lender before it serves.
constexpr Duration kAdmissionTimeout = std::chrono::seconds(25);
constexpr Duration kMinPollInterval = std::chrono::microseconds(500);
constexpr int kWaitsPerPollInterval = 8;
// An upgrade of the new home closes the connections that it has not admitted yet.
constexpr int kMaxFailedAttempts = 3;
// The upgraded program completes handshakes before it has its routes, and closes those connections
// unanswered.
constexpr Duration kStartTimeout = std::chrono::seconds(10);
constexpr Duration kStartRetryInterval = std::chrono::milliseconds(10);

constexpr Duration kSpareConnectTime = std::chrono::seconds(5);
constexpr size_t kDescriptorsPerSpareConnection = 16;  // They come out of the peers' quarter.
// The tenant serves nobody meanwhile.
constexpr Duration kReclaimTimeout = std::chrono::seconds(5);

// The servers' clocks differ, so the time in a request is relative to its sending.
void shift_idle_time(ForwardedClient& client, Duration offset) {
  if (client.session.idle_time) *client.session.idle_time += offset;
}

}  // namespace

struct ForwardingService::Request {
  void visit_state(auto& visit) { visit(id, move_count, proof, client); }

  ShardId id;
  uint64_t move_count = 0;  // Of the location that the old address knows.
  std::string proof;
  ForwardedClient client;
};

struct ForwardingService::Response {
  void visit_state(auto& visit) { visit(proof, location); }

  std::string proof;       // Empty unless the connection is admitted.
  ShardLocation location;  // Otherwise, the latest that the server knows.
};

// Bounds the handshakes of one forwarder, since each takes up to milliseconds of the new home's control
// thread.
class ForwardingService::HandshakeQueue {
 public:
  asio::awaitable<void> start_handshake() {
    if (++handshake_count_ <= kMaxHandshakeCount) co_return;
    asio::steady_timer timer(co_await asio::this_coro::executor, TimePoint::max());
    waiters_.push_back(&timer);
    co_await timer.async_wait(kAwait);
  }

  void finish_handshake() {
    if (handshake_count_-- <= kMaxHandshakeCount) return;
    waiters_.front()->cancel();
    waiters_.pop_front();
  }

 private:
  static constexpr size_t kMaxHandshakeCount = 8;

  size_t handshake_count_ = 0;  // With those that wait.
  std::deque<asio::steady_timer*> waiters_;
};

ShardRoute ForwardingService::Routes::find_route(const ShardId& id) {
  const std::scoped_lock lock(mutex);
  const auto route = by_shard.find(id);
  return route == by_shard.end() ? ShardRoute() : route->second;
}

bool ForwardingService::Routes::is_reclaiming(const ShardId& id) {
  const std::scoped_lock lock(mutex);
  return reclaiming_shards.contains(id);
}

ForwardingService::ForwardingService(ControlLoop& control, ShardDirectory& directory, const std::string& node)
    : directory_(directory) {
  routes_->node_hash = hash_bytes(node, 0) | 1;
  control.run_task([&](const ControlLoop::Context& context) {
    frontend_ = &context.frontend;
    connector_ = &context.transport.get_connector();
    context.transport.set_channel_handler(
        Channel::kForwarding,
        [routes = routes_, &tenants = context.tenants](TcpSocket socket, PeerSession session) {
          const auto executor = socket.get_executor();
          spawn_task(executor, admit_connection(routes, tenants, std::move(socket), std::move(session)));
        });
  });
}

ForwardingService::~ForwardingService() { set_routes({}); }

void ForwardingService::set_routes(std::map<ShardId, ShardRoute> routes) {
  const std::scoped_lock lock(routes_->mutex);
  routes_->by_shard = std::move(routes);
  routes_->is_published = true;
}

Result<> ForwardingService::prepare_forwarder(const ShardId& id) {
  if (old_addresses_.contains(id)) return {};
  try {
    auto forwarder = std::make_unique<Forwarder>(
        routes_->node_hash,
        Forwarder::Callbacks{
            .connect_home =
                [this, id, handshakes = std::make_shared<HandshakeQueue>()](ForwardedClient client) {
                  return connect_home(id, std::move(client), handshakes);
                },
            .reserve_descriptors = [this](int count) { return frontend_->try_open_descriptors(count); }});
    const std::scoped_lock lock(mutex_);
    old_addresses_[id].forwarder = std::move(forwarder);
    return {};
  } catch (const std::exception& error) {
    return make_error("cannot start the thread that forwards tenant {:?}: {}", id.tenant, error.what());
  }
}

Result<> ForwardingService::check_descriptors(size_t connection_count) const {
  const int count = static_cast<int>(connection_count);
  if (!frontend_->try_open_descriptors(count))
    return make_error("the source has too few descriptors to forward {} connections; raise its ulimit -n",
                      count);
  frontend_->try_open_descriptors(-count);
  return {};
}

// One at a time, so that the destination's control thread keeps up with its leases.
void ForwardingService::open_spare_connections(const std::string& peer_address, size_t count) {
  count = std::min<size_t>(count, sysconf(_SC_OPEN_MAX) / kDescriptorsPerSpareConnection);
  if (count == 0) return;
  try {
    asio::io_context context(1);
    for (const TimePoint deadline = Clock::now() + kSpareConnectTime; count > 0 && Clock::now() < deadline;
         --count) {
      const auto socket = std::make_shared<TcpSocket>(context);
      auto result = asio::co_spawn(
          context, connector_->connect_peer(socket, peer_address, Channel::kForwarding, 0), asio::use_future);
      context.restart();
      context.run();
      const std::optional<PeerSession> session = result.get();
      if (!session) return;
      const asio::ip::tcp protocol = socket->local_endpoint().protocol();
      const std::scoped_lock lock(spare_mutex_);
      spare_connections_.emplace(peer_address,
                                 SpareConnection{UniqueDescriptor(socket->release()), protocol, *session});
    }
  } catch (const boost::system::system_error& error) {  // The clients then make their own.
    log_event(LogLevel::kWarning, "forwarding_failed", "peer={:?} error={:?}", peer_address, error.what());
  }
}

void ForwardingService::close_spare_connections() {
  const std::scoped_lock lock(spare_mutex_);
  spare_connections_.clear();
}

std::optional<PeerSession> ForwardingService::take_spare_connection(const std::string& peer_address,
                                                                    TcpSocket& socket) {
  const std::scoped_lock lock(spare_mutex_);
  while (auto entry = spare_connections_.extract(peer_address)) {
    SpareConnection& spare = entry.mapped();
    // The destination closes one that has waited for kAdmissionTimeout.
    if (pollfd request{.fd = spare.descriptor.get(), .events = POLLIN}; poll(&request, 1, 0) != 0) continue;
    ErrorCode error;
    if (socket.assign(spare.protocol, spare.descriptor.get(), error)) continue;
    spare.descriptor.release();
    return spare.session;
  }
  return std::nullopt;
}

void ForwardingService::start_forwarding(const ShardId& id, const TenantConfig& address,
                                         const ListeningSockets& sockets, std::vector<SavedRelay> relays) {
  OldAddress& old_address = old_addresses_.at(id);
  old_address.sockets = sockets;
  old_address.forwarder->start_forwarding(address, sockets, std::move(relays));
}

std::vector<SavedConnection> ForwardingService::reclaim_clients(const ShardId& id) {
  std::vector<SavedConnection> connections;
  if (!old_addresses_.contains(id)) return connections;
  Forwarder& forwarder = *old_addresses_.at(id).forwarder;
  forwarder.start_reclaim();
  std::unique_lock lock(routes_->mutex);
  routes_->reclaiming_shards.insert(id);
  lock.unlock();
  for (ReclaimedClient& client : forwarder.finish_reclaim(kReclaimTimeout)) {
    lock.lock();
    auto returned = routes_->returned_clients.extract({id, client.relay.hop});
    lock.unlock();
    client.splice_upstream(returned ? std::optional(std::move(returned.mapped())) : std::nullopt);
    connections.push_back(std::move(client.relay.client));
  }
  remove_forwarder(id);
  return connections;
}

void ForwardingService::remove_forwarder(const ShardId& id) {
  {
    const std::scoped_lock lock(mutex_);
    old_addresses_.erase(id);
  }
  const std::scoped_lock lock(routes_->mutex);
  routes_->reclaiming_shards.erase(id);
  std::erase_if(routes_->returned_clients, [&](const auto& entry) { return entry.first.first == id; });
}

ListeningSockets ForwardingService::get_sockets(const ShardId& id) const {
  const auto entry = old_addresses_.find(id);
  return entry == old_addresses_.end() ? ListeningSockets() : entry->second.sockets;
}

std::map<ShardId, ForwardingCounters> ForwardingService::get_counters() const {
  const std::scoped_lock lock(mutex_);
  std::map<ShardId, ForwardingCounters> counters;
  for (const auto& [id, old_address] : old_addresses_) counters[id] = old_address.forwarder->get_counters();
  return counters;
}

bool ForwardingService::has_partial_requests(const ShardId& id) const {
  const std::scoped_lock lock(mutex_);
  return old_addresses_.at(id).forwarder->has_partial_requests();
}

std::vector<std::unique_ptr<ThreadPause>> ForwardingService::pause_forwarders() {
  std::vector<std::unique_ptr<ThreadPause>> pauses;
  pauses.reserve(old_addresses_.size());
  for (const auto& [id, old_address] : old_addresses_)
    pauses.push_back(old_address.forwarder->pause_thread());
  return pauses;
}

std::vector<SavedForwarder> ForwardingService::save_forwarders() const {
  std::vector<SavedForwarder> saved;
  saved.reserve(old_addresses_.size());
  for (const auto& [id, old_address] : old_addresses_)
    saved.push_back(
        {id.tenant, id.shard, save_listeners(old_address.sockets), old_address.forwarder->save_relays()});
  return saved;
}

// Each redirection leads to a newer location, so they cannot loop.
asio::awaitable<UniqueDescriptor> ForwardingService::connect_home(
    ShardId id, ForwardedClient client, std::shared_ptr<HandshakeQueue> handshakes) {
  const ShardRoute route = routes_->find_route(id);
  ShardLocation location = route.location;
  const auto follow_location = [&](const ShardLocation& later) {
    if (later.id != id || !later.is_newer_than(location) || !later.is_signed_with(route.secret)) return false;
    directory_.merge_location(location = later);
    return true;
  };
  follow_location(directory_.find_location(id));
  const TimePoint start_deadline = Clock::now() + kStartTimeout;
  for (int failure_count = 0; failure_count < kMaxFailedAttempts;) {
    const auto socket = std::make_shared<TcpSocket>(co_await asio::this_coro::executor);
    std::optional<PeerSession> session = take_spare_connection(location.peer_address, *socket);
    if (!session) {
      co_await handshakes->start_handshake();
      session = co_await connector_->connect_peer(socket, location.peer_address, Channel::kForwarding, 0);
      handshakes->finish_handshake();
    }
    if (!session) {
      ++failure_count;
      continue;
    }
    PeerExchange exchange(socket, *session, kAdmissionTimeout);
    Request request{id, location.move_count, exchange.compute_proof(route.secret, /*is_sender=*/true),
                    client};
    shift_idle_time(request.client, -Clock::now().time_since_epoch());
    co_await exchange.send_message(encode_state(request));
    const std::optional<Response> response = co_await exchange.receive_message<Response>();
    if (response && exchange.is_open() &&
        is_equal_mac(response->proof, exchange.compute_proof(route.secret, /*is_sender=*/false)))
      co_return UniqueDescriptor(exchange.release_descriptor());
    if (client.session.is_within_request()) break;  // It may have continued, and its state is of that cache.
    if (!response && Clock::now() < start_deadline) {
      asio::steady_timer timer(socket->get_executor());
      co_await wait_for_timer(timer, kStartRetryInterval);
    } else if (!response || !follow_location(response->location)) {
      ++failure_count;
    }
  }
  log_event(LogLevel::kWarning, "forwarding_failed", "tenant={:?} node={:?} peer={:?}", id.tenant,
            location.node, location.peer_address);
  co_return UniqueDescriptor();
}

asio::awaitable<void> ForwardingService::admit_connection(std::shared_ptr<Routes> routes,
                                                          const TenantSet& tenants, TcpSocket socket,
                                                          PeerSession session) {
  asio::steady_timer timer(socket.get_executor());
  PeerExchange exchange(std::make_shared<TcpSocket>(std::move(socket)), std::move(session),
                        kAdmissionTimeout);
  std::optional<Request> request = co_await exchange.receive_message<Request>();
  if (!request || !routes->is_published) co_return;
  const TimePoint start_time = Clock::now();
  shift_idle_time(request->client, start_time.time_since_epoch());
  ShardRoute route = routes->find_route(request->id);
  const bool has_secret =
      !route.secret.empty() &&
      is_equal_mac(request->proof, exchange.compute_proof(route.secret, /*is_sender=*/false));
  const std::vector<uint64_t>& hops = request->client.hops;
  const auto own_hop =
      std::ranges::find_if(hops, [&](uint64_t hop) { return hop >> kHopShift == routes->node_hash; });
  const auto is_returning = [&] {
    return has_secret && own_hop != hops.end() && routes->is_reclaiming(request->id);
  };
  while (has_secret && route.is_arriving && route.location.move_count <= request->move_count &&
         !is_returning() && exchange.is_open()) {
    co_await wait_for_timer(timer, kMinPollInterval + ((Clock::now() - start_time) / kWaitsPerPollInterval));
    route = routes->find_route(request->id);
  }
  if (is_returning()) {
    const std::string admission =
        encode_state(Response{.proof = exchange.compute_proof(route.secret, /*is_sender=*/true)});
    co_await exchange.send_message(admission);
    const std::optional<std::string> input = co_await exchange.receive_rest();
    if (!input) co_return;
    request->client.input += *input;
    {
      const std::scoped_lock lock(routes->mutex);
      routes->returned_clients[{request->id, *own_hop}] = request->client;
    }
    co_await exchange.send_bytes(make_end_marker(*own_hop));
    co_return;
  }
  const RunningTenant* tenant = tenants.find_tenant(request->id.tenant);
  const bool can_continue = !request->client.session.is_within_request() ||
                            (route.continues_requests && route.location.move_count == request->move_count);
  Response response{.location = route.location};
  if (has_secret && own_hop == hops.end() && route.is_served && can_continue && tenant != nullptr &&
      tenant->has_endpoint() && exchange.is_open()) {
    response = {.proof = exchange.compute_proof(route.secret, /*is_sender=*/true)};
    std::string greeting = exchange.seal_message(encode_state(response));
    tenant->get_endpoint().add_forwarded_connection(exchange.release_descriptor(), std::move(request->client),
                                                    std::move(greeting));
  } else {
    co_await exchange.send_message(encode_state(response));
  }
}

}  // namespace memtide
