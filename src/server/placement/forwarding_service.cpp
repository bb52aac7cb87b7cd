#include "server/placement/forwarding_service.h"

#include "base/hash.h"
#include "server/placement/forwarding_acceptor.h"
#include "server/placement/home_connector.h"

namespace memtide {
namespace {

// The tenant serves nobody meanwhile.
constexpr Duration kReclaimTimeout = std::chrono::seconds(1);

}  // namespace

ForwardingService::ForwardingService(ControlLoop& control, ShardDirectory& directory, const std::string& node)
    : directory_(directory) {
  routes_->node_hash = hash_bytes(node, 0) | 1;
  control.run_task([&](const ControlLoop::Context& context) {
    frontend_ = &context.frontend;
    connector_ = &context.transport.get_connector();
    routes_->peer_address = context.tracker.get_members().front().node.peer_address;
    const auto acceptor =
        std::make_shared<ForwardingAcceptor>(routes_, context.tenants, connector_->get_keys());
    const auto key_observer =
        std::make_shared<const ClusterKeys::Observer>([acceptor] { acceptor->handle_key_change(); });
    connector_->get_keys().add_observer(key_observer);
    context.transport.set_channel_handler(
        Channel::kForwarding, [acceptor, key_observer](TcpSocket socket, PeerSession session) {
          acceptor->accept_connection(std::move(socket), std::move(session));
        });
  });
}

ForwardingService::~ForwardingService() {
  const std::scoped_lock lock(routes_->mutex);
  routes_->by_shard.clear();
  routes_->forwarders.clear();
}

void ForwardingService::set_routes(std::map<ShardId, ShardRoute> routes) {
  const std::scoped_lock lock(routes_->mutex);
  routes_->by_shard = std::move(routes);
  routes_->is_published = true;
}

Result<> ForwardingService::prepare_forwarder(const ShardId& id) {
  if (old_addresses_.contains(id)) return {};
  try {
    auto forwarder = std::make_unique<Forwarder>(
        routes_->node_hash, std::make_unique<HomeConnector>(id, *routes_, directory_, *connector_),
        [this](int count) { return frontend_->try_open_descriptors(count); });
    const std::scoped_lock lock(mutex_, routes_->mutex);
    routes_->forwarders[id] = forwarder.get();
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

void ForwardingService::start_forwarding(const ShardId& id, const TenantConfig& address,
                                         const ListeningSockets& sockets, std::vector<SavedRelay> relays) {
  OldAddress& old_address = old_addresses_.at(id);
  old_address.sockets = sockets;
  old_address.forwarder->start_forwarding(address, sockets, std::move(relays));
}

std::vector<SavedConnection> ForwardingService::reclaim_clients(const ShardId& id) {
  if (!old_addresses_.contains(id)) return {};
  Forwarder& forwarder = *old_addresses_.at(id).forwarder;
  forwarder.start_reclaim();
  {
    const std::scoped_lock lock(routes_->mutex);
    routes_->reclaiming_shards.insert(id);
  }
  std::vector<SavedConnection> connections = forwarder.finish_reclaim(kReclaimTimeout);
  remove_forwarder(id);
  return connections;
}

void ForwardingService::remove_forwarder(const ShardId& id) {
  {
    const std::scoped_lock lock(routes_->mutex);
    routes_->forwarders.erase(id);
    routes_->reclaiming_shards.erase(id);
  }
  const std::scoped_lock lock(mutex_);
  old_addresses_.erase(id);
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

}  // namespace memtide
