// Accepts one tenant's TCP and Unix connections, refuses those that its limits or its AccessPolicy exclude,
// and passes the others on as streams.
//
// Constructed and destroyed on any thread, after `stop`. All methods run on the acceptor thread.
#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <functional>
#include <list>
#include <memory>

#include "base/system/listening_socket.h"
#include "frontend/ordering/close_monitor.h"
#include "frontend/session/tenant_context.h"
#include "frontend/stream/handshaker.h"
#include "migration/handover/saved_endpoint.h"

namespace memtide {

// What the listeners of all tenants share.
struct ListenerResources {
  // A storm of handshakes leaves half of the CPUs idle, so that a worker which wakes up finds one.
  explicit ListenerResources(uint32_t worker_count) : handshake_pool((worker_count + 1) / 2) {}

  boost::asio::io_context acceptor_context{1};
  HandshakePool handshake_pool;
  std::atomic<uint32_t> descriptor_budget{0};  // For the client connections of all tenants.
  std::atomic<uint32_t> open_connections{0};
};

// Outlives its streams.
class Listener {
 public:
  // The CloseMonitor watches the stream's socket under `worker_index`.
  using StreamHandler = std::function<void(uint32_t worker_index, std::unique_ptr<Stream>)>;

  struct Callbacks {
    std::function<uint32_t()> select_worker;
    StreamHandler add_stream;
  };

  Listener(ListenerResources& resources, TenantContext& tenant, CloseMonitor& closes,
           const TenantConfig& config, Callbacks callbacks);

  void update_config(const TenantConfig& config);
  // Its max_connections is what the tenant can reach, which may be less than the configured one.
  const std::shared_ptr<const AccessPolicy>& get_policy() const { return policy_; }

  // See TenantEndpoint.
  void release_sockets(const ListeningSockets& next);
  void set_sockets(const ListeningSockets& sockets);

  // Calls `on_drained` once add_stream has got every connection on which a client can have sent a request
  // before this call. With TLS that can be later. Requires that the previous call's callback has run.
  void drain_backlog(std::function<void()> on_drained);
  // Gives the input that has arrived on Unix sockets its ArrivalOrder::Times, also in the listener's queue.
  void collect_unix_input();
  // While held, only these two accept connections. The others stay in the kernel's queue.
  void set_held(bool is_held) { is_held_ = is_held; }
  // Returns the stream of a connection that another program has accepted, or null after closing it.
  std::unique_ptr<Stream> adopt_connection(const SavedConnection& saved, uint32_t worker_index);
  // Sends `greeting`, and treats the connection as an accepted one from `address`.
  void accept_forwarded_connection(int descriptor, const ForwardedClient& client, std::string_view greeting,
                                   const StreamHandler& add_plain_stream);
  // Applies to the forwarded connections that are in their TLS handshake.
  void exclude_origins(OriginPredicate is_excluded);
  std::vector<uint64_t> find_pending_inputs(const ForwardedInputs& inputs) const {
    return handshaker_.find_pending_inputs(inputs);
  }
  // No callback follows.
  void stop();

 private:
  void remove_acceptors_if(const std::function<bool(Acceptor&)>& predicate);
  void accept_queued_connections(Acceptor& acceptor);
  boost::system::error_code accept_connection(const ListeningSocket& socket);
  void admit_connection(int descriptor, const IpAddress& address, const StreamHandler& add_plain_stream,
                        const ClientOrigin& origin);
  void add_secured_stream(uint32_t worker_index, std::unique_ptr<Stream> stream);

  ListenerResources& resources_;
  TenantContext& tenant_;
  CloseMonitor& closes_;
  const Callbacks callbacks_;
  const std::shared_ptr<ReplyPacer> pacer_;
  std::shared_ptr<const AccessPolicy> policy_;
  std::list<Acceptor> acceptors_;
  ListeningSockets sockets_;
  Handshaker handshaker_;
  OriginPredicate is_excluded_;  // Of the connections up to `last_excluded_index_`.
  uint64_t last_excluded_index_ = 0;
  bool is_held_ = false;
};

}  // namespace memtide
