// Keeps free pages ahead of the writers: decides when to clean and which segment, and drives the cleaner,
// the remote tier's transfers and the index keeper in short steps. A background thread normally runs the
// steps; a worker that finds no free page or index slot runs them itself.
//
// Thread-safe: steps run under the maintenance mutex, which is taken before every other lock.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "cache/eviction_policy.h"
#include "cache/index_keeper.h"
#include "cache/segment_cleaner.h"
#include "cache/storage.h"

namespace memtide {

class Maintenance {
 public:
  explicit Maintenance(Storage& storage);

  // Returns true if more work is ready.
  bool run_step(TimePoint now, UnixSeconds unix_now);

  // The caller of these two is outside its read section and holds no lock.
  // Returns how a page can be had, or nothing if none has become free within a bounded time.
  std::optional<SpareUse> wait_for_page(uint32_t worker_index, TimePoint now, UnixSeconds unix_now);
  // Works for a bounded time on making the shard of `hash` larger than `bucket_count`. Returns true if it is.
  bool wait_for_index_space(uint64_t hash, uint32_t bucket_count, TimePoint now, UnixSeconds unix_now);

  // The free pages that the tenant keeps for itself.
  uint32_t get_reserve_pages(const LogStatus& log) const;

 private:
  enum class Activity : uint8_t { kIdle, kWaitingForNetwork, kWaitingForWorker, kWorking };

  // The state of both tiers at the start of a step.
  struct Snapshot {
    TimePoint now;
    UnixSeconds unix_now = 0;
    LogStatus log;
    RemoteStatus remote;
    uint32_t unplaced_count = 0;  // Sealed overflow segments that are not being uploaded.
    bool can_demote = false;
  };

  Activity run_locked_step(TimePoint now, UnixSeconds unix_now);
  Snapshot take_snapshot(TimePoint now, UnixSeconds unix_now);
  void update_phases(const Snapshot& snapshot);
  CleaningConditions get_conditions(const Snapshot& snapshot) const;
  Activity run_cleaner(const Snapshot& snapshot);
  bool start_read_back(const Snapshot& snapshot);
  bool start_remote_compaction(const Snapshot& snapshot);
  Activity start_local_cleaning(const Snapshot& snapshot);
  Segment* find_garbage(const Snapshot& snapshot, SegmentState tier);
  Segment* find_local_victim(const Snapshot& snapshot);

  Storage& storage_;
  std::atomic<uint32_t> wait_count_{0};  // Consecutive run_step calls that waited for a worker.
  std::atomic<uint32_t> stalled_writer_count_{0};
  std::atomic<uint32_t> burst_pages_{0};                           // Added to the reserve when writers stall.
  std::atomic<TimePoint> demotion_resume_time_{TimePoint::min()};  // Until then the network lags.

  std::mutex mutex_;
  EvictionPolicy policy_;
  IndexKeeper index_keeper_;
  std::optional<SegmentCleaner> cleaner_;
  TimePoint next_decay_time_;
  uint64_t phase_update_sequence_ = 0;
  uint32_t next_phase_update_id_ = 0;
  uint64_t garbage_search_count_ = 0;
  bool is_compacting_remote_ = false;

  // Consecutive local and remote cleanings that freed little, without and with a writer waiting.
  std::array<uint32_t, 2> unproductive_counts_{};
  std::array<uint32_t, 2> stalled_counts_{};
};

}  // namespace memtide
