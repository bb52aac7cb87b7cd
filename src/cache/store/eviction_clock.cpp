#include "cache/store/eviction_clock.h"

#include <cmath>
#include <utility>

namespace memtide {

bool EvictionClock::record_progress(uint64_t evicted_byte_count, uint64_t live_bytes,
                                    uint64_t capacity_bytes) {
  const double epoch_bytes =
      static_cast<double>(std::max(capacity_bytes, live_bytes) + 1) / eviction::kEpochsPerTurnover;
  const auto live = static_cast<double>(live_bytes);
  const auto horizon = static_cast<double>(get_time().get_horizon());
  // A tenant can grow without bound and evict nothing. Its clock then slows, so that ages stay below kMaxAge.
  const double slowdown =
      std::pow(std::max(1.0, std::min(horizon, total_progress_) / eviction::kEpochsPerTurnover), 2);
  if (horizon < 0.75 * EvictionTime::kMaxAge) {
    progress_ += std::max(0.0, live - peak_live_bytes_) / epoch_bytes / slowdown;
  }
  peak_live_bytes_ = std::clamp(peak_live_bytes_, live, live + epoch_bytes);
  progress_ +=
      static_cast<double>(evicted_byte_count - std::exchange(evicted_byte_count_, evicted_byte_count)) /
      epoch_bytes;
  if (progress_ < 1) return false;
  progress_ -= 1;
  total_progress_ += 1;
  return true;
}

}  // namespace memtide
