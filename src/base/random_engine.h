// Seeded random numbers that are the same with every standard library. Not thread-safe.
#pragma once

#include <random>

namespace memtide {

using RandomEngine = std::mt19937_64;

// Returns a value in [0, 1).
inline double sample_uniform(RandomEngine& engine) { return static_cast<double>(engine() >> 11) * 0x1p-53; }

}  // namespace memtide
