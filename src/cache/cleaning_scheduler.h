// Keeps free space ahead of the writers: decides when to clean and which segment of either tier, and drives
// the cleaner in short steps. One thread at a time uses it, holding the maintenance mutex, except where
// noted.
#pragma once

#include <atomic>
#include <optional>

#include "cache/compaction_threshold.h"
#include "cache/eviction_policy.h"
#include "cache/segment_cleaner.h"
#include "cache/storage.h"

namespace memtide {

enum class Activity : uint8_t {
  kIdle,
  kOutOfSegments,  // Space is short, and no segment can be cleaned.
  kWaitingForNetwork,
  kWaitingForWorker,
  kWorking,
};

// What writers that found no free space tell the scheduler.
struct WriterPressure {
  std::atomic<uint32_t> stalled_writer_count{0};
  std::atomic<uint32_t> burst_block_count{0};                     // Added to the reserve.
  std::atomic<TimePoint> demotion_resume_time{TimePoint::min()};  // Until then the network lags.
};

class CleaningScheduler {
 public:
  // The state of both tiers at the start of a step.
  struct Snapshot {
    TimePoint now;
    UnixSeconds unix_now = 0;
    LogStatus log;
    RemoteStatus remote;
    uint32_t surplus_page_count = 0;   // Free local pages beyond the reserve.
    uint32_t queued_upload_count = 0;  // Sealed overflow segments that are not being uploaded.
    bool can_demote = false;
  };

  CleaningScheduler(Storage& storage, const WriterPressure& pressure);

  // Thread-safe. The free space that the tenant keeps for itself.
  Space get_reserve(const LogStatus& log) const;

  Snapshot take_snapshot(TimePoint now, UnixSeconds unix_now) const;
  // Keeps `index_space` free in addition to the reserve.
  Activity run_step(const Snapshot& snapshot, Space index_space);

 private:
  struct TierState {
    CompactionThreshold threshold;
    // The blocks of consecutive cleanings that freed little, without and with a writer waiting.
    uint32_t unproductive_block_count = 0;
    uint32_t stalled_block_count = 0;
  };

  void update_phases(const Snapshot& snapshot);
  CleaningConditions get_conditions(const Snapshot& snapshot) const;
  Activity run_cleaner(const Snapshot& snapshot);
  void record_cleaning(const Snapshot& snapshot);
  bool start_read_back(const Snapshot& snapshot);
  bool start_remote_compaction(const Snapshot& snapshot);
  // Reads back a segment whose page is to be released.
  bool start_evacuation(const Snapshot& snapshot);
  Activity start_local_cleaning(const Snapshot& snapshot, Space index_space);
  Activity start_segment_cleaning(const Snapshot& snapshot, Segment& segment, CleaningGoal goal);
  Segment* find_garbage(const Snapshot& snapshot, SegmentState tier);
  Segment* find_local_victim(const Snapshot& snapshot);

  Storage& storage_;
  const WriterPressure& pressure_;
  EvictionPolicy policy_;
  std::optional<SegmentCleaner> cleaner_;
  uint64_t phase_update_sequence_ = 0;
  uint32_t next_phase_update_id_ = 0;
  uint64_t garbage_search_count_ = 0;
  bool is_compacting_remote_ = false;
  TierState local_{CompactionThreshold::make_local()};
  TierState remote_{CompactionThreshold::make_remote()};
};

}  // namespace memtide
