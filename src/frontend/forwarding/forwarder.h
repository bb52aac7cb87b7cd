// The old address of a tenant that has moved. It passes each client connection to the new home through a
// Relay, on a thread of its own.
//
// A client that abandons a write closes its connection, and retries on another. The network may reorder the
// two, so requests wait here until the new home has executed and closed each connection that closed before
// they arrived. They do not wait for a client that has only half-closed, and is slow to read its replies.
//
// Thread-safe, but no method may be called on the forwarder's thread.
#pragma once

#include <atomic>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/statistics/forwarding_counters.h"
#include "base/system/listening_socket.h"
#include "base/system/thread_pause.h"
#include "frontend/access/access_policy.h"
#include "frontend/forwarding/relay.h"
#include "transport/peer/event_loop.h"
#include "transport/peer/networking.h"

namespace memtide {

// The position of the server's hash in SavedRelay::hop.
inline constexpr int kHopShift = 32;

class Forwarder {
 public:
  // These run on the forwarder's thread.
  struct Callbacks {
    // Returns a connection that the new home serves as that of `client`, or none.
    std::function<asio::awaitable<UniqueDescriptor>(ForwardedClient client)> connect_home;
    // Returns false if the server lacks `count` descriptors. A negative `count` gives them back.
    std::function<bool(int count)> reserve_descriptors;
  };

  // `node_hash` is that of SavedRelay::hop. Throws if the system refuses a thread or a descriptor.
  Forwarder(uint32_t node_hash, Callbacks callbacks);
  // Closes all connections.
  ~Forwarder();
  Forwarder(const Forwarder&) = delete;
  Forwarder& operator=(const Forwarder&) = delete;

  // Takes the descriptors of `relays`, and accepts from `sockets` only, under the `allow` and
  // `max_connections` of `config`. Other open connections stay.
  void start_forwarding(const TenantConfig& config, const ListeningSockets& sockets,
                        std::vector<SavedRelay> relays);
  ForwardingCounters get_counters() const { return {open_count_, accepted_count_, failed_count_}; }
  // True until the new home has answered for each connection that came within a request. save_relays omits
  // those.
  bool has_partial_requests() const { return partial_request_count_ > 0; }

  // For a tenant that has returned: stops accepting, and runs Relay::drain_upstream from now on.
  void start_reclaim();
  // Returns the clients that finish that within `timeout`. The caller owns their descriptors, and can then
  // only destroy the forwarder.
  std::vector<ReclaimedClient> finish_reclaim(Duration timeout);

  [[nodiscard]] std::unique_ptr<ThreadPause> pause_thread();
  // Requires that pause.
  std::vector<SavedRelay> save_relays() const;

 private:
  struct Entry {
    Relay relay;
    uint64_t close_number = 0;    // Its key in closing_, from the client's close on.
    uint64_t barrier_number = 0;  // Its selected requests follow the closes with lower numbers.
  };

  void add_relay(SavedRelay saved);
  void remove_relay(uint64_t id);
  bool watch_socket(int descriptor, uint64_t tag);
  // Returns true if it has accepted a connection.
  bool accept_connections(int listening_descriptor);
  void collect_events();
  void schedule_pass();
  void wait_for_events();
  void run_pass();
  void run_relay(uint64_t id, Entry& entry);
  void reclaim_relay(uint64_t id, Relay& relay);
  asio::awaitable<void> connect_relay(uint64_t id, ForwardedClient client);
  void finish_close(const Entry& entry);
  // `reply_count` is that of the consecutive intervals in which replies have arrived.
  void start_close_timer(uint64_t close_number, int reply_count);

  const uint32_t node_hash_;
  const Callbacks callbacks_;
  EventLoop loop_{"forwarder"};
  asio::posix::stream_descriptor epoll_;  // Of the sockets and the relays, edge-triggered.
  asio::steady_timer close_timer_{loop_.get_context()};
  asio::steady_timer accept_timer_{loop_.get_context()};
  std::optional<AccessPolicy> policy_;
  ListeningSockets sockets_;
  std::map<uint64_t, Entry> entries_;  // By an id that follows the order of the accepts.
  uint64_t next_id_ = 0;
  uint32_t next_hop_;
  std::set<uint64_t> runnable_ids_;
  std::set<uint64_t> waiting_ids_;        // For closing_.
  std::map<uint64_t, uint64_t> closing_;  // By close_number, the ids of those that the home has not closed.
  uint64_t next_close_number_ = 1;
  uint64_t timed_close_number_ = 0;
  bool is_pass_scheduled_ = false;
  std::optional<std::vector<ReclaimedClient>> reclaimed_;  // From start_reclaim on.
  std::vector<char> scratch_;
  std::atomic<uint64_t> partial_request_count_{0};
  std::atomic<uint64_t> open_count_{0};
  std::atomic<uint64_t> accepted_count_{0};
  std::atomic<uint64_t> failed_count_{0};
};

}  // namespace memtide
