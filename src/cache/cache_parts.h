// The private state of a Cache, which it shares with CacheAccess. Thread-safe.
#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>

#include "base/waiter_list.h"
#include "cache/cache.h"
#include "cache/command/access_times.h"
#include "cache/maintenance.h"
#include "cache/storage.h"
#include "market/curve/curve_estimator.h"

namespace memtide {

struct Cache::Parts {
  Parts(const CacheOptions& options, std::span<const PageIndex> local_pages, const PageArena& arena,
        PageTransfer& transfer, CurveEstimator& curve_estimator)
      : storage(options, local_pages, arena, transfer),
        maintenance(storage),
        estimator(curve_estimator),
        access_times(uint64_t{options.size_pages} * storage.page_bytes, options.worker_count, options.secret),
        max_value_bytes(std::min(storage.page_bytes, kMaxRecordBytes) - kMaxRecordOverheadBytes) {}

  // Sets the time of the next flush, and carries it out if that time has come.
  void schedule_flush(UnixSeconds time, UnixSeconds now);

  // Every batch calls this first, so none sees an item after the time of its flush.
  void apply_due_flush(UnixSeconds now) {
    if (flush_time_ > now) return;
    const std::scoped_lock lock(flush_mutex_);
    flush_if_due(now);
  }

  Storage storage;
  Maintenance maintenance;
  CurveEstimator& estimator;
  AccessTimes access_times;
  const std::shared_ptr<WaiterList> waiters = std::make_shared<WaiterList>();
  const uint32_t max_value_bytes;

 private:
  static constexpr UnixSeconds kNoFlush = UINT32_MAX;

  // Requires the flush mutex.
  void flush_if_due(UnixSeconds now);

  std::mutex flush_mutex_;
  std::atomic<UnixSeconds> flush_time_{kNoFlush};
};

}  // namespace memtide
