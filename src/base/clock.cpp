#include "base/clock.h"

#include <ctime>

namespace memtide {
namespace {

Duration get_time_since_boot() noexcept {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return to_duration(time);
}

const Duration kBootUnixTime = std::chrono::system_clock::now().time_since_epoch() - get_time_since_boot();

}  // namespace

UnixSeconds get_unix_time() {
  return static_cast<UnixSeconds>((kBootUnixTime + get_time_since_boot()) / std::chrono::seconds(1));
}

}  // namespace memtide
