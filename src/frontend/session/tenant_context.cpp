#include "frontend/session/tenant_context.h"

#include <algorithm>
#include <utility>

namespace memtide {

TenantContext::TenantContext(std::shared_ptr<Cache> tenant_cache, uint32_t worker_count,
                             uint32_t bytes_per_page)
    : cache(std::move(tenant_cache)),
      page_bytes(bytes_per_page),
      worker_counters(worker_count),
      warming_ports(worker_count),
      buffers(worker_count) {}

uint64_t TenantContext::count_open_connections() const {
  uint64_t connection_count = 0;
  for (const WorkerCounters& counters : worker_counters) connection_count += counters.connections.size();
  return connection_count;
}

ConnectionCounters TenantContext::get_connection_counters() const {
  ConnectionCounters total{.open_connections = count_open_connections(),
                           .buffered_bytes = get_buffered_bytes(),
                           .pending_writes = pending_writes.size(),
                           .accepted_connections = accepted_connections.get_value(),
                           .rejected_connections = rejected_connections.get_value(),
                           .denied_connections = denied_connections.get_value(),
                           .tls_handshakes = tls_handshakes.get_value(),
                           .tls_resumptions = tls_resumptions.get_value(),
                           .tls_handshake_failures = tls_handshake_failures.get_value(),
                           .handshake_cpu_time = Duration(handshake_cpu_nanoseconds.get_value())};
  for (const WorkerCounters& counters : worker_counters) {
    total.evicted_connections += counters.evicted_connections.get_value();
    total.idle_connections += counters.idle_connections.get_value();
    total.moved_connections += counters.moved_connections.get_value();
    total.miss_waits += counters.miss_waits.get_value();
    total.shed_gets += counters.shed_gets.get_value();
    total.abandoned_writes += counters.abandoned_writes.get_value();
    total.yields += counters.yields.get_value();
    total.oversized_stores += counters.oversized_stores.get_value();
    total.authentication_commands += counters.authentication_commands.get_value();
    total.authentication_failures += counters.authentication_failures.get_value();
    total.bytes_read += counters.bytes_read.get_value();
    total.bytes_written += counters.bytes_written.get_value();
    total.remote_read_bytes += counters.remote_read_bytes.get_value();
    total.worker_cpu_time += Duration(counters.cpu_nanoseconds.get_value());
    std::ranges::transform(total.state_seconds, counters.request_states.get_seconds(Clock::now()),
                           total.state_seconds.begin(), std::plus());
  }
  return total;
}

LatencyByTier TenantContext::get_latency() const {
  LatencyByTier total;
  for (const WorkerCounters& counters : worker_counters) {
    total.local += counters.local_latency.get_counts();
    total.remote += counters.remote_latency.get_counts();
  }
  return total;
}

// A client cannot tell a superseded set from one that was stored and then replaced.
TenantCounters TenantContext::get_total_counters() const {
  TenantCounters total{cache->get_counters(), get_connection_counters()};
  for (const WorkerCounters& counters : worker_counters) {
    for (const Counter counter :
         {Counter::kSetCommands, Counter::kStoredItems, get_removal_counter(Cause::kReplaced)})
      total.cache.values[static_cast<size_t>(counter)] += counters.superseded_sets.get_value();
  }
  return total;
}

void TenantContext::reset_client_counters() {
  const std::scoped_lock lock(baseline_mutex_);
  baseline_ = get_total_counters();
}

TenantCounters TenantContext::get_client_counters() const {
  const std::scoped_lock lock(baseline_mutex_);
  TenantCounters counters = get_total_counters();
  for (size_t index = 0; index < counters.cache.values.size(); ++index) {
    counters.cache.values[index] -= baseline_.cache.values[index];
  }
  for (const auto member :
       {&ConnectionCounters::accepted_connections, &ConnectionCounters::rejected_connections,
        &ConnectionCounters::denied_connections, &ConnectionCounters::evicted_connections,
        &ConnectionCounters::idle_connections, &ConnectionCounters::miss_waits,
        &ConnectionCounters::shed_gets, &ConnectionCounters::abandoned_writes,
        &ConnectionCounters::authentication_commands, &ConnectionCounters::authentication_failures,
        &ConnectionCounters::bytes_read, &ConnectionCounters::bytes_written, &ConnectionCounters::yields,
        &ConnectionCounters::oversized_stores, &ConnectionCounters::tls_handshakes,
        &ConnectionCounters::tls_resumptions, &ConnectionCounters::tls_handshake_failures}) {
    counters.connections.*member -= baseline_.connections.*member;
  }
  return counters;
}

}  // namespace memtide
