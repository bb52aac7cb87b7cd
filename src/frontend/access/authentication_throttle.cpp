#include "frontend/access/authentication_throttle.h"

#include <algorithm>

namespace memtide {
namespace {

constexpr size_t kMaxWrongDigestCount = 16;  // Of one source.

}  // namespace

TimePoint AuthenticationThrottle::admit_attempt(const Attempt& attempt, TimePoint now) {
  const std::pair key(attempt.address, std::string(attempt.username));
  const std::scoped_lock lock(mutex_);
  const auto entry = sources_.find(key);
  if (entry != sources_.end()) {
    if (std::ranges::count(entry->second.wrong_digests, attempt.digest) > 0) return now;
    const TimePoint ready_time = entry->second.recovery_time - ((kMaxBurstCount - 1) * kAttemptInterval);
    if (ready_time > now) return ready_time;
  }
  if (attempt.is_accepted) return now;
  if (entry == sources_.end() && sources_.size() == kMaxSourceCount) {
    sources_.erase(
        std::ranges::min_element(sources_, {}, [](const auto& other) { return other.second.recovery_time; }));
  }
  Source& source = sources_[key];
  source.recovery_time = std::max(source.recovery_time, now) + kAttemptInterval;
  if (source.wrong_digests.size() == kMaxWrongDigestCount)
    source.wrong_digests.erase(source.wrong_digests.begin());
  source.wrong_digests.push_back(attempt.digest);
  return now;
}

}  // namespace memtide
