// The interfaces between a Frontend and its server.
#pragma once

#include <functional>
#include <memory>

#include "base/statistics/connection_counters.h"
#include "base/statistics/latency_histogram.h"
#include "base/system/listening_socket.h"
#include "config/config.h"
#include "frontend/stream/forwarded_input.h"
#include "memory/page_io.h"
#include "migration/handover/saved_endpoint.h"

namespace memtide {

// Called once for each worker by the constructor of Frontend, before the worker's thread starts. The
// reader is destroyed after the thread has stopped and before its io_context.
using PageReaderFactory = std::function<std::unique_ptr<PageReader>(boost::asio::io_context&)>;

// The connections of a held endpoint that still run.
struct HoldStatus {
  HoldStatus& operator+=(const HoldStatus& other) {
    busy_count += other.busy_count;
    busy_tls_count += other.busy_tls_count;
    return *this;
  }

  size_t busy_count = 0;      // Those that prevent save_connections. See Session::can_save_state.
  size_t busy_tls_count = 0;  // TLS connections that are within a request.
};

class WarmingPort;

// Runs tasks on one worker's thread, in order. Thread-safe, and valid as long as the Frontend.
struct WorkerExecutor {
  uint32_t worker_index = 0;
  std::function<void(std::function<void()>)> post_task;
};

// One tenant's client connections.
class TenantEndpoint {
 public:
  // Stops accepting, closes the connections, and waits for their pending remote reads. Afterwards no worker
  // refers to the cache.
  virtual ~TenantEndpoint() = default;

  // Open connections stay, unless the new allow list or the new credentials exclude them.
  virtual void update_config(const TenantConfig& config) = 0;
  // Prepares set_sockets(next): stops accepting from other sockets, and closes the connections to addresses
  // that `next` does not serve. Another endpoint may then take those addresses. Forwarded connections stay
  // unless `next` is empty.
  virtual void release_addresses(const ListeningSockets& next) = 0;
  // Accepts connections from these sockets only. No other endpoint may have any of them.
  virtual void set_sockets(const ListeningSockets& sockets) = 0;

  // The next seven hand the connections to another program or server, and require Frontend::pause_threads.
  //
  // A held endpoint starts no request that it need not finish before save_connections.
  virtual void set_held(bool is_held) = 0;
  // Until the hold ends, connections are saved with their registered writes, and need not execute them first.
  // They must then be restored together, on this machine.
  virtual void allow_saved_writes() = 0;
  // Requires that the threads have run since set_held(true).
  virtual HoldStatus poll_hold() = 0;
  // Closes those that are between requests. OpenSSL cannot export a connection.
  virtual void close_idle_tls_connections() = 0;
  // Until set_held(false), a held endpoint then runs no request at all, also if the threads resume.
  virtual void freeze_connections() = 0;
  // Requires that poll_hold has found no busy connection in this pause, or before the freeze. Omits TLS
  // connections and listeners.
  virtual SavedEndpoint save_connections() const = 0;
  // For a new endpoint, which is then held. Give it its sockets before the hold ends.
  virtual void restore_connections(const SavedEndpoint& saved) = 0;

  // See TlsServerContext. The keys are empty without TLS. Neither may overlap with update_config, and the
  // second requires that the endpoint has had no socket or forwarded connection.
  virtual std::string get_ticket_keys() const = 0;
  virtual void set_ticket_keys(const std::string& keys) = 0;

  // Takes a connection from the tenant's old address, sends `greeting` on it, and serves it as that of
  // `client`. Does not wait.
  virtual void add_forwarded_connection(int descriptor, ForwardedClient client, std::string greeting) = 0;
  // Returns once the workers have those connections.
  virtual void wait_for_forwarded_connections() = 0;
  // False if the guards will refuse that connection. Must not overlap with update_config.
  virtual bool admits_forwarded_client(int descriptor, const ForwardedClient& client) const = 0;
  virtual void close_forwarded_connections(const OriginPredicate& is_excluded) = 0;
  // Passes the hops of the unfulfilled `inputs` to `on_found`, on any thread. Does not wait.
  virtual void find_pending_inputs(const std::vector<ForwardedInput>& inputs,
                                   std::function<void(std::vector<uint64_t>)> on_found) = 0;

  // Requests that execute after the call pass through `port`, which can be null. See WarmingGate.
  virtual void set_warming_port(std::shared_ptr<WarmingPort> port) = 0;
  // For short background steps that need a CacheAccess.
  virtual WorkerExecutor get_executor() const = 0;

  virtual ConnectionCounters get_counters() const = 0;
  virtual LatencyByTier get_latency() const = 0;
};

}  // namespace memtide
