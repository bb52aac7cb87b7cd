// Both ends of forwarding: the Forwarder of each old address, and the admission of the connections that other
// servers forward to this one.
//
// Each forwarded client gets a connection on Channel::kForwarding. The two servers prove that they have the
// shard's secret, and the old one names the client's address and session. The new home then serves the
// connection itself, outside the peers' TLS, or names a later location.
//
// If a shard returns, the connections that its old address has forwarded would pass through other servers and
// come back. So the server takes the session and the input from such a connection, and serves the client's
// own socket again.
//
// Thread-safe, but only one thread at a time may call the methods that change it.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "frontend/forwarding/forwarder.h"
#include "server/control_loop.h"
#include "server/placement/shard_directory.h"

namespace memtide {

// What this server does with a shard's forwarded connections.
struct ShardRoute {
  std::string secret;
  ShardLocation location;
  bool is_served = false;
  bool is_arriving = false;
  bool continues_requests = false;  // The cache still has the partial values that moved with it.
};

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
  // Makes the handshakes of up to `count` clients ahead of a move's pause. It blocks for about 5 s at most,
  // and can overlap with other calls.
  void open_spare_connections(const std::string& peer_address, size_t count);
  void close_spare_connections();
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
  struct Request;
  struct Response;
  class HandshakeQueue;
  struct OldAddress {
    std::unique_ptr<Forwarder> forwarder;
    ListeningSockets sockets;
  };
  struct SpareConnection {
    UniqueDescriptor descriptor;
    asio::ip::tcp protocol;
    PeerSession session;
  };
  // Shared with the admissions on the control thread, which can outlive the service.
  struct Routes {
    ShardRoute find_route(const ShardId& id);
    bool is_reclaiming(const ShardId& id);

    uint32_t node_hash = 0;                  // Constant.
    std::atomic<bool> is_published = false;  // set_routes() has been called.
    std::mutex mutex;
    std::map<ShardId, ShardRoute> by_shard;
    std::set<ShardId> reclaiming_shards;
    std::map<std::pair<ShardId, uint64_t>, ForwardedClient> returned_clients;  // By their hop of this server.
  };

  asio::awaitable<UniqueDescriptor> connect_home(ShardId id, ForwardedClient client,
                                                 std::shared_ptr<HandshakeQueue> handshakes);
  // Assigns it to `socket`.
  std::optional<PeerSession> take_spare_connection(const std::string& peer_address, TcpSocket& socket);
  static asio::awaitable<void> admit_connection(std::shared_ptr<Routes> routes, const TenantSet& tenants,
                                                TcpSocket socket, PeerSession session);

  ShardDirectory& directory_;
  Frontend* frontend_ = nullptr;
  const PeerConnector* connector_ = nullptr;
  const std::shared_ptr<Routes> routes_ = std::make_shared<Routes>();
  std::mutex spare_mutex_;
  std::multimap<std::string, SpareConnection> spare_connections_;  // By peer address.
  mutable std::mutex mutex_;  // Of changes to `old_addresses_`, and of get_counters.
  std::map<ShardId, OldAddress> old_addresses_;
};

}  // namespace memtide
