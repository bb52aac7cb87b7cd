// Samples unread writes in proportion to their size. Among many tiny fills, the shadow queue's uniform sample
// can lack all of a tenant's large carts. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <optional>

#include "market/curve/key_event.h"
#include "market/curve/shadow_queue.h"

namespace memtide {

class UnreadWriteSample {
 public:
  // `queue` has applied `event`. `threshold_per_byte` is that of the LargeItemSample.
  void apply_event(const KeyEvent& event, float threshold_per_byte, const ShadowQueue& queue);
  void clear() { entries_ = {}; }
  // For a new queue, whose generations do not include the present entries.
  void reset_generations();
  // The distance in `queue` of the oldest write that is younger than `idle_age` and outside the uniform
  // sample, which may be infinite. Dates the writes since the previous call at `now`.
  std::optional<double> measure_distance(TimePoint now, UnixSeconds unix_now, Duration idle_age,
                                         const ShadowQueue& queue);
  size_t get_memory_bytes() const;

  void visit_state(auto& visit) { visit(entries_); }

 private:
  struct Entry {
    void visit_state(auto& visit) { visit(write_time, generation, expiry); }

    TimePoint write_time = TimePoint::max();  // The default stands for the next measure_distance.
    std::optional<uint32_t> generation;
    UnixSeconds expiry = 0;
  };

  absl::flat_hash_map<uint64_t, Entry> entries_;  // By hash.
};

}  // namespace memtide
