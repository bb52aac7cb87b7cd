// What all workers share about one tenant: its cache and its connection counters. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "base/clock.h"
#include "cache/cache.h"
#include "frontend/connection_counters.h"

namespace memtide {

// A counter that one thread writes and any thread reads, so that an update needs no locked instruction.
class SingleWriterCounter {
 public:
  void add(uint64_t amount) { value_.store(get_value() + amount, std::memory_order_relaxed); }
  uint64_t get_value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> value_{0};
};

// One worker's share of a tenant's counters.
struct alignas(kCacheLineBytes) WorkerCounters {
  std::atomic<uint32_t> open_connections{0};  // The acceptor increments it and the worker decrements it.
  SingleWriterCounter buffered_bytes;         // Decreases by unsigned wraparound.
  SingleWriterCounter evicted_connections;
  SingleWriterCounter authentication_commands;
  SingleWriterCounter authentication_failures;
  SingleWriterCounter bytes_read;
  SingleWriterCounter bytes_written;
};

struct TenantCounters {
  CacheCounters cache;
  ConnectionCounters connections;
};

class TenantState {
 public:
  TenantState(std::shared_ptr<Cache> tenant_cache, uint32_t worker_count, uint32_t bytes_per_page);

  uint64_t get_buffered_bytes() const;
  ConnectionCounters get_connection_counters() const;

  // `stats reset` changes what `stats` shows. The admin interface's counters keep increasing.
  void reset_client_counters();
  TenantCounters get_client_counters() const;

  const std::shared_ptr<Cache> cache;
  const uint32_t page_bytes;
  const TimePoint start_time = Clock::now();
  std::vector<WorkerCounters> worker_counters;
  // Written by the acceptor.
  SingleWriterCounter accepted_connections;
  SingleWriterCounter rejected_connections;
  SingleWriterCounter denied_connections;

 private:
  mutable std::mutex baseline_mutex_;
  TenantCounters baseline_;
};

}  // namespace memtide
