// Evicts the items of a remote segment through its directory, without reading the segment. Its survivors stay
// where they are, until a RemoteCompactor finds enough garbage around them.
#pragma once

#include <span>
#include <vector>

#include "cache/cleaner/job.h"

namespace memtide {

// A record or chunk of a remote segment that is still in use.
struct Survivor {
  SegmentHandle source;
  DirectoryRecord record;
  EvictionEpoch deadline = 0;
};

// Removes the items of a remote segment that have expired or are due. Returns the others, by offset. Of a
// flushed segment, those are the chunks that clients still use.
std::vector<Survivor> review_directory(const JobContext& context, const CleaningPlan& plan, Segment& segment);

// The deadline by which `share` of the bytes of `survivors` are due. They are sorted by deadline.
EvictionEpoch find_deadline_quantile(std::span<const Survivor> survivors, double share);

class DirectoryCleaner final : public Job {
 public:
  DirectoryCleaner(const Segment& segment, const CleaningPlan& plan) : plan_(plan) {
    result_.sources = {{make_handle(segment)}};
  }

  Progress run_step(const JobContext& context) override;

 private:
  const CleaningPlan plan_;
};

}  // namespace memtide
