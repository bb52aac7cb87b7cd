// A unit of maintenance. The SpaceManager claims its source segments, runs its steps on any maintenance
// thread inside a read section, and applies its result. A job therefore has the rights of a worker, and jobs
// run concurrently. One thread at a time uses a job.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>

#include "cache/cleaner/pinned_chains.h"
#include "cache/remote/remote_tier.h"
#include "cache/store/item_store.h"

namespace memtide {

enum class CleaningGoal : uint8_t {
  kCompact,  // Live items stay in their tier.
  kEvict,    // Likewise, unless they are due.
  kDemote,   // Items that have not been read since their last demotion pass go to the remote tier.
  kDemoteAll,
  kKeepRead,  // Of a clean segment: only the items that have been read since their demotion leave it.
};

struct CleaningPlan {
  CleaningGoal goal = CleaningGoal::kCompact;
  EvictionEpoch max_evicted_deadline = 0;  // With kEvict.
  // Of a remote segment, with kEvict. The survivors with the earliest deadlines go too, down to this share.
  double max_survivor_share = 1;
};

// What a job uses during one step.
struct JobContext {
  ItemStore& store;
  RemoteTier& remote_tier;
  PinnedChains& pinned_chains;
  ThreadState& state;
  TimePoint now;
  UnixSeconds unix_now = 0;
  EvictionTime time;
  uint64_t max_pinned_bytes = 0;  // PinnedChains::kMaxShare of the tier that is being cleaned.
  bool can_demote = false;        // Overflow segments can be uploaded.
  bool has_local_space = false;   // Keeping an item of an overflow segment local evicts nothing.
  bool has_spare_slots = false;   // The log's spare slots are free.
  bool can_wait = false;          // A local slot will become free without this job.
};

struct JobResult {
  enum class Outcome : uint8_t {
    kKept,
    kEmptied,          // No entry or chain refers to the segment, unless it has been flushed.
    kDamaged,          // Likewise, but for records that have failed verification.
    kNeedsLocalSlots,  // Only a SegmentCleaner can compact it.
  };

  struct Source {
    SegmentHandle handle;
    Outcome outcome = Outcome::kKept;
  };

  absl::InlinedVector<Source, 1> sources;
  absl::InlinedVector<SegmentHandle, 1> outputs;  // Remote segments that the job has created.
  uint32_t retained_bytes = 0;                    // Those that have stayed in their tier.
  // Of the survivors: the earliest deadline if they were copied, and otherwise the source's next one.
  EvictionEpoch survivor_deadline = INT64_MAX;
};

class Job {
 public:
  enum class Progress : uint8_t {
    kAdvanced,
    kPolling,  // For a grace period.
    kWaiting,  // For a free slot or a transfer.
    kFinished,
    kRefused,  // It has ended without an effect, because a resource was not available.
  };

  virtual ~Job() = default;

  // Does a bounded amount of work.
  virtual Progress run_step(const JobContext& context) = 0;
  // Removes its own from `transfers`. Returns false while it waits for others.
  virtual bool take_transfers(FinishedTransfers& /*transfers*/) { return true; }

  const JobResult& get_result() const { return result_; }

 protected:
  JobResult result_;
};

}  // namespace memtide
