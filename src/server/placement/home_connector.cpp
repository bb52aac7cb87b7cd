#include "server/placement/home_connector.h"

#include <netinet/tcp.h>

#include <boost/asio/this_coro.hpp>

#include "base/log.h"

namespace memtide {
namespace {

// An upgrade of the new home closes the connections that it has not admitted yet.
constexpr int kMaxFailedAttempts = 3;
// The upgraded program completes handshakes before it has its routes, and closes those connections
// unanswered.
constexpr Duration kStartTimeout = std::chrono::seconds(10);
constexpr Duration kStartRetryInterval = std::chrono::milliseconds(10);
// Each takes up to milliseconds of the home's control thread.
constexpr size_t kMaxTlsHandshakeCount = 8;
// TCP_RTO_MAX_MS, at its minimum. After an outage, all clients wait for the slowest retransmission. Kernels
// that lack the option keep their backoff.
constexpr int kMaxRetransmissionTimeoutOption = 44;
constexpr int kMaxRetransmissionTimeoutMilliseconds = 1000;

}  // namespace

HomeConnector::HomeConnector(ShardId id, ForwardingRoutes& routes, ShardDirectory& directory,
                             const PeerConnector& connector)
    : id_(std::move(id)),
      routes_(routes),
      directory_(directory),
      connector_(connector),
      key_removals_(connector.get_keys()) {}

ShardRoute HomeConnector::find_route() {
  ShardRoute route = routes_.find_route(id_);
  if (!location_.is_newer_than(route.location)) location_ = route.location;
  follow_location(directory_.find_location(id_));
  std::unique_lock lock(routes_.mutex);
  const ShardLocation returned_location = routes_.returned_locations[id_];
  lock.unlock();
  follow_location(returned_location);
  route.location = location_;
  return route;
}

void HomeConnector::follow_location(const ShardLocation& location) {
  if (location.id == id_ && location.is_newer_than(location_) &&
      location.is_signed_with(routes_.find_route(id_).secret))
    directory_.merge_location(location_ = location);
}

std::string HomeConnector::find_return_address(const ForwardedClient& client) const {
  if (client.hops.size() < 2) return "";
  const std::scoped_lock lock(routes_.mutex);
  const auto address = routes_.return_addresses.find({id_, get_node_hash(client.hops.end()[-2])});
  return address == routes_.return_addresses.end() ? "" : address->second;
}

// Release 0.4.0 closes the connection at a nonce handshake.
asio::awaitable<std::optional<PeerSession>> HomeConnector::connect_peer(std::shared_ptr<TcpSocket> socket,
                                                                        std::string address) {
  if (address != tls_address_) {
    bool is_rejected = false;
    std::optional<PeerSession> session =
        co_await connector_.connect_with_nonces(socket, address, is_rejected);
    if (!is_rejected) co_return session;
    abort_socket(*socket);
  }
  if (++tls_handshake_count_ > kMaxTlsHandshakeCount) {
    asio::steady_timer timer(socket->get_executor(), TimePoint::max());
    tls_waiters_.push_back(&timer);
    co_await timer.async_wait(kAwait);
  }
  std::optional<PeerSession> session =
      co_await connector_.connect_peer(socket, address, Channel::kForwarding, 0);
  if (tls_handshake_count_-- > kMaxTlsHandshakeCount) {
    tls_waiters_.front()->cancel();
    tls_waiters_.pop_front();
  }
  co_return session;
}

asio::awaitable<HomeConnector::Reply> HomeConnector::send_request(std::string address, ShardRoute route,
                                                                  std::optional<ForwardedClient> client) {
  Reply reply;
  const auto socket = std::make_shared<TcpSocket>(co_await asio::this_coro::executor);
  const std::optional<PeerSession> session = co_await connect_peer(socket, address);
  if (!session) co_return reply;
  setsockopt(socket->native_handle(), IPPROTO_TCP, kMaxRetransmissionTimeoutOption,
             &kMaxRetransmissionTimeoutMilliseconds, sizeof(kMaxRetransmissionTimeoutMilliseconds));
  reply.endpoint = get_remote_endpoint(socket->native_handle());
  reply.exchange =
      std::make_unique<PeerExchange>(socket, *session, client ? kAdmissionTimeout : kConnectTimeout);
  PeerExchange& exchange = *reply.exchange;
  const ClusterKeys& keys = connector_.get_keys();
  ForwardingRequest request{.id = id_,
                            .move_count = route.location.move_count,
                            .key_macs = exchange.compute_key_macs(keys),
                            .return_address = routes_.peer_address,
                            .location = route.location};
  (client ? request.proof : request.link_proof) = exchange.compute_proof(route.secret, /*is_sender=*/true);
  request.client =
      std::move(client).value_or(ForwardedClient{.hops = {uint64_t{routes_.node_hash} << kHopShift}});
  shift_idle_time(request.client, -Clock::now().time_since_epoch());
  co_await exchange.send_message(encode_state(request));
  reply.response = co_await exchange.receive_message<ForwardingResponse>();
  if (!reply.response || !exchange.is_open() || !keys.contains_key(exchange.get_cluster_key())) {
    reply.response.reset();
    co_return reply;
  }
  reply.is_accepted =
      is_equal_mac(reply.response->proof, exchange.compute_proof(route.secret, /*is_sender=*/false));
  if (address == location_.peer_address) {
    tls_address_ = reply.response->key_macs ? "" : address;
    home_proof_ = exchange.make_key_proof(reply.response->key_macs);
  }
  follow_location(reply.response->location);
  co_return reply;
}

// Each redirection leads to a newer location, so they cannot loop.
asio::awaitable<HomeClient::Admission> HomeConnector::connect_client(ForwardedClient client) {
  std::string return_address = find_return_address(client);
  const TimePoint start_time = Clock::now();
  bool is_unreachable = true;
  for (int failure_count = 0; failure_count < kMaxFailedAttempts;) {
    const ShardRoute route = find_route();
    const std::string address = return_address.empty() ? route.location.peer_address : return_address;
    const Reply reply = co_await send_request(address, route, client);
    if (reply.is_accepted) {
      co_return Admission{.upstream = UniqueDescriptor(reply.exchange->release_descriptor()),
                          .is_denied = reply.response->is_denied,
                          .is_return = !return_address.empty(),
                          .home = {route.location.move_count, reply.endpoint}};
    }
    is_unreachable &= !reply.exchange;
    if (!reply.exchange) {
      // A connection that cannot return continues through this server.
      failure_count += std::exchange(return_address, "").empty() ? 1 : 0;
    } else if (client.session.is_within_request()) {
      break;  // It may have continued, and its state is of that cache.
    } else if (!reply.response && Clock::now() < start_time + kStartTimeout) {
      asio::steady_timer timer(co_await asio::this_coro::executor);
      co_await wait_for_timer(timer, kStartRetryInterval);
    } else if (!location_.is_newer_than(route.location)) {
      ++failure_count;
    }
  }
  log_event(LogLevel::kWarning, "forwarding_failed", "tenant={:?} node={:?} peer={:?}", id_.tenant,
            location_.node, location_.peer_address);
  co_return Admission{.upstream = UniqueDescriptor(),
                      .is_unreachable = is_unreachable && Clock::now() >= start_time + kConnectTimeout};
}

asio::awaitable<HomeClient::Answer> HomeConnector::query_inputs(std::vector<ForwardedInput> inputs) {
  const ClusterKeys& keys = connector_.get_keys();
  const ShardRoute route = find_route();
  if (link_ && (!link_->is_open() || link_home_.move_count != route.location.move_count ||
                !keys.contains_key(link_->get_cluster_key())))
    link_.reset();
  if (!link_) {
    Reply reply = co_await send_request(route.location.peer_address, route, std::nullopt);
    link_home_ = {route.location.move_count, reply.endpoint};
    if (!reply.is_accepted) {
      const bool is_home = reply.response && reply.response->location.move_count == route.location.move_count;
      co_return Answer{.home = is_home ? std::optional(link_home_) : std::nullopt};
    }
    link_ = std::move(reply.exchange);
  }
  link_->set_timeout(kConnectTimeout);
  const InputQuery query{link_->compute_key_macs(keys), std::move(inputs)};
  co_await link_->send_message(encode_state(query));
  std::optional<InputAnswer> answer = co_await link_->receive_message<InputAnswer>();
  if (!answer) {
    link_.reset();
    co_return Answer{.is_supported = true};
  }
  link_->set_timeout(kAdmissionTimeout);
  home_proof_ = link_->make_key_proof(answer->key_macs);
  follow_location(answer->location);
  if (location_.move_count != link_home_.move_count) co_return Answer{.is_supported = true};
  if (answer->pending_hops) std::ranges::sort(*answer->pending_hops);
  co_return Answer{.home = link_home_, .pending_hops = std::move(answer->pending_hops), .is_supported = true};
}

bool HomeConnector::verify_home() {
  return !key_removals_.detect_removal() || (home_proof_ && home_proof_->verify(connector_.get_keys()));
}

}  // namespace memtide
