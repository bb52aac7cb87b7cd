// The old address of a tenant that has moved. It passes each client connection to the new home through a
// Relay, on a thread of its own, in the order of a DeliveryQueue. The home applies the tenant's guards.
//
// If the tenant moves on, the home returns each connection, so that none depends on a former home.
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
#include "config/config.h"
#include "frontend/forwarding/delivery_queue.h"
#include "transport/peer/event_loop.h"
#include "transport/peer/networking.h"

namespace memtide {

// The position of the server's hash in SavedRelay::hop.
inline constexpr int kHopShift = 32;

// The forwarder's access to the tenant's home. Used on the forwarder's thread.
class HomeClient {
 public:
  struct Home {
    uint64_t move_count = 0;
    asio::ip::tcp::endpoint endpoint;
  };

  struct Admission {
    UniqueDescriptor upstream;    // None after a failure.
    bool is_denied = false;       // The tenant's guards exclude the client.
    bool is_unreachable = false;  // The failure was not specific to this client.
    bool is_return = false;       // The client's old address takes it back, instead of the home.
    Home home;
  };

  struct Answer {
    std::optional<Home> home;                           // Missing if it could not be reached.
    std::optional<std::vector<uint64_t>> pending_hops;  // Missing if it does not serve the tenant now.
    bool is_supported = false;                          // The home's release answers queries.
  };

  virtual ~HomeClient() = default;

  // Returns a connection that the home serves as that of `client`.
  virtual asio::awaitable<Admission> connect_client(ForwardedClient client) = 0;
  // One call at a time. Without `inputs`, it is a heartbeat.
  virtual asio::awaitable<Answer> query_inputs(std::vector<ForwardedInput> inputs) = 0;
  // Call after a change of the cluster keys. False if it has excluded the home.
  virtual bool verify_home() = 0;
  // The forwarder's thread has stopped, and its io_context is about to be destroyed.
  virtual void close_sockets() = 0;
};

class Forwarder {
 public:
  // Runs on the forwarder's thread. Returns false if the server lacks `count` descriptors. A negative `count`
  // gives them back.
  using DescriptorCallback = std::function<bool(int count)>;

  // `node_hash` is that of SavedRelay::hop. Throws if the system refuses a thread or a descriptor.
  Forwarder(uint32_t node_hash, std::unique_ptr<HomeClient> home, DescriptorCallback reserve_descriptors);
  // Closes all connections.
  ~Forwarder();
  Forwarder(const Forwarder&) = delete;
  Forwarder& operator=(const Forwarder&) = delete;

  // Takes the descriptors of `relays`, and accepts from `sockets` only. The `max_connections` of `config`
  // bounds the connections that the home has not admitted yet. Other open connections stay.
  void start_forwarding(const TenantConfig& config, const ListeningSockets& sockets,
                        std::vector<SavedRelay> relays);
  ForwardingCounters get_counters() const { return {open_count_, accepted_count_, failed_count_}; }
  // True until the new home has answered for each connection that came within a request, which save_relays
  // omits, and until the connections of other old addresses have been returned.
  bool has_partial_requests() const { return partial_request_count_ > 0; }
  // Closes the connections to a home that the change has excluded, and sends a heartbeat. Does not wait.
  void handle_key_change();

  // A former home returns the connection of `hop`, after the move with `move_count`. `on_started` gets false
  // if there is none. Otherwise that server's bytes may then end with the marker, and finish_return must
  // follow. These two do not wait.
  void start_return(uint64_t hop, uint64_t move_count, std::function<void(bool)> on_started);
  void finish_return(uint64_t hop, std::optional<ForwardedClient> returned);

  // For a tenant that has moved back: stops accepting, and expects the return of all connections.
  void start_reclaim();
  // Returns the clients that are back within `timeout`, with the arrival times of their input. The caller
  // owns their descriptors, and can then only destroy the forwarder.
  std::vector<SavedConnection> finish_reclaim(Duration timeout);

  [[nodiscard]] std::unique_ptr<ThreadPause> pause_thread();
  // Requires that pause.
  std::vector<SavedRelay> save_relays() const;

 private:
  enum class ReturnState : uint8_t { kNone, kStarted, kFinished };

  struct Entry {
    Relay relay;
    asio::ip::tcp::endpoint home_endpoint;
    bool is_readable = false;  // It is in readable_ids_.
    bool was_throttled = false;
    bool has_client_closed = false;
    bool watches_writes = false;
    bool is_admitted = false;
    bool is_returning = false;         // To the server that has forwarded it.
    bool has_partial_request = false;  // It counts in partial_request_count_.
    ReturnState return_state = ReturnState::kNone;
    std::optional<ForwardedClient> returned;
  };

  // Returns its id, or 0 after closing it.
  uint64_t add_relay(SavedRelay saved);
  void remove_relay(uint64_t id);
  bool watch_socket(int descriptor, uint64_t tag, uint32_t events, int operation);
  // Returns true if it has accepted a connection.
  bool accept_connections(int listening_descriptor);
  void mark_readable(uint64_t id, Entry& entry);
  void collect_events();
  void select_requests(TimePoint start_time);
  std::optional<DeliveryQueue::Selection> select_relay(uint64_t id, Entry& entry, TimePoint start_time);
  void schedule_pass();
  void wait_for_events();
  void run_pass();
  void run_relay(uint64_t id, Entry& entry);
  void send_requests(uint64_t id, Entry& entry);
  void drain_relay(uint64_t id, Entry& entry);
  void start_connects();
  asio::awaitable<void> connect_relay(uint64_t id, ForwardedClient client);
  void fail_connect(uint64_t id, Entry& entry);
  void update_admission(Entry& entry);
  void record_home(const HomeClient::Home& home);
  void start_query();
  asio::awaitable<void> query_home(std::vector<ForwardedInput> inputs);
  void arm_timer();

  const uint32_t node_hash_;
  const std::unique_ptr<HomeClient> home_client_;  // It outlives the coroutines.
  const DescriptorCallback reserve_descriptors_;
  EventLoop loop_{"forwarder"};
  asio::posix::stream_descriptor epoll_;  // Of the sockets and the relays, edge-triggered.
  asio::steady_timer pass_timer_{loop_.get_context()};
  std::optional<TimePoint> timer_deadline_;
  asio::steady_timer accept_timer_{loop_.get_context()};
  uint32_t max_unadmitted_count_ = 0;
  ListeningSockets sockets_;
  std::map<uint64_t, Entry> entries_;  // By an id that follows the order of the accepts.
  std::map<uint64_t, uint64_t> ids_by_hop_;
  uint64_t next_id_ = 1;
  uint32_t next_hop_;
  DeliveryQueue deliveries_;
  std::vector<uint64_t> readable_ids_;  // In the order of their events.
  std::set<uint64_t> runnable_ids_;
  TimePoint pass_time_ = Clock::now();  // The start of the latest pass.
  bool is_pass_scheduled_ = false;
  std::set<uint64_t> urgent_ids_;  // These two wait for a connect, with and without requests.
  std::set<uint64_t> idle_ids_;
  std::set<uint64_t> postponed_ids_;  // Idle ones whose connect has failed.
  size_t connect_count_ = 0;
  size_t admitted_count_ = 0;
  std::optional<HomeClient::Home> home_;
  bool is_querying_ = false;
  TimePoint heartbeat_time_;
  std::optional<std::vector<SavedConnection>> reclaimed_;  // From start_reclaim on.
  std::map<uint64_t, TimePoint> reclaimed_input_times_;    // By id, also after the relay's removal.
  std::vector<char> scratch_;
  std::atomic<uint64_t> partial_request_count_{0};
  std::atomic<uint64_t> open_count_{0};
  std::atomic<uint64_t> accepted_count_{0};
  std::atomic<uint64_t> failed_count_{0};
};

}  // namespace memtide
