// Reads the survivors of remote segments for a job, and nothing of their garbage. Not thread-safe.
#pragma once

#include <span>
#include <vector>

#include "cache/cleaner/directory_cleaner.h"

namespace memtide {

class SurvivorReader {
 public:
  // The survivors of each segment are consecutive, and sorted by offset. Returns false if no read could
  // start. Otherwise one that cannot start counts as failed. Call it once.
  bool start_reads(const JobContext& context, std::span<const Survivor> survivors);
  // See Job.
  bool take_transfers(FinishedTransfers& transfers);
  // The sealed bytes of the survivor at `index`, which start there. Null if their read has failed.
  char* get_bytes(size_t index) const;

 private:
  struct Position {
    uint32_t read_index = 0;
    uint32_t offset = 0;  // In the buffer of that read.
  };

  std::vector<Position> positions_;
  std::vector<FinishedRead> reads_;
  size_t pending_count_ = 0;
};

}  // namespace memtide
