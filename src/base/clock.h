// Time types. Timeouts and leases use the monotonic clock; only item expiry uses Unix time.
#pragma once

#include <chrono>
#include <cstdint>
#include <ctime>

namespace memtide {

using Clock = std::chrono::steady_clock;
using TimePoint = Clock::time_point;
using Duration = Clock::duration;

// Seconds since 1970. Unsigned, so it lasts until 2106.
using UnixSeconds = uint32_t;

inline UnixSeconds get_unix_time() { return static_cast<UnixSeconds>(std::time(nullptr)); }

inline double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
inline Duration to_duration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace memtide
