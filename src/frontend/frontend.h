// The client-facing half of a server: a pool of worker threads, and one listening endpoint per tenant.
// Any worker serves any tenant.
//
// Thread-safe, but no method may be called on a worker thread.
#pragma once

#include <memory>

#include "base/system/thread_pause.h"
#include "cache/cache.h"
#include "config/config.h"
#include "frontend/connection/tenant_endpoint.h"

namespace memtide {

class Frontend {
 public:
  // Starts `node.worker_threads` workers. Each cache's CacheOptions::worker_count must be at least that.
  // Raises the process's limit on file descriptors as far as it may. Clients get the descriptors that are
  // still free, less a reserve. Throws if that leaves none, or if the system refuses a thread.
  // `inherited_count` of the open ones are client connections for TenantEndpoint::restore_connections.
  Frontend(const NodeConfig& node, const PageReaderFactory& make_page_reader, size_t inherited_count = 0);
  // Requires that all endpoints have been destroyed.
  ~Frontend();
  Frontend(const Frontend&) = delete;
  Frontend& operator=(const Frontend&) = delete;

  // The endpoint serves `cache` once it has sockets.
  std::unique_ptr<TenantEndpoint> open_endpoint(const TenantConfig& config, std::shared_ptr<Cache> cache);

  // Holds the acceptor and the workers until the result is destroyed. No endpoint may be opened, destroyed or
  // configured meanwhile.
  [[nodiscard]] std::unique_ptr<ThreadPause> pause_threads();

  // The descriptors of tenants and their listening sockets come out of the clients' descriptors. `count` may
  // be negative.
  Result<> check_free_descriptors(int count) const;
  void take_descriptors(int count);
  // Counts the descriptors of forwarded connections among the clients', unless they exceed four fifths of
  // those. A negative `count` always succeeds.
  bool try_open_descriptors(int count);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace memtide
