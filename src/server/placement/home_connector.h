// The old address's end of Channel::kForwarding, for one shard. Used on its forwarder's thread.
#pragma once

#include <deque>

#include "server/placement/forwarding_protocol.h"
#include "server/placement/shard_directory.h"

namespace memtide {

class HomeConnector final : public HomeClient {
 public:
  // The arguments outlive the object.
  HomeConnector(ShardId id, ForwardingRoutes& routes, ShardDirectory& directory,
                const PeerConnector& connector);

  asio::awaitable<Admission> connect_client(ForwardedClient client) override;
  asio::awaitable<Answer> query_inputs(std::vector<ForwardedInput> inputs) override;
  bool verify_home() override;
  void close_sockets() override { link_.reset(); }

 private:
  struct Reply {
    std::unique_ptr<PeerExchange> exchange;      // Null if the handshake has failed.
    std::optional<ForwardingResponse> response;  // Missing if the server has closed the connection.
    bool is_accepted = false;
    asio::ip::tcp::endpoint endpoint;
  };

  // Returns the latest route, with the latest location that the shard's secret has signed.
  ShardRoute find_route();
  void follow_location(const ShardLocation& location);
  // Empty unless another server has forwarded `client` to this one, and can take it back.
  std::string find_return_address(const ForwardedClient& client) const;
  asio::awaitable<std::optional<PeerSession>> connect_peer(std::shared_ptr<TcpSocket> socket,
                                                           std::string address);
  // Without `client`, it asks for a link.
  asio::awaitable<Reply> send_request(std::string address, ShardRoute route,
                                      std::optional<ForwardedClient> client);

  const ShardId id_;
  ForwardingRoutes& routes_;
  ShardDirectory& directory_;
  const PeerConnector& connector_;
  ShardLocation location_;
  std::string tls_address_;         // Of a home that has only the TLS handshake.
  size_t tls_handshake_count_ = 0;  // With those that wait.
  std::deque<asio::steady_timer*> tls_waiters_;
  std::unique_ptr<PeerExchange> link_;
  Home link_home_;
  std::optional<KeyProof> home_proof_;
  KeyRemovalDetector key_removals_;
};

}  // namespace memtide
