// Seeded random draws. They avoid the standard distributions, whose results differ between libraries.
// Not thread-safe.
#pragma once

#include <cstdint>

#include "base/clock.h"
#include "base/random_engine.h"

namespace memtide::sim {

class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t draw_bits() { return engine_(); }
  // In [low, high].
  uint32_t draw_integer(uint32_t low, uint32_t high) {
    return low + (engine_() % (uint64_t{high} - low + 1));
  }
  // In [0, 1).
  double draw_fraction() { return sample_uniform(engine_); }
  bool draw_boolean(double probability) { return probability > 0 && draw_fraction() < probability; }
  Duration draw_duration(Duration low, Duration high) {
    return low + Duration(engine_() % ((high - low).count() + 1));
  }
  // Requires that `elements` is not empty.
  auto& draw_element(auto& elements) { return elements[engine_() % elements.size()]; }

 private:
  RandomEngine engine_;
};

}  // namespace memtide::sim
