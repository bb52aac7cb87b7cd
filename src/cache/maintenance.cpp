#include "cache/maintenance.h"

#include <algorithm>
#include <thread>
#include <utility>

namespace memtide {
namespace {

using std::chrono::milliseconds;

// After a writer has timed out waiting for an upload, the cleaner evicts instead of demoting for this long.
constexpr Duration kDemotionPause = milliseconds(20);
// After this a writer evicts an entry, so it must outlast a descheduled maintenance thread.
constexpr Duration kMaxIndexWait = milliseconds(200);

// One attempt uses at most this much of max_page_wait, so that a pause of the process fails no write.
constexpr Duration kMaxCountedAttempt = milliseconds(10);

// How long the background thread counts as active while it waits for the mutex, and after a step with work.
constexpr Duration kBackgroundLockTimeout = std::chrono::microseconds(500);
constexpr Duration kBackgroundStepGap = std::chrono::microseconds(50);

// A worker's read section takes microseconds, unless it copies a large value or has been descheduled.
struct Backoff {
  void wait_once(uint32_t wait_count) const {
    if (wait_count < yield_count) {
      std::this_thread::yield();
    } else {
      std::this_thread::sleep_for(sleep_duration);
    }
  }

  uint32_t yield_count;
  std::chrono::microseconds sleep_duration;
};

constexpr Backoff kWriterBackoff{16, std::chrono::microseconds(20)};
// Nothing waits for the background thread, since a stalled writer runs the steps itself.
constexpr Backoff kBackgroundBackoff{2, std::chrono::microseconds(100)};

}  // namespace

Maintenance::Maintenance(Storage& storage)
    : storage_(storage), scheduler_(storage, pressure_), index_maintainer_(storage) {}

bool Maintenance::run_step(TimePoint now, UnixSeconds unix_now) {
  background_deadline_ = Clock::now() + kBackgroundLockTimeout;
  std::unique_lock lock(mutex_);
  const Activity activity = run_locked_step(now, unix_now);
  background_deadline_ =
      activity == Activity::kWorking ? Clock::now() + kBackgroundStepGap : TimePoint::min();
  lock.unlock();
  if (activity == Activity::kWaitingForWorker) {
    kBackgroundBackoff.wait_once(wait_count_++);
    return true;
  }
  wait_count_ = 0;
  return activity == Activity::kWorking;
}

std::optional<SpareUse> Maintenance::wait_for_page(uint32_t worker_index, TimePoint now,
                                                   UnixSeconds unix_now) {
  const TimePoint start = Clock::now();
  ++pressure_.stalled_writer_count;
  std::optional<SpareUse> result;
  uint32_t wait_count = 0;
  Duration waited{};
  Duration network_wait{};
  for (Duration counted{}; !result && counted < storage_.options.max_page_wait;) {
    Activity activity = Activity::kWaitingForNetwork;
    if (std::unique_lock lock(mutex_, std::defer_lock);
        Clock::now() >= background_deadline_.load() && lock.try_lock()) {
      activity = run_locked_step(now + waited, unix_now);
      // The transfers of a congested lender would outlast max_upload_wait.
      if (activity == Activity::kWaitingForNetwork &&
          (network_wait > storage_.options.max_upload_wait ||
           storage_.remote_tier.get_status(now + waited).has_congested_lender)) {
        pressure_.demotion_resume_time = now + waited + kDemotionPause;
      }
    }
    if (storage_.log.can_reserve_for_client(worker_index, SpareUse::kForbidden)) {
      result = SpareUse::kForbidden;
      const LogStatus log = storage_.log.get_status();
      const uint32_t max_burst_pages = std::min((log.page_count + 96) / 128, 32U);
      pressure_.burst_block_count = std::min(pressure_.burst_block_count + count_blocks(log.segment_size),
                                             max_burst_pages * kBlocksPerPage);
    } else if (activity == Activity::kOutOfSegments &&
               storage_.log.can_reserve_for_client(worker_index, SpareUse::kAllowed)) {
      result = SpareUse::kAllowed;
    } else if (activity != Activity::kWorking) {
      kWriterBackoff.wait_once(wait_count++);
    }
    const Duration previous = std::exchange(waited, Clock::now() - start);
    counted += std::min(waited - previous, kMaxCountedAttempt);
    if (last_activity_ == Activity::kWaitingForNetwork) network_wait += waited - previous;
  }
  --pressure_.stalled_writer_count;
  storage_.options.callbacks.request_maintenance();
  return result;
}

bool Maintenance::wait_for_index_space(uint64_t hash, uint32_t bucket_count, TimePoint now,
                                       UnixSeconds unix_now) {
  const TimePoint start = Clock::now();
  const Index& index = storage_.index;
  index_maintainer_.request_growth();
  bool has_grown = false;
  for (bool is_freeing_slots = true;
       is_freeing_slots && !has_grown && Clock::now() - start < kMaxIndexWait;) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) {
      std::this_thread::yield();
    } else if (index.get_shard_bucket_count(hash) > bucket_count) {
      has_grown = true;
    } else {
      // The end of a resize discards the request, even if the full shard was already in the new table.
      const bool was_resizing = index.is_resizing();
      index_maintainer_.request_growth();
      run_locked_step(now + (Clock::now() - start), unix_now);
      is_freeing_slots = was_resizing || index_maintainer_.is_freeing_slots();
    }
  }
  storage_.options.callbacks.request_maintenance();
  return has_grown;
}

Activity Maintenance::run_locked_step(TimePoint now, UnixSeconds unix_now) {
  const Activity activity = run_components(now, unix_now);
  last_activity_ = activity;
  return activity;
}

Activity Maintenance::run_components(TimePoint now, UnixSeconds unix_now) {
  if (now >= next_decay_time_) {
    next_decay_time_ = now + std::chrono::seconds(1);
    pressure_.burst_block_count = pressure_.burst_block_count * 3 / 4;
  }
  const bool has_transfer_work = storage_.remote_tier.run_transfers(now);
  storage_.get_maintenance_state().live_bytes.add(
      -storage_.log.reclaim_pages(index_maintainer_.get_retained_page_count()));
  const CleaningScheduler::Snapshot snapshot = scheduler_.take_snapshot(now, unix_now);
  const bool has_index_work = index_maintainer_.run_step(snapshot.log, snapshot.remote, now);
  const SpaceDemand demand{snapshot.remote.page_count > 0, index_maintainer_.get_needed_space()};
  if (demand != std::exchange(demand_, demand)) {
    storage_.log.set_demand(demand);
    return Activity::kWorking;
  }
  const Activity activity = scheduler_.run_step(snapshot, demand.index_space);
  if (has_transfer_work || has_index_work) return Activity::kWorking;
  return activity != Activity::kWorking && snapshot.log.has_deferred_work ? Activity::kWaitingForWorker
                                                                          : activity;
}

}  // namespace memtide
