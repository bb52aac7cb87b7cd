// Removes the expired items of a segment, and schedules its next scan. The segment stays.
#pragma once

#include <vector>

#include "cache/cleaner/job.h"

namespace memtide {

// Removes the records that the last scan of a local segment has listed, as they expire. The segment is not
// claimed.
void remove_listed_records(ItemStore& store, Segment& segment, UnixSeconds now, ThreadState& state);

class ExpiryScanner final : public Job {
 public:
  // `segment` is closed.
  explicit ExpiryScanner(const Segment& segment) { result_.sources = {{make_handle(segment)}}; }

  Progress run_step(const JobContext& context) override;

 private:
  void scan_chunk(const JobContext& context, Segment& segment, Record chunk);
  void schedule_next_scan(const JobContext& context, Segment& segment);

  UnixSeconds start_time_ = 0;
  UnixSeconds min_expiry_ = 0;  // The records that expired earlier have been removed.
  uint32_t offset_ = 0;
  std::vector<ExpiringRecord> expiring_records_;  // Those that expire later.
};

}  // namespace memtide
