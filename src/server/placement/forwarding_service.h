// Both ends of forwarding: the Forwarder of each old address, and the admission of the connections that other
// servers forward to this one. See forwarding_protocol.h.
//
// If a shard moves back, its old address takes the session and the input of each connection back, and the
// tenant serves the client's own socket again.
//
// Thread-safe, but only one thread at a time may call the methods that change it.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "server/control_loop.h"
#include "server/placement/forwarding_protocol.h"
#include "server/placement/shard_directory.h"

namespace memtide {

class ForwardingService {
 public:
  // Both outlive the service.
  ForwardingService(ControlLoop& control, ShardDirectory& directory, const std::string& node);
  ~ForwardingService();
  ForwardingService(const ForwardingService&) = delete;
  ForwardingService& operator=(const ForwardingService&) = delete;

  void set_routes(std::map<ShardId, ShardRoute> routes);

  // Starts the shard's forwarder without sockets, unless it has one, so that start_forwarding cannot fail.
  Result<> prepare_forwarder(const ShardId& id);
  // Fails unless the server has a second descriptor for each of `connection_count` open connections.
  Result<> check_descriptors(size_t connection_count) const;
  // Requires prepare_forwarder. `address` is a ShardPlacement::old_address.
  void start_forwarding(const ShardId& id, const TenantConfig& address, const ListeningSockets& sockets,
                        std::vector<SavedRelay> relays);
  // Removes the forwarder of a shard that has returned, if any. The caller owns the descriptors of the
  // result.
  std::vector<SavedConnection> reclaim_clients(const ShardId& id);
  // Closes its connections.
  void remove_forwarder(const ShardId& id);
  // Empty unless the shard's forwarder accepts connections.
  ListeningSockets get_sockets(const ShardId& id) const;
  std::map<ShardId, ForwardingCounters> get_counters() const;
  // See Forwarder. Requires prepare_forwarder.
  bool has_partial_requests(const ShardId& id) const;

  // Holds the forwarders until the result is destroyed.
  [[nodiscard]] std::vector<std::unique_ptr<ThreadPause>> pause_forwarders();
  // Requires that pause.
  std::vector<SavedForwarder> save_forwarders() const;

 private:
  struct OldAddress {
    std::unique_ptr<Forwarder> forwarder;
    ListeningSockets sockets;
  };

  ShardDirectory& directory_;
  Frontend* frontend_ = nullptr;
  const PeerConnector* connector_ = nullptr;
  const std::shared_ptr<ForwardingRoutes> routes_ = std::make_shared<ForwardingRoutes>();
  mutable std::mutex mutex_;  // Of changes to `old_addresses_`, and of get_counters.
  std::map<ShardId, OldAddress> old_addresses_;
};

}  // namespace memtide
