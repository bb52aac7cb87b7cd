// Time types. Timeouts and leases use the monotonic clock. Item expiry uses a Unix time that never steps.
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

// An `expiry` of 0 is never.
constexpr bool has_expired(UnixSeconds expiry, UnixSeconds now) { return expiry != 0 && expiry <= now; }

// The wall clock at the start of the process, plus the time since, which includes any suspension of the
// machine. Later steps of the wall clock do not affect it. Thread-safe.
UnixSeconds get_unix_time();
// The same clock with its full resolution.
Duration get_precise_unix_time();
// That clock's time at the machine's boot. An upgraded server sets its predecessor's, before it starts a
// thread.
Duration get_unix_clock_offset();
void set_unix_clock_offset(Duration offset);

inline UnixSeconds to_unix_seconds(Duration time) {
  return static_cast<UnixSeconds>(time / std::chrono::seconds(1));
}
inline double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
inline Duration to_duration(const timespec& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}
inline Duration to_duration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace memtide
