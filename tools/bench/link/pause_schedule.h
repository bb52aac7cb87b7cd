// When one server's host is descheduled. Pauses and the gaps between them are exponentially distributed. It
// reads no clock, and copies give the same answers. Not thread-safe.
#pragma once

#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/random_engine.h"
#include "tools/workload/workload.h"

namespace memtide::bench {

struct PauseInterval {
  TimePoint start;
  TimePoint end;  // Exclusive.
};

class PauseSchedule {
 public:
  PauseSchedule(const HostPauses& pauses, uint64_t seed, TimePoint start);

  // Returns the first pause that ends after `time`. `time` never decreases between calls.
  PauseInterval find_next_pause(TimePoint time);

 private:
  double mean_pause_seconds_;
  double mean_gap_seconds_;
  RandomEngine engine_;
  PauseInterval pause_;
};

// One element for each server, which is empty if its host never pauses.
using PauseSchedules = std::vector<std::optional<PauseSchedule>>;

PauseSchedules make_pause_schedules(const Workload& workload, TimePoint start);

}  // namespace memtide::bench
