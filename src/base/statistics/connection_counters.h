// A snapshot of one tenant's client connections, for `stats` and the admin interface.
#pragma once

#include <cstdint>

#include "base/clock.h"
#include "base/statistics/request_state.h"

namespace memtide {

// Cumulative, except for the first three members.
struct ConnectionCounters {
  uint64_t open_connections = 0;
  uint64_t buffered_bytes = 0;
  uint64_t pending_writes = 0;  // Delayed writes that other connections' writes of their keys wait for.
  uint64_t accepted_connections = 0;
  uint64_t rejected_connections = 0;  // Over max_connections, or over the tenant's share of descriptors.
  uint64_t denied_connections = 0;    // Not in the allow list.
  uint64_t evicted_connections = 0;   // Closed because of max_buffered_bytes.
  uint64_t idle_connections = 0;      // Closed because of idle_timeout.
  uint64_t moved_connections = 0;     // To another worker.
  uint64_t miss_waits = 0;            // Gets that waited for another client to store their key.
  uint64_t shed_gets = 0;             // Misses of remote items on overloaded connections.
  uint64_t abandoned_writes = 0;      // Writes of closed connections that invalidated their key.
  uint64_t yields = 0;                // Turns that ended at their work limit.
  uint64_t oversized_stores = 0;      // Refused for max_value_size.
  uint64_t authentication_commands = 0;
  uint64_t authentication_failures = 0;
  uint64_t bytes_read = 0;
  uint64_t bytes_written = 0;
  uint64_t remote_read_bytes = 0;  // Requested from lenders.
  uint64_t tls_handshakes = 0;     // Finished ones, with the resumptions.
  uint64_t tls_resumptions = 0;
  uint64_t tls_handshake_failures = 0;
  Duration handshake_cpu_time{};
  Duration worker_cpu_time{};
  RequestStateSeconds state_seconds{};
};

}  // namespace memtide
