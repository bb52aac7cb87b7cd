// Runs a tenant's background work in short steps: the remote tier's transfers, reclamation, index maintenance
// and cleaning. A background thread normally runs the steps; a worker that finds no free space or index slot
// runs them itself, for a bounded time. A worker that needs space does so only while that thread is inactive.
//
// Thread-safe: steps run under the maintenance mutex, which is taken before every other lock.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "cache/cleaning_scheduler.h"
#include "cache/index_maintainer.h"
#include "cache/storage.h"

namespace memtide {

class Maintenance {
 public:
  explicit Maintenance(Storage& storage);

  // Returns true if more work is ready.
  bool run_step(TimePoint now, UnixSeconds unix_now);

  // The caller of these two is outside its read section and holds no lock.
  // Returns how a segment can be had, or nothing if no space has become free within a bounded time.
  std::optional<SpareUse> wait_for_page(uint32_t worker_index, TimePoint now, UnixSeconds unix_now);
  // Works for a bounded time on making the shard of `hash` larger than `bucket_count`. Returns true if it is.
  bool wait_for_index_space(uint64_t hash, uint32_t bucket_count, TimePoint now, UnixSeconds unix_now);

  bool has_stalled_writer() const { return pressure_.stalled_writer_count > 0; }

  // The free space that the tenant keeps for itself.
  Space get_reserve(const LogStatus& log) const { return scheduler_.get_reserve(log); }

 private:
  Activity run_locked_step(TimePoint now, UnixSeconds unix_now);
  Activity run_components(TimePoint now, UnixSeconds unix_now);

  Storage& storage_;
  std::atomic<uint32_t> wait_count_{0};  // Consecutive run_step calls that waited for a worker.
  std::atomic<Activity> last_activity_{Activity::kIdle};
  // Until then wait_for_page leaves the steps to the background thread. Threads that alternate would move the
  // cleaner's state between cores, and leave the mutex idle while the next one wakes.
  std::atomic<TimePoint> background_deadline_{TimePoint::min()};
  WriterPressure pressure_;

  std::mutex mutex_;
  CleaningScheduler scheduler_;
  IndexMaintainer index_maintainer_;
  SpaceDemand demand_;
  TimePoint next_decay_time_;
};

}  // namespace memtide
