// The accepting end of Channel::kForwarding: admits the connections that other servers forward to this one,
// answers their queries, and takes back the connections that a former home returns. Used on the control
// thread, and shared with its coroutines.
#pragma once

#include "server/placement/forwarding_protocol.h"
#include "server/tenant_set.h"

namespace memtide {

class ForwardingAcceptor : public std::enable_shared_from_this<ForwardingAcceptor> {
 public:
  // `tenants` and `keys` outlive the control loop's last handler.
  ForwardingAcceptor(std::shared_ptr<ForwardingRoutes> routes, const TenantSet& tenants,
                     const ClusterKeys& keys)
      : routes_(std::move(routes)), tenants_(tenants), keys_(keys), key_removals_(keys) {}

  void accept_connection(TcpSocket socket, PeerSession session);
  // Closes the connections of the servers that the change has excluded, and tells the forwarders.
  void handle_key_change();

 private:
  // A server that forwards to this one: the source address of its connections, and its node hash.
  using Sender = std::pair<IpAddress, uint32_t>;

  asio::awaitable<void> handle_request(TcpSocket socket, PeerSession session);
  asio::awaitable<void> answer_queries(PeerExchange& exchange, ShardId id, Sender sender);
  // Returns false if the connection of `hop` is unknown.
  asio::awaitable<bool> receive_return(PeerExchange& exchange, ForwardingRequest request, uint64_t hop);
  bool is_returning(const ForwardingRequest& request) const;
  ForwardingResponse make_acceptance(const PeerExchange& exchange, const ShardId& id) const;
  // Null unless this server serves the shard.
  TenantEndpoint* find_endpoint(const ShardId& id) const;
  // Returns false if the shard has no forwarder.
  bool use_forwarder(const ShardId& id, const std::function<void(Forwarder&)>& function) const;

  const std::shared_ptr<ForwardingRoutes> routes_;
  const TenantSet& tenants_;
  const ClusterKeys& keys_;
  KeyRemovalDetector key_removals_;
  std::map<Sender, KeyProof> key_proofs_;
};

}  // namespace memtide
