#include "frontend/stream/listener.h"

#include <sys/socket.h>

#include <algorithm>
#include <string_view>
#include <utility>

#include "base/arithmetic.h"
#include "base/log.h"

namespace memtide {
namespace {

// A tenant may hold this many descriptors for each one that is still free. One tenant can therefore take
// four fifths of the free descriptors, and a flood always leaves some to the others.
constexpr uint64_t kHeldPerFreeDescriptor = 4;

size_t get_tls_state_bytes(const TenantConfig& config) {
  return TlsClientStream::get_state_bytes(config.tls && !config.tls->client_authorities.empty());
}

// So that `stats` reports the real limit.
void lower_max_connections(TenantConfig& config, uint64_t reachable_count, std::string_view action) {
  if (reachable_count >= config.max_connections) return;
  log_event(LogLevel::kInfo, "max_connections_lowered", "tenant={:?} max_connections={} action={:?}",
            config.name, reachable_count, action);
  config.max_connections = static_cast<uint32_t>(reachable_count);
}

}  // namespace

Listener::Listener(ListenerResources& resources, TenantContext& tenant, CloseMonitor& closes,
                   const TenantConfig& config, Callbacks callbacks)
    : resources_(resources),
      tenant_(tenant),
      closes_(closes),
      callbacks_(std::move(callbacks)),
      pacer_(std::make_shared<ReplyPacer>(resources.acceptor_context)),
      handshaker_(resources.acceptor_context, resources.handshake_pool, tenant) {
  update_config(config);
}

void Listener::update_config(const TenantConfig& config) {
  TenantConfig lowered = config;
  const uint32_t descriptor_count = resources_.descriptor_budget;
  lower_max_connections(lowered, descriptor_count - (descriptor_count / (kHeldPerFreeDescriptor + 1)),
                        "raise ulimit -n");
  if (config.tls)
    lower_max_connections(lowered, config.max_buffered_bytes / 2 / get_tls_state_bytes(config),
                          "raise max_buffered");
  policy_ = std::make_shared<AccessPolicy>(std::move(lowered), policy_.get());
  handshaker_.set_policy(*policy_);
  pacer_->set_rate(config.max_client_bandwidth.value_or(0));
}

void Listener::release_sockets(const ListeningSockets& next) {
  remove_acceptors_if([&](Acceptor& acceptor) {
    if (std::ranges::count(next, acceptor.get_socket()) > 0) return false;
    if (overlaps_any(next, acceptor.get_socket()->get_address())) acceptor.accept_queued_connections();
    return true;
  });
  sockets_ = next;
}

void Listener::set_sockets(const ListeningSockets& sockets) {
  sockets_ = sockets;
  remove_acceptors_if([](const Acceptor&) { return true; });
  for (const auto& socket : sockets) {
    const int descriptor = socket->get_descriptor();
    ClientSocket::configure_listener(descriptor);
    closes_.watch_listener(descriptor);
    if (!socket->get_path().empty()) closes_.get_arrival_order().watch_listener(descriptor);
    acceptors_.emplace_back(resources_.acceptor_context, socket,
                            [this, socket] { return accept_connection(*socket); });
  }
}

void Listener::drain_backlog(std::function<void()> on_drained) {
  for (Acceptor& acceptor : acceptors_) accept_queued_connections(acceptor);
  handshaker_.process_arrived_input(std::move(on_drained));
}

void Listener::collect_unix_input() {
  for (Acceptor& acceptor : acceptors_) {
    if (!acceptor.get_socket()->get_path().empty()) accept_queued_connections(acceptor);
  }
  closes_.get_arrival_order().collect_events();
}

void Listener::accept_queued_connections(Acceptor& acceptor) {
  const bool was_held = std::exchange(is_held_, false);
  acceptor.accept_queued_connections();
  is_held_ = was_held;
}

std::unique_ptr<Stream> Listener::adopt_connection(const SavedConnection& saved, uint32_t worker_index) {
  auto socket = std::make_unique<ClientSocket>(saved.descriptor, saved.address, saved.accept_index,
                                               tenant_.worker_counters[worker_index].connections,
                                               resources_.open_connections);
  socket->set_origin(find_client_origin(saved.descriptor, saved.hops));
  if (!closes_.watch_connection({worker_index, saved.descriptor})) return nullptr;
  if (socket->has_timestamps()) {  // Not every listener has had these options.
    ClientSocket::configure_listener(saved.descriptor);
    socket->set_unsent_limit(saved.has_unsent_limit);
  } else {
    closes_.get_arrival_order().watch_connection(saved.descriptor, /*is_accepted=*/false);
  }
  return std::make_unique<Stream>(std::move(socket), *pacer_);
}

void Listener::stop() {
  acceptors_.clear();
  handshaker_.stop();
}

void Listener::remove_acceptors_if(const std::function<bool(Acceptor&)>& predicate) {
  acceptors_.remove_if([&](Acceptor& acceptor) {
    if (!predicate(acceptor)) return false;
    closes_.unwatch_socket(acceptor.get_socket()->get_descriptor());
    return true;
  });
}

boost::system::error_code Listener::accept_connection(const ListeningSocket& socket) {
  if (is_held_) return {EBUSY, boost::system::system_category()};  // The Acceptor tries again later.
  IpAddress address{};
  closes_.start_accept();
  if (!socket.get_path().empty()) closes_.get_arrival_order().collect_events();
  const int descriptor = accept_client(socket.get_descriptor(), address);
  const int error = descriptor < 0 && errno != ECONNABORTED ? errno : 0;
  if (descriptor >= 0) admit_connection(descriptor, address, callbacks_.add_stream, ClientOrigin());
  closes_.finish_accept();
  return {error, boost::system::system_category()};
}

// The forwarder sends requests once it has the greeting, and a round must not miss them.
void Listener::accept_forwarded_connection(int descriptor, const ForwardedClient& client,
                                           std::string_view greeting, const StreamHandler& add_plain_stream) {
  ClientSocket::configure_listener(descriptor);
  closes_.start_accept();
  send(descriptor, greeting.data(), greeting.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  admit_connection(descriptor, client.address, add_plain_stream, find_client_origin(descriptor, client.hops));
  closes_.finish_accept();
}

void Listener::admit_connection(int descriptor, const IpAddress& address,
                                const StreamHandler& add_plain_stream, const ClientOrigin& origin) {
  if (!policy_->allows_client(address, origin)) {
    tenant_.denied_connections.add(1);
    refuse_connection(descriptor, kDeniedAddressLine);
    return;
  }
  const uint64_t tenant_count = tenant_.count_open_connections();
  const uint64_t free_count =
      subtract_saturating<uint32_t>(resources_.descriptor_budget, resources_.open_connections);
  const uint32_t worker_index = callbacks_.select_worker();
  if (tenant_count >= policy_->get_config().max_connections ||
      tenant_count >= kHeldPerFreeDescriptor * free_count ||
      !closes_.watch_connection({worker_index, descriptor})) {
    tenant_.rejected_connections.add(1);
    refuse_connection(descriptor, kTooManyConnectionsLine);
    return;
  }
  if (is_user_address(address) && !origin.is_forwarded())
    closes_.get_arrival_order().watch_connection(descriptor, /*is_accepted=*/true);
  configure_client_socket(descriptor);
  tenant_.accepted_connections.add(1);
  auto socket = std::make_unique<ClientSocket>(descriptor, address, tenant_.accepted_connections.get_value(),
                                               tenant_.worker_counters[worker_index].connections,
                                               resources_.open_connections);
  socket->set_origin(origin);
  if (!policy_->requires_tls(address))
    return add_plain_stream(worker_index, std::make_unique<Stream>(std::move(socket), *pacer_));
  handshaker_.add_stream(
      std::make_unique<TlsClientStream>(std::move(socket), *pacer_,
                                        get_tls_state_bytes(policy_->get_config()), tenant_.tls_state_bytes),
      std::bind_front(&Listener::add_secured_stream, this, worker_index));
}

void Listener::exclude_origins(OriginPredicate is_excluded) {
  is_excluded_ = std::move(is_excluded);
  last_excluded_index_ = tenant_.accepted_connections.get_value();
}

// A reload may have excluded the client during its handshake.
void Listener::add_secured_stream(uint32_t worker_index, std::unique_ptr<Stream> stream) {
  const ClientSocket& socket = stream->get_socket();
  const ClientOrigin& origin = socket.get_origin();
  const bool is_excluded =
      socket.get_accept_index() <= last_excluded_index_ && origin.is_forwarded() && is_excluded_(origin);
  const bool is_served = origin.is_forwarded() ? !sockets_.empty() && !is_excluded
                                               : serves_local_address(sockets_, socket.get_descriptor());
  if (is_served && stream->is_admitted_by(*policy_)) callbacks_.add_stream(worker_index, std::move(stream));
}

}  // namespace memtide
