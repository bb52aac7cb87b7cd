// The client-facing half of a server: a pool of worker threads, and one listening endpoint per tenant.
// Any worker serves any tenant.
//
// Thread-safe, but no method may be called on a worker thread.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "base/connection_counters.h"
#include "base/latency_histogram.h"
#include "base/listening_socket.h"
#include "cache/cache.h"
#include "config/config.h"
#include "memory/page_io.h"

namespace memtide {

// Called once for each worker by the constructor of Frontend, before the worker's thread starts. The
// reader is destroyed after the thread has stopped and before its io_context.
using PageReaderFactory = std::function<std::unique_ptr<PageReader>(boost::asio::io_context&)>;

// One tenant's client connections.
class TenantEndpoint {
 public:
  // Stops accepting, closes the connections, and waits for their pending remote reads. Afterwards no worker
  // refers to the cache.
  virtual ~TenantEndpoint() = default;

  // Open connections stay, unless the new allow list or the new credentials exclude them.
  virtual void update_config(const TenantConfig& config) = 0;
  // Prepares set_sockets(next): stops accepting from other sockets, and closes the connections to addresses
  // that `next` does not serve. Another endpoint may then take those addresses.
  virtual void release_addresses(const ListeningSockets& next) = 0;
  // Accepts connections from these sockets only. No other endpoint may have any of them.
  virtual void set_sockets(const ListeningSockets& sockets) = 0;

  virtual ConnectionCounters get_counters() const = 0;
  virtual LatencyByTier get_latency() const = 0;
};

class Frontend {
 public:
  // Starts `node.worker_threads` workers. Each cache's CacheOptions::worker_count must be at least that.
  // Raises the process's limit on file descriptors as far as it may. Clients get the descriptors that are
  // still free, less a reserve. Throws if that leaves none, or if the system refuses a thread.
  Frontend(const NodeConfig& node, const PageReaderFactory& make_page_reader);
  // Requires that all endpoints have been destroyed.
  ~Frontend();
  Frontend(const Frontend&) = delete;
  Frontend& operator=(const Frontend&) = delete;

  // The endpoint serves `cache` once it has sockets.
  std::unique_ptr<TenantEndpoint> open_endpoint(const TenantConfig& config, std::shared_ptr<Cache> cache);

  // The descriptors of tenants and their listening sockets come out of the clients' descriptors. `count` may
  // be negative.
  Result<> check_free_descriptors(int count) const;
  void take_descriptors(int count);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace memtide
