#include "tools/bench/link/pause_schedule.h"

#include "tools/workload/random.h"

namespace memtide::bench {

PauseSchedule::PauseSchedule(const HostPauses& pauses, uint64_t seed, TimePoint start)
    : mean_pause_seconds_(to_seconds(pauses.mean_duration)),
      mean_gap_seconds_(mean_pause_seconds_ * (1 - pauses.time_share) / pauses.time_share),
      engine_(seed),
      pause_{start, start} {}

PauseInterval PauseSchedule::find_next_pause(TimePoint time) {
  while (pause_.end <= time) {
    pause_.start = pause_.end + to_duration(sample_exponential(engine_, mean_gap_seconds_));
    pause_.end = pause_.start + to_duration(sample_exponential(engine_, mean_pause_seconds_));
  }
  return pause_;
}

PauseSchedules make_pause_schedules(const Workload& workload, TimePoint start) {
  PauseSchedules schedules(workload.server_count);
  if (!workload.pauses) return schedules;
  for (const uint32_t server_index : workload.pauses->server_indexes) {
    schedules[server_index].emplace(*workload.pauses, /*seed=*/server_index, start);
  }
  return schedules;
}

}  // namespace memtide::bench
