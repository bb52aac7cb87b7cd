// What all workers share about one tenant: its cache, its pending fills, its recent writes and its connection
// counters. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/clock.h"
#include "base/connection_counters.h"
#include "base/latency_histogram.h"
#include "base/single_writer_counter.h"
#include "cache/cache.h"
#include "frontend/access/authentication_throttle.h"
#include "frontend/scheduling/large_read_budget.h"
#include "frontend/scheduling/pending_fills.h"
#include "frontend/scheduling/pending_writes.h"
#include "frontend/scheduling/request_timer.h"
#include "frontend/session/connection_list.h"
#include "frontend/session/hot_key_sampler.h"

namespace memtide {

// One worker's share of a tenant's counters.
struct alignas(kCacheLineBytes) WorkerCounters {
  std::atomic<uint32_t> open_connections{0};     // An accept increments it and the worker decrements it.
  std::atomic<bool> has_line_waiters{false};     // At the worker's last check for inactive connections.
  SingleWriterCounter<uint64_t> buffered_bytes;  // Decreases by unsigned wraparound.
  SingleWriterCounter<uint64_t> evicted_connections;
  SingleWriterCounter<uint64_t> idle_connections;
  SingleWriterCounter<uint64_t> miss_waits;
  SingleWriterCounter<uint64_t> abandoned_writes;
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

  uint64_t get_buffered_bytes() const;
  ~TenantContext();
  // True if the process has paused, or a connection's close has arrived, and no round has handled that yet.
  // A round registers the writes of the closed connections of all workers.
  bool needs_round();
  // Returns the number of a round that starts after this call.
  uint64_t request_round();
  void finish_round(uint64_t round);
  ConnectionCounters get_connection_counters() const;
  LatencyByTier get_latency() const;

  // `stats reset` changes what `stats` shows. The admin interface's counters keep increasing.
  void reset_client_counters();
  TenantCounters get_client_counters() const;

  const std::shared_ptr<Cache> cache;
  const uint32_t page_bytes;
  const TimePoint start_time = Clock::now();
  std::vector<WorkerCounters> worker_counters;
  PendingFills pending_fills;
  LargeReadBudget large_reads;
  HotKeySampler hot_keys;
  AuthenticationThrottle authentication_throttle;
  ConnectionList connections;
  PendingWrites pending_writes;
  PauseDetector* pauses = nullptr;
  std::function<void()> start_round;
  std::atomic<uint64_t> recovered_pause_count{0};
  const int close_set;                       // An epoll set that reports only closes and queued connections.
  std::atomic<uint64_t> accept_sequence{0};  // Odd while an accepted socket may be missing from `close_set`.
  std::atomic<uint64_t> started_round{0};
  std::atomic<uint64_t> requested_round{0};
  std::atomic<uint64_t> completed_round{0};
  std::atomic<bool> is_round_running{false};
  SingleWriterCounter<uint64_t> accepted_connections;
  SingleWriterCounter<uint64_t> rejected_connections;
  SingleWriterCounter<uint64_t> denied_connections;

 private:
  mutable std::mutex baseline_mutex_;
  TenantCounters baseline_;
};

}  // namespace memtide
