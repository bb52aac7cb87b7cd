// What all workers share about one tenant: its cache, its pending fills and writes, and its connection
// counters. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/clock.h"
#include "base/statistics/connection_counters.h"
#include "base/statistics/latency_histogram.h"
#include "base/statistics/single_writer_counter.h"
#include "cache/cache.h"
#include "frontend/access/authentication_throttle.h"
#include "frontend/ordering/pending_writes.h"
#include "frontend/ordering/recent_deletes.h"
#include "frontend/scheduling/backlog_monitor.h"
#include "frontend/scheduling/buffer_budget.h"
#include "frontend/scheduling/pending_fills.h"
#include "frontend/scheduling/request_timer.h"
#include "frontend/session/connection_list.h"
#include "frontend/session/hot_key_sampler.h"
#include "frontend/session/warming_gate.h"

namespace memtide {

// One worker's share of a tenant's counters.
struct alignas(kCacheLineBytes) WorkerCounters {
  ConnectionList connections;
  SingleWriterCounter<uint64_t> evicted_connections;
  SingleWriterCounter<uint64_t> idle_connections;
  SingleWriterCounter<uint64_t> moved_connections;
  SingleWriterCounter<uint64_t> miss_waits;
  SingleWriterCounter<uint64_t> shed_gets;
  SingleWriterCounter<uint64_t> abandoned_writes;
  SingleWriterCounter<uint64_t> superseded_sets;
  SingleWriterCounter<uint64_t> yields;
  SingleWriterCounter<uint64_t> oversized_stores;
  SingleWriterCounter<uint64_t> authentication_commands;
  SingleWriterCounter<uint64_t> authentication_failures;
  SingleWriterCounter<uint64_t> bytes_read;
  SingleWriterCounter<uint64_t> bytes_written;
  SingleWriterCounter<uint64_t> remote_read_bytes;
  SingleWriterCounter<Duration::rep> cpu_nanoseconds;
  RequestStateCounters request_states;
  LatencyHistogram local_latency;
  LatencyHistogram remote_latency;
};

struct TenantCounters {
  CacheCounters cache;
  ConnectionCounters connections;
};

class TenantContext {
 public:
  TenantContext(std::shared_ptr<Cache> tenant_cache, uint32_t worker_count, uint32_t bytes_per_page);

  // What `max_buffered` bounds.
  uint64_t get_buffered_bytes() const {
    return buffers.get_used_bytes() + pending_writes.get_byte_count() + tls_state_bytes;
  }
  uint64_t count_open_connections() const;
  ConnectionCounters get_connection_counters() const;
  LatencyByTier get_latency() const;

  // `stats reset` changes what `stats` shows. The admin interface's counters keep increasing.
  void reset_client_counters();
  TenantCounters get_client_counters() const;

  const std::shared_ptr<Cache> cache;
  const uint32_t page_bytes;
  bool allows_saved_writes = false;     // See TenantEndpoint. Changes only while the threads are paused.
  TimePoint start_time = Clock::now();  // An upgrade keeps it.
  // Runs a step that is too long for a worker.
  std::function<void(std::function<void()>)> post_task = [](const std::function<void()>& task) { task(); };
  std::vector<WorkerCounters> worker_counters;
  // By worker, and used on its thread. Null without `warm_from`.
  std::vector<std::shared_ptr<WarmingPort>> warming_ports;
  BacklogMonitor::DrainEndTime drain_end_time{TimePoint::min()};
  PendingFills pending_fills;
  BufferBudget buffers;
  HotKeySampler hot_keys;
  AuthenticationThrottle authentication_throttle;
  PendingWrites pending_writes;
  RecentDeletes recent_deletes;
  SingleWriterCounter<uint64_t> accepted_connections;
  SingleWriterCounter<uint64_t> rejected_connections;
  SingleWriterCounter<uint64_t> denied_connections;
  SingleWriterCounter<uint64_t> tls_handshakes;
  SingleWriterCounter<uint64_t> tls_resumptions;
  SingleWriterCounter<uint64_t> tls_handshake_failures;
  SingleWriterCounter<Duration::rep> handshake_cpu_nanoseconds;
  std::atomic<uint64_t> tls_state_bytes{0};  // Part of get_buffered_bytes().

 private:
  TenantCounters get_total_counters() const;

  mutable std::mutex baseline_mutex_;
  TenantCounters baseline_;
};

}  // namespace memtide
