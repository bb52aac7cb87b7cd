// The interfaces between a Frontend and its server.
#pragma once

#include <functional>
#include <memory>

#include "base/statistics/connection_counters.h"
#include "base/statistics/latency_histogram.h"
#include "base/system/listening_socket.h"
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

}  // namespace memtide
