#include "server/placement/forwarding_acceptor.h"

#include <boost/asio/this_coro.hpp>

namespace memtide {
namespace {

constexpr Duration kMinPollInterval = std::chrono::microseconds(500);
constexpr int kWaitsPerPollInterval = 8;

// The result of a call that completes on another thread, for a coroutine on the control thread.
template <typename Value>
class PendingResult {
 public:
  explicit PendingResult(const asio::any_io_executor& executor) : timer_(executor, kAdmissionTimeout) {}

  // Any thread may call the result, also after this object's destruction.
  std::function<void(Value)> make_callback() {
    return [executor = timer_.get_executor(), target = std::weak_ptr(self_)](Value value) {
      asio::post(executor, [target, value = std::move(value)]() mutable {
        const std::shared_ptr<PendingResult*> self = target.lock();
        if (!self) return;
        (*self)->value_ = std::move(value);
        (*self)->timer_.cancel();
      });
    };
  }

  // Call it before the coroutine suspends otherwise. Returns nothing after a timeout.
  asio::awaitable<std::optional<Value>> wait_for_value() {
    co_await timer_.async_wait(kAwait);
    co_return std::move(value_);
  }

 private:
  asio::steady_timer timer_;
  std::optional<Value> value_;
  const std::shared_ptr<PendingResult*> self_ = std::make_shared<PendingResult*>(this);
};

}  // namespace

void ForwardingAcceptor::accept_connection(TcpSocket socket, PeerSession session) {
  const auto executor = socket.get_executor();
  spawn_task(executor, handle_request(std::move(socket), std::move(session)));
}

// After an upgrade, a server counts as excluded until its first heartbeat.
void ForwardingAcceptor::handle_key_change() {
  {
    const std::scoped_lock lock(routes_->mutex);
    for (const auto& [id, forwarder] : routes_->forwarders) forwarder->handle_key_change();
  }
  if (!key_removals_.detect_removal()) return;
  std::set<Sender> senders;
  for (const auto& [sender, proof] : key_proofs_) {
    if (proof.verify(keys_)) senders.insert(sender);
  }
  for (const auto& [id, tenant] : tenants_.get_tenants()) {
    if (!tenant->has_endpoint()) continue;
    tenant->get_endpoint().close_forwarded_connections([senders](const ClientOrigin& origin) {
      return !senders.contains({origin.sender_address, get_node_hash(origin.hop)});
    });
  }
}

asio::awaitable<void> ForwardingAcceptor::handle_request(TcpSocket socket, PeerSession session) {
  const std::shared_ptr<ForwardingAcceptor> self = shared_from_this();
  asio::steady_timer timer(socket.get_executor());
  const IpAddress source_address = get_ip_address(*get_remote_endpoint(socket.native_handle()).data());
  PeerExchange exchange(std::make_shared<TcpSocket>(std::move(socket)), std::move(session),
                        kAdmissionTimeout);
  std::optional<ForwardingRequest> request = co_await exchange.receive_message<ForwardingRequest>();
  if (!request || request->client.hops.empty() || !routes_->is_published) co_return;
  const TimePoint start_time = Clock::now();
  shift_idle_time(request->client, start_time.time_since_epoch());
  const ShardId id = request->id;
  ShardRoute route = routes_->find_route(id);
  const bool is_link = !request->link_proof.empty();
  const bool has_secret =
      !route.secret.empty() && is_equal_mac(is_link ? request->link_proof : request->proof,
                                            exchange.compute_proof(route.secret, /*is_sender=*/false));
  while (has_secret && !is_link && route.is_arriving && route.location.move_count <= request->move_count &&
         !is_returning(*request) && exchange.is_open()) {
    co_await wait_for_timer(timer, kMinPollInterval + ((Clock::now() - start_time) / kWaitsPerPollInterval));
    route = routes_->find_route(id);
  }
  if (!exchange.is_open() || !keys_.contains_key(exchange.get_cluster_key())) co_return;
  const std::vector<uint64_t> hops = request->client.hops;
  const Sender sender{source_address, get_node_hash(hops.back())};
  if (has_secret) {
    key_proofs_[sender] = exchange.make_key_proof(request->key_macs);
    const std::scoped_lock lock(routes_->mutex);
    routes_->return_addresses[{id, sender.second}] = request->return_address;
  }
  const auto own_hop = std::ranges::find(hops, routes_->node_hash, get_node_hash);
  TenantEndpoint* const endpoint = find_endpoint(id);
  const bool can_continue = !request->client.session.is_within_request() ||
                            (route.continues_requests && route.location.move_count == request->move_count);
  if (has_secret && is_link) co_return co_await answer_queries(exchange, id, sender);
  if (has_secret && is_returning(*request)) {
    const bool has_returned = co_await receive_return(exchange, std::move(*request), *own_hop);
    if (has_returned) co_return;
  } else if (has_secret && own_hop == hops.end() && can_continue && endpoint != nullptr) {
    ForwardingResponse response = make_acceptance(exchange, id);
    const int descriptor = exchange.release_descriptor();
    response.is_denied = !endpoint->admits_forwarded_client(descriptor, request->client);
    endpoint->add_forwarded_connection(descriptor, std::move(request->client),
                                       exchange.seal_message(encode_state(response)));
    co_return;
  }
  const ForwardingResponse refusal{.location = route.location, .key_macs = exchange.compute_key_macs(keys_)};
  co_await exchange.send_message(encode_state(refusal));
}

asio::awaitable<void> ForwardingAcceptor::answer_queries(PeerExchange& exchange, ShardId id, Sender sender) {
  co_await exchange.send_message(encode_state(make_acceptance(exchange, id)));
  while (true) {
    exchange.set_timeout(kAdmissionTimeout);
    std::optional<InputQuery> query = co_await exchange.receive_message<InputQuery>();
    if (!query || !keys_.contains_key(exchange.get_cluster_key())) co_return;
    key_proofs_[sender] = exchange.make_key_proof(query->key_macs);
    InputAnswer answer;
    PendingResult<std::vector<uint64_t>> result(co_await asio::this_coro::executor);
    if (TenantEndpoint* const endpoint = find_endpoint(id); endpoint != nullptr && !query->inputs.empty()) {
      endpoint->find_pending_inputs(query->inputs, result.make_callback());
      answer.pending_hops = co_await result.wait_for_value();
    }
    answer.key_macs = exchange.compute_key_macs(keys_);
    answer.location = routes_->find_route(id).location;
    co_await exchange.send_message(encode_state(answer));
  }
}

asio::awaitable<bool> ForwardingAcceptor::receive_return(PeerExchange& exchange, ForwardingRequest request,
                                                         uint64_t hop) {
  {
    const std::scoped_lock lock(routes_->mutex);
    ShardLocation& location = routes_->returned_locations[request.id];
    if (request.location.is_newer_than(location)) location = request.location;
  }
  PendingResult<bool> result(co_await asio::this_coro::executor);
  if (!use_forwarder(request.id, [&](Forwarder& forwarder) {
        forwarder.start_return(hop, request.move_count, result.make_callback());
      }))
    co_return false;
  const std::optional<bool> is_started = co_await result.wait_for_value();
  if (is_started == false) co_return false;
  co_await exchange.send_message(encode_state(make_acceptance(exchange, request.id)));
  const std::optional<std::string> input = co_await exchange.receive_rest();
  request.client.input += input.value_or("");
  use_forwarder(request.id, [&](Forwarder& forwarder) {
    forwarder.finish_return(hop, input ? std::optional(std::move(request.client)) : std::nullopt);
  });
  if (input) co_await exchange.send_bytes(make_end_marker(hop));
  co_return true;
}

// If the shard is moving here, its connections wait until the forwarder reclaims them.
bool ForwardingAcceptor::is_returning(const ForwardingRequest& request) const {
  if (std::ranges::count(request.client.hops, routes_->node_hash, get_node_hash) == 0) return false;
  const std::string& home_address = request.location.peer_address;
  const std::scoped_lock lock(routes_->mutex);
  return (!home_address.empty() && home_address != routes_->peer_address) ||
         routes_->reclaiming_shards.contains(request.id);
}

ForwardingResponse ForwardingAcceptor::make_acceptance(const PeerExchange& exchange,
                                                       const ShardId& id) const {
  return {.proof = exchange.compute_proof(routes_->find_route(id).secret, /*is_sender=*/true),
          .key_macs = exchange.compute_key_macs(keys_)};
}

TenantEndpoint* ForwardingAcceptor::find_endpoint(const ShardId& id) const {
  const RunningTenant* const tenant = tenants_.find_tenant(id.tenant);
  if (!routes_->find_route(id).is_served || tenant == nullptr || !tenant->has_endpoint()) return nullptr;
  return &tenant->get_endpoint();
}

bool ForwardingAcceptor::use_forwarder(const ShardId& id,
                                       const std::function<void(Forwarder&)>& function) const {
  const std::scoped_lock lock(routes_->mutex);
  const auto forwarder = routes_->forwarders.find(id);
  if (forwarder != routes_->forwarders.end()) function(*forwarder->second);
  return forwarder != routes_->forwarders.end();
}

}  // namespace memtide
