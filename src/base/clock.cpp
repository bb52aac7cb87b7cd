#include "base/clock.h"

#include <ctime>

namespace memtide {
namespace {

Duration get_time_since_boot() noexcept {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return to_duration(time);
}

Duration boot_unix_time = std::chrono::system_clock::now().time_since_epoch() - get_time_since_boot();

}  // namespace

UnixSeconds get_unix_time() { return to_unix_seconds(get_precise_unix_time()); }

Duration get_precise_unix_time() { return boot_unix_time + get_time_since_boot(); }

Duration get_unix_clock_offset() { return boot_unix_time; }

void set_unix_clock_offset(Duration offset) { boot_unix_time = offset; }

}  // namespace memtide
