// Samples keys in proportion to their size. Among many tiny items, the shadow queue's uniform sample has
// few of the large ones or none, although those may be most of the bytes in use. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>

#include "market/curve/key_event.h"
#include "market/curve/miss_curve.h"

namespace memtide {

class LargeItemSample {
 public:
  explicit LargeItemSample(uint64_t tenant_bytes);

  // A key is in the sample if get_sample_bits(hash) is below its item's bytes times this.
  float get_threshold_per_byte() const { return threshold_per_byte_; }
  // Keeps only the items that it samples at a higher rate than `uniform_threshold` does.
  void apply_event(const KeyEvent& event, uint32_t uniform_threshold);
  void clear() { entries_ = {}; }
  // Raises the curve's distances of recently used items by the bytes that the uniform sample lacks. Dates the
  // accesses since the previous call at `now`.
  // Returns the bytes that the uniform sample lacks.
  double correct_curve(TimePoint now, Duration idle_age, uint32_t uniform_threshold, MissCurve& curve);
  size_t get_memory_bytes() const;

  void visit_state(auto& visit) { visit(threshold_per_byte_, entries_); }

 private:
  struct Entry {
    void visit_state(auto& visit) { visit(item_bytes, last_use_time); }

    uint32_t item_bytes = 0;
    TimePoint last_use_time = TimePoint::max();  // The default stands for the next correct_curve.
  };

  double get_threshold(uint32_t item_bytes) const {
    return static_cast<double>(threshold_per_byte_) * item_bytes;
  }

  float threshold_per_byte_;
  absl::flat_hash_map<uint64_t, Entry> entries_;  // By hash.
};

}  // namespace memtide
